// Keeps a leader from rewriting the energies of steps that are committed already. No digest covers those, and a leader
// may take commits back. But the same step always has the same energies, so a commit that returns with its old digest
// returns as it was.
#pragma once

#include <map>

#include "cluster/consensus/history.h"
#include "proto/cluster.pb.h"

namespace driftwell {

class WithdrawnCommits {
 public:
  // Remembers the commits that `news` may take back, and puts them in the place of those in `news` that repeat them.
  // A revocation ends that memory, since the first account of a step may itself have been a hostile leader's.
  void review(const Histories& histories, const pb::ClusterConfig& config, const pb::ClusterConfig& next,
              pb::MetadataRecord& news);

 private:
  void remember(RunId run, const History& history, Step from);

  std::map<RunId, std::map<uint64_t, pb::Commit>> commits_;  // The first that was taken back for each step.
};

}  // namespace driftwell
