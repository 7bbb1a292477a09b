// Follows the systems of a reference step into any other step. journal/decisions/tracked-systems.md says why.
//
//  1. Each system has a source (sources.h), and a core of the particles that were most bound in the reference step.
//  2. Those particles show where it is now.
//  3. The sources are unbound one at a time, the lightest first. What one loses is offered to its host, which is the
//     heavier system with the strongest tide on it if it is bound to that, or else the one whose potential is deepest
//     there. What that host leaves goes on to its own. So nothing ever passes from a host to its satellite.
//  4. A system whose core coincides with a heavier one's, or has sunk to an orbit within it, has merged with it, and
//     offers it all that it has. But a far denser satellite stays a system, as a nucleus, for as long as it is sharp.
//  5. Stripping changes which is the heavier. So 3 and 4 are repeated in the order of the masses that they gave.
//  6. A far denser satellite that binds any of its host's core is embedded, and stays the satellite whatever they
//  weigh.
//     If the host by itself holds less than it, or has lost its core, the satellite's gravity helps to hold the host.
//     So what the two bind together is the host's, in every step.
//
// A catalogue depends on its own step and the reference step alone, and not on the servers or the slices.
#pragma once

#include "dynamics/systems/mass_profile.h"
#include "query/groups/measurer.h"

namespace driftwell {

// A system that has more particles than this in and around it is measured in a sample.
constexpr uint64_t kSampleOfAGroup = 60'000;

// What the reference step says. Its numbers are in that step's units.
struct Origins {
  struct Origin {
    size_t source = 0;
    uint64_t id = 0;  // It is 0 if nothing of the source was bound.
    double source_mass = 0;
    double bound_mass = 0;
    double half_mass_radius = 0;
    Core core;
    std::vector<uint64_t> core_ids;  // If nothing was bound, any few of its particles. They rise.
  };

  Step step;
  SourceList sources;
  std::vector<Origin> all;  // The lightest source comes first.
};

struct Group {
  uint64_t id = 0;
  uint64_t host = 0;
  System system;  // Without its outline.
  double count = 0;
  double mass = 0;
  std::array<double, kTypes> type_masses{};
  Place place;
  MassProfile profile;  // Of its members, about that place.
};

// A system of the reference step that is no group in this one.
struct AbsentGroup {
  uint64_t id = 0;
  bool has_merged = false;  // Otherwise its own gravity does not hold it, which a passing tide can cause too.
  uint64_t heir = 0;        // The group that was first offered its particles, or 0.
};

// No particle is in two groups. Of those that could hold it, it is in the one with the fewest sources.
struct Catalogue {
  std::shared_ptr<const Origins> origins;
  std::vector<Group> groups;        // The heaviest first.
  std::vector<AbsentGroup> absent;  // By rising ID.

  // The other groups to whose members that one has no claim.
  std::vector<const System*> satellites_of(const Group& group) const;
};

// These block, and throw as the readers do.
Catalogue make_first_catalogue(StepReader& reader, std::span<const IdRange> named);
// `reference` reads the step of the origins.
Catalogue make_later_catalogue(StepReader& reader, StepReader& reference, std::shared_ptr<const Origins> origins);

}  // namespace driftwell
