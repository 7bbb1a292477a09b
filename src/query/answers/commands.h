// What queries ask of the leader: the state of the servers, and that a step be kept.
#pragma once

#include <map>
#include <mutex>

#include "query/memo.h"
#include "query/service.h"

namespace driftwell {

// For the pins of clients.
constexpr uint64_t kUsualPinSeconds = 600;
constexpr uint64_t kLongestPinSeconds = 3600;

// Any thread but the loop, unless a method says otherwise. Methods block.
class Commands {
 public:
  Commands(Clock& clock, const ViewWatch& watch, CommandSender sender);

  // UNAVAILABLE if there is no reply in good time.
  pb::Reply send(const pb::Command& command);
  // At most `max_age` old.
  std::shared_ptr<const pb::Reply> status(Duration max_age);

  // Whether a step will last for 30 s more without a pin.
  bool will_stay(const StepKey& step) const;
  // Both throw a 410 if the step is gone, a 429 if too many are pinned, and a 503 if there is no leader to ask.
  void pin(const StepKey& step, std::chrono::seconds duration, const std::string& owner = "");
  // Ends this owner's pin, if it has one. Throws a 503 if there is no leader to ask.
  void unpin(const StepKey& step, const std::string& owner);
  // Makes sure that a step can be asked for for 30 s more. A kept step needs no pin for that. Another is pinned
  // briefly, and usually before it has to be, so that the query need not wait.
  void keep_askable(const StepKey& step);
  // Asks for a brief pin, and does not wait for it. Any thread.
  void pin_in_background(const StepKey& step);

 private:
  Duration available_for(const StepKey& step) const;

  Clock& clock_;
  const ViewWatch& watch_;
  const CommandSender sender_;
  Memo<pb::Reply> replies_;

  mutable std::mutex mutex_;
  std::map<StepKey, Instant> pinned_until_;  // By the leader's replies, which may come before the view shows the pin.
  std::set<StepKey> being_pinned_;
};

}  // namespace driftwell
