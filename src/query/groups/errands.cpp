#include "query/groups/errands.h"

#include <numeric>
#include <random>

#include "base/give_way.h"
#include "dynamics/groups/patches.h"
#include "dynamics/groups/seeds.h"
#include "dynamics/unbinding.h"
#include "dynamics/weights.h"
#include "query/answers/answer_memory.h"
#include "query/answers/parameters.h"
#include "query/answers/samples.h"
#include "query/release.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr double kSampleToFit = 12'000;
constexpr uint64_t kSampleToMeasure = 60'000;
constexpr size_t kTracers = 48;
// What a particle costs in each kind of work, in the items of StepReader::compute.
constexpr uint64_t kItemsToSearch = 30, kItemsToFit = 50, kItemsInForce = 8;

// While one errand waits for its scans, another can compute. A server cannot save up its share for later.
constexpr size_t kErrandsAtOnce = 2;
constexpr size_t kMaxErrandsOfAServer = 3 * kErrandsAtOnce;
constexpr size_t kMaxServers = 128;  // Nor are more errands under way, since each takes a thread here.
constexpr Duration kErrandTimeout = 60s;

// Makes `thin` keep heavy particles more often, so that a sample shows a coarse host beside its finely sampled
// satellite, and has every black hole. The sample grows at most twofold. Returns how many particles are selected.
double favour_heavy(StepReader& reader, pb::Selection& selection) {
  const Cells types = count_types(reader, selection);
  double count = 0, mass = 0;
  for (size_t type = 0; type < kTypes; ++type) {
    count += static_cast<double>(types.count(type));
    mass += types.mass(type);
  }
  if (!(mass > 0)) return count;
  // It is rounded up, so that a slightly different selection is likely to get the same particles.
  selection.mutable_favour()->set_mean_mass(std::ldexp(2, std::ilogb(mass / count)));
  selection.mutable_favour()->set_greatest_share(1);
  return count;
}

// Each gets the mass that it stands for.
void weigh(Particles& sample, const pb::Selection& selection, double share) {
  for (double& mass : sample.mass) mass /= chance_of_keeping(selection, share, mass);
}

pb::GroupFindings search_box(StepReader& reader, const pb::GroupErrand& errand) {
  if (errand.box_size() != 6 || !(errand.share() > 0)) throw DataError("an errand is malformed");
  pb::Selection selection;
  *selection.mutable_box() = errand.box();
  if (errand.share() < 1) favour_heavy(reader, selection);
  thin(selection, errand.share());
  std::vector<Bytes> packed;
  uint64_t count = 0;
  const auto check_total = [&](uint64_t total) {
    count = total;
    if (total > kMaxParticlesOfAnErrand)
      throw HttpError(413, "{} particles lie too close together to be searched for groups", total);
  };
  reader.pick(selection, {}, check_total,
              [&](std::span<const Bytes> batch) { packed.insert(packed.end(), batch.begin(), batch.end()); });

  pb::GroupFindings findings;
  reader.compute(kItemsToSearch * count, [&] {
    Particles particles;
    for (const Bytes& part : std::exchange(packed, {})) particles.append(unpack(part));
    weigh(particles, selection, errand.share());
    std::vector<Body> bodies = bodies_of(reader.physics(), sorted_by_id(std::exchange(particles, {})));
    for (const GroupModel& seed : find_seeds(reader.physics().G, std::move(bodies)))
      *findings.add_models() = to_wire(seed);
  });
  return findings;
}

pb::Selection near_in_phase_space(const Vector& centre, double radius, const Vector& velocity, double speed) {
  pb::Selection selection;
  selection.mutable_centre()->Assign(centre.begin(), centre.end());
  selection.mutable_velocity()->Assign(velocity.begin(), velocity.end());
  *selection.mutable_sphere() = selection.centre();
  selection.add_sphere(radius);
  pb::Selection::Cut& cut = *selection.add_cuts();
  cut.set_quantity(pb::QUANTITY_SPEED);
  cut.set_high(speed);
  return selection;
}

// What lies in each of some windows.
struct Contents {
  std::vector<double> counts, masses;
  double effective = 0;  // The first mass has the shot noise of so many particles.

