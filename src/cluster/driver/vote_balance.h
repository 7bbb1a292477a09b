// Lets a newcomer with a plain invitation into an epoch only if it can then be enrolled (catalog/lab_votes.h), perhaps
// together with others. The rule itself is applied at the enrolment.
#pragma once

#include <map>
#include <string>

#include "base/ids.h"
#include "cluster/catalog/lab_votes.h"
#include "env/runtime.h"
#include "proto/pool.pb.h"

namespace driftwell {

class VoteBalance {
 public:
  enum class Verdict {
    admit,
    wait,  // The other labs may be starting their servers too.
    refuse
  };

  // For each request to join from such a server that is no member yet.
  Verdict judge(const pb::ClusterConfig& config, const pb::Server& server, Instant now);
  // Takes back the admission of those that have fallen silent, and of those that needed their votes.
  void review(const pb::ClusterConfig& config, const Participants& participants, Instant now);
  // For a server that no longer needs to be judged.
  void forget(ServerId server) { newcomers_.erase(server); }
  bool must_wait(ServerId server) const { return newcomers_.contains(server) && !newcomers_.at(server).is_admitted; }

 private:
  struct Newcomer {
    std::string lab;
    Instant first_asked;
    Instant last_asked;
    bool is_admitted = false;  // It then counts as a vote, although it is not enrolled yet.
  };

  std::map<ServerId, Newcomer> newcomers_;
};

}  // namespace driftwell
