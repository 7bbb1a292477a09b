// What queries ask of the leader: chiefly the state of the servers, and that a step be kept.
#pragma once

#include <map>
#include <mutex>

#include "query/memo.h"
#include "query/pool/peers.h"
#include "query/service.h"

namespace driftwell {

// Any thread but the loop. Methods block.
class Commands {
 public:
  Commands(Clock& clock, const ViewWatch& watch, Peers& peers, CommandSender sender);

  // UNAVAILABLE if there is no reply in good time.
  pb::Reply send(const pb::Command& command);
  // The same for one that another server has sent up the tree.
  pb::Reply pass_on(const pb::Command& command);
  // At most `max_age` old.
  std::shared_ptr<const pb::Reply> status(Duration max_age);

  // Whether a step will last for 30 s more without a pin.
  bool will_stay(Step step) const;
  // Both throw a 410 if the step is gone, a 429 if too many are pinned, and a 503 if there is no leader to ask.
  void pin(Step step, std::chrono::seconds duration, const std::string& owner = "");
  // Makes sure that a step can be asked for for 30 s more, and pins it only if it has to.
  void keep_askable(Step step);

 private:
  Clock& clock_;
  const ViewWatch& watch_;
  Peers& peers_;
  const CommandSender sender_;
  Memo<pb::Reply> replies_;
  std::mutex mutex_;
  std::map<std::pair<RunId, Step>, Instant> pinned_until_;
};

// The seconds for which `keep_askable` pins.
constexpr std::chrono::seconds kBriefPin(60);

}  // namespace driftwell
