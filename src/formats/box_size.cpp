#include "formats/box_size.h"

#include <algorithm>
#include <cmath>

namespace driftwell {
namespace {

constexpr double kLeastShareInBox = 0.9;  // A galaxy about the origin has 1/8 of its particles in a leftover box.

}  // namespace

double box_size_of_input(const InputExtent& extent, double stated, std::span<const Survey::Specimen> specimens) {
  const auto inside = std::ranges::count_if(specimens, [&](const Survey::Specimen& specimen) {
    return std::ranges::min(specimen.position) >= 0 && std::ranges::max(specimen.position) < stated;
  });
  const bool lies_there = static_cast<double>(inside) > kLeastShareInBox * static_cast<double>(specimens.size());
  return lies_there && std::isfinite(stated) ? stated : box_size_of_snapshot(extent.low, extent.high, 0);
}

double box_size_of_snapshot(const Vector& low, const Vector& high, double box_size_of_run) {
  if (std::ranges::max(low) < 0 && std::ranges::min(high) > 0) return 0;
  // A run with a box keeps it when a few particles have left through a face, since yt's guess would miss the rest.
  if (std::ranges::min(low) < 0 && box_size_of_run == 0) return 0;
  const double farthest = std::ranges::max(high);
  return farthest < box_size_of_run ? box_size_of_run : 2 * farthest;
}

bool yt_needs_a_box(const Vector& low, const Vector& high, double box_size, const Vector& mean,
                    const Vector& mean_square) {
  if (box_size == 0) return true;
  const double middle = box_size / 2, quarter = box_size / 4;
  for (int axis = 0; axis < 3; ++axis) {
    const double about_middle = mean_square[axis] - 2 * middle * mean[axis] + middle * middle;
    if (low[axis] < 0 || high[axis] > box_size || about_middle > quarter * quarter) return true;
  }
  return false;
}

}  // namespace driftwell
