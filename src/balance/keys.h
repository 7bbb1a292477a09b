// Keys as 256-bit numbers.
#pragma once

#include <vector>

#include "world/curve.h"

namespace driftwell::balance {

inline constexpr Key kLastKey{{~uint64_t{0}, ~uint64_t{0}, ~uint64_t{0}, ~uint64_t{0}}};

// `high` minus `low`, rounded.
double distance(const Key& low, const Key& high);

// The key in (low, high] that ends in the most zeros, and so starts the largest node of the tree. `low` < `high`.
Key roundest_between(const Key& low, const Key& high);

// Changes keys, which must not fall, as little as it takes for them to rise strictly from the zero key.
void make_cuts(std::vector<Key>& keys);

}  // namespace driftwell::balance