  bool shows(const Contrast& least) const {
    return least.is_met(counts, counts.front()) ||
           (effective > least.noise * least.noise && least.is_met(masses, effective));
  }
};

Contents contents_of(StepReader& reader, const Windows& windows, std::span<const Body> around) {
  std::vector<pb::Selection> places;
  for (const Body& middle : windows.middles)
    places.push_back(near_in_phase_space(middle.position, windows.radius, middle.velocity, windows.speed));

  pb::Binning counting;
  counting.set_count(true);
  counting.set_mass_words(2);
  Contents contents;
  for (Sums& sums : reader.bin_each(places, std::vector(places.size(), counting))) {
    const Cells place(counting, reader.physics().grid, std::move(sums));
    contents.counts.push_back(static_cast<double>(place.count(0)));
    contents.masses.push_back(place.mass(0));
  }
  contents.effective =
      around.empty() ? contents.counts.front() : effective_count(windows.masses_about(windows.middles.front(), around));
  return contents;
}

// By its energy, a patch of a cold disc or cloud holds itself together. But there is about as much in phase space all
// along its orbit, or right beside it. A group may stand out by its count, as the stars about a black hole do, or by
// its mass, as a coarse satellite in a finely sampled host does. `around` is a sample that tells how noisy that mass
// is.
bool stands_out(StepReader& reader, const GroupModel& model, std::span<const GroupModel> rivals, Contrast least,
                std::span<const Body> around = {}) {
  const GroupModel* host = host_around(rivals, model);
  if (!host) {
    // Each piece of a disc ends where the next begins, so none lies within another. But no valley parts them.
    host = host_among(rivals, model);
    if (!host || host->energy_of({model.centre, model.velocity}) >= 0 || least.with_side == 0) return true;
    least.with_orbit = 0;
  }
  const Contents in_phase_space = contents_of(reader, windows_to_compare(*host, model), around);
  if (in_phase_space.shows(least)) return true;
  if (!in_phase_space.shows({least.with_orbit, 0, least.noise})) return false;
  // A cold disc that spins the way that it orbits fills the window beside it by itself. Its valley shows in space.
  Windows of_any_speed = windows_to_compare(*host, model);
  of_any_speed.speed = INFINITY;
  return contents_of(reader, of_any_speed, around).shows({0, least.with_side, least.noise});
}

// A model is fitted many times, so this takes two scans where `draw_weighted_sample` may take seven.
Particles draw_rough_sample(StepReader& reader, pb::Selection selection) {
  const auto total = static_cast<double>(reader.commit().tally().count());
  const double count = total <= kSampleToFit ? total : favour_heavy(reader, selection);
  double share = 1;
  while (share * count > kSampleToFit) share /= 2;  // So the next fit is likely to get the same particles.
  if (share == 1) selection.clear_favour();
  thin(selection, share);
  Particles sample = std::move(reader.pick_each({&selection, 1}).front());
  weigh(sample, selection, share);
  return sample;
}

// Each stands for the same share of the members' mass, so a heavy one may be named several times. But none counts for
// more than in the smallest group, or a host's few coarse particles could outvote the satellite that they pass through.
std::vector<uint64_t> draw_tracers(const Particles& members) {
  constexpr double kGreatestShare = 0.01;
  std::vector<double> weights = members.mass;
  const double limit = kGreatestShare * std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight = std::min(weight, limit);
  std::vector<size_t> shuffled(members.size());
  std::iota(shuffled.begin(), shuffled.end(), 0);
  std::ranges::sort(shuffled, {}, [&](size_t i) { return std::pair(sample_hash(members.id[i], 0), i); });
  const double share = std::accumulate(weights.begin(), weights.end(), 0.0) / kTracers;
  std::vector<uint64_t> tracers;
  double passed = 0;
  for (const size_t i : shuffled) {
    passed += weights[i];
    while (tracers.size() < kTracers && passed > (static_cast<double>(tracers.size()) + 0.5) * share)
      tracers.push_back(members.id[i]);
  }
  return tracers;
}

