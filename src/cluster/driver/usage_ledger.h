// Counts the CPU time that each lab gives and each submitter uses, and holds submitters to their limits on cores. The
// sums enter the cluster configuration with other changes, or after a while, so a leader that fails loses a few
// minutes' worth at most.
#pragma once

#include "cluster/consensus/log_replicator.h"

namespace driftwell {

class UsageLedger {
 public:
  explicit UsageLedger(const Context& context) : context_(context) {}

  void take(const pb::DiskReport& report);
  // The work was spread over the last `elapsed_s`.
  void charge(const pb::ClusterConfig& config, const std::string& submitter, double core_s, double elapsed_s);
  // Whether the submitter's runs must wait, until what they have used is no more than their cores could have done.
  bool is_over_limit(const std::string& submitter) const;

  pb::Usage totals(const pb::ClusterConfig& config) const;
  // Call it before each append.
  void save_if_due(LogReplicator& replicator);

 private:
  struct OfServer {
    uint64_t reported_ms = 0;
    uint64_t unsaved_ms = 0;
  };
  struct OfSubmitter {
    double unsaved_s = 0;
    double owed_s = 0;  // At the time `charged`. It falls by `cores` every second.
    double cores = 0;
    Instant charged{};

    double owed_at(Instant now) const { return owed_s - cores * seconds(now - charged); }
  };

  const Context& context_;
  std::map<ServerId, OfServer> servers_;
  std::map<std::string, OfSubmitter> submitters_;
  Instant saved_ = context_.now();
};

}  // namespace driftwell
