#include "query/groups/tracking.h"

#include <spdlog/spdlog.h>

#include <map>

namespace driftwell {
namespace {

using Origin = Origins::Origin;

double half_mass_radius(const Physics& physics, const Particles& members, const Vector& centre) {
  const double mass = mass_of(members);
  double within = 0;
  for (const Body& body : nearest_of(bodies_of(physics, members), centre, members.size())) {
    within += body.mass;
    if (within >= mass / 2) return distance(body.position, centre);
  }
  return 0;
}

// Empty if nothing stays bound.
std::optional<Group> group_from(Measurer& measurer, const StepReader& reader, const Measurement& measurement,
                                const Remnant& remnant) {
  const Sample& members = remnant.members;
  if (members.size() == 0) return std::nullopt;
  Group group{.system = measurer.describe(measurement, remnant)};
  for (size_t i = 0; i < members.size(); ++i) {
    group.count += members.stands_for[i];
    group.mass += members.particles.mass[i];
    group.type_masses[members.particles.type[i]] += members.particles.mass[i];
  }
  group.place = measurer.locate(measurement.own_source, members, remnant.nucleus);
  reader.compute(kItemsInAPass * members.size(), [&] {
    group.half_mass_radius = half_mass_radius(reader.physics(), members.particles, group.place.middle.position);
  });
  return group;
}

// Of the heavier groups to which each is bound, its host is the one with the strongest tide.
void name_hosts(const StepReader& reader, std::vector<Group>& groups) {
  constexpr uint64_t kItemsInAPair = 100;
  reader.compute(kItemsInAPair * groups.size() * groups.size(), [&] {
    for (size_t rank = 0; rank < groups.size(); ++rank) {
      Group& group = groups[rank];
      std::multimap<double, const Group*, std::greater<>> by_tide;
      for (const Group& host : std::span(groups).first(rank)) {
        const double apart = distance(host.place.middle.position, group.place.middle.position) + host.half_mass_radius;
        by_tide.emplace(host.mass / (apart * apart * apart), &host);
      }
      const auto host = std::ranges::find_if(by_tide, [&](const auto& other) {
        return are_bound(reader.physics().G, other.second->system.outline, group.system.outline);
      });
      if (host != by_tide.end()) group.host = host->second->id;
    }
  });
  for (Group& group : groups) group.system.outline = {};
}

// One pass over the origins, from the lightest to the heaviest.
class Tracker {
 public:
  // `length` is the reference step's unit of length, in that of the present step.
  Tracker(Sampler& now, Sampler& then, const Origins& origins, double length)
      : now_(now),
        measurer_(now, then, origins.sources),
        origins_(origins.all),
        length_(length),
        tracks_(origins_.size()) {
    locate_cores();
  }

  // `alone` has what some sources are known to give by themselves. Returns a group or nothing for each origin.
  std::vector<std::optional<Group>> run(std::map<size_t, Group> alone) {
    std::vector<std::optional<Group>> groups(origins_.size());
    for (size_t index = 0; index < origins_.size(); ++index) {
      Track& track = tracks_[index];
      const size_t source = origins_[index].source;
      track.sources.insert(source);
      std::optional<Group>& group = groups[index];
      if (track.sources.size() == 1 && alone.contains(source)) {
        group = std::move(alone.at(source));
      } else if (origins_[index].bound_mass > 0) {
        const Measurement measurement{source,           track.sources,
                                      track.satellites, {track.middle.position, track.middle.velocity},
                                      std::nullopt,     kSampleOfAGroup};
        group = group_from(measurer_, now_.reader(), measurement, measurer_.unbind(measurement));
      }
      std::optional<size_t> heir = merger_of(index, group ? group->system.core : track.core);
      if (heir) {
        group.reset();
      } else {
        heir = host_of(index, group ? group->place.middle.position : track.core.middle.position);
      }
      if (!heir) continue;
      if (group) track.satellites.push_back(&group->system);
      tracks_[*heir].sources.merge(track.sources);
      std::ranges::copy(track.satellites, std::back_inserter(tracks_[*heir].satellites));
    }
    return groups;
  }

 private:
  struct Track {
    Core core;     // Of the particles that were its core.
    Phase middle;  // Of those among them that have stayed together.
    // What the lighter ones have offered it, and their groups.
    SourceSet sources;
    std::vector<const System*> satellites;
  };

  void locate_cores() {
    std::vector<uint64_t> ids;
    for (const Origin& origin : origins_) ids.insert(ids.end(), origin.core_ids.begin(), origin.core_ids.end());
    std::ranges::sort(ids);
    const Particles found = now_.find(ids);
    if (found.id != ids) throw DataError("two steps of a run have different particles");
    now_.reader().compute(kItemsInAPass * ids.size(), [&] {
      for (size_t index = 0; index < origins_.size(); ++index) {
        std::vector<Body> bodies;
        for (const uint64_t id : origins_[index].core_ids)
          bodies.push_back(body_of(now_.physics(), found, std::ranges::lower_bound(ids, id) - ids.begin()));
        tracks_[index] = {core_of(bodies), middle_of_remaining(bodies)};
      }
    });
  }

