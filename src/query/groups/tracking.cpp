#include "query/groups/tracking.h"

#include <spdlog/spdlog.h>

#include <list>
#include <map>
#include <numeric>

namespace driftwell {
namespace {

using Origin = Origins::Origin;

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
  group.place = measurer.locate(measurement, members, remnant.nucleus);
  reader.compute(kItemsInAPass * members.size(), [&] {
    group.profile = {reader.physics().G, bodies_of(reader.physics(), members.particles), group.place.middle.position};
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
        const double apart =
            distance(host.place.middle.position, group.place.middle.position) + host.profile.half_mass_radius();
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

// Whether two cores swing about each other by less than the wider one's size. Place and velocity trade off along such
// an orbit, so this does not depend on its phase.
bool orbit_within(const Core& a, const Core& b) {
  const double radius = std::max(a.radius, b.radius), speed = std::max(a.speed, b.speed);
  return squared_distance(a.middle.position, b.middle.position) / (radius * radius) +
             squared_distance(a.middle.velocity, b.middle.velocity) / (speed * speed) <
         1;
}

// What has become of an origin in one step.
struct Fate {
  std::optional<Group> group;
  bool has_merged = false;
  std::optional<size_t> heir;  // The origin that was offered what it has lost.
};

// Passes over the origins, from the lightest to the heaviest.
class Tracker {
 public:
  // `units` turns the reference step's numbers into those of the present step.
  Tracker(Sampler& now, Sampler& then, const Origins& origins, const UnitChange& units)
      : now_(now),
        measurer_(now, then, origins.sources),
        origins_(origins.all),
        units_(units),
        tracks_(origins_.size()) {
    locate_cores();
  }

  // `alone` has what some sources are known to give by themselves. Returns the fate of each origin.
  std::vector<Fate> run(std::map<size_t, Group> alone) {
    for (size_t index = 0; index < origins_.size(); ++index) {
      const Origin& origin = origins_[index];
      if (const auto known = alone.find(origin.source); known != alone.end())
        tracks_[index].results.push_back({{{origin.source}}, std::move(known->second)});
    }
    std::vector<size_t> order(origins_.size());
    std::iota(order.begin(), order.end(), 0);
    const std::vector<Outcome> by_sources = pass(order);
    std::vector<double> masses(by_sources.size());
    for (const size_t index : order) {
      const auto& [group, heir, has_merged] = by_sources[index];
      if (!group) continue;
      masses[index] = std::max(masses[index], group->mass);
      if (heir && is_embedded(index, group->system, *heir)) masses[*heir] = std::max(masses[*heir], masses[index]);
    }
    std::ranges::stable_sort(order, {}, [&](size_t index) { return masses[index]; });

    std::vector<Fate> fates;
    for (const auto& [group, heir, has_merged] : pass(order))
      fates.push_back({group ? std::optional(std::move(*group)) : std::nullopt, has_merged, heir});
    return fates;
  }

 private:
  // A system's own source and those that lighter ones have offered it, and the groups that have their share of them.
  struct Offer {
    SourceSet sources;
    std::set<std::pair<size_t, const System*>> satellites;  // Each with the index of its origin.

    bool operator==(const Offer&) const = default;
  };

  struct Result {
    Offer offer;
    std::optional<Group> group;
  };

  struct Track {
    std::vector<Body> bodies;   // The particles that were its core.
    Core core;                  // Of those.
    Phase middle;               // Of those among them that have stayed together.
    std::list<Result> results;  // No offer is measured twice.
  };

  // What a pass makes of an origin.
  struct Outcome {
    Group* group = nullptr;  // Null if it has dissolved or merged.
    std::optional<size_t> heir;
    bool has_merged = false;
  };

  // Each origin offers what it loses to one that comes later in the order.
  std::vector<Outcome> pass(std::span<const size_t> order) {
    std::vector<Outcome> outcomes(origins_.size());
    std::vector<Offer> offers(origins_.size());
    for (size_t rank = 0; rank < order.size(); ++rank) {
      const size_t index = order[rank];
      const std::span heavier = order.subspan(rank + 1);
      const Track& track = tracks_[index];
      Offer& offer = offers[index];
      offer.sources.insert(origins_[index].source);
      Result& result = measure(index, offer);
      Group* const group = result.group ? &*result.group : nullptr;
      Outcome& outcome = outcomes[index];
      outcome.heir = merger_of(index, heavier, group ? group->system.core : track.core);
      outcome.has_merged = outcome.heir.has_value();
      if (!outcome.has_merged) {
        const auto around = std::ranges::find_if(
            heavier, [&](size_t other) { return group && is_embedded(index, group->system, other); });
        outcome = {group, around != heavier.end()
                              ? *around
                              : host_of(index, heavier, group ? group->place.middle : track.core.middle)};
        if (group) offer.satellites.emplace(index, &group->system);
      }
      if (!outcome.heir) continue;
      offers[*outcome.heir].sources.merge(offer.sources);
      offers[*outcome.heir].satellites.merge(offer.satellites);
    }
    return outcomes;
  }

  Result& measure(size_t index, const Offer& offer) {
    Track& track = tracks_[index];
    if (const auto known = std::ranges::find(track.results, offer, &Result::offer); known != track.results.end())
      return *known;
    if (origins_[index].bound_mass == 0) return track.results.emplace_back(Result{offer});
    Measurement measurement{.own_source = origins_[index].source,
                            .sources = offer.sources,
                            .hint = {track.middle.position, track.middle.velocity},
                            .count = kSampleOfAGroup};
    std::vector<const System*> embedded;
    for (const auto& [origin, system] : offer.satellites) {
      measurement.excluded.push_back(system);
      if (is_embedded(origin, *system, index)) embedded.push_back(system);
    }
    Remnant remnant = measurer_.unbind(measurement);
    const auto unbind_again = [&] {
      Remnant other = measurer_.unbind(measurement);
      if (mass_of(other.members.particles) > mass_of(remnant.members.particles)) remnant = std::move(other);
    };
    const auto outweighs = [&](const System* one) { return one->outline.mass > mass_of(remnant.members.particles); };
    if (std::ranges::any_of(embedded, outweighs) || (!embedded.empty() && !has_a_core(index))) {
      measurement.embedded = embedded;
      unbind_again();
      // The host's own core may have been scattered, while its envelope still surrounds the satellite.
      for (const System* satellite : embedded) {
        measurement.hint = {satellite->well.middle().position, satellite->well.middle().velocity};
        if (outweighs(satellite)) unbind_again();
      }
    }
    return track.results.emplace_back(Result{offer, group_from(measurer_, now_.reader(), measurement, remnant)});
  }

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
        tracks_[index] = {bodies, core_of(bodies), middle_of_remaining(bodies)};
      }
    });
  }

