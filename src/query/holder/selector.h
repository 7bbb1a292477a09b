// Decides which particles, blocks and slices a pb::Selection takes. Its tests are made on the very doubles that an
// export holds. Rounding never reverses an order, so the same arithmetic on a box's corners is exact for the whole box.
#pragma once

#include <functional>
#include <span>

#include "proto/query_tasks.pb.h"
#include "query/holder/quantities.h"
#include "query/holder/served_slice.h"

namespace driftwell {

// What a scan does with the particles that it selects.
class ScanVisitor {
 public:
  virtual ~ScanVisitor() = default;

  virtual bool needs(ColumnGroup group) const = 0;
  // Returns true if the block's entry in the directory is enough, so that its particles need not be read.
  // `whole_types` has a bit for each selected type if the selection takes all particles of those types, and is 0 if
  // not.
  virtual bool take_block(uint8_t /*number*/, const IndexedBlock& /*block*/, uint32_t /*whole_types*/) { return false; }
  // Takes from 1 to kSelectionBlock of a block's particles, by rising index. Only the needed columns are filled.
  // The particles of a slice's fixed sample come from several blocks at once, and `number` is then the last of those.
  virtual void take(uint8_t number, const Particles& particles, IndexSpan indices) = 0;
};

// The numbers of a slice's blocks from `first` up to `end`.
struct BlockRange {
  size_t first = 0;
  size_t end = kMaxIndexedBlocks;
};

// Any thread.
class Selector {
 public:
  // Keeps both references. Throws DataError on nonsense.
  Selector(const pb::Selection& selection, const Grid& grid);

  // Blocks, and throws as ServedSlice does.
  void scan(const ServedSlice& slice, BlockRange range, ScanVisitor& visitor) const;

 private:
  enum class Overlap { none, part, whole };
  // Which of a block's particles have passed the tests so far.
  using Mask = std::vector<uint8_t>;

  Overlap overlap(const GridBox& box) const;
  uint32_t types() const;
  bool is_sampled() const { return selection_.has_sample() && selection_.sample() < 1; }
  bool favours_heavy() const { return is_sampled() && selection_.has_favour(); }
  void scan_sample(const SliceSample& sample, BlockRange range, ScanVisitor& visitor) const;
  void scan_unsorted(const Particles& particles, ScanVisitor& visitor) const;
  // Applies every test but the list of IDs.
  std::vector<uint32_t> select(const Particles& particles, Mask mask) const;
  void test_ids(const Particles& particles, Mask& mask) const;
  void test_favoured(const Particles& particles, Mask& mask) const;
  void test_positions(const Particles& particles, Overlap overlap, Mask& mask) const;
  bool cuts_need(ColumnGroup group) const;
  void apply_cuts(const Particles& particles, QuantityColumns& columns, std::vector<uint32_t>& indices) const;

  const pb::Selection& selection_;
  const Grid& grid_;
};

// False only if the slice certainly has none of the selected particles.
bool may_touch(const pb::Selection& selection, const pb::StepMap::Slice& slice);

// Zeroes positions or velocities that nobody needs, so that they pack into nothing.
void blank(std::array<std::vector<int64_t>, 3>& columns);

}  // namespace driftwell
