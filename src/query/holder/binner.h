// The one reduction behind sums, profiles, histograms and projections: sort particles into cells, and sum over each.
#pragma once

#include <array>
#include <vector>

#include "query/holder/selector.h"
#include "query/holder/sums.h"

namespace driftwell {

constexpr size_t kMaxCells = 2048 * 2048;
constexpr size_t kMaxCellsWithMoments = 1024;

// A bin for each type.
pb::Binning::Axis type_axis();

// Where each cell's sums are.
class BinLayout {
 public:
  // Throws DataError on nonsense.
  BinLayout(const pb::Binning& binning, const Grid& grid);

  size_t cells() const { return cells_; }
  Sums empty_sums() const;

  uint64_t count(const Sums& sums, size_t cell) const { return sums.words[cell * stride_]; }
  double mass(const Sums& sums, size_t cell) const;
  double moment(const Sums& sums, size_t cell, size_t which) const {
    return sums.moments[cell * moments_ + which].value();
  }

 private:
  friend class Binner;

  size_t cells_ = 1;
  size_t count_words_;
  size_t mass_words_;
  size_t stride_;
  size_t moments_;
  double mass_quantum_;  // Of the first word.
};

class Binner {
 public:
  // Keeps both references. Throws DataError on nonsense.
  Binner(const pb::Binning& binning, const Grid& grid);

  // From 1 to kSelectionBlock at a time, rising.
  void add(const Particles& particles, IndexSpan indices);
  const Sums& sums() const { return sums_; }

 private:
  using Column = std::array<double, kSelectionBlock>;

  const Column& column(pb::Quantity quantity);
  void compute(pb::Quantity quantity, Column& out);
  template <class T>
  const T* gather(const std::vector<T>& from, std::array<T, kSelectionBlock>& space) const;
  void place(const pb::Binning::Axis& axis);
  template <size_t kCountWords, size_t kMassWords>
  void add_words();
  void add_moments();

  const pb::Binning& binning_;
  const Grid& grid_;
  const BinLayout layout_;
  Sums sums_;

  // Of the block in hand.
  const Particles* particles_ = nullptr;
  IndexSpan indices_;
  bool is_run_ = false;                        // The indices are consecutive.
  std::array<int32_t, kSelectionBlock> cell_;  // Negative outside every bin.
  std::vector<Column> columns_;
  uint32_t computed_ = 0;  // A bit for each quantity.
};

}  // namespace driftwell
