// Helps to write a Binning, and to read its result.
#pragma once

#include <array>
#include <cmath>
#include <optional>
#include <vector>

#include "query/answers/step_reader.h"
#include "query/holder/binner.h"

namespace driftwell {

constexpr uint64_t kMaxBins = 2048;  // Along one axis.

// Throws a 400 if the range is senseless.
pb::Binning::Axis make_axis(pb::Quantity quantity, uint64_t bins, double low, double high, bool logarithmic = false);

void add_moment(pb::Binning& binning, pb::Quantity first, pb::Quantity second = pb::QUANTITY_ONE);
// Adds the moments of the quantity and of its square, and asks for the precision that their difference needs.
void add_mean_and_dispersion(pb::Binning& binning, pb::Quantity quantity);

// Gives the selection a box a little beyond `reach` from the binning's centre, so that far slices are left alone.
void confine(pb::Selection& selection, const pb::Binning& binning, const std::array<double, 3>& reach);

// Runs a Binning on the pool, and holds its sums.
class Cells {
 public:
  Cells(StepReader& reader, const pb::Selection& selection, const pb::Binning& binning)
      : layout_(binning, reader.physics().grid), sums_(reader.bin(selection, binning)) {}
  // For sums that have been gathered already.
  Cells(const pb::Binning& binning, const Grid& grid, Sums sums) : layout_(binning, grid), sums_(std::move(sums)) {}

  // The same with equal masses for all particles. The binning must have counts, fine masses and moments.
  static Cells by_count(StepReader& reader, const pb::Selection& selection, pb::Binning binning);
  // If any cell holds only massless particles, this scans again, so that `mean` and `dispersion` go by count there.
  // It takes what the cells were made from.
  void average_tracers(StepReader& reader, const pb::Selection& selection, const pb::Binning& binning);

  template <class Formula>
  auto each(const Formula& formula) const {
    std::vector<decltype(formula(0))> values(layout_.cells());
    for (size_t cell = 0; cell < values.size(); ++cell) values[cell] = formula(cell);
    return values;
  }
  uint64_t count(size_t cell) const { return layout_.count(sums_, cell); }
  double mass(size_t cell) const { return layout_.mass(sums_, cell); }
  double moment(size_t cell, size_t which) const { return layout_.moment(sums_, cell, which); }
  // The moment over the mass. It is NaN in a cell with no mass, unless `average_tracers` has found particles there.
  double mean(size_t cell, size_t which) const;
  // For the two moments from `which` on that `add_mean_and_dispersion` has added.
  double dispersion(size_t cell, size_t which) const;
  // How many cells have a count or a mass.
  size_t occupied() const;
  std::vector<uint64_t> counts() const {
    return each([&](size_t cell) { return count(cell); });
  }
  std::vector<double> masses() const {
    return each([&](size_t cell) { return mass(cell); });
  }

 private:
  const Sums& sums_for_means(size_t cell) const { return by_count_ && mass(cell) == 0 ? *by_count_ : sums_; }

  BinLayout layout_;
  Sums sums_;
  std::optional<Sums> by_count_;
};

}  // namespace driftwell