  bool has_a_core(size_t index) const {
    return tracks_[index].core.radius < units_.length * origins_[index].half_mass_radius;
  }

  // Of the potential that an origin would make there, if it were as in the reference step.
  double depth_at(const Vector& place, size_t index) const {
    return now_.physics().G * units_.mass * origins_[index].bound_mass / softened_distance(place, index);
  }

  double softened_distance(const Vector& place, size_t index) const {
    return distance(place, tracks_[index].middle.position) + units_.length * origins_[index].half_mass_radius;
  }

  bool is_bound_to(const Phase& place, size_t index) const {
    return squared_distance(place.velocity, tracks_[index].middle.velocity) < 2 * depth_at(place.position, index);
  }

  // In the reference step.
  bool is_far_denser(size_t satellite, size_t host) const {
    constexpr double kDenser = 4;
    const auto density = [](const Origin& origin) {
      return origin.bound_mass / (origin.half_mass_radius * origin.half_mass_radius * origin.half_mass_radius);
    };
    return density(origins_[satellite]) > kDenser * density(origins_[host]);
  }

  // Whether a satellite binds any of the particles that were the host's core, and is not its like. Like galaxies do
  // that to each other while they merge.
  bool is_embedded(size_t satellite, const System& system, size_t host) const {
    return origins_[host].bound_mass > 0 && (is_far_denser(satellite, host) || !has_a_core(host)) &&
           std::ranges::any_of(tracks_[host].bodies, [&](const Body& body) { return system.well.holds(body); });
  }

  // Such a satellite swings through the wider core for ages, so whether the two coincide in one step is chance. This
  // goes by what changes slowly or never.
  bool is_a_nucleus_in(size_t satellite, size_t host) const {
    constexpr double kSharper = 1.5;
    return is_far_denser(satellite, host) && !coincide(origins_[satellite].core, origins_[host].core) &&
           kSharper * tracks_[satellite].core.radius < tracks_[host].core.radius;
  }

