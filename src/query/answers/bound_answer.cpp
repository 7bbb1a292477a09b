// The self-bound part of a selection. It is found in a sample, on the server that takes the query. If only a small part
// of the sample is bound, a denser sample is drawn from around that part. journal/bound-mass-and-nuclei.md says why.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "dynamics/unbinding.h"
#include "query/answers/answers.h"
#include "query/answers/samples.h"

namespace driftwell {
namespace {

constexpr uint64_t kDefaultSample = 30'000;  // Gives the mass to about 1%, and a round takes about 10 ms.
constexpr uint64_t kMaxSample = 200'000;
// A force calculation takes about as long for one particle as encoding this many items of an answer.
constexpr uint64_t kItemsInForce = 8;
// Most selections settle within twenty rounds. By this one, a round removes only a handful of particles.
constexpr int kMaxRounds = 100;

// The cube of the next sample reaches this many times as far as any bound particle, and holds at least this share of
// the present sample. It is worth drawing if it holds at most half.
constexpr double kCubeMargin = 1.5;
constexpr double kMinShareInCube = 0.125;
constexpr int kMaxSamples = 4;

Unbinding unbind(StepReader& reader, const Particles& sample) {
  Unbinding unbinding(reader.physics(), sample);
  for (int round = 0; round < kMaxRounds && !unbinding.finished(); ++round) {
    reader.compute(kItemsInForce * unbinding.remaining().size(), [&] { unbinding.run_round(); });
  }
  return unbinding;
}

// For each particle, the half-width of the cube about the centre that just holds it. They are sorted.
std::vector<double> reaches_of(const Grid& grid, const Particles& particles, const Vector& centre) {
  std::vector<double> reaches(particles.size());
  for (size_t i = 0; i < particles.size(); ++i) {
    for (int axis = 0; axis < 3; ++axis) {
      reaches[i] = std::max(reaches[i], std::abs(grid.position(axis, particles.position[axis][i]) - centre[axis]));
    }
  }
  std::ranges::sort(reaches);
  return reaches;
}

// The part of the selection from which to draw a denser sample, or nothing if that would gain little. A remnant may
// have too few particles in this sample to hold together, so if none is bound, the cube lies about the deepest one.
std::optional<pb::Selection> narrowed(const pb::Selection& selection, const Grid& grid, const Particles& sample,
                                      const Unbinding& unbinding) {
  if (!unbinding.deepest()) return std::nullopt;
  const Particles& bound = unbinding.remaining();
  Vector centre = unbinding.centre();
  for (int axis = 0; axis < 3 && bound.empty(); ++axis) {
    centre[axis] = grid.position(axis, unbinding.deepest()->position[axis]);
  }
  const std::vector<double> reaches = reaches_of(grid, sample, centre);
  double half_width = reaches[static_cast<size_t>(kMinShareInCube * static_cast<double>(reaches.size()))];
  if (!bound.empty()) half_width = std::max(half_width, kCubeMargin * reaches_of(grid, bound, centre).back());
  if (half_width >= reaches[reaches.size() / 2]) return std::nullopt;
  return within_cube(selection, centre, half_width);
}

}  // namespace

Answerer ask_bound(Parameters& parameters) {
  const pb::Selection selection = parameters.selection();
  const uint64_t count = parameters.whole("count", 100, kMaxSample).value_or(kDefaultSample);
  // Off by default, since it makes the answer longer. Turn it on to follow the bound particles by their IDs. The gain
  // was not measured. See journal/bound-mass-and-nuclei.md.
  const bool lists_members = parameters.choice("members", {"false", "true"}) == "true";
  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection, 0, count);
    WeightedSample sample = draw_weighted_sample(reader, selection, count);
    const double selected_mass = sample.selected_mass;
    Unbinding unbinding = unbind(reader, sample.particles);
    std::optional<pb::Selection> region = selection;
    for (int samples = 1; samples < kMaxSamples && !sample.is_whole; ++samples) {
      region = narrowed(*region, reader.physics().grid, sample.particles, unbinding);
      if (!region) break;
      sample = draw_weighted_sample(reader, *region, count);
      unbinding = unbind(reader, sample.particles);
    }

    const Particles& bound = unbinding.remaining();
    std::vector<double> type_masses(kTypes);
    for (size_t i = 0; i < bound.size(); ++i) type_masses[bound.type[i]] += bound.mass[i];
    const auto listed = [](const Vector& vector) { return std::vector(vector.begin(), vector.end()); };
    std::vector<Array> arrays{make_scalar("mass", std::accumulate(type_masses.begin(), type_masses.end(), 0.0)),
                              make_array("type_masses", type_masses),
                              make_array("centre", listed(unbinding.centre())),
                              make_array("velocity", listed(unbinding.velocity())),
                              make_scalar("selected_mass", selected_mass),
                              make_scalar("sample_count", uint64_t{sample.particles.size()}),
                              make_scalar("bound_count", uint64_t{bound.size()})};
    if (lists_members) arrays.push_back(make_array("ids", bound.id));
    return table_response(reader, std::move(arrays), format);
  };
}

}  // namespace driftwell
