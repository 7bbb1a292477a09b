// Moves a row of cuts as little as possible, so that the gaps between them keep to limits.
#pragma once

#include <functional>
#include <vector>

namespace driftwell::balance {

// The nearest places, by least squares, with the same two ends and no gap wider than its limit. A gap that is within
// its limit can only widen. The limits must add up to the whole distance at least.
std::vector<double> with_gaps_at_most(const std::vector<double>& places, const std::vector<double>& limits);

// The same, with no gap narrower than its limit. The limits must add up to the whole distance at most.
std::vector<double> with_gaps_at_least(const std::vector<double>& places, const std::vector<double>& limits);

// The least time, in seconds, at which `work_done_by` reaches `work`. The function must not fall.
double time_to_do(double work, const std::function<double(double)>& work_done_by);

}  // namespace driftwell::balance
