// How a pool forgets its deleted runs. A server that was away must see proof that a run was deleted, and no leader may
// bring one back. So the configuration keeps the signed order that deleted each, until a later one sums it up.
//
// Such an order names the numbers of all the runs that are gone, as ranges, and the latest time at which any of them
// was submitted (pb::Command::Gone). No submission from before that time is new. An operator's order speaks for every
// run, and a submitter's only for its own.
#pragma once

#include <map>

#include "base/ids.h"
#include "cluster/consensus/signatures.h"

namespace driftwell {

// Whoever meets this refusal should sign again, with a serial number above `Deletions::submitted_until`.
constexpr std::string_view kSubmittedBeforeADeletion = "was submitted no later than a run that has been deleted";

bool has_number(const pb::Command::Gone& gone, uint64_t number);

class Deletions {
 public:
  // Throws DataError if an order is forged.
  Deletions(const pb::ClusterConfig& config, Signatures& signatures);

  bool include(const pb::Run& run) const;
  int64_t submitted_until(const std::string& submitter) const;
  // Whether these say all that the earlier ones say.
  bool follow(const Deletions& earlier) const;
  // Whether an order among these makes needless the one that deleted this run in `earlier`.
  bool sum_up(const Deletions& earlier, RunId run) const;
  // What the signer's next order should say, which deletes the run with this number.
  pb::Command::Gone with(uint64_t number, const std::string& submitter) const;

  // For the leader: takes the needless orders out of the configuration from which these were read.
  void forget_in(pb::ClusterConfig& config);
  // Also for the leader. A hostile one may have set the count of runs so that the next would get a number that is
  // taken.
  void skip_taken_numbers(pb::ClusterConfig& config, pb::Run next) const;

 private:
  std::map<RunId, Order> orders_;
  std::vector<RunId> replacements_;  // Their deletions explain those of the runs that they replaced.
};

}  // namespace driftwell