  std::optional<size_t> merger_of(size_t index, const Core& core) const {
    for (size_t other = origins_.size() - 1; other > index; --other) {
      const bool has_a_core = tracks_[other].core.radius < length_ * origins_[other].half_mass_radius;
      if (has_a_core && coincide(core, tracks_[other].core)) return other;
    }
    return std::nullopt;
  }

  std::optional<size_t> host_of(size_t index, const Vector& place) const {
    std::optional<size_t> host;
    double deepest = 0;
    for (size_t other = index + 1; other < origins_.size(); ++other) {
      const Origin& origin = origins_[other];
      if (origin.bound_mass == 0) continue;
      const double depth =
          origin.bound_mass / (distance(place, tracks_[other].middle.position) + length_ * origin.half_mass_radius);
      if (depth > deepest) std::tie(deepest, host) = std::pair(depth, other);
    }
    return host;
  }

  Sampler& now_;
  Measurer measurer_;
  const std::vector<Origin>& origins_;
  const double length_;
  std::vector<Track> tracks_;  // One for each origin.
};

// Measures each source by itself. A clump of which nothing stays bound is no source.
std::map<size_t, Group> find_origins(Sampler& sampler, Origins& origins) {
  std::map<size_t, Group> alone;
  Measurer measurer(sampler, sampler, origins.sources);
  for (size_t source = 0; source < origins.sources.all.size(); ++source) {
    const Measurement measurement{
        .own_source = source, .sources = {source}, .hint = origins.sources.all[source].hint, .count = kSampleOfAGroup};
    const Remnant remnant = measurer.unbind(measurement);
    Origin origin{.source = source, .source_mass = remnant.source_mass};
    if (std::optional<Group> group = group_from(measurer, sampler.reader(), measurement, remnant)) {
      origin.bound_mass = group->mass;
      origin.half_mass_radius = group->half_mass_radius;
      origin.core_ids = group->system.core_ids;
      alone.emplace(source, std::move(*group));
    } else if (origins.sources.all[source].clump) {
      origins.sources.drop(source);
    } else {
      const std::vector<uint64_t>& ids = remnant.candidates.particles.id;
      for (size_t i = 0; i < ids.size(); i += 1 + ids.size() / (4 * kFewestInASystem))
        origin.core_ids.push_back(ids[i]);
    }
    if (!origin.core_ids.empty()) origins.all.push_back(std::move(origin));
  }
  std::ranges::reverse(origins.all);  // So of equal galaxies, the first counts as the heavier.
  std::ranges::stable_sort(origins.all, {}, &Origin::source_mass);
  return alone;
}

Catalogue catalogue_from(const StepReader& reader, std::shared_ptr<const Origins> origins,
                         std::vector<std::optional<Group>> groups) {
  Catalogue catalogue{std::move(origins)};
  for (size_t index = 0; index < groups.size(); ++index) {
    if (groups[index]) catalogue.groups.emplace_back(std::move(*groups[index])).id = catalogue.origins->all[index].id;
  }
  std::ranges::sort(catalogue.groups, {}, [](const Group& group) { return std::pair(-group.mass, group.id); });
  name_hosts(reader, catalogue.groups);
  return catalogue;
}

}  // namespace

std::vector<const System*> Catalogue::satellites_of(const Group& group) const {
  std::vector<const System*> satellites;
  for (const Group& other : groups) {
    if (&other != &group && std::ranges::includes(group.system.sources, other.system.sources))
      satellites.push_back(&other.system);
  }
  return satellites;
}

Catalogue make_first_catalogue(StepReader& reader, std::span<const IdRange> named) {
  Sampler sampler(reader, {}, kSampleOfAGroup);
  const auto origins =
      std::make_shared<Origins>(Origins{reader.step(), find_sources(sampler, Labels(named, list_galaxies(sampler)))});
  spdlog::debug("A catalogue measures {} sources", origins->sources.all.size());
  std::map<size_t, Group> alone = find_origins(sampler, *origins);
  std::vector<std::optional<Group>> groups = Tracker(sampler, sampler, *origins, 1).run(std::move(alone));

  // Systems that have merged in this step may be apart in another, so they get numbers too.
  std::vector<size_t> ranked;
  for (size_t index = groups.size(); index-- > 0;) {
    if (origins->all[index].bound_mass > 0) ranked.push_back(index);
  }
  std::ranges::stable_sort(ranked, std::greater(),
                           [&](size_t index) { return groups[index] ? groups[index]->mass : 0; });
  for (size_t rank = 0; rank < ranked.size(); ++rank) origins->all[ranked[rank]].id = rank + 1;
  return catalogue_from(reader, origins, std::move(groups));
}

Catalogue make_later_catalogue(StepReader& reader, StepReader& reference, std::shared_ptr<const Origins> origins) {
  Sampler now(reader, {}, kSampleOfAGroup), then(reference, {}, kSampleOfAGroup);
  const double length = UnitChange(reference.run(), reader.units()).length;
  std::vector<std::optional<Group>> groups = Tracker(now, then, *origins, length).run({});
  return catalogue_from(reader, std::move(origins), std::move(groups));
}

}  // namespace driftwell