// The most tightly bound twentieth, or more of a small group.
Particles core_of(const Physics& physics, const GroupModel& model, const Particles& members) {
  constexpr size_t kFewest = 100, kCoresInAGroup = 20;
  std::vector<std::pair<double, size_t>> by_energy;
  for (const Body& body : bodies_of(physics, members)) by_energy.emplace_back(model.energy_of(body), by_energy.size());
  std::ranges::sort(by_energy);
  by_energy.resize(std::min(members.size(), std::max(kFewest, members.size() / kCoresInAGroup)));
  Particles core;
  for (const auto& [energy, i] : by_energy) core.push_back(members.get(i));
  return core;
}

// Those of the particles that the models give to the first contender, in the same order.
Particles claimed_by(StepReader& reader, std::span<const Contender> contenders, Step reference_step,
                     const Particles& particles) {
  const std::vector<Body> bodies = bodies_of(reader.physics(), particles);
  std::vector<std::optional<size_t>> owners(bodies.size());
  std::vector<uint64_t> doubtful;
  reader.compute(kItemsInForce * bodies.size(), [&] {
    for (size_t i = 0; i < bodies.size(); ++i) {
      give_way();
      owners[i] = owner_among(contenders, bodies[i], nullptr);
      if (!owners[i]) doubtful.push_back(particles.id[i]);
    }
  });
  std::map<uint64_t, Body> earlier = bodies_at(reader, reference_step, doubtful);
  Particles claimed;
  reader.compute(kItemsInForce * doubtful.size(), [&] {
    for (size_t i = 0; i < bodies.size(); ++i) {
      give_way();
      if (!owners[i]) owners[i] = owner_among(contenders, bodies[i], &earlier[particles.id[i]]);
      if (owners[i] == 0U) claimed.push_back(particles.get(i));
    }
  });
  return claimed;
}

// The satellites of a host are tested in its frame. If that is off by as much as the dispersion of its disc, patches of
// the disc seem to stand out. A sample of the whole host has too few particles in its core to prevent that.
void sharpen_frame(StepReader& reader, std::span<Contender> contenders) {
  constexpr double kReachInCores = 1.3;
  GroupModel& model = contenders.front().model;
  const Particles sample = draw_rough_sample(
      reader, near_in_phase_space(model.centre, kReachInCores * model.core_radius, model.velocity, model.top_speed()));
  const std::vector<Body> members = bodies_of(reader.physics(), claimed_by(reader, contenders, reader.step(), sample));
  reader.compute(kItemsToFit * members.size(), [&] { sharpen_frame(members, model); });
}

std::vector<GroupModel> rivals_of(std::span<const Contender> contenders) {
  std::vector<GroupModel> rivals;
  for (const Contender& rival : contenders.subspan(1)) rivals.push_back(rival.model);
  return rivals;
}

pb::GroupFindings fit_model(StepReader& reader, std::vector<Contender> contenders) {
  GroupModel& model = contenders.front().model;
  const std::vector<GroupModel> rivals = rivals_of(contenders);
  // Most seeds are patches of a disc, which are not worth a fit.
  if (model.densities.empty() && !stands_out(reader, model, rivals, kContrastOfASeed)) return {};
  const pb::Selection around = surroundings_of(model);
  const Particles sample = draw_rough_sample(reader, around);
  const std::vector<Body> bodies = bodies_of(reader.physics(), sample);
  std::optional<GroupModel> fitted;
  reader.compute(kItemsToFit * sample.size(), [&] { fitted = fit_group(reader.physics().G, bodies, model, rivals); });
  if (!fitted) return {};
  // The test takes several scans, so it is made only for a seed and for what may be the last fit.
  const bool may_be_last = !is_growing(model, *fitted), is_tested = model.densities.empty() || may_be_last;
  if (is_tested && !stands_out(reader, *fitted, rivals, kContrastOfAGroup, bodies)) return {};

  model = *fitted;
  if (may_be_last && sample.size() > kSampleToFit / 3) sharpen_frame(reader, contenders);
  const Particles members = claimed_by(reader, contenders, reader.step(), sample);
  pb::GroupFindings findings;
  *findings.add_models() = to_wire(model);
  for (const uint64_t id : draw_tracers(members)) findings.add_tracers(id);
  for (const uint64_t id : draw_tracers(core_of(reader.physics(), model, members))) findings.add_core_tracers(id);
  return findings;
}

