// The gravitational field: by direct sums at given points or on circles, and as the coefficients of an expansion.
#include <cmath>

#include "dynamics/external_field.h"
#include "dynamics/grid_choice.h"
#include "dynamics/portable_math.h"
#include "gravity/direct.h"
#include "query/answers/answers.h"
#include "query/answers/frames.h"
#include "query/holder/expansion.h"
#include "query/holder/fields.h"
#include "query/params.h"

namespace driftwell {
namespace {

// The most points of a rotation curve cost a server about as much as one force calculation.
constexpr uint64_t kMaxRadii = 32;
constexpr size_t kPointsOnCircle = 8;
constexpr size_t kMaxPoints = 10'000;
constexpr double kMaxPairsOnServer = 2.5e9;  // A thousand points for the usual two million particles.

Vector outward_at(const ReferenceFrame& frame, size_t point) {
  const portable::Direction azimuth = portable::direction(static_cast<double>(point) / kPointsOnCircle);
  return frame.to_run_axes({azimuth.cos, azimuth.sin, 0});
}

// A pair uses the larger of its softenings, so a point of this type feels each particle with the particle's own.
uint8_t least_softened_type(const Physics& physics) {
  uint8_t best = 0;
  for (uint8_t type = 0; type < kTypes; ++type) {
    const double softening = physics.softening[type];
    if (softening > 0 && (physics.softening[best] == 0 || softening < physics.softening[best])) best = type;
  }
  return best;
}

// Three numbers for each, in the run's coordinates.
std::vector<double> points_on_circles(const ReferenceFrame& frame, const std::vector<double>& radii) {
  std::vector<double> points;
  for (const double radius : radii) {
    for (size_t k = 0; k < kPointsOnCircle; ++k) {
      const Vector outward = outward_at(frame, k);
      for (int axis = 0; axis < 3; ++axis) points.push_back(frame.centre[axis] + radius * outward[axis]);
    }
  }
  return points;
}

// Of all particles and external potentials.
std::vector<Field> fields_at(StepReader& reader, Room& room, const std::vector<double>& points) {
  const Physics& physics = reader.physics();
  Particles probes;
  for (size_t first = 0; first < points.size(); first += 3) {
    Particle probe{.type = least_softened_type(physics)};
    for (int axis = 0; axis < 3; ++axis) {
      const auto position = position_on_grid(physics.grid, axis, points[first + axis]);
      if (!position) throw HttpError(400, "some of the points lie too far out for this run");
      probe.position[axis] = *position;
    }
    probes.push_back(probe);
  }
  const Admission::Ticket ticket = room.admit_sums(reader, kFieldTerms * probes.size());
  const Sums sums = reader.field_at(probes, pb::FieldAt::DIRECT);
  std::vector<Field> fields;
  for (size_t i = 0; i < probes.size(); ++i) {
    const auto own = [&](size_t term) { return sums.moments.at(kFieldTerms * i + term).value(); };
    const auto [pull, potential] = external_force(physics, probes, i);
    fields.push_back({{own(0) + pull[0], own(1) + pull[1], own(2) + pull[2]}, own(3) + potential});
  }
  return fields;
}

}  // namespace

Answerer ask_field(Parameters& parameters) {
  const std::vector<double> points = parameters.points(3 * kMaxPoints);
  if (points.empty() || points.size() % 3 != 0) {
    throw HttpError(400, "give x, y and z for each point, as points=8,0,0,16,0,0 or as the body of a POST");
  }
  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const uint64_t count = points.size() / 3;
    const auto points_for = [](double particles_on_server) {
      return std::max(static_cast<uint64_t>(kMaxPairsOnServer / std::max(particles_on_server, 1.0)),
                      kMaxRadii * kPointsOnCircle);
    };
    // A refusal is final, so it must not depend on how many servers are there just now. Fewer take several passes.
    const uint64_t in_a_pass = points_for(reader.estimate_seconds({}) / query_params::kSecondsPerParticleScanned);
    const auto members = static_cast<double>(reader.pool().watch.view()->config->members_size());
    const uint64_t most =
        std::max(in_a_pass, points_for(static_cast<double>(reader.commit().tally().count()) / members));
    if (count > most)
      throw HttpError(413, "in a run of this size, ask for {} points at a time, or for an expansion", most);
    std::vector<double> accelerations, potentials;
    for (uint64_t first = 0; first < count; first += in_a_pass) {
      const auto part = std::span(points).subspan(3 * first, 3 * std::min(in_a_pass, count - first));
      for (const Field& field : fields_at(reader, room, {part.begin(), part.end()})) {
        accelerations.insert(accelerations.end(), field.acceleration.begin(), field.acceleration.end());
        potentials.push_back(field.potential);
      }
    }
    return table_response(
        reader, {make_array("acceleration", accelerations, {count, 3}), make_array("potential", potentials)}, format);
  };
}

Answerer ask_expansion(Parameters& parameters) {
  pb::Expansion expansion;
  *expansion.mutable_frame() = read_frame(parameters);
  const std::optional<double> scale = parameters.positive("scale");
  if (!scale) throw HttpError(400, "give the scale radius of the basis as scale, and its centre as centre=x,y,z");
  expansion.set_scale(*scale);
  expansion.set_nmax(parameters.whole("nmax", 0, kMaxRadialOrder).value_or(14));
  expansion.set_lmax(parameters.whole("lmax", 0, kMaxAngularOrder).value_or(6));
  return [=, selection = parameters.selection(), format = parameters.choice("format", {"json", "npz"})](
             StepReader& reader, Room& room) {
    const std::vector<uint64_t> shape{expansion.nmax() + 1, expansion.lmax() + 1, expansion.lmax() + 1};
    const Admission::Ticket ticket = room.admit_sums(reader, 2 * shape[0] * shape[1] * shape[2], selection);
    const Coefficients found = coefficients_of(expansion, reader.expand(selection, expansion));
    return table_response(
        reader,
        {make_array("cos_coefficients", found.cos, shape), make_array("sin_coefficients", found.sin, shape),
         make_scalar("scale", expansion.scale()), make_scalar("G", reader.physics().G),
         make_scalar("sample", selection.has_sample() ? selection.sample() : 1.0)},
        format);
  };
}

Answerer ask_rotation_curve(Parameters& parameters) {
  const ReferenceFrame frame = ReferenceFrame::of(read_frame(parameters));
  const std::optional<double> outer = parameters.positive("rmax");
  if (!outer) throw HttpError(400, "give the largest radius as rmax, and the centre as centre=x,y,z");
  const uint64_t count = parameters.whole("count", 1, kMaxRadii).value_or(16);
  std::vector<double> radii;
  for (uint64_t i = 1; i <= count; ++i) radii.push_back(*outer * static_cast<double>(i) / static_cast<double>(count));

  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const std::vector<Field> fields = fields_at(reader, room, points_on_circles(frame, radii));
    std::vector<double> pulls(count), speeds;
    for (size_t i = 0; i < fields.size(); ++i) {
      const Vector outward = outward_at(frame, i % kPointsOnCircle);
      for (int axis = 0; axis < 3; ++axis) {
        pulls[i / kPointsOnCircle] -= fields[i].acceleration[axis] * outward[axis] / kPointsOnCircle;
      }
    }
    for (size_t i = 0; i < count; ++i) speeds.push_back(pulls[i] >= 0 ? std::sqrt(pulls[i] * radii[i]) : NAN);
    return table_response(
        reader,
        {make_array("radii", radii), make_array("circular_speed", speeds), make_array("inward_acceleration", pulls)},
        format);
  };
}

}  // namespace driftwell
