// Keeps a lab whose invitation states no number of servers from getting half of the votes, with which its loss would
// stop the pool. Every lab may have one vote. Of two labs one must have half, and that may be only the founding one:
// the lab of the oldest member.
#pragma once

#include <map>
#include <string>

#include "base/ids.h"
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