pb::GroupFindings do_errand(StepReader& reader, const pb::GroupErrand& errand) {
  const Admission::Ticket memory = claim_memory(reader, errand.kind());
  if (errand.kind() == pb::GroupErrand::SEEDS) return search_box(reader, errand);
  std::vector<Contender> contenders;
  const auto add = [&](const pb::GroupModel& message) {
    contenders.push_back({from_wire(message), {}, message.is_partner()});
    for (const pb::GroupModel& ancestor : message.ancestors())
      contenders.back().ancestors.push_back(from_wire(ancestor));
  };
  add(errand.model());
  std::ranges::for_each(errand.rivals(), add);
  if (errand.kind() == pb::GroupErrand::FIT) return fit_model(reader, std::move(contenders));
  return measure_group(reader, contenders, {errand.reference_step()}).findings;
}

double half_mass_radius(const Grid& grid, const Particles& members, const Vector& centre, double mass) {
  std::vector<std::pair<double, double>> shells;
  for (size_t i = 0; i < members.size(); ++i)
    shells.emplace_back(squared_distance(position_of(grid, members, i), centre), members.mass[i]);
  std::ranges::sort(shells);
  double within = 0;
  for (const auto& [squared_radius, its_mass] : shells) {
    within += its_mass;
    if (within >= mass / 2) return std::sqrt(squared_radius);
  }
  return 0;
}

}  // namespace

double particles_in_a_box(const StepReader& reader) {
  return std::max(kUsualInABox, static_cast<double>(reader.commit().tally().count()) / kMaxBoxes);
}

Admission::Ticket claim_memory(const StepReader& reader, pb::GroupErrand::Kind kind) {
  constexpr double kBytesToSearch = 200, kBytesToUnbind = 500;  // For each particle.
  const auto count = static_cast<double>(reader.commit().tally().count());
  const double sample = kind == pb::GroupErrand::FIT ? 2 * kSampleToFit : double{kSampleToMeasure};
  const double bytes = kind == pb::GroupErrand::SEEDS ? std::min(count, particles_in_a_box(reader)) * kBytesToSearch
                                                      : std::min(count, sample) * kBytesToUnbind;
  return reader.pool().memory.claim_for_errand(static_cast<uint64_t>(bytes), *reader.asker().cancellation);
}

pb::GroupModel to_wire(const GroupModel& model) {
  pb::GroupModel message;
  const auto assign = [](auto* field, const auto& values) { field->Assign(values.begin(), values.end()); };
  assign(message.mutable_centre(), model.centre);
  assign(message.mutable_velocity(), model.velocity);
  assign(message.mutable_drift(), model.drift);
  message.set_mass(model.mass);
  message.set_half_mass_radius(model.half_mass_radius);
  message.set_core_radius(model.core_radius);
  message.set_dispersion(model.dispersion);
  message.set_reach(model.reach);
  message.set_edge(model.edge);
  message.set_heavy_radius(model.heavy_radius);
  assign(message.mutable_radii(), model.radii);
  assign(message.mutable_potentials(), model.potentials);
  assign(message.mutable_energies(), model.energies);
  assign(message.mutable_densities(), model.densities);
  return message;
}

pb::GroupModel to_wire(const Contender& contender) {
  pb::GroupModel message = to_wire(contender.model);
  for (const GroupModel& ancestor : contender.ancestors) *message.add_ancestors() = to_wire(ancestor);
  message.set_is_partner(contender.is_partner);
  return message;
}

