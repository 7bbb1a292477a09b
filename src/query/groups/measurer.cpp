#include "query/groups/measurer.h"

#include "dynamics/systems/patches.h"
#include "dynamics/systems/peak.h"

namespace driftwell {
namespace {

// A system that has less than this share of its sample is measured again in a denser one from about it.
constexpr size_t kShareForACloserLook = 4;
constexpr int kMaxCloserLooks = 3;
// A system's own source has most of its mass, so each of its other ranges of IDs needs only this share of the sample.
constexpr uint64_t kShareOfOtherRanges = 4;

// A closer look sees nothing of the disc or the ring from which its ball was cut.
bool is_a_patch_of(const Physics& physics, const Remnant& closer, const Ball& ball, const Sample& wider) {
  std::vector<Body> bodies = bodies_of(physics, wider.particles);
  std::erase_if(bodies, [&](const Body& body) { return ball.holds(body); });
  std::ranges::copy(bodies_of(physics, closer.candidates.particles), std::back_inserter(bodies));
  const Well well = well_of(physics.G, bodies_of(physics, closer.members.particles), {closer.nucleus, closer.frame});
  return centre_of_its_disc(well, bodies, mean_of(bodies)).has_value();
}

}  // namespace

bool Measurer::has_all_of(const SourceSet& sources, size_t label) const {
  return std::ranges::all_of(sources_.of_label[label], [&](size_t source) { return sources.contains(source); });
}

Mask Measurer::come_from(const Particles& particles, const SourceSet& sources) {
  Mask has_some(sources_.labels.size()), has_all = has_some;
  for (const size_t source : sources) has_some[sources_.all[source].label] = true;
  for (size_t label = 0; label < has_all.size(); ++label) has_all[label] = has_all_of(sources, label);
  Mask mask(particles.size());
  std::vector<size_t> doubtful;
  std::vector<uint64_t> ids;
  for (size_t i = 0; i < particles.size(); ++i) {
    const size_t label = sources_.labels.of(particles.id[i]);
    mask[i] = has_all[label];
    if (has_all[label] || !has_some[label]) continue;
    doubtful.push_back(i);
    ids.push_back(particles.id[i]);
  }
  if (doubtful.empty()) return mask;
  const bool is_then = &now_ == &then_;
  const Particles earlier = is_then ? Particles() : then_.find(ids);
  if (!is_then && earlier.id != ids) throw DataError("two steps of a run have different particles");
  now_.reader().compute(kItemsInAPass * ids.size(), [&] {
    for (size_t k = 0; k < ids.size(); ++k) {
      const Body then =
          is_then ? body_of(now_.physics(), particles, doubtful[k]) : body_of(then_.physics(), earlier, k);
      mask[doubtful[k]] = sources.contains(sources_.source_of(ids[k], then));
    }
  });
  return mask;
}

Mask Measurer::held_by_any(const Particles& particles, std::span<const System* const> systems) {
  Mask mask(particles.size());
  IdSet listed;
  for (const System* system : systems) {
    if (system->members) listed.insert(*system->members);
  }
  for (size_t i = 0; i < particles.size(); ++i) mask[i] = listed.contains(particles.id[i]);
  for (const System* system : systems) {
    if (system->members) continue;
    std::vector<size_t> indices;
    Particles in_well;
    now_.reader().compute(particles.size(), [&] {
      for (size_t i = 0; i < particles.size(); ++i) {
        if (mask[i] || !system->well.holds(body_of(now_.physics(), particles, i))) continue;
        indices.push_back(i);
        in_well.push_back(particles.get(i));
      }
    });
    const Mask is_its = come_from(in_well, system->sources);
    for (size_t k = 0; k < indices.size(); ++k) mask[indices[k]] = is_its[k];
  }
  return mask;
}

// A clump is drawn where it was compact, and then looked up. All else is drawn by its IDs, neighbouring ranges as one.
Sample Measurer::draw_candidates(const Measurement& measurement, const std::optional<Ball>& ball) {
  const SourceSet& sources = measurement.sources;
  const size_t own_label = sources_.all[measurement.own_source].label;
  Mask is_drawn_by_ids(sources_.labels.size());
  for (const size_t source : sources) {
    if (ball || !sources_.all[source].clump) is_drawn_by_ids[sources_.all[source].label] = true;
  }
  struct Range {
    IdRange ids;
    bool is_own = false;
  };
  std::vector<Range> ranges;
  for (const auto& [ids, label] : sources_.labels.stretches()) {
    if (!is_drawn_by_ids[label]) continue;
    if (ranges.empty() || ranges.back().ids.last + 1 != ids.first) ranges.push_back({ids});
    ranges.back().ids.last = ids.last;
    ranges.back().is_own |= label == own_label;
  }
  const auto draw = [&](Sampler& sampler, const Region& region, bool is_own, size_t of_so_many) {
    const uint64_t count =
        is_own ? measurement.count : measurement.count / std::max<uint64_t>(of_so_many, kShareOfOtherRanges);
    return measurement.is_rough ? sampler.draw_roughly(region, count) : sampler.draw(region, count);
  };

  Sample sample;
  for (const auto& [ids, is_own] : ranges) sample.add(draw(now_, {ids, ball}, is_own, ranges.size()));
  sample = sample.where(come_from(sample.particles, sources));
  for (const size_t source : sources) {
    const auto& [label, clump, hint] = sources_.all[source];
    if (is_drawn_by_ids[label]) continue;
    for (const IdRange& ids : sources_.labels.ranges_of(label)) {
      Sample part = draw(then_, {ids, clump->well().ball()}, source == measurement.own_source, sources.size());
      part = part.where(Measurer(then_, then_, sources_).come_from(part.particles, {source}));
      if (&now_ != &then_) {
        const std::vector<uint64_t> drawn = part.particles.id;
        part.particles = now_.find(drawn);
        if (part.particles.id != drawn) throw DataError("two steps of a run have different particles");
        for (size_t i = 0; i < part.size(); ++i) part.particles.mass[i] *= part.stands_for[i];
      }
      sample.add(part);
    }
  }
  return sample.where(held_by_any(sample.particles, measurement.excluded), false);
}

Remnant Measurer::unbind_in(const Measurement& measurement, const std::optional<Ball>& ball) {
  Sample candidates = draw_candidates(measurement, ball);
  const Support support = [&](const Vector& place) {
    double potential = 0;
    for (const System* system : measurement.embedded)
      potential += system->well.potential_at(distance(place, system->well.middle().position));
    return potential;
  };
  const BoundSystem bound =
      driftwell::unbind(now_.physics(), candidates.particles, measurement.hint, runner_of(now_.reader()),
                        measurement.embedded.empty() ? nullptr : support);
  return {candidates.where(candidates.among(bound.members)), bound.nucleus, bound.frame, std::move(candidates)};
}

// About what stays, or else about the anchor, where the sample may have had too few particles to show anything.
std::optional<Ball> Measurer::closer_look_at(const Remnant& remnant, const Measurement& measurement) const {
  constexpr size_t kShareAboutTheAnchor = 32;
  const Sample& candidates = remnant.candidates;
  if (candidates.is_whole || kShareForACloserLook * remnant.members.size() >= measurement.count) return std::nullopt;
  if (remnant.members.size() > 0) {
    const std::vector<Body> members = bodies_of(now_.physics(), remnant.members.particles);
    return Ball{{remnant.nucleus, remnant.frame},
                kMarginOfASample * farthest(members, &Phase::position, remnant.nucleus),
                kMarginOfASample * farthest(members, &Phase::velocity, remnant.frame)};
  }
  if (!measurement.hint.place || candidates.size() == 0) return std::nullopt;
  const std::vector<Body> near = nearest_of(bodies_of(now_.physics(), candidates.particles), *measurement.hint.place,
                                            std::max(kFewestInASystem, candidates.size() / kShareAboutTheAnchor));
  return Ball{{*measurement.hint.place}, distance(near.back().position, *measurement.hint.place)};
}

Remnant Measurer::unbind(const Measurement& measurement) {
  Remnant remnant = unbind_in(measurement, measurement.ball);
  const double source_mass = mass_of(remnant.candidates.particles);
  const Sample widest = remnant.members.size() == 0 ? remnant.candidates : Sample();
  for (int look = 0; look < kMaxCloserLooks; ++look) {
    const std::optional<Ball> ball = closer_look_at(remnant, measurement);
    if (!ball) break;
    Remnant closer = unbind_in(measurement, ball);
    if (!closer.candidates.is_whole && remnant.members.size() > 0 && closer.members.size() <= remnant.members.size())
      break;
    bool is_a_patch = false;
    if (remnant.members.size() == 0 && closer.members.size() > 0) {
      now_.reader().compute(kItemsInAPass * (widest.size() + closer.candidates.size()),
                            [&] { is_a_patch = is_a_patch_of(now_.physics(), closer, *ball, widest); });
    }
    if (is_a_patch) break;
    const bool has_gained_little = remnant.members.size() > 0 && closer.members.size() < 2 * remnant.members.size();
    remnant = std::move(closer);
    if (has_gained_little) break;
  }
  remnant.source_mass = source_mass;
  return remnant;
}

System Measurer::describe(const Measurement& measurement, const Remnant& remnant) const {
  constexpr uint64_t kPasses = 4;
  const Physics& physics = now_.physics();
  const Particles& members = remnant.members.particles;
  System system{.sources = measurement.sources, .nucleus = remnant.nucleus};
  now_.reader().compute(kPasses * kItemsInAPass * remnant.candidates.size(), [&] {
    const std::vector<Body> bodies = bodies_of(physics, members);
    system.well = well_of(physics.G, bodies, {remnant.nucleus, remnant.frame});
    system.outline = Outline(bodies);

    // The frame may be that of a halo, against which its nucleus moves.
    const Phase middle{remnant.nucleus, median_of(nearest_of(bodies, remnant.nucleus, 4 * kFewestInASystem)).velocity};
    const std::vector<size_t> core = most_bound(well_of(physics.G, bodies, middle), bodies);
    system.core = core_of(gather(bodies, core));
    for (const size_t i : core) system.core_ids.push_back(members.id[i]);
    std::ranges::sort(system.core_ids);

    if (remnant.candidates.is_whole) {
      IdSet listed;
      for (const uint64_t id : members.id) listed.insert(id);
      system.members = listed.to_wire();
    } else {
      system.well.limit_to_mass(bodies_of(physics, remnant.candidates.particles), system.outline.mass);
    }
  });
  return system;
}

// A sample runs out of particles before its sphere has shrunk to the nucleus, so denser ones are drawn about that.
Sphere Measurer::close_in_on(const Place& place, Measurement measurement, const Sample& members) {
  constexpr double kReachInRadii = 2;
  const Physics& physics = now_.physics();
  Well well;
  now_.reader().compute(kItemsInAPass * members.size(),
                        [&] { well = well_of(physics.G, bodies_of(physics, members.particles), place.middle); });
  measurement.count = kLocalSample;
  measurement.is_rough = false;
  Sphere sphere{place.middle.position, place.radius};
  for (Sample known = members; !known.is_whole;) {
    const Ball ball{{sphere.centre}, kReachInRadii * sphere.radius};
    const auto within =
        std::ranges::count_if(bodies_of(physics, known.particles), [&](const Body& body) { return ball.holds(body); });
    if (kWorthwhileGainOfASample * static_cast<double>(within) > kLocalSample) break;
    known = draw_candidates(measurement, ball);
    Sphere closer;
    now_.reader().compute(kItemsInAPass * known.size(), [&] {
      Mask is_member;
      for (const Body& body : bodies_of(physics, known.particles)) is_member.push_back(well.energy_of(body) < 0);
      known = known.where(is_member);
      if (std::cmp_less_equal(known.size(), within) || !(mass_of(known.particles) > 0)) return;
      SphereSettler settler({.points = points_of(physics, known.particles, known.stands_for)}, {},
                            least_radius_for(physics, known.particles), [](size_t, const auto& work) { work(); });
      closer = settler.find_nucleus(sphere, 0);
    });
    if (closer.radius == 0 || distance(closer.centre, sphere.centre) + closer.radius > ball.radius) break;
    if (std::exchange(sphere, closer).radius <= closer.radius) break;
  }
  return sphere;
}

// A sample's mean velocity is noisy, so the pool sums the whole source if a range of IDs selects it.
Place Measurer::locate(const Measurement& measurement, const Sample& members, const Vector& start) {
  Place place = place_of(now_.reader(), members, start);
  if (members.is_whole) return place;
  const Sphere nucleus = close_in_on(place, measurement, members);
  place.middle.position = nucleus.centre;
  const size_t label = sources_.all[measurement.own_source].label;
  const std::vector<IdRange> ranges = sources_.labels.ranges_of(label);
  if (sources_.is_divided(label) || ranges.size() != 1) return place;
  double count = 0;
  for (const double stands_for : members.stands_for) count += stands_for;
  const Surroundings all{nucleus};
  const Place summed = measure_places(now_.reader(), now_.selection_of({ranges.front()}), count, {&all, 1}).front();
  return summed.density > 0 ? summed : place;
}

}  // namespace driftwell
