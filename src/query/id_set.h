// Large sets of particle IDs, as bitmaps of the blocks of 64 IDs that have any. Most files number their particles in a
// row, so a galaxy takes two bits a particle.
#pragma once

#include <algorithm>
#include <map>

#include "proto/query_tasks.pb.h"

namespace driftwell {

class IdSet {
 public:
  void insert(uint64_t id) { blocks_[id / 64] |= uint64_t{1} << id % 64; }
  void insert(const IdSet& others) {
    for (const auto& [block, bits] : others.blocks_) blocks_[block] |= bits;
  }
  void insert(const pb::Selection::IdSet& others) {
    for (int k = 0; k < others.blocks_size(); ++k) blocks_[others.blocks(k)] |= others.bits(k);
  }
  void erase(const IdSet& others) {
    for (const auto& [block, bits] : others.blocks_) {
      if ((blocks_[block] &= ~bits) == 0) blocks_.erase(block);
    }
  }
  bool contains(uint64_t id) const {
    const auto block = blocks_.find(id / 64);
    return block != blocks_.end() && (block->second >> id % 64 & 1) != 0;
  }
  size_t blocks() const { return blocks_.size(); }

  pb::Selection::IdSet to_wire() const {
    pb::Selection::IdSet set;
    for (const auto& [block, bits] : blocks_) {
      set.add_blocks(block);
      set.add_bits(bits);
    }
    return set;
  }

 private:
  std::map<uint64_t, uint64_t> blocks_;
};

inline bool contains(const pb::Selection::IdSet& set, uint64_t id) {
  const auto place = static_cast<int>(std::ranges::lower_bound(set.blocks(), id / 64) - set.blocks().begin());
  return place < std::min(set.blocks_size(), set.bits_size()) && set.blocks(place) == id / 64 &&
         (set.bits(place) >> id % 64 & 1) != 0;
}

inline bool has_id_sets(const pb::Selection& selection) {
  return selection.has_only_ids() || selection.has_except_ids();
}

inline bool passes_id_sets(const pb::Selection& selection, uint64_t id) {
  return (!selection.has_only_ids() || contains(selection.only_ids(), id)) && !contains(selection.except_ids(), id);
}

}  // namespace driftwell
