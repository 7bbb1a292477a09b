// Brings every worker's summaries to every other in two hops, with no root.
//
// First a worker sends its own to the rest of its group. Then it joins those of its group, and sends them to its
// *clients*: the workers of other groups that stand in the same place there, modulo the size of this group. So each
// worker hears once from each of its own group, and from one *provider* in each other group. These are the links that
// the overlay keeps warm. A small pool is a single group, and needs only the first hop.
#pragma once

#include <optional>
#include <vector>

#include "run/job.h"
#include "run/run_context.h"

namespace driftwell {

// Whom one worker writes to and hears from. All are rising, and none includes that worker.
struct SummaryRoutes {
  std::vector<ServerId> group;
  std::vector<ServerId> clients;
  std::vector<ServerId> providers;
};

// Throws DataError unless each of the `workers`, which rise, is in exactly one of the groups.
SummaryRoutes summary_routes(const std::vector<std::vector<ServerId>>& groups, const std::vector<ServerId>& workers,
                             ServerId self);

class SummaryExchange {
 public:
  // Sends this worker's summary to its group.
  SummaryExchange(RunContext& context, SharedAssignment assignment, Round round, pb::MemberSummary own);

  bool has_other_groups() const { return !routes_.providers.empty(); }
  bool group_has_written() const;
  // Once the group has written: the job that passes its summaries on to the clients. It calls `done` afterwards.
  Job forward(Task done);

  struct Result {
    Distribution distribution;
    std::vector<Bytes> summaries;  // Of all other workers.
  };
  // Once everyone has written. Throws DataError.
  std::optional<Result> collect();

 private:
  void send_to_other_groups(const pb::GroupSummary& states, std::vector<Bytes> summaries);

  RunContext& context_;
  const SharedAssignment assignment_;
  const Round round_;
  const SummaryRoutes routes_;
  pb::MemberSummary own_;
};

}  // namespace driftwell