  std::optional<size_t> merger_of(size_t index, std::span<const size_t> heavier, const Core& core) const {
    for (size_t rank = heavier.size(); rank-- > 0;) {
      const size_t other = heavier[rank];
      const bool has_sunk = orbit_within(tracks_[index].core, tracks_[other].core) &&
                            !orbit_within(origins_[index].core, origins_[other].core);
      if (!has_a_core(other) || !(has_sunk || coincide(core, tracks_[other].core))) continue;
      if (!is_a_nucleus_in(std::min(index, other), std::max(index, other))) return other;
    }
    return std::nullopt;
  }

  // Only a lighter system's debris is offered. What never held most of its mass, like a disc in an external halo, is no
  // debris of a smaller system that passes it, though a patch of it may move with that.
  bool may_offer(size_t index, const Phase& place, size_t other) const {
    const Origin& origin = origins_[index];
    return 2 * origin.bound_mass > origin.source_mass || origin.source_mass <= origins_[other].source_mass ||
           is_bound_to(place, other);
  }

  std::optional<size_t> host_of(size_t index, std::span<const size_t> heavier, const Phase& place) const {
    std::optional<size_t> deepest, strongest;
    double greatest_depth = 0, greatest_tide = 0;
    for (const size_t other : heavier) {
      if (origins_[other].bound_mass == 0 || !may_offer(index, place, other)) continue;
      const double apart = softened_distance(place.position, other);
      const double depth = depth_at(place.position, other), tide = depth / (apart * apart);
      if (depth > greatest_depth) std::tie(greatest_depth, deepest) = std::pair(depth, other);
      if (tide > greatest_tide) std::tie(greatest_tide, strongest) = std::pair(tide, other);
    }
    if (!strongest || !is_bound_to(place, *strongest)) return deepest;
    // Nothing orbits a satellite from further away than halfway to that one's host.
    const Vector& satellite = tracks_[*strongest].middle.position;
    const bool is_near =
        2 * distance(place.position, satellite) < distance(satellite, tracks_[*deepest].middle.position);
    return is_near ? strongest : deepest;
  }

  Sampler& now_;
  Measurer measurer_;
  const std::vector<Origin>& origins_;
  const UnitChange units_;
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
      origin.half_mass_radius = group->profile.half_mass_radius();
      origin.core = group->system.core;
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

Catalogue catalogue_from(const StepReader& reader, std::shared_ptr<const Origins> origins, std::vector<Fate> fates) {
  Catalogue catalogue{std::move(origins)};
  const std::vector<Origin>& all = catalogue.origins->all;
  for (size_t index = 0; index < fates.size(); ++index) {
    if (fates[index].group || all[index].id == 0) continue;
    std::optional<size_t> heir = fates[index].heir;
    while (heir && !fates[*heir].group) heir = fates[*heir].heir;
    catalogue.absent.push_back({all[index].id, fates[index].has_merged, heir ? all[*heir].id : 0});
  }
  std::ranges::sort(catalogue.absent, {}, &AbsentGroup::id);
  for (size_t index = 0; index < fates.size(); ++index) {
    if (fates[index].group) catalogue.groups.emplace_back(std::move(*fates[index].group)).id = all[index].id;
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
  std::vector<Fate> fates =
      Tracker(sampler, sampler, *origins, UnitChange(reader.run(), reader.units())).run(std::move(alone));

  // Systems that have merged in this step may be apart in another, so they get numbers too.
  std::vector<size_t> ranked;
  for (size_t index = fates.size(); index-- > 0;) {
    if (origins->all[index].bound_mass > 0) ranked.push_back(index);
  }
  std::ranges::stable_sort(ranked, std::greater(),
                           [&](size_t index) { return fates[index].group ? fates[index].group->mass : 0; });
  for (size_t rank = 0; rank < ranked.size(); ++rank) origins->all[ranked[rank]].id = rank + 1;
  return catalogue_from(reader, origins, std::move(fates));
}

Catalogue make_later_catalogue(StepReader& reader, StepReader& reference, std::shared_ptr<const Origins> origins) {
  Sampler now(reader, {}, kSampleOfAGroup), then(reference, {}, kSampleOfAGroup);
  const UnitChange units(reference.run(), reader.units());
  std::vector<Fate> fates = Tracker(now, then, *origins, units).run({});
  return catalogue_from(reader, std::move(origins), std::move(fates));
}

}  // namespace driftwell
