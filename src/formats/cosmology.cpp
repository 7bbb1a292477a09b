#include "formats/cosmology.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace driftwell {
namespace {

constexpr double kScaleFactorTolerance = 0.01;  // Some headers are written with three digits.
constexpr double kLeastRedshift = 2e-3;         // Below this, such a scale factor cannot be told from 1.
constexpr double kKpcInMpc = 1000;              // Some headers give the box in Mpc, beside coordinates in kpc.
constexpr double kSideTolerance = 0.15;         // A lattice of 8 points a side spans 7/8 of its box.
// Uniform matter has 48% of its mass outside the sphere that fits the box, and a halo cut off at that sphere has none.
constexpr double kLeastShareInCorners = 0.15;
// Uniform matter has 1/8 of its mass in any 8 of 64 cells. The centre of a galaxy touches no more than 8.
constexpr size_t kCellsASide = 4, kHeaviestCells = 8;
constexpr double kMostShareInHeaviestCells = 2.0 / 3;
// The mass of a cosmological Tipsy file is Omega0. InputExtent has it within a factor of two.
constexpr double kLeastTipsyMass = 0.05, kMostTipsyMass = 2;

// Whether the mass is spread all over a cube with this side, wherever that cube lies.
bool fills_cube(double side, const InputExtent& extent, std::span<const Survey::Specimen> specimens) {
  for (int axis = 0; axis < 3; ++axis) {
    if (!(std::abs((extent.high[axis] - extent.low[axis]) / side - 1) < kSideTolerance)) return false;
  }
  std::array<double, kCellsASide * kCellsASide * kCellsASide> cells{};
  double total = 0, in_corners = 0;
  for (const Survey::Specimen& specimen : specimens) {
    size_t cell = 0;
    double squared = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double share = (specimen.position[axis] - extent.low[axis]) / (extent.high[axis] - extent.low[axis]);
      cell = cell * kCellsASide + std::min(static_cast<size_t>(share * kCellsASide), kCellsASide - 1);
      squared += (2 * share - 1) * (2 * share - 1);
    }
    cells[cell] += specimen.mass;
    total += specimen.mass;
    if (squared > 1) in_corners += specimen.mass;
  }
  std::ranges::sort(cells, std::greater());
  const double in_heaviest = std::accumulate(cells.begin(), cells.begin() + kHeaviestCells, 0.0);
  return in_corners > kLeastShareInCorners * total && in_heaviest < kMostShareInHeaviestCells * total;
}

}  // namespace

std::optional<std::string> sign_of_cosmology(const SnapshotHeader& header, const InputExtent& extent,
                                             std::span<const Survey::Specimen> specimens) {
  const Cosmology& cosmology = header.cosmology;
  if (header.provenance || cosmology.is_comoving == false) return std::nullopt;
  // No scale factor is 0, so at that time the switch may be left over too.
  if (cosmology.is_comoving && header.time > 0) return "its header says that the run was comoving";

  const double redshift = cosmology.redshift.value_or(0);
  const bool has_redshift = std::abs(redshift) > kLeastRedshift;
  const double tolerance = std::min(kScaleFactorTolerance, has_redshift ? std::abs(redshift) / 2 : 1);
  const bool time_is_scale_factor = cosmology.redshift && std::abs(header.time * (1 + redshift) - 1) < tolerance;
  if (has_redshift && time_is_scale_factor) {
    return fmt::format("its time is the scale factor at its redshift of {:g}", redshift);
  }
  if ((cosmology.is_comoving || has_redshift || time_is_scale_factor || cosmology.omega_matter > 0) &&
      (fills_cube(header.box_size, extent, specimens) || fills_cube(kKpcInMpc * header.box_size, extent, specimens))) {
    return fmt::format("its header has a cosmology, and its particles fill its box of {:g}", header.box_size);
  }
  if (cosmology.is_tipsy && header.time > 0 && header.time < 1 + kScaleFactorTolerance &&
      extent.total_mass > kLeastTipsyMass && extent.total_mass < kMostTipsyMass && fills_cube(1, extent, specimens)) {
    return "its particles fill Tipsy's unit box at about the critical density";
  }
  return std::nullopt;
}

}  // namespace driftwell
