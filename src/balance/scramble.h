// Arbitrary changes to a plan, which prove that results do not depend on it, and put every kind of move under test.
#pragma once

#include <random>

#include "balance/draft.h"

namespace driftwell::balance {

// Swaps owners, moves cuts to anywhere (even into a bucket), makes and drops slices, and adds and drops backups.
// Slices may be left short of backups.
void scramble(Draft& draft, SliceIds& ids, std::mt19937_64& random);

// Some keys inside bins, sorted, at which `scramble` may then cut.
std::vector<Key> arbitrary_cuts(const std::vector<Bin>& bins, std::mt19937_64& random);

// A narrow, deep tree of all workers, which changes now and then.
std::map<ServerId, ServerId> scrambled_tree(const Draft& draft, const std::map<ServerId, ServerId>& current,
                                            std::mt19937_64& random);

}  // namespace driftwell::balance
