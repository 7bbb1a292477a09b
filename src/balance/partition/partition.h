// The second stage: decides which server should own each bin. It only sets the bins' assignees, and moves nothing.
//
// Each server has one unbroken stretch of the curve, its domain. Domains lie lab by lab, and their sizes change only
// when the steps to come repay the move. A server that is absent or late lends slices to their backups, which needs no
// transfer, and takes them back when it has time again. The bins of hot regions belong to no domain.
#pragma once

#include <map>
#include <vector>

#include "balance/partition/loans.h"

namespace driftwell::balance {

struct Domain {
  ServerId server = 0;  // It may have left the worker set.
  Key from;             // Domains never fall, and one may be empty.
};

// What the sizes of the domains rest on.
enum class Basis {
  guessed,    // They will be cut afresh as soon as the speeds are known, so nothing is lent before.
  inherited,  // They are a former leader's. They count as measured once most servers are seen to finish together.
  measured,
};

// All that this stage remembers from one plan to the next.
struct Partition {
  std::vector<Domain> domains;
  std::map<SliceId, int> loans;          // The slices that are lent, and for how many steps they have been.
  int horizon_steps = kMaxHorizonSteps;  // The time in which a move must be repaid.
  Basis basis = Basis::guessed;
  bool is_wary = false;         // The domains are measured, and the pool is turbulent, so large moves seldom pay.
  int large_moves_put_off = 0;  // In a row, in this epoch.
};

// What the stage may change, besides relieving the servers that may not own slices.
struct Freedom {
  Trades trades = Trades::old_loans;
  bool resize = false;  // Domains may change size.
};

// A partition with each owner's longest run of slices in `plan` as its domain, counting those that it seems to have
// lent. All slices outside their owner's domain count as lent.
Partition partition_of(const Plan& plan, const Draft& draft);

// Assigns the draft's bins. Each domain must start a bin. Returns whether any domain changed size.
bool assign_bins(Draft& draft, Partition& partition, Freedom freedom);

}  // namespace driftwell::balance
