#include "dynamics/galaxy/tables.h"

#include <cmath>

namespace driftwell::galaxy {
namespace {

struct Quantile {
  size_t cell;
  double coordinate;
};

// The point below which this fraction of the mass lies, if the mass is spread evenly within each cell.
Quantile quantile(const std::vector<double>& edges, const std::vector<double>& cumulative, double fraction) {
  const double mass = fraction * cumulative.back();
  const size_t cell = interval_of(cumulative, mass);
  const double in_cell = cumulative[cell + 1] - cumulative[cell];
  const double t = in_cell > 0 ? (mass - cumulative[cell]) / in_cell : 0;
  return {cell, edges[cell] + t * (edges[cell + 1] - edges[cell])};
}

}  // namespace

PositionTable::PositionTable(std::vector<double> radial_edges, double top, size_t vertical_cells, const Weight& weight)
    : radial_edges_(std::move(radial_edges)), mass_within_{0} {
  for (size_t j = 0; j <= vertical_cells; ++j) vertical_edges_.push_back(top * square(node_at(j, vertical_cells + 1)));
  for (size_t i = 0; i + 1 < radial_edges_.size(); ++i) {
    const double radius = (radial_edges_[i] + radial_edges_[i + 1]) / 2;
    std::vector<double>& below = mass_below_.emplace_back(1, 0.0);
    for (size_t j = 0; j < vertical_cells; ++j) {
      const double height = (vertical_edges_[j] + vertical_edges_[j + 1]) / 2;
      below.push_back(below.back() + weight(radius, height) * (vertical_edges_[j + 1] - vertical_edges_[j]));
    }
    mass_within_.push_back(mass_within_.back() + below.back() * (radial_edges_[i + 1] - radial_edges_[i]));
  }
}

PositionTable::Position PositionTable::at(MassFractions fractions) const {
  const Quantile radial = quantile(radial_edges_, mass_within_, fractions.radial);
  const double from_plane = 2 * fractions.vertical - 1;
  const Quantile vertical = quantile(vertical_edges_, mass_below_[radial.cell], std::abs(from_plane));
  return {radial.coordinate, std::copysign(vertical.coordinate, from_plane)};
}

}  // namespace driftwell::galaxy
