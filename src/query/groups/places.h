// A system's place and velocity, as every query gives them. dynamics/systems/spheres.h and velocity.h define them, and
// this applies those to a sample or to the pool's particles.
#pragma once

#include "dynamics/systems/spheres.h"
#include "query/groups/sampler.h"

namespace driftwell {

struct Place {
  Phase middle;
  double radius = 0;         // Of the sphere whose centre it is.
  double density = 0;        // Within that sphere.
  bool is_crossing = false;  // It moves through particles that were summed with it.
};

// Of a system with these members, which must have mass. Its nucleus is near `start`.
Place place_of(const StepReader& reader, const Sample& members, const Vector& start);

struct Surroundings {
  Sphere nucleus;
  double reach = INFINITY;  // Nothing further away counts toward its velocity.
  // The IDs of the source that makes the nucleus, and then those of each other source that may have merged with it.
  std::vector<std::vector<IdRange>> sources{{IdRange{}}};
};
// Sums the selected particles about each nucleus, in one round of scans. `count` is about how many are selected. All of
// them count toward a density, but only those of a system's sources toward its velocity.
std::vector<Place> measure_places(StepReader& reader, const pb::Selection& selection, double count,
                                  std::span<const Surroundings> surroundings);

}  // namespace driftwell
