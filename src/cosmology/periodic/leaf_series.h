// Between the particles of a block and its series (P2M and L2P), a leaf at a time.
#pragma once

#include "cosmology/periodic/block_trees.h"
#include "cosmology/periodic/far_field.h"

namespace driftwell::periodic {

BlockSeries moments_of_blocks(const BlockTrees& trees, int order);

// The walk judges its errors by the field that it inherits, so it takes over the terms of a local series up to the
// second degree. This is that part, about a cell within the block.
fmm::Expansion low_terms(const BlockTrees& trees, const BlockSeries& locals, size_t block, const fmm::Cell& cell);
// Adds the field of all other terms to the particles of such a cell.
void add_high_terms(const BlockTrees& trees, const BlockSeries& locals, size_t block, const fmm::Cell& cell,
                    std::span<Force> forces);

}  // namespace driftwell::periodic
