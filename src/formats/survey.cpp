#include "formats/survey.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace driftwell {
namespace {

constexpr int kMantissaBits = 52;

double median(std::vector<double>& values) {
  const auto middle = values.begin() + static_cast<ptrdiff_t>((values.size() - 1) / 2);
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

// The median distance from the median point, which outliers cannot move. Particles at that very point are left out.
double typical_radius(const std::vector<Survey::Specimen>& specimens) {
  Vector centre{};
  std::vector<double> values;
  for (int axis = 0; axis < 3; ++axis) {
    for (const auto& specimen : specimens) values.push_back(specimen.position[axis]);
    centre[axis] = median(values);
    values.clear();
  }
  for (const auto& specimen : specimens) {
    double distance = 0;
    for (int axis = 0; axis < 3; ++axis)
      distance = std::max(distance, std::abs(specimen.position[axis] - centre[axis]));
    if (distance > 0) values.push_back(distance);
  }
  return values.empty() ? 0 : median(values);
}

bool has_lower_lot(const Survey::Specimen& a, const Survey::Specimen& b) {
  return std::tie(a.lot, a.id) < std::tie(b.lot, b.id);
}

}  // namespace

Survey::Survey() {
  extent_.low.fill(INFINITY);
  extent_.high.fill(-INFINITY);
}

void Survey::add(const Batch& batch) {
  extent_.count += batch.size();
  for (size_t i = 0; i < batch.size(); ++i) {
    const Vector position{batch.position[3 * i], batch.position[3 * i + 1], batch.position[3 * i + 2]};
    for (int axis = 0; axis < 3; ++axis) {
      extent_.low[axis] = std::min(extent_.low[axis], position[axis]);
      extent_.high[axis] = std::max(extent_.high[axis], position[axis]);
      extent_.top_speed = std::max(extent_.top_speed, std::abs(batch.velocity[3 * i + axis]));
    }
    if (const double mass = batch.mass[i]; mass > 0) {
      ++mass_counts_[std::bit_cast<uint64_t>(mass) >> kMantissaBits];
      if (extent_.lightest_mass == 0 || mass < extent_.lightest_mass) extent_.lightest_mass = mass;
    }
    const uint64_t lot = checksum({reinterpret_cast<const char*>(&batch.id[i]), sizeof(uint64_t)});
    const Vector velocity{batch.velocity[3 * i], batch.velocity[3 * i + 1], batch.velocity[3 * i + 2]};
    const Specimen specimen{lot, batch.id[i], position, batch.mass[i], velocity};
    if (specimen.mass > heaviest_.mass || (specimen.mass == heaviest_.mass && has_lower_lot(specimen, heaviest_)))
      heaviest_ = specimen;
    if (lot <= highest_lot_) specimens_.push_back(specimen);
    if (specimens_.size() == 2 * kSpecimens) keep_lowest_lots();
  }
}

void Survey::keep_lowest_lots() {
  if (specimens_.size() <= kSpecimens) return;
  std::nth_element(specimens_.begin(), specimens_.begin() + kSpecimens - 1, specimens_.end(), has_lower_lot);
  specimens_.resize(kSpecimens);
  highest_lot_ = specimens_.back().lot;
}

const std::vector<Survey::Specimen>& Survey::specimens() {
  keep_lowest_lots();
  return specimens_;
}

InputExtent Survey::extent() {
  InputExtent extent = extent_;
  extent.size = typical_radius(specimens());
  std::vector<Specimen> drawn(std::min(specimens_.size(), InputExtent::kSampleSize));
  std::partial_sort_copy(specimens_.begin(), specimens_.end(), drawn.begin(), drawn.end(), has_lower_lot);
  extent.sample.push_back({heaviest_.position, heaviest_.mass});
  for (const Specimen& specimen : drawn) {
    if (specimen.id != heaviest_.id) extent.sample.push_back({specimen.position, specimen.mass});
  }
  for (uint64_t exponent = 0; exponent + 1 < kExponents; ++exponent) {
    const double middle =
        std::bit_cast<double>((2 * exponent + 1) << (kMantissaBits - 1));  // 1.5 times a power of two.
    extent.total_mass += middle * static_cast<double>(mass_counts_[exponent]);
  }
  return extent;
}

}  // namespace driftwell
