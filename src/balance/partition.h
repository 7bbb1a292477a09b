// Where to cut the curve so that servers, taken in a given order, finish together.
#pragma once

#include <functional>
#include <vector>

#include "balance/draft.h"

namespace driftwell::balance {

struct Claimant {
  const Worker* worker = nullptr;
  double duties = 0;  // Its work apart from its cells.
};

// `bounds` holds the first cell of each claimant, and then the number of cells. Returns them unchanged if every
// server is within its tolerance, and otherwise moves them no further than is needed. Hot cells count as empty.
std::vector<size_t> repartition(const Draft& draft, const std::vector<Claimant>& claimants, std::vector<size_t> bounds);

// The least time, in seconds, at which `work_done_by` reaches `work`. The function must not fall.
double level_s(double work, const std::function<double(double)>& work_done_by);

}  // namespace driftwell::balance
