// The one reduction behind sums, profiles, histograms and projections: sort particles into cells, and sum over each.
#pragma once

#include <array>
#include <vector>

#include "query/holder/cell_counts.h"
#include "query/holder/selector.h"
#include "query/holder/sums.h"

namespace driftwell {

constexpr size_t kMaxCells = 2048 * 2048;

// A bin for each type.
pb::Binning::Axis type_axis();

// One more than the bins. They define the bins: each holds its low edge and not its high one. Those of a linear axis
// are NumPy's `linspace`, to the bit.
std::vector<double> edges_of(const pb::Binning::Axis& axis);

// Finds the bins of values along one axis, exactly as its edges define them.
class AxisBins {
 public:
  explicit AxisBins(const pb::Binning::Axis& axis);

  // Narrows each of up to kSelectionBlock cells down to a bin along this axis. A cell outside the bins is negative.
  void narrow(std::span<const double> values, int32_t* cells) const;

 private:
  std::vector<double> edges_;
  bool is_logarithmic_;
  double slack_ = 0;  // On a linear axis, rounding moves no value by more than this part of a bin.
};

// Where each cell's sums are.
class BinLayout {
 public:
  // Throws DataError on nonsense.
  BinLayout(const pb::Binning& binning, const Grid& grid);

  size_t cells() const { return cells_; }
  size_t words() const { return cells_ * stride_; }
  size_t moments() const { return cells_ * moments_; }
  Sums empty_sums() const;

  // What each particle weighs in a binning with `equal_masses`. It is the step of the first word times a power of two.
  double equal_mass() const;

  uint64_t count(const Sums& sums, size_t cell) const { return sums.words[cell * stride_]; }
  double mass(const Sums& sums, size_t cell) const;
  double moment(const Sums& sums, size_t cell, size_t which) const {
    return sums.moments[cell * moments_ + which].value();
  }
  // Of a quantity whose moment is `which`, and whose square's is the next. The binning must be `for_dispersions`.
  double dispersion(const Sums& sums, size_t cell, size_t which) const;

 private:
  friend class Binner;

  size_t cells_ = 1;
  size_t count_words_;
  size_t mass_words_;
  size_t stride_;
  size_t moments_;
  double mass_quantum_;  // Of the first word.
};

// Sums the particles that a scan selects. A block that lies in a single cell, or outside all of them, is taken from its
// entry in the directory where that gives the same bits.
//
// Most runs have only a few different masses. So it counts the particles of each mass, and leaves the multiplication to
// whoever reads the sums. It sums the masses themselves only where there are more than kMaxCountedMasses.
class Binner final : public ScanVisitor {
 public:
  // Keeps all three references. `words` must be empty or all zero, and is left so. Throws DataError on nonsense.
  Binner(const pb::Binning& binning, const Grid& grid, std::vector<uint64_t>& words);
  Binner(const Binner&) = delete;
  ~Binner() override;

  bool needs(ColumnGroup group) const override;
  bool take_block(uint8_t number, const IndexedBlock& block, uint32_t whole_types) override;
  void take(uint8_t number, const Particles& particles, IndexSpan indices) override;

  bool is_empty() const { return first_cell_ >= end_cell_; }
  // For Sums::add.
  Bytes encode_sums();

 private:
  using Column = QuantityColumns::Column;
  struct Interval {
    double low;
    double high;
  };

  // Enough for three galaxies of three components and a black hole each.
  static constexpr size_t kMaxCountedMasses = 12;

  const double* masses_in_hand(Column& room);
  CellCounter* counter_for(double mass);
  std::vector<uint64_t> words_of_particle(double mass) const;
  uint64_t* summed_words();
  bool find_counters(uint8_t* which);
  bool count_by_mass(int32_t first_cell, int32_t end_cell);
  std::optional<Interval> values_within(const pb::Binning::Axis& axis, const GridBox& box) const;
  void place(const pb::Binning::Axis& axis, const AxisBins& bins);
  template <size_t kCountWords, size_t kMassWords>
  void add_words();
  void sort_by_cell(int32_t first_cell, int32_t end_cell);
  void add_moments(int32_t first_cell, int32_t end_cell);

  const pb::Binning& binning_;
  const Grid& grid_;
  const BinLayout layout_;
  std::vector<AxisBins> axes_;
  bool needs_velocities_ = false;
  std::vector<double> counted_masses_;
  std::vector<CellCounter> counters_;  // One for each of those.
  std::vector<uint64_t>& words_;
  bool has_summed_words_ = false;
  std::vector<ReproducibleSum> moments_;
  // A slice usually covers a few rows of a picture. Only the cells in this range are sent, and cleared afterwards.
  int32_t first_cell_ = INT32_MAX;
  int32_t end_cell_ = 0;

  // Of the block in hand.
  QuantityColumns columns_;
  std::array<int32_t, kSelectionBlock> cell_;  // Negative outside every bin.
  // For the moments: the particles that are inside, sorted by cell.
  std::vector<uint32_t> order_;
  std::vector<uint32_t> run_ends_;  // Where each cell's particles end in that order.
};

}  // namespace driftwell
