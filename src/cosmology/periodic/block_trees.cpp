#include "cosmology/periodic/block_trees.h"

#include "gravity/threads.h"

namespace driftwell::periodic {
namespace {

using fmm::Cell;

constexpr ServerId kSelf = 1;

// Copies the cells. Leaves are shared, unless they hold whole positions.
void make_image(const Cell& cell, const GridVector& shift, fmm::TreeMemory& memory, Cell* place) {
  Cell& image = *new (place) Cell(cell);
  for (int axis = 0; axis < 3; ++axis) image.centre[axis] += shift[axis];
  if (!cell.is_leaf) {
    Cell* children = memory.cells.take<Cell>(2);
    for (const int i : {0, 1}) make_image(cell.children[i], shift, memory, children + i);
    image.children = children;
  } else if (cell.radius >= fmm::kHugeRadius) {
    auto* leaf = new (memory.leaves.take<fmm::HugeLeaf>()) fmm::HugeLeaf(*static_cast<const fmm::HugeLeaf*>(cell.leaf));
    for (int axis = 0; axis < 3; ++axis) {
      for (int64_t& position : leaf->position[axis]) position += shift[axis];
    }
    image.leaf = leaf;
  }
}

fmm::Summary build_bucket(const fmm::Rules& rules, const Particles& particles, const fmm::Prefix& name,
                          std::span<const uint32_t> slots, fmm::Workspace::PerThread& memory) {
  fmm::BucketParticles& bucket = memory.bucket;
  bucket.resize(slots.size());
  for (size_t i = 0; i < slots.size(); ++i) {
    const uint32_t slot = bucket.slot[i] = slots[i];
    for (int axis = 0; axis < 3; ++axis) bucket.position[axis][i] = particles.position[axis][slot];
    bucket.mass[i] = rules.mass_of(particles.mass[slot], particles.type[slot]);
    bucket.softening[i] = rules.class_of_type[particles.type[slot]];
  }
  bucket.id = [&](size_t i) { return particles.id[slots[i]]; };
  const auto [root, box] = build_kd_tree(rules, bucket, memory.kd, memory.tree);
  const fmm::Float3 low = fmm::separation(root.centre, box.low), high = fmm::separation(root.centre, box.high);
  return {name, slots.size(), fmm::QuantizedBox::around(low, high, root.radius), root};
}

}  // namespace

BlockTrees::BlockTrees(const fmm::Rules& rules, const Particles& particles, int bits, int level,
                       fmm::Workspace& workspace)
    : bits_(bits), level_(level), workspace_(workspace), lease_(workspace) {
  const auto whole = std::make_shared<const Decomposition>(Decomposition{Cuts({Key{}}), {kSelf}});
  const fmm::SortedParticles sorted =
      sort_into_key_runs(rules, fmm::Domain(kSelf, whole, {{0, &particles}}), workspace.sort);
  slots_ = sorted.slots;
  std::vector<std::vector<Built>> built(sorted.key_runs.size());
  fmm::deal(built.size(), [&](size_t i) {
    const fmm::KeyRun& run = sorted.key_runs[i];
    built[i] = build_key_run(rules, particles, run.name, slots_.subspan(run.begin, run.end - run.begin));
  });
  std::vector<size_t> blocks;
  for (const std::vector<Built>& of_run : built) {
    for (const Built& bucket : of_run) {
      blocks.push_back(bucket.block);
      summaries_.push_back(bucket.summary);
    }
  }
  join_buckets(blocks);
  make_images();
}

float BlockTrees::side() const { return std::ldexp(fmm::kGridStep, bits_ - level_); }

GridVector BlockTrees::centre_of(size_t block) const {
  const Triple place = place_of(block, level_);
  const auto centre = [&](int axis) { return int64_t{2 * place[axis] + 1} << (bits_ - level_ - 1); };
  return {centre(0), centre(1), centre(2)};
}

std::vector<const Cell*> BlockTrees::window_of(size_t block) const {
  std::vector<const Cell*> window;
  for_cube(kWindowReach, [&](const Triple& apart) {
    if (const Cell* root = roots_[padded_index(plus(place_of(block, level_), apart))]) window.push_back(root);
  });
  return window;
}

// Key runs and blocks are both nodes of the curve's tree. So a key run lies within one block, or holds whole blocks.
std::vector<BlockTrees::Built> BlockTrees::build_key_run(const fmm::Rules& rules, const Particles& particles,
                                                         const fmm::Prefix& name, std::span<uint32_t> slots) const {
  const auto block_of = [&](uint32_t slot) {
    const auto along = [&](int axis) { return static_cast<int>(particles.position[axis][slot] >> (bits_ - level_)); };
    return block_at({along(0), along(1), along(2)}, level_);
  };
  fmm::Workspace::PerThread& memory = workspace_.threads.local();
  if (name.length >= 3 * (hilbert::kLevels - bits_ + level_))
    return {{block_of(slots[0]), build_bucket(rules, particles, name, slots, memory)}};

  std::vector<uint64_t> keyed(slots.size());
  std::ranges::transform(slots, keyed.begin(), [&](uint32_t slot) { return block_of(slot) << 32 | slot; });
  std::ranges::sort(keyed);
  std::vector<Built> built;
  for (size_t begin = 0, end = 0; begin < keyed.size(); begin = end) {
    const size_t block = keyed[begin] >> 32;
    for (; end < keyed.size() && keyed[end] >> 32 == block; ++end) slots[end] = static_cast<uint32_t>(keyed[end]);
    built.push_back({block, build_bucket(rules, particles, name, slots.subspan(begin, end - begin), memory)});
  }
  return built;
}

void BlockTrees::join_buckets(std::span<const size_t> blocks) {
  std::vector<size_t> starts;
  for (size_t i = 0; i < blocks.size(); ++i) {
    buckets_.push_back({blocks[i], &summaries_[i].cell});
    if (i > 0 && blocks[i] == blocks[i - 1]) continue;
    starts.push_back(i);
    occupied_.push_back(blocks[i]);
  }
  starts.push_back(blocks.size());
  tops_.resize(occupied_.size());
  const size_t side = padded_side();
  roots_.resize(side * side * side);
  tbb::parallel_for(size_t{0}, occupied_.size(), [&](size_t i) {
    const auto own = std::span(summaries_).subspan(starts[i], starts[i + 1] - starts[i]);
    if (own.size() > 1) tops_[i] = std::make_unique<fmm::TopTree>(own);
    const Cell*& root = roots_[padded_index(place_of(occupied_[i], level_))];
    DW_CHECK(root == nullptr);
    root = tops_[i] ? &tops_[i]->cell(fmm::TopTree::kRoot) : &own[0].cell;
  });
}

void BlockTrees::make_images() {
  const size_t side = padded_side();
  fmm::deal(side * side, [&](size_t row) {
    fmm::TreeMemory& memory = workspace_.threads.local().tree;
    const int x = static_cast<int>(row / side) - kWindowReach, y = static_cast<int>(row % side) - kWindowReach;
    for (int z = -kWindowReach; z < padded_side() - kWindowReach; ++z) {
      const Triple place{x, y, z}, home = place_of(block_at(place, level_), level_);
      const Cell* root = roots_[padded_index(home)];
      if (place == home || root == nullptr) continue;
      GridVector shift;
      for (int axis = 0; axis < 3; ++axis) shift[axis] = (place[axis] - home[axis]) * (int64_t{1} << (bits_ - level_));
      Cell* image = memory.cells.take<Cell>();
      make_image(*root, shift, memory, image);
      roots_[padded_index(place)] = image;
    }
  });
}

size_t BlockTrees::padded_index(const Triple& place) const {
  const size_t side = padded_side();
  const Triple at = plus(place, {kWindowReach, kWindowReach, kWindowReach});
  return (at[0] * side + at[1]) * side + at[2];
}

}  // namespace driftwell::periodic
