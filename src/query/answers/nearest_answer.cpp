// The particles nearest to a point. Histograms of the distance narrow down a sphere that holds them and few others.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "query/answers/answers.h"
#include "query/answers/cells.h"

namespace driftwell {
namespace {

constexpr uint64_t kMaxNearest = 100'000;
constexpr uint64_t kMaxSurplus = 20'000;  // Of the particles fetched, beyond those wanted.
constexpr double kNarrowestRange = 1e-8;  // Relative. A histogram cannot divide a narrower one.
// The first histogram runs from one unit of the grid to this many, or to as far as the point is from the grid's origin.
constexpr double kGridWidthInUnits = 0x1p66;

struct Bracket {
  double inner;  // Fewer particles than are wanted lie inside this radius, unless it is the first one.
  double outer;
  uint64_t inside_outer;
};

Bracket narrow(StepReader& reader, pb::Selection selection, const std::vector<double>& point, uint64_t wanted,
               const Bracket& bracket) {
  pb::Binning binning;
  binning.mutable_centre()->Assign(point.begin(), point.end());
  binning.set_count(true);
  *binning.add_axes() = make_axis(pb::QUANTITY_R, kMaxBins, bracket.inner, bracket.outer, true);
  if (selection.box().empty()) confine(selection, binning, {bracket.outer, bracket.outer, bracket.outer});
  const Cells shells(reader, selection, binning);
  const std::vector<double> edges = edges_of(binning.axes(0));

  // Counting from the outside inward needs no count of the particles inside the first edge.
  uint64_t inside = bracket.inside_outer;
  size_t shell = kMaxBins - 1;
  for (; shell > 0 && inside - shells.count(shell) >= wanted; --shell) inside -= shells.count(shell);
  return {edges[shell], edges[shell + 1], inside};
}

Particles fetch_candidates(StepReader& reader, pb::Selection selection, const std::vector<double>& point,
                           uint64_t wanted) {
  const Grid& grid = reader.physics().grid;
  pb::Binning counting;
  counting.set_count(true);
  Bracket bracket{grid.position_unit, kGridWidthInUnits * grid.position_unit,
                  Cells(reader, selection, counting).count(0)};
  for (int axis = 0; axis < 3; ++axis) bracket.outer += 2 * std::abs(point[axis] - grid.position_origin[axis]);
  while (bracket.inside_outer > wanted + kMaxSurplus) {
    if (bracket.outer < bracket.inner * (1 + kNarrowestRange)) {
      throw HttpError(413, "too many particles are at the same distance from that point; select fewer");
    }
    bracket = narrow(reader, selection, point, wanted, bracket);
  }
  // The margin covers the rounding of the histogram's edges.
  selection.mutable_sphere()->Assign(point.begin(), point.end());
  selection.add_sphere(bracket.outer * (1 + 1e-12));
  return reader.pick_all(selection);
}

}  // namespace

Answerer ask_nearest(Parameters& parameters) {
  std::vector<double> point = parameters.numbers("centre", "x,y,z");
  point.resize(3);
  const uint64_t count = parameters.whole("count", 1, kMaxNearest).value_or(1);
  const pb::Selection selection = parameters.selection();
  if (!selection.sphere().empty())
    throw HttpError(400, "nearest takes no sphere; to limit the distance, use cut=r::LIMIT");

  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection, 0, count + kMaxSurplus);
    const Grid& grid = reader.physics().grid;
    const Particles candidates = fetch_candidates(reader, selection, point, count);
    Particles nearest;
    std::vector<double> distances;
    reader.compute(candidates.size(), [&] {
      const std::vector<double> coordinates = coordinates_of(grid, candidates);
      std::vector<std::pair<double, size_t>> order;  // The candidates are sorted by ID, so that settles ties.
      for (size_t i = 0; i < candidates.size(); ++i) {
        const double x = coordinates[3 * i] - point[0], y = coordinates[3 * i + 1] - point[1],
                     z = coordinates[3 * i + 2] - point[2];
        order.emplace_back(std::sqrt(x * x + y * y + z * z), i);
      }
      std::ranges::sort(order);
      order.resize(std::min<size_t>(count, order.size()));
      for (const auto& [distance, index] : order) {
        distances.push_back(distance);
        nearest.push_back(candidates.get(index));
      }
    });
    return table_response(reader,
                          {make_array("distances", distances), make_array("ids", nearest.id),
                           make_array("types", std::vector<uint64_t>(nearest.type.begin(), nearest.type.end())),
                           make_array("masses", nearest.mass),
                           make_array("coordinates", coordinates_of(grid, nearest), {nearest.size(), 3}),
                           make_array("velocities", velocities_of(grid, nearest), {nearest.size(), 3})},
                          format);
  };
}

}  // namespace driftwell
