// Measures a system in any step, by unbinding the particles of its sources and no others.
#pragma once

#include <set>

#include "dynamics/systems/cores.h"
#include "dynamics/systems/orbits.h"
#include "query/groups/places.h"
#include "query/groups/sources.h"
#include "query/id_set.h"

namespace driftwell {

using SourceSet = std::set<size_t>;  // Indices into SourceList::all.

// What stays bound in one sample.
struct Remnant {
  Sample members;  // There are none if the system has dissolved.
  Vector nucleus{NAN, NAN, NAN};
  Vector frame{NAN, NAN, NAN};
  Sample candidates;       // What was unbound.
  double source_mass = 0;  // Of all candidates, even if that sample is only from about the members.
};

struct System {
  SourceSet sources;  // All its members come from these.
  // If it was measured in a sample, its members are the particles of those sources that the well holds.
  std::optional<pb::Selection::IdSet> members;
  Well well;

  Vector nucleus{};
  Core core;
  std::vector<uint64_t> core_ids;  // Rising.
  Outline outline;
};

struct Measurement {
  size_t own_source = 0;
  SourceSet sources;                    // With that one.
  std::vector<const System*> excluded;  // Their members are no candidates.
  std::vector<const System*> embedded;  // Those of them whose gravity helps to hold the system.
  Hint hint;
  std::optional<Ball> ball;  // No other particle can be a member.
  uint64_t count = 0;        // About so many are sampled.
  bool is_rough = false;     // The count need not be kept to.
};

// One thread. Methods block, and throw as the readers do.
class Measurer {
 public:
  // Keeps the references. The sources are those of `then`, which may be `now`.
  Measurer(Sampler& now, Sampler& then, const SourceList& sources) : now_(now), then_(then), sources_(sources) {}

  Remnant unbind(const Measurement& measurement);
  // The remnant must have members.
  System describe(const Measurement& measurement, const Remnant& remnant) const;
  // Of the system that these members make, whose nucleus is near `start`. They are from that measurement's sources.
  Place locate(const Measurement& measurement, const Sample& members, const Vector& start);

  // The particles must be of the present step, and sorted by ID.
  Mask come_from(const Particles& particles, const SourceSet& sources);
  Mask held_by_any(const Particles& particles, std::span<const System* const> systems);

 private:
  bool has_all_of(const SourceSet& sources, size_t label) const;
  Remnant unbind_in(const Measurement& measurement, const std::optional<Ball>& ball);
  Sample draw_candidates(const Measurement& measurement, const std::optional<Ball>& ball);
  std::optional<Ball> closer_look_at(const Remnant& remnant, const Measurement& measurement) const;
  Sphere close_in_on(const Place& place, Measurement measurement, const Sample& members);

  Sampler& now_;
  Sampler& then_;
  const SourceList& sources_;
};

}  // namespace driftwell