GroupModel from_wire(const pb::GroupModel& message) {
  constexpr double kLeastRadius = 1e-200;
  if (message.centre_size() != 3 || message.velocity_size() != 3 || message.radii_size() < 2 ||
      !(message.radii(1) > kLeastRadius) || !(message.mass() > 0) ||
      message.radii_size() != message.potentials_size() || message.energies_size() != message.densities_size()) {
    throw DataError("the model of a group is malformed");
  }
  const auto listed = [](const auto& field) { return std::vector(field.begin(), field.end()); };
  return {.centre = {message.centre(0), message.centre(1), message.centre(2)},
          .velocity = {message.velocity(0), message.velocity(1), message.velocity(2)},
          .mass = message.mass(),
          .half_mass_radius = message.half_mass_radius(),
          .core_radius = message.core_radius(),
          .dispersion = message.dispersion(),
          .reach = message.reach(),
          .radii = listed(message.radii()),
          .potentials = listed(message.potentials()),
          .energies = listed(message.energies()),
          .densities = listed(message.densities()),
          .edge = message.edge(),
          .drift = message.drift_size() == 3 ? Vector{message.drift(0), message.drift(1), message.drift(2)} : Vector{},
          .heavy_radius = message.heavy_radius()};
}

pb::Selection surroundings_of(const GroupModel& model) {
  return near_in_phase_space(model.centre, model.reach, model.velocity, model.top_speed());
}

std::map<uint64_t, Body> bodies_at(const StepReader& reader, Step step, std::span<const uint64_t> ids) {
  std::map<uint64_t, Body> found;
  for (size_t begin = 0; begin < ids.size(); begin += kMaxIds) {
    StepReader other(reader.pool(), reader.pool().run, std::to_string(step.value), reader.asker(),
                     StepReader::Purpose::passing);
    other.set_urgency(pb::QueryTask::WIDE);
    const std::span some = ids.subspan(begin, std::min(kMaxIds, ids.size() - begin));
    pb::Selection selection;
    selection.mutable_ids()->Assign(some.begin(), some.end());
    std::ranges::sort(*selection.mutable_ids());
    const Particles particles = other.pick_all(selection);
    const std::vector<Body> bodies = bodies_of(other.physics(), particles);
    for (size_t i = 0; i < bodies.size(); ++i) found.emplace_hint(found.end(), particles.id[i], bodies[i]);
  }
  return found;
}

Claims::Claims(StepReader& reader, std::span<const Contender> contenders, Step reference_step)
    : reader_(reader), contenders_(contenders.begin(), contenders.end()), reference_step_(reference_step) {
  const auto partner = std::ranges::find_if(contenders, &Contender::is_partner);
  if (partner == contenders.end()) return;
  std::vector contest{*partner};
  for (const Contender& other : contenders) {
    if (&other != &*partner && other.model.overlaps(partner->model)) contest.push_back(other);
  }
  for (Contender& one : contest) one.is_partner = false;
  Measurement found = measure_group(reader, contest, reference_step);
  if (found.findings.models().empty() || found.findings.is_exact()) {
    members_of_partner_ = [ids = std::move(found.ids)](const Particles&) { return ids; };
    return;
  }
  const Claims claims(reader, contest, reference_step);
  const GroupModel measured = from_wire(found.findings.models(0));
  members_of_partner_ = [claims, measured, limit = claims.limit_of_energy(measured)](const Particles& particles) {
    return claims.up_to(limit, measured, particles);
  };
}

Particles Claims::among(const Particles& particles) const {
  Particles claimed = claimed_by(reader_, contenders_, reference_step_, particles);
  if (!members_of_partner_) return claimed;
  std::vector<uint64_t> own(claimed.id.begin(), claimed.id.end()), of_partner = members_of_partner_(particles);
  claimed = {};
  reader_.compute(kItemsInForce * particles.size(), [&] {
    std::ranges::sort(own);
    std::ranges::sort(of_partner);
    const std::vector<Body> bodies = bodies_of(reader_.physics(), particles);
    for (size_t i = 0; i < bodies.size(); ++i) {
      give_way();
      const auto may_have_it = [&](const Contender& rival) {
        return !rival.is_partner && rival.model.may_hold(bodies[i]);
      };
      const bool is_free = !std::ranges::binary_search(of_partner, particles.id[i]) &&
                           std::none_of(contenders_.begin() + 1, contenders_.end(), may_have_it);
      if (is_free || std::ranges::binary_search(own, particles.id[i])) claimed.push_back(particles.get(i));
    }
  });
  return claimed;
}

