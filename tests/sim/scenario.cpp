#include "tests/sim/scenario.h"

#include "balance/balancer.h"
#include "cluster/catalog/snapshot_schedule.h"
#include "dynamics/model.h"
#include "store/wire.h"
#include "tests/sim/staging.h"
#include "world/random_particles.h"

namespace driftwell::sim {
namespace {

Job choose_job(Chance& chance, const Options& options) {
  Job job;
  auto& [run, physics, initial] = job;
  constexpr size_t kSeveralBuckets = 5000;  // Enough for a tree with a top, and for requests between servers.
  const size_t count =
      options.particles.value_or(chance.happens(0.02) ? kSeveralBuckets : chance.among({3, 20, 40, 40, 90}));
  if (options.calm || chance.happens(0.3)) {
    const auto model =
        Model::parse(fmt::format("{}:n={},seed={}", options.calm ? "merger" : "collapse", count, chance.below(1000)));
    physics = model->physics(ModelDefaults::before_0_6);  // A coarse step, so that many particles change slice.
    for (size_t block = 0; block < model->blocks(); ++block) model->generate(physics, block, initial);
    run.set_model(model->name());
  } else {
    // A cloud that a particle crosses in some twenty steps, so that many change slice in each.
    physics = {.softening = {0, 0.05, 0.1, 0.2}, .dt = 0.1, .G = 4};
    physics.grid = {.position_unit = 0x1p-30, .velocity_unit = 0x1p-30};
    initial = random_particles(count, chance.bits());
    *run.mutable_initial() = to_wire(tally(initial));
  }
  run.set_id(chance.bits() | 1);
  if (!options.calm && run.id() % 11 == 0) physics.substeps = 2 + run.id() / 11 % 2;
  run.set_name("simulated");
  *run.mutable_physics() = to_wire(physics);
  if (options.calm) return job;

  run.set_balance_mode(static_cast<uint32_t>(
      chance.among({BalanceMode::adaptive, BalanceMode::scrambled, BalanceMode::scrambled, BalanceMode::fixed})));
  run.set_copies(chance.among({0, 0, 0, 0, 3}));
  run.set_keep_every(chance.among({0, 0, 1, 2, 5}));
  constexpr uint64_t kBytesOfTwoCopies = 70;
  if (chance.happens(0.3)) run.set_keep_bytes(chance.between(2, 9) * kBytesOfTwoCopies * (count + 1));
  run.set_audit_share(chance.among({0.0, 0.0, 0.5}));
  if (options.files) (*run.mutable_labels())[kSnapshotEveryLabel] = chance.among({"7", "15", "30"});
  return job;
}

}  // namespace

Scenario::Scenario(Chance& chance, const Options& options)
    : saved_seeds(options.saved_seeds),
      retries(options.retries),
      files(options.files),
      file_faults(options.file_faults) {
  choose_servers(chance, options);
  job = choose_job(chance, options);
  if (!options.calm) choose_hardships(chance);
  if (options.drill) prepare_drill(chance);
  if (options.day) prepare_day(options.real_particles_per_server);
  if (options.hostile) prepare_attack(chance);
  if (!options.staged.empty()) prepare_situation(options.staged, *this);
}

void Scenario::choose_servers(Chance& chance, const Options& options) {
  constexpr size_t kLabsOfALargePool = 40, kSpares = 2, kLabInADrill = 15, kMinLabsInADrill = 5;
  members = options.servers.value_or(chance.among({2, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7, 8, 9, 12}));
  if (options.hostile && members < 4) members += 2;  // The others must be a majority on their own.
  size_t labs =
      std::min(members, members > kLabsOfALargePool ? kLabsOfALargePool : chance.among<size_t>({1, 2, 3, 3, 3, 4, 5}));
  if (options.drill) labs = std::clamp(members / kLabInADrill, kMinLabsInADrill, kLabsOfALargePool);
  const bool uneven = !options.calm && chance.happens(0.3), sharing = !options.calm && chance.happens(0.25);
  for (size_t i = 0; i < members + (options.calm ? 0 : kSpares); ++i) {
    pb::Server server;
    server.set_name(fmt::format("s{}", i));
    server.set_lab(fmt::format("lab{}", uneven ? chance.below(labs) : i % labs));
    server.set_machine(fmt::format("m{}", i));
    server.set_address(fmt::format("s{}:7400", i));
    server.set_threads(1);
    if (sharing && i >= 2 && chance.happens(0.4)) {
      const pb::Server& neighbour = chance.among(servers);
      server.set_lab(neighbour.lab());
      server.set_machine(neighbour.machine());
    }
    servers.push_back(server);
  }
}

void Scenario::choose_hardships(Chance& chance) {
  founding = chance.among({Founding::with_run, Founding::with_run, Founding::then_submit, Founding::one_by_one});
  // As `driftwell run` does it. A later run is uploaded to a live pool instead.
  if (job.uploaded()) founding = Founding::with_run;
  routed = job.run.id() % 3 == 0;
  slow_repair = job.run.id() % 13 < 6;
  if (job.run.id() % 7 < 2) reach_margin = 0;
  for (int left = chance.among({0, 0, 0, 1, 1, 3}); left > 0; --left) {
    later_jobs.push_back(choose_job(chance, {}));
    later_jobs.back().run.set_name(fmt::format("later-{}", left));
    if (chance.happens(0.3)) later_jobs.back().run.set_last_step(chance.below(10));
  }
  branches = chance.among({0, 0, 1, 3});
  if (job.run.id() % 5 == 0) {
    // Any two servers have room for the run, but only just, so that steps are given up and previewed.
    constexpr uint64_t kTightBytes = 130;
    size_t count = job.initial.size();
    for (const Job& later : later_jobs) count = std::max(count, later.initial.size());
    for (pb::Server& server : servers) server.set_memory_bytes(kTightBytes * count);
  }

  timing.retention = chance.among<Duration>({1s, 3s, 8s, 45s});
  steady_clocks = timing.retention == 8s;
  timing.checkpoint_every_steps = chance.among({4, 12, 2000});
  timing.wait_for_holders = chance.among<Duration>({2s, 5s});
  timing.inventory_every = chance.among<Duration>({1s, 3s, 30s});
  store.compaction_steps = chance.among({2, 5, 12});
  store.log_bytes = chance.among({8 << 10, 64 << 10, 64 << 20});

  job_time = chance.among<Duration>({30ms, 80ms, 150ms});
  between_labs = chance.among<Duration>({0ms, 2ms, 20ms});
  weather = {chance.among({0.0, 0.0, 0.003, 0.03}), chance.among({0.0, 0.02}), chance.among({0.0, 0.0, 0.02})};
  storm = chance.between(4s, 20s);
  lull = chance.among<Duration>({1s, 3s, 6s});
  reckless = chance.happens(0.04);
}

// On virtual machines, first contact took up to seconds in a pool of more than 256, and was quick in a smaller one.
void Scenario::prepare_drill(Chance& chance) {
  founding = chance.among({Founding::with_run, Founding::one_by_one});
  slowest_first_contact = members > 256 ? 2s : 200ms;
  start_up = 30ms * static_cast<int64_t>(members);
  if (founding == Founding::one_by_one) {
    while (pioneers < members && (pioneers == 0 || servers[pioneers].lab() != servers[0].lab())) ++pioneers;
    submit_after = chance.among<Duration>({0s, start_up + 20s});
  }
  job_time = members > 256 ? 100ms : 40ms;
  between_labs = 10ms;
}

// The particles stand still, so that they stay where the plan has them.
void Scenario::prepare_day(uint64_t real_particles_per_server) {
  founding = Founding::then_submit;
  slowest_first_contact = members > 256 ? 2s : 200ms;
  start_up = 30ms * static_cast<int64_t>(members);
  submit_after = start_up + 12s;
  between_labs = 15ms;
  steady_clocks = true;
  particle_weight = real_particles_per_server * members / job.initial.size();
  job.physics.dt *= 1e-12;
  *job.run.mutable_physics() = to_wire(job.physics);
  job.run.set_keep_every(100);
}

// The attack is the only hardship, and the run keeps its steps with no limit, so that none may be missing afterwards.
void Scenario::prepare_attack(Chance& chance) {
  hostile = true;
  founding = Founding::with_run;
  servers[members - 1].set_lab("hostile");
  servers[members - 1].set_machine("hostile");
  for (pb::Server& server : servers) server.clear_memory_bytes();
  job.run.set_keep_every(chance.among({2, 5}));
  job.run.clear_keep_bytes();
}

std::string Scenario::describe() const {
  std::string text = fmt::format("{} members of", members);
  for (const pb::Server& server : servers)
    text += fmt::format(" {}({:x},{},{})", server.name(), server_id(server.name()), server.lab(), server.machine());
  return text + fmt::format("; founding {}, {} particles from '{}', balance mode {}, copies {}, {}% loss{}",
                            static_cast<int>(founding), job.initial.size(), job.run.model(), job.run.balance_mode(),
                            job.run.copies(), 100 * weather.lost, reckless ? ", reckless" : "");
}

}  // namespace driftwell::sim
