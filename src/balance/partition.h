// Where to cut the curve so that servers, taken in a given order, finish together, and whether that is worth the move.
#pragma once

#include <functional>
#include <vector>

#include "balance/draft.h"

namespace driftwell::balance {

// Running sums over the cells that are not hot, starting with 0.
struct Sums {
  explicit Sums(const std::vector<DraftCell>& cells);
  std::vector<double> work;
  std::vector<double> count;
};

struct Claimant {
  const Worker* worker = nullptr;  // None for a seat that is to be emptied.
  double duties = 0;               // Its work apart from its cells.
};

struct Setting {
  int calm_steps = 0;        // Since the last large move.
  double other_servers = 0;  // In the pool, beside the claimants. They wait for any move too.
};

struct Partition {
  std::vector<size_t> bounds;
  int strides = 1;  // The steps over which the particles should follow the cuts.
};

// `bounds` holds the first cell of each claimant, and then the end of the last. Returns those for the next step, with
// the same two ends. They move only if the steps to come will repay it, or if they must: to empty a seat, to keep
// within a server's limits, or to give an idle one work. Some claimant has a worker.
Partition repartition(const Sums& sums, const std::vector<Claimant>& claimants, const std::vector<size_t>& bounds,
                      const Setting& setting);

// The least time, in seconds, at which `work_done_by` reaches `work`. The function must not fall.
double level_s(double work, const std::function<double(double)>& work_done_by);

}  // namespace driftwell::balance
