// The circular speed in a frame's plane, from direct sums of the force at points on circles.
#include <cmath>

#include "dynamics/external_field.h"
#include "dynamics/grid_choice.h"
#include "dynamics/portable_math.h"
#include "query/answers/answers.h"
#include "query/answers/frames.h"
#include "query/holder/fields.h"

namespace driftwell {
namespace {

// The most points together cost a server about as much as one force calculation.
constexpr uint64_t kMaxRadii = 32;
constexpr size_t kPointsOnCircle = 8;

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

// Massless particles on the circles.
Particles make_points(const Physics& physics, const ReferenceFrame& frame, const std::vector<double>& radii) {
  Particles points;
  for (const double radius : radii) {
    for (size_t k = 0; k < kPointsOnCircle; ++k) {
      Particle point{.type = least_softened_type(physics)};
      const Vector outward = outward_at(frame, k);
      for (int axis = 0; axis < 3; ++axis) {
        const auto position = position_on_grid(physics.grid, axis, frame.centre[axis] + radius * outward[axis]);
        if (!position) throw HttpError(400, "the circles lie too far out for this run");
        point.position[axis] = *position;
      }
      points.push_back(point);
    }
  }
  return points;
}

}  // namespace

Answerer ask_rotation_curve(Parameters& parameters) {
  const ReferenceFrame frame = ReferenceFrame::of(read_frame(parameters));
  const std::optional<double> outer = parameters.positive("rmax");
  if (!outer) throw HttpError(400, "give the largest radius as rmax, and the centre as centre=x,y,z");
  const uint64_t count = parameters.whole("count", 1, kMaxRadii).value_or(16);
  std::vector<double> radii;
  for (uint64_t i = 1; i <= count; ++i) radii.push_back(*outer * static_cast<double>(i) / static_cast<double>(count));

  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Physics& physics = reader.physics();
    const Particles points = make_points(physics, frame, radii);
    const Admission::Ticket ticket = room.admit_bulk(reader);
    const Sums sums = reader.field_at(points, pb::FieldAt::DIRECT_ACCELERATION);

    std::vector<double> pulls(count), speeds;
    for (size_t i = 0; i < points.size(); ++i) {
      const Vector outward = outward_at(frame, i % kPointsOnCircle);
      const Vector external = external_force(physics, points, i).acceleration;
      for (int axis = 0; axis < 3; ++axis) {
        const double acceleration = sums.moments.at(3 * i + axis).value() + external[axis];
        pulls[i / kPointsOnCircle] -= acceleration * outward[axis] / kPointsOnCircle;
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
