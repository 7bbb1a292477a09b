// The most massive self-bound system in a selection. The selection is divided among sources, as for a catalogue whose
// reference step is this one. Each is unbound alone, and the heaviest family of them that are bound to each other is
// then unbound together with all that no other system holds. So a system that only passes by is never counted.
#include <algorithm>
#include <numeric>

#include "dynamics/weights.h"
#include "query/answers/answers.h"
#include "query/answers/survey.h"
#include "query/groups/measurer.h"
#include "query/records.h"

namespace driftwell {
namespace {

constexpr uint64_t kMaxSample = 200'000;
constexpr uint64_t kSampleOfASource = 8000;  // That is enough to tell its orbit and its members.
constexpr size_t kMaxPeaks = 64;

struct Bound {
  Remnant remnant;
  Phase middle{{NAN, NAN, NAN}, {NAN, NAN, NAN}};
};

// All that the family could hold, or nothing if that is much of the selection.
std::optional<Ball> ball_about(std::span<const System* const> family, const System& heaviest, double selected_mass) {
  constexpr double kSmallShare = 0.25, kMarginInSpeed = 1.5;
  Ball ball{heaviest.well.middle(), 0, 0};
  double mass = 0;
  for (const System* system : family) {
    const Ball own = system->well.ball();
    ball.radius = std::max(ball.radius, own.radius + distance(own.middle.position, ball.middle.position));
    ball.speed = std::max(ball.speed, kMarginInSpeed * std::sqrt(-2 * system->well.potential_at(0)) +
                                          distance(own.middle.velocity, ball.middle.velocity));
    mass += system->outline.mass;
  }
  return mass < kSmallShare * selected_mass ? std::optional(ball) : std::nullopt;
}

// A named source of a few particles, such as a pair of black holes, is no system. But it passes or stays as one.
void keep_if_too_few_to_unbind(const Physics& physics, Remnant& remnant) {
  const Sample& all = remnant.candidates;
  if (!all.is_whole || all.size() >= kFewestInASystem || !(mass_of(all.particles) > 0)) return;
  const Phase middle = mean_of(bodies_of(physics, all.particles));
  remnant.members = all;
  remnant.nucleus = middle.position;
  remnant.frame = middle.velocity;
}

// Says what is to be unbound in the end, or nothing if no source holds a system. It points into `systems`.
std::optional<Measurement> choose_family(Sampler& sampler, Measurer& measurer, SourceList& sources,
                                         std::vector<System>& systems) {
  if (sources.all.size() == 1) return Measurement{.sources = {0}, .hint = sources.all.front().hint};
  Measurement chosen;
  std::vector<Outline> outlines;
  for (size_t source = 0; source < sources.all.size(); ++source) {
    const Measurement alone{.own_source = source,
                            .sources = {source},
                            .hint = sources.all[source].hint,
                            .count = kSampleOfASource,
                            .is_rough = true};
    Remnant remnant = measurer.unbind(alone);
    if (sources.labels.is_named(sources.all[source].label)) keep_if_too_few_to_unbind(sampler.physics(), remnant);
    if (remnant.members.size() > 0) {
      outlines.push_back(systems.emplace_back(measurer.describe(alone, remnant)).outline);
    } else if (sources.all[source].clump) {
      sources.drop(source);
      continue;
    }
    chosen.sources.insert(source);
  }
  if (systems.empty()) return std::nullopt;

  constexpr uint64_t kItemsInAPair = 10'000;
  std::vector<size_t> indices;
  sampler.reader().compute(kItemsInAPair * systems.size() * systems.size(),
                           [&] { indices = heaviest_family(sampler.physics().G, outlines); });
  std::vector<const System*> family;
  for (size_t index = 0; index < systems.size(); ++index)
    (std::ranges::binary_search(indices, index) ? family : chosen.excluded).push_back(&systems[index]);
  const System& heaviest = *std::ranges::max(family, {}, [](const System* system) { return system->outline.mass; });
  chosen.own_source = *heaviest.sources.begin();
  chosen.hint.place = heaviest.nucleus;
  // A heavy body is no system by itself, but it may hold one from afar.
  const Particles& all = sampler.whole().particles;
  if (effective_count(all.mass) >= kFewestInASystem) chosen.ball = ball_about(family, heaviest, mass_of(all));
  return chosen;
}

Bound find_bound(Sampler& sampler, std::span<const IdRange> named, uint64_t count) {
  const std::vector<uint64_t> galaxies =
      galaxies_among(sampler.whole().particles.id, last_galaxy_of(sampler.reader().run()));
  SourceList sources = find_sources(sampler, Labels(named, galaxies), kMaxPeaks);
  Measurer measurer(sampler, sampler, sources);
  std::vector<System> systems;
  std::optional<Measurement> family = choose_family(sampler, measurer, sources, systems);
  if (!family) return {{.candidates = sampler.whole()}};
  family->count = count;
  Bound bound{measurer.unbind(*family)};
  if (bound.remnant.members.size() == 0 && count < kDefaultBoundSample) {
    family->count = kDefaultBoundSample;  // A small `count` may cost precision, but must not lose the system.
    bound.remnant = measurer.unbind(*family);
  }
  const Sample& members = bound.remnant.members;
  if (members.size() == 0) return bound;

  // The place is that of the one system which has the deepest nucleus.
  const std::vector<Body> bodies = bodies_of(sampler.physics(), members.particles);
  const auto nearest = std::ranges::min_element(
      bodies, {}, [&](const Body& body) { return squared_distance(body.position, bound.remnant.nucleus); });
  const size_t source = sources.source_of(members.particles.id[nearest - bodies.begin()], *nearest);
  const Sample own = members.where(measurer.come_from(members.particles, {source}));
  const bool is_a_system = own.size() >= kFewestInASystem && mass_of(own.particles) > 0;
  family->own_source = source;
  if (is_a_system) family->sources = {source};
  bound.middle = measurer.locate(*family, is_a_system ? own : members, bound.remnant.nucleus).middle;
  return bound;
}

// Those that the asker's `sample` selects.
std::vector<uint64_t> ids_within(std::vector<uint64_t> ids, const pb::Selection& asked, uint64_t salt) {
  if (!asked.has_sample() || asked.sample() >= 1) return ids;
  std::erase_if(ids, [&](uint64_t id) { return sample_hash(id, salt) >= hash_limit_of(asked.sample()); });
  return ids;
}

}  // namespace

Answerer ask_bound(Parameters& parameters) {
  const std::vector<IdRange> named = from_wire(parameters.sources());
  const pb::Selection asked = parameters.selection();
  const uint64_t count = parameters.whole("count", 100, kMaxSample).value_or(kDefaultBoundSample);
  // Off by default, since it makes the answer longer. Turn it on to follow the bound particles by their IDs. The gain
  // was not measured. See journal/decisions/bound-mass-and-nuclei.md.
  const bool lists_members = parameters.choice("members", {"false", "true"}) == "true";
  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    pb::Selection selection = asked;
    selection.clear_sample();  // The particles that a sample leaves out still hold the system together.
    if (selection.has_groups()) selection.mutable_groups()->set_share(1);
    const Admission::Ticket ticket = room.admit_wide(reader, selection, 0, std::max(count, kSampleForClumps / 2));
    Sampler sampler(reader, selection, kDefaultBoundSample);
    const auto [remnant, middle] = find_bound(sampler, named, count);

    const Particles& bound = remnant.members.particles;
    std::vector<double> type_masses(kTypes);
    for (size_t i = 0; i < bound.size(); ++i) type_masses[bound.type[i]] += bound.mass[i];
    const auto listed = [](const Vector& vector) { return std::vector(vector.begin(), vector.end()); };
    const auto total = [](const std::vector<double>& masses) {
      return std::accumulate(masses.begin(), masses.end(), 0.0);
    };
    std::vector<Array> arrays{make_scalar("mass", total(type_masses)),
                              make_array("type_masses", type_masses),
                              make_array("centre", listed(middle.position)),
                              make_array("velocity", listed(middle.velocity)),
                              make_scalar("selected_mass", total(sampler.types().masses())),
                              make_scalar("sample_count", uint64_t{remnant.candidates.size()}),
                              make_scalar("bound_count", uint64_t{bound.size()})};
    add_resolution(arrays, sampler.types(), kSampleForClumps);
    if (lists_members) {
      arrays.push_back(make_array("ids", ids_within(bound.id, asked, reader.map().tally().identity())));
    }
    return table_response(reader, std::move(arrays), format);
  };
}

}  // namespace driftwell
