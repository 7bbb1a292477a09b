// Commits stored steps in the register (etcd) and hands them to the clerk, in order. It also sees to it that there is
// a council to write to: when a voter is gone, it founds a new council beside the old one and moves over.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/leader/clerk.h"

namespace driftwell {

bool is_voter(const pb::Council& council, ServerId server);

// The charter's councils in which this incarnation of the server has a seat.
std::vector<Council> seats_of(const pb::Charter& charter, ServerId server, uint64_t incarnation);

class Registrar {
 public:
  // `fenced`: a later epoch has written. `shunned` servers get no seat.
  Registrar(Context& context, Clerk& clerk, const Roster& roster, Epoch epoch, std::function<bool(ServerId)> shunned,
            Task fenced);

  void commit(StoredStep step);
  void voter_died(ServerId server, uint64_t council);
  void tick();

 private:
  size_t live_voters(const pb::Council& council) const;
  bool usable(const pb::Council& council) const;
  std::vector<ServerId> choose_voters() const;
  void keep_council();
  void distrust(const pb::Council& council);
  void found_council();
  void try_next_council();
  void write();

  Context& context_;
  Clerk& clerk_;
  const Roster& roster_;
  const Epoch epoch_;
  std::function<bool(ServerId)> shunned_;
  Task fenced_;

  std::deque<StoredStep> queue_;
  pb::Register last_written_;
  bool writing_ = false;
  std::optional<Instant> failing_since_;
  std::set<std::pair<uint64_t, ServerId>> dead_voters_;
  std::map<ServerId, int> failures_;  // Of councils in which the server had a seat.
  Instant founded_;
  int failed_foundings_ = 0;  // In a row.
  bool trying_next_ = false;
  Instant next_review_{};
  Lifetime lifetime_;
};

}  // namespace driftwell
