// The servers that are being drained or removed. One stays until nothing depends on what it stores, and is then told to
// exit. A new leader learns of them when their commands are sent again.
#pragma once

#include <map>
#include <optional>

#include "cluster/leader/storage_manager.h"

namespace driftwell {

// Whether the participants are a majority without these, and on two machines if there is a run.
bool are_enough(const pb::ClusterConfig& config, const Participants& participants, const std::set<ServerId>& without);

class DepartureList {
 public:
  struct Departure {
    uint64_t incarnation = 0;
    pb::Command order;  // The server checks its signature before it exits.
    bool for_good = false;
    bool force = false;    // It goes even if it may have the last copy of something.
    bool copied = false;   // Nothing depends on what it stores, or that has been given up.
    std::string given_up;  // Why it was still needed, if it was forced to go.
  };
  explicit DepartureList(Context& context) : context_(context) {}

  const std::map<ServerId, Departure>& all() const { return departing_; }
  bool contains(ServerId server) const { return departing_.contains(server); }
  bool is_free_to_go(ServerId server) const { return contains(server) && departing_.at(server).copied; }
  bool was_dismissed(ServerId server) const { return dismissed_.contains(server); }

  // Takes an order to drain or remove a server. The reply is a refusal, or else only says that it has been begun.
  pb::Reply begin(const pb::Command& order, const pb::ClusterConfig& config, const Participants& participants);
  // The answer to an order that has been begun, once there is one.
  std::optional<pb::Reply> outcome(const pb::Command& order) const;

  // A restart ends a drain.
  void sight(ServerId server, uint64_t incarnation);
  // Returns false if the sender has been dismissed, and has only missed that.
  bool take_join_request(ServerId from, const pb::JoinRequest& request, const pb::ClusterConfig& config);
  // Tells the storage manager who leaves, and takes its verdicts.
  void review(StorageManager& storage, const std::function<bool(ServerId)>& takes_part,
              const std::function<bool(ServerId)>& has_work);
  void dismiss(ServerId server);

 private:
  void send_order(ServerId server, const Departure& departure);

  Context& context_;
  std::map<ServerId, Departure> departing_;
  std::map<ServerId, Departure> dismissed_;
  std::map<ServerId, std::string> refused_;  // Why each stays after all.
};

}  // namespace driftwell
