#include "query/answers/cells.h"

#include <cmath>

namespace driftwell {
namespace {

constexpr double kNarrowest = 1e-200;

}  // namespace

pb::Binning::Axis make_axis(pb::Quantity quantity, uint64_t bins, double low, double high, bool logarithmic) {
  if (logarithmic && low < kNarrowest) throw HttpError(400, "a logarithmic range must start above 0");
  if (!(high - low > std::max(1e-9 * std::abs(high), kNarrowest)))
    throw HttpError(400, "a range must rise, by more than rounding errors");
  pb::Binning::Axis axis;
  axis.set_quantity(quantity);
  axis.set_bins(bins);
  axis.set_low(low);
  axis.set_high(high);
  axis.set_logarithmic(logarithmic);
  return axis;
}

Cells Cells::by_count(StepReader& reader, const pb::Selection& selection, pb::Binning binning) {
  DW_CHECK(binning.count() && binning.mass_words() == 2 && !binning.moments().empty());
  binning.set_equal_masses(true);
  Cells cells(reader, selection, binning);
  // A server of release 0.7 ignores the request, and sums the true masses.
  for (size_t cell = 0; cell < cells.layout_.cells(); ++cell) {
    if (cells.mass(cell) != static_cast<double>(cells.count(cell)) * cells.layout_.equal_mass())
      throw HttpError(503, "massless particles have means only once all servers have been upgraded to release 0.8");
  }
  return cells;
}

void Cells::average_tracers(StepReader& reader, const pb::Selection& selection, const pb::Binning& binning) {
  if (binning.moments().empty()) return;
  DW_CHECK(binning.count());
  for (size_t cell = 0; cell < layout_.cells() && !by_count_; ++cell) {
    if (count(cell) > 0 && mass(cell) == 0) by_count_ = by_count(reader, selection, binning).sums_;
  }
}

double Cells::mean(size_t cell, size_t which) const {
  const Sums& sums = sums_for_means(cell);
  const double weight = layout_.mass(sums, cell);
  return weight > 0 ? layout_.moment(sums, cell, which) / weight : NAN;
}

double Cells::dispersion(size_t cell, size_t which) const {
  return layout_.dispersion(sums_for_means(cell), cell, which);
}

size_t Cells::occupied() const {
  const size_t stride = layout_.words() / layout_.cells();
  size_t cells = 0;
  for (size_t word = 0; word < layout_.words(); word += stride) cells += sums_.words[word] != 0 ? 1 : 0;
  return cells;
}

void add_moment(pb::Binning& binning, pb::Quantity first, pb::Quantity second) {
  pb::Binning::Moment& moment = *binning.add_moments();
  moment.set_first(first);
  moment.set_second(second);
}

void add_mean_and_dispersion(pb::Binning& binning, pb::Quantity quantity) {
  add_moment(binning, quantity);
  add_moment(binning, quantity, quantity);
  binning.set_count(true);
  binning.set_mass_words(2);
  binning.set_for_dispersions(true);
}

void confine(pb::Selection& selection, const pb::Binning& binning, const std::array<double, 3>& reach) {
  for (const double side : {-1, 1}) {
    for (int axis = 0; axis < 3; ++axis) {
      const double centre = binning.centre(axis);
      selection.add_box(centre + side * (reach[axis] + 1e-12 * (reach[axis] + std::abs(centre))));
    }
  }
}

}  // namespace driftwell
