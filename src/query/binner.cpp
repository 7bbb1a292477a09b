#include "query/binner.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "world/vectorized.h"

namespace driftwell {
namespace {

// Masses are summed in fixed point. The first word counts 2^-60 of the mass scale, which is near the total mass, and
// the second 2^-30 of that, which leaves room for 2^34 particles.
constexpr int kCoarseBits = 60;
constexpr double kFineSteps = 1 << 30;
constexpr int32_t kOutside = -1;
constexpr uint64_t kMostGuideKeys = 1 << 14;

bool is_sound(const pb::Binning::Axis& axis) {
  if (axis.bins() == 0 || !(axis.low() < axis.high()) || !pb::Quantity_IsValid(axis.quantity())) return false;
  if (axis.edges().empty()) return std::isfinite(axis.bins() / (axis.high() - axis.low()));
  const auto out_of_order = [](double a, double b) { return !(a < b); };
  return static_cast<uint32_t>(axis.edges_size()) == axis.bins() + 1 && axis.low() > 0 && axis.edges(0) == axis.low() &&
         *axis.edges().rbegin() == axis.high() &&
         std::adjacent_find(axis.edges().begin(), axis.edges().end(), out_of_order) == axis.edges().end();
}

pb::Quantity along(pb::Quantity first, int axis) { return static_cast<pb::Quantity>(first + axis % 3); }

template <class Formula>
void fill(double* out, size_t size, const Formula& formula) {
  vectorized([=] {
    for (size_t i = 0; i < size; ++i) out[i] = formula(i);
  });
}

}  // namespace

pb::Binning::Axis type_axis() {
  pb::Binning::Axis axis;
  axis.set_quantity(pb::QUANTITY_TYPE);
  axis.set_bins(kTypes);
  axis.set_high(kTypes);
  return axis;
}

BinLayout::BinLayout(const pb::Binning& binning, const Grid& grid)
    : count_words_(binning.count() ? 1 : 0),
      mass_words_(binning.mass_words()),
      stride_(count_words_ + mass_words_),
      moments_(binning.moments_size()),
      mass_quantum_(std::ldexp(grid.mass_scale, -kCoarseBits)) {
  bool sound = mass_words_ <= 2 && moments_ <= pb::Quantity_ARRAYSIZE;
  for (const auto& axis : binning.axes()) {
    cells_ *= axis.bins();
    sound = sound && is_sound(axis) && cells_ <= (moments_ > 0 ? kMostCellsWithMoments : kMostCells);
  }
  for (const auto& moment : binning.moments()) {
    sound = sound && pb::Quantity_IsValid(moment.first()) && pb::Quantity_IsValid(moment.second());
  }
  if (!sound) throw DataError("the bins are too many, too narrow or out of order");
}

Sums BinLayout::empty_sums() const {
  return {std::vector<uint64_t>(cells_ * stride_), std::vector<ReproducibleSum>(cells_ * moments_)};
}

double BinLayout::mass(const Sums& sums, size_t cell) const {
  const uint64_t* words = &sums.words[cell * stride_ + count_words_];
  const double fine = mass_words_ == 2 ? static_cast<double>(words[1]) / kFineSteps : 0;
  return (static_cast<double>(words[0]) + fine) * mass_quantum_;
}

Binner::Binner(const pb::Binning& binning, const Grid& grid)
    : binning_(binning),
      grid_(grid),
      layout_(binning, grid),
      sums_(layout_.empty_sums()),
      columns_(pb::Quantity_ARRAYSIZE) {
  for (const auto& axis : binning.axes()) guides_.push_back(make_guide(axis));
}

// Positive doubles are ordered as their bits are.
Binner::Guide Binner::make_guide(const pb::Binning::Axis& axis) {
  Guide guide;
  if (axis.edges().empty()) return guide;
  const auto low = std::bit_cast<uint64_t>(axis.low()), high = std::bit_cast<uint64_t>(axis.high());
  while ((high - low) >> guide.shift > kMostGuideKeys) ++guide.shift;
  guide.first_key = low >> guide.shift;
  uint32_t bin = 0;
  for (uint64_t key = guide.first_key; key <= high >> guide.shift; ++key) {
    const auto least = std::bit_cast<double>(key << guide.shift);
    while (bin + 1 < axis.bins() && axis.edges(static_cast<int>(bin) + 1) <= least) ++bin;
    guide.lowest_bin.push_back(bin);
  }
  return guide;
}

void Binner::add(const Particles& particles, IndexSpan indices) {
  particles_ = &particles;
  indices_ = indices;
  computed_ = 0;
  std::fill_n(cell_.begin(), indices.size(), 0);
  for (int i = 0; i < binning_.axes_size(); ++i) place(binning_.axes(i), guides_[i]);
  add_words();
  if (!binning_.moments().empty()) add_moments();
}

const Binner::Column& Binner::column(pb::Quantity quantity) {
  if ((computed_ >> quantity & 1) == 0) compute(quantity, columns_[quantity]);
  computed_ |= 1U << quantity;
  return columns_[quantity];
}

void Binner::compute(pb::Quantity quantity, Column& out) {
  const size_t size = indices_.size();
  const uint32_t* index = indices_.data();
  const auto of = [&](pb::Quantity first, int axis = 0) { return column(along(first, axis)).data(); };
  const auto dot = [&](pb::Quantity a, pb::Quantity b) {
    return [ax = of(a, 0), ay = of(a, 1), az = of(a, 2), bx = of(b, 0), by = of(b, 1), bz = of(b, 2)](size_t i) {
      return ax[i] * bx[i] + ay[i] * by[i] + az[i] * bz[i];
    };
  };
  const auto origin = [](const auto& vector, int axis) { return axis < vector.size() ? vector[axis] : 0.0; };

  if (quantity == pb::QUANTITY_ONE) {
    std::fill_n(out.begin(), size, 1.0);
  } else if (quantity <= pb::QUANTITY_Z) {
    const int axis = quantity - pb::QUANTITY_X;
    fill(out.data(), size,
         [=, grid = grid_, from = particles_->position[axis].data(),
          centre = origin(binning_.centre(), axis)](size_t i) { return grid.position(axis, from[index[i]]) - centre; });
  } else if (quantity <= pb::QUANTITY_VZ) {
    const int axis = quantity - pb::QUANTITY_VX;
    fill(out.data(), size,
         [=, grid = grid_, from = particles_->velocity[axis].data(),
          frame = origin(binning_.velocity(), axis)](size_t i) { return grid.velocity(from[index[i]]) - frame; });
  } else if (quantity <= pb::QUANTITY_LZ) {
    const int axis = quantity - pb::QUANTITY_LX;
    fill(out.data(), size,
         [a = of(pb::QUANTITY_X, axis + 1), b = of(pb::QUANTITY_X, axis + 2), va = of(pb::QUANTITY_VX, axis + 1),
          vb = of(pb::QUANTITY_VX, axis + 2)](size_t i) { return a[i] * vb[i] - b[i] * va[i]; });
  } else if (quantity == pb::QUANTITY_VR) {
    fill(out.data(), size, [along_r = dot(pb::QUANTITY_X, pb::QUANTITY_VX), r = of(pb::QUANTITY_R)](size_t i) {
      return r[i] > 0 ? along_r(i) / r[i] : 0;
    });
  } else if (quantity == pb::QUANTITY_TYPE) {
    fill(out.data(), size, [=, type = particles_->type.data()](size_t i) { return type[index[i]]; });
  } else {
    const pb::Quantity vector = quantity == pb::QUANTITY_R ? pb::QUANTITY_X : pb::QUANTITY_VX;
    fill(out.data(), size, [squared = dot(vector, vector)](size_t i) { return std::sqrt(squared(i)); });
  }
}

void Binner::place(const pb::Binning::Axis& axis, const Guide& guide) {
  Column projected;
  if (axis.direction_size() == 3) {
    fill(projected.data(), indices_.size(),
         [x = column(pb::QUANTITY_X).data(), y = column(pb::QUANTITY_Y).data(), z = column(pb::QUANTITY_Z).data(),
          a = axis.direction(0), b = axis.direction(1),
          c = axis.direction(2)](size_t i) { return a * x[i] + b * y[i] + c * z[i]; });
  }
  const double* values = axis.direction_size() == 3 ? projected.data() : column(axis.quantity()).data();
  const double low = axis.low(), high = axis.high();
  const auto bins = static_cast<int32_t>(axis.bins());
  if (axis.edges().empty()) {
    return vectorized([=, cell = cell_.data(), size = indices_.size(), scale = bins / (high - low)] {
      for (size_t i = 0; i < size; ++i) {
        const bool inside = (values[i] >= low) & (values[i] < high) & (cell[i] >= 0);
        const auto bin = std::min(static_cast<int32_t>(inside ? (values[i] - low) * scale : 0), bins - 1);
        cell[i] = inside ? cell[i] * bins + bin : kOutside;
      }
    });
  }
  const double* edges = axis.edges().data();
  for (size_t i = 0; i < indices_.size(); ++i) {
    const bool inside = (values[i] >= low) & (values[i] < high) & (cell_[i] >= 0);
    const double value = inside ? values[i] : low;
    uint32_t bin = guide.lowest_bin[(std::bit_cast<uint64_t>(value) >> guide.shift) - guide.first_key];
    while (value >= edges[bin + 1]) ++bin;
    cell_[i] = inside ? cell_[i] * bins + static_cast<int32_t>(bin) : kOutside;
  }
}

void Binner::add_words() {
  const BinLayout layout = layout_;  // A copy, which the stores below cannot alias.
  const double quanta_per_mass = 1 / layout.mass_quantum_;
  const double* mass = particles_->mass.data();
  uint64_t* all_words = sums_.words.data();
  for (size_t i = 0, size = indices_.size(); i < size; ++i) {
    if (cell_[i] == kOutside) continue;
    uint64_t* words = all_words + cell_[i] * layout.stride_;
    if (layout.count_words_ == 1) ++*words++;
    if (layout.mass_words_ == 0) continue;
    const double quanta = mass[indices_[i]] * quanta_per_mass;
    const auto whole = static_cast<int64_t>(quanta);
    words[0] += whole;
    if (layout.mass_words_ == 2) words[1] += static_cast<int64_t>((quanta - static_cast<double>(whole)) * kFineSteps);
  }
}

// ReproducibleSum takes its terms in runs, so the block is first sorted by cell.
void Binner::add_moments() {
  std::vector<uint32_t> starts(layout_.cells() + 2);  // The particles outside come first.
  for (size_t i = 0; i < indices_.size(); ++i) ++starts[cell_[i] + 2];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::array<uint32_t, kSelectionBlock> rank;
  for (size_t i = 0; i < indices_.size(); ++i) rank[i] = starts[cell_[i] + 1]++;

  Column terms;
  for (int which = 0; which < binning_.moments_size(); ++which) {
    const Column& first = column(binning_.moments(which).first());
    const Column& second = column(binning_.moments(which).second());
    for (size_t i = 0; i < indices_.size(); ++i) terms[rank[i]] = particles_->mass[indices_[i]] * first[i] * second[i];
    for (size_t cell = 0; cell < layout_.cells(); ++cell) {
      const auto run = std::span(terms).subspan(starts[cell], starts[cell + 1] - starts[cell]);
      if (!run.empty()) sums_.moments[cell * layout_.moments_ + which] += ReproducibleSum::of(run);
    }
  }
}

}  // namespace driftwell