std::vector<uint64_t> Claims::up_to(double limit, const GroupModel& measured, const Particles& particles) const {
  const Particles claimed = among(particles);
  const std::vector<Body> bodies = bodies_of(reader_.physics(), claimed);
  std::vector<uint64_t> ids;
  for (size_t i = 0; i < bodies.size(); ++i) {
    if (measured.energy_of(bodies[i]) <= limit) ids.push_back(claimed.id[i]);
  }
  return ids;
}

double Claims::limit_of_energy(const GroupModel& measured) const {
  const pb::Selection around = surroundings_of(contenders_.front().model);
  const WeightedSample sample = draw_weighted_sample(reader_, around, count_types(reader_, around), kSampleToMeasure);
  std::vector<std::pair<double, double>> masses_by_energy;
  for (const Body& body : bodies_of(reader_.physics(), among(sample.particles))) {
    if (body.mass > 0) masses_by_energy.emplace_back(measured.energy_of(body), body.mass);
  }
  reader_.compute(masses_by_energy.size(), [&] { std::ranges::sort(masses_by_energy); });
  // Of the limits that give the same mass, that which is nearest to 0 serves massless particles best.
  double limit = 0, taken = 0;
  for (const auto& [energy, mass] : masses_by_energy) {
    if (taken + mass / 2 > measured.mass) return std::min(limit, std::nextafter(energy, -INFINITY));
    taken += mass;
    limit = std::max(limit, energy);
  }
  return limit;
}

Measurement measure_group(StepReader& reader, std::span<const Contender> contenders, Step reference_step) {
  const Claims claims(reader, contenders, reference_step);
  const GroupModel& model = contenders.front().model;
  const pb::Selection around = surroundings_of(model);
  const Cells types = count_types(reader, around);
  const WeightedSample sample = draw_weighted_sample(reader, around, types, kSampleToMeasure);
  const auto run = [&](size_t particles, const auto& round) { reader.compute(kItemsInForce * particles, round); };
  const BoundSystem bound = unbind(reader.physics(), claims.among(sample.particles), model.centre, run);
  const Particles& members = bound.members;
  if (members.empty()) return {};

  GroupModel measured = model;
  measured.centre = bound.centre;
  measured.velocity = bound.velocity;
  measured.mass = 0;
  std::array<double, kTypes> sampled{};
  for (const uint8_t type : sample.particles.type) ++sampled[type];
  pb::GroupFindings findings;
  findings.mutable_type_masses()->Resize(kTypes, 0);
  for (size_t i = 0; i < members.size(); ++i) {
    const uint8_t type = members.type[i];
    measured.mass += members.mass[i];
    findings.set_type_masses(type, findings.type_masses(type) + members.mass[i]);
    const double own_mass =
        sample.own_masses[std::ranges::lower_bound(sample.particles.id, members.id[i]) - sample.particles.id.begin()];
    const double stands_for =
        own_mass > 0 ? members.mass[i] / own_mass : static_cast<double>(types.count(type)) / sampled[type];
    findings.set_count(findings.count() + stands_for);
  }
  measured.half_mass_radius = half_mass_radius(reader.physics().grid, members, measured.centre, measured.mass);
  bool is_group = true;
  std::optional<Skirt> skirt;
  const std::vector<GroupModel> rivals = rivals_of(contenders);
  reader.compute(kItemsInForce * members.size(), [&] {
    const std::vector<Body> bodies = bodies_of(reader.physics(), members);
    // What was a group in the reference step stays one, however the tide deforms it.
    is_group =
        !contenders.front().ancestors.empty() || !is_patch(reader.physics().G, measured, bodies, contenders.subspan(1));
    measured.take_potential_of(shape_of(reader.physics().G, bodies, measured.centre));
    if (const GroupModel* host = host_around(rivals, measured); host && contenders.front().ancestors.empty())
      skirt = find_skirt(reader.physics().G, measured, bodies, *host);
    measured.heavy_radius = radius_of_heavy_bodies(bodies, model.centre);
    measured.drift = bulk_velocity(reader.physics().grid, members);
    for (int axis = 0; axis < 3; ++axis) measured.drift[axis] -= measured.velocity[axis];
  });
  if (!is_group) return {};
  if (skirt && skirt->is_the_hosts(contents_of(reader, skirt->windows, {}).masses))
    findings.set_own_radius(skirt->jacobi_radius);
  *findings.add_models() = to_wire(measured);
  findings.set_is_exact(sample.is_whole);
  return {findings, members.id};
}

GroupErrands::GroupErrands(const PoolAccess& pool, net::Rpc& rpc) : calls_(pool.watch.threads(), kMaxErrandsOfAServer) {
  rpc.serve(pb::METHOD_GROUP_ERRAND, [this, &pool](const net::Request& request, const net::Responder& responder) {
    const auto errand = parse<pb::GroupErrand>(*request.body);
    const Asker asker{errand.user()};
    request.cancellation->on_cancel([asker] { asker.cancellation->cancel(); });
    calls_.answer(responder, [&pool, errand, asker] {
      StepReader reader(pool.for_run(errand.run()), errand.run(), std::to_string(errand.step()), asker,
                        StepReader::Purpose::passing);
      reader.set_urgency(pb::QueryTask::WIDE);
      Bytes findings;
      run_serially([&] { findings = do_errand(reader, errand).SerializeAsString(); });
      pool.engine.charge(WorkClass::answering, pool.engine.thread_cpu_time(), findings.size());
      return findings;
    });
  });
}

std::vector<pb::GroupFindings> GroupErrands::run(StepReader& reader, std::vector<pb::GroupErrand> errands) {
  for (pb::GroupErrand& errand : errands) {
    errand.set_run(reader.pool().run);
    errand.set_step(reader.step().value);
    errand.set_user(reader.asker().user);
  }
  const PoolAccess& pool = reader.pool();
  const std::shared_ptr<Cancellation> cancellation = reader.asker().cancellation;
  std::vector<SharedBytes> responses(errands.size());
  std::atomic<size_t> next = 1;  // The first is this server's.
  // A server that fails gets no more, and this one does what it has left undone.
  const auto send_to = [&](ServerId server) {
    try {
      for (size_t index = next++; index < errands.size(); index = next++) {
        responses[index] = pool.engine.call(server, pb::METHOD_GROUP_ERRAND, share(errands[index].SerializeAsString()),
                                            kErrandTimeout, *cancellation);
        if (!responses[index]) return;
      }
    } catch (const Error&) {
      return;  // The client has gone or the server stops, which the caller's own work finds out too.
    }
  };
  const auto do_here = [&](size_t index) {
    responses[index] = share(do_errand(reader, errands[index]).SerializeAsString());
  };
  if (!errands.empty()) {
    const ViewPtr view = pool.watch.view();
    net::TreeTargets others = targets_of(*view, Audience::working), chosen;
    others.erase(view->self);
    for (const pb::MemberEntry& member : view->config->members()) {
      if (member.server().software() != this_release()) others.erase(server_id(member.server().name()));
    }
    const size_t at_once = std::min(errands.size() - 1, kMaxServers);
    std::ranges::sample(others, std::inserter(chosen, chosen.end()), at_once,
                        std::mt19937_64(pool.commands.new_run_id()));
    std::vector<Threads::Handle> threads;
    const std::shared_ptr<void> end_early(nullptr, [&](void*) { next = errands.size(); });
    for (size_t turn = 0; turn < kErrandsAtOnce; ++turn) {
      for (const auto& target : chosen) {
        if (threads.size() < at_once) threads.push_back(pool.watch.threads().start([&] { send_to(target.first); }));
      }
    }
    for (size_t index = 0; index < errands.size(); index = next++) do_here(index);
  }
  std::vector<pb::GroupFindings> findings;
  for (size_t index = 0; index < errands.size(); ++index) {
    if (!responses[index]) do_here(index);
    findings.push_back(parse<pb::GroupFindings>(*responses[index]));
  }
  return findings;
}

}  // namespace driftwell
