#include "tests/sim/shortage_situations.h"

#include <algorithm>

#include "balance/balancer.h"
#include "cluster/catalog/replays.h"
#include "dynamics/model.h"
#include "query/alerts.h"
#include "store/wire.h"

namespace driftwell::sim {
namespace {

// As long as the system tests wait for anything.
constexpr Duration kPatience = 240s;

class ShortPool : Actors {
 public:
  explicit ShortPool(const Actors& actors) : Actors(actors), run(*referee.runs().begin()) {
    if (world.scenario.disk_bytes || world.scenario.last_disk_bytes) referee.storage().note_full_disks();
    advance(3);
  }

  void await(const char* what, const std::function<bool()>& is_done) {
    for (const Instant end = world.timeline.now() + kPatience; !is_done(); world.timeline.run(200ms))
      require(world.timeline.now() < end, "the pool does not {}", what);
  }

  void advance(uint64_t steps) {
    await("advance", [&, end = run.end() + steps] { return run.end() >= end; });
  }

  void lose_all_but_three() {
    for (size_t i = 3; i < world.scenario.members; ++i) {
      advance(3);
      await("have a disk to spare", [&] { return referee.may_damage({world.hosts[i].id}); });
      faults.destroy(world.hosts[i]);
      pb::Command removal;
      removal.set_remove(world.hosts[i].name());
      removal.set_force(true);
      await("remove a lost server", [&] {
        admin.ask(removal);
        return world.timeline.run(1s, [&] { return !referee.is_member(world.hosts[i]); });
      });
    }
    advance(3);
  }

  // The simulator's side jobs are quick, and share no core with the run's. This makes them so many times as long as
  // those.
  void slow_down_replays(int times_the_run) {
    constexpr Duration kMeanSideJob = 5ms;
    const auto factor = static_cast<int>(times_the_run * (world.scenario.job_time * 5 / 8) / kMeanSideJob);
    for (Host& host : world.hosts) {
      for (size_t index = 0; index < kSideQueues; ++index) host.slow_down(side_queue(index), factor);
    }
  }

  HttpResponse read(uint64_t step) { return clients.await_answer(world.hosts.front(), run, step); }

  // Whether a client of the first run has been shown an alert with these words, from this call on.
  std::shared_ptr<const bool> watch_for_alert(const std::string& words) {
    const auto was_shown = std::make_shared<bool>();
    world.on_view = [=, id = run.id(), observe = world.on_view](Host& host, const PoolView& view) {
      observe(host, view);
      for (const std::string& alert : pool_alerts(*view.config, view.histories, id))
        *was_shown |= alert.find(words) != std::string::npos;
    };
    return was_shown;
  }

  RunRecord& run;  // The first.
};

void use_the_products_settings(Scenario& scenario) {
  scenario.timing = {};
  scenario.store = {};
  scenario.slow_repair = false;
  scenario.routed = false;
  scenario.reach_margin = kReachMargin;
  pb::Run& run = scenario.job.run;
  run.clear_keep_every();
  run.clear_audit_share();
  run.set_balance_mode(static_cast<uint32_t>(BalanceMode::adaptive));
}

}  // namespace

void prepare_small_disks(Scenario& scenario, uint64_t disk_bytes_per_particle) {
  // With fewer, the padding of records to whole blocks would take most of the room.
  constexpr size_t kParticles = 10'000;
  use_the_products_settings(scenario);
  auto& [run, physics, initial] = scenario.job;
  const auto model = Model::parse(fmt::format("merger:n={},seed={}", kParticles, run.id() % 1000));
  physics = model->physics(ModelDefaults::before_0_6);
  physics.accuracy = 0.01;
  initial = {};
  for (size_t block = 0; block < model->blocks(); ++block) model->generate(physics, block, initial);
  run.set_model(model->name());
  run.set_last_step(1900);
  *run.mutable_physics() = to_wire(physics);
  scenario.job_time = 80ms;
  scenario.disk_bytes = disk_bytes_per_particle * kParticles;
}

void lose_all_but_three(const Actors& actors) {
  ShortPool pool(actors);
  pool.lose_all_but_three();
  for (int round = 0; round < 10; ++round) pool.advance(10);
}

void read_after_losing_all_but_three(const Actors& actors) {
  Timeline& timeline = actors.world.timeline;
  ShortPool pool(actors);
  const auto has_made_way = pool.watch_for_alert("the run waits for room meanwhile");
  pool.lose_all_but_three();
  const Step step{pool.run.end() - 1};
  pool.await("let a step go", [&] { return !is_held(actors.referee.config(), pool.run.id(), step); });
  const HttpResponse answer = pool.read(step.value);
  expect(timeline, answer.body.find("no room to recompute") == std::string::npos, "a shown step has no room");
  expect(timeline, !*has_made_way, "a reader makes the run wait");
}

void read_shown_steps_late(const Actors& actors) {
  Timeline& timeline = actors.world.timeline;
  ShortPool pool(actors);
  pool.slow_down_replays(3);  // As was measured beside a busy run.
  timeline.run(10s);
  for (int reads = 0; reads < 3; ++reads) {
    const uint64_t step = pool.run.end() - 1;
    timeline.run(25s);
    expect(timeline, pool.read(step).status == 200, "a shown step is refused");
  }
}

void fill_disks_under_waypoints(const Actors& actors) {
  ShortPool pool(actors);
  for (int round = 0; round < 2; ++round) {
    const auto is_fresh_waypoint = [&, end = pool.run.end()](const pb::Hold& hold) {
      return is_waypoint(hold) && hold.first() >= end;
    };
    pool.await("leave a waypoint",
               [&] { return std::ranges::any_of(actors.referee.config().retention().holds(), is_fresh_waypoint); });
    pool.advance(3);
  }
  actors.faults.fill_all_disks_to(0.95);
  pool.await("give up its waypoints",
             [&] { return std::ranges::none_of(actors.referee.config().retention().holds(), is_waypoint); });
}

void prepare_a_tiny_second_lab(Scenario& scenario) {
  for (pb::Server& server : scenario.servers) server.set_lab(&server == &scenario.servers.back() ? "lab1" : "lab0");
  prepare_small_disks(scenario, 50);
  scenario.last_disk_bytes = std::exchange(scenario.disk_bytes, std::nullopt);
}

void enlarge_a_resting_disk(const Actors& actors) {
  ShortPool pool(actors);
  Host& host = actors.world.hosts.back();
  host.set_disk_health(MemoryDisk::Health::failing);
  pool.advance(10);
  host.disk.set_capacity(MemoryDisk::kUnlimited);
  actors.world.timeline.run(3s);
  actors.referee.storage().note_room();
  RunRecord& side = actors.admin.add_branch(pool.run, 0, 0.3);
  actors.admin.submit(side);
  pool.await("take a submission", [&] { return side.has_started(); });
  host.set_disk_health(MemoryDisk::Health::good);
}

void prepare_tight_memory(Scenario& scenario) {
  constexpr uint64_t kBytesForHalfAParticle = 130;
  for (pb::Server& server : scenario.servers)
    server.set_memory_bytes(kBytesForHalfAParticle * scenario.job.initial.size());
  scenario.job.run.clear_keep_every();
}

void replay_beside_a_large_run(const Actors& actors) {
  const auto& [world, referee, faults, admin, replayer, clients, researchers] = actors;
  ShortPool pool(actors);
  const Step step{2};
  pool.await("let a step go", [&, &referee = referee] { return !is_held(referee.config(), pool.run.id(), step); });
  const uint64_t epoch = referee.config().epoch();
  replayer.ask_for(pool.run, step.value);
  pool.await("replay the step", [&replayer = replayer] { return replayer.outstanding().empty(); });
  expect(world.timeline, referee.config().epoch() == epoch, "a replay suspends the run");
}

void prepare_many_kept_steps(Scenario& scenario) {
  use_the_products_settings(scenario);
  scenario.job.run.set_keep_every(16);
  scenario.job.run.set_balance_mode(static_cast<uint32_t>(BalanceMode::scrambled));
  scenario.job_time = 150ms;
  scenario.steady_clocks = true;
}

void lose_minutes_of_kept_steps(const Actors& actors) {
  World& world = actors.world;
  ShortPool pool(actors);
  pool.slow_down_replays(1);
  world.timeline.run(300s);
  const auto has_lost_steps = pool.watch_for_alert("is lost");
  pool.await("have its copies", [&] {
    return actors.faults.empty_disks_if_covered({&world.hosts[1], &world.hosts[2]});
  });
  const Instant lost_at = world.timeline.now();
  pool.await("miss its steps", [&] { return *has_lost_steps; });
  const auto are_all_back = [&] { return actors.referee.config().retention().shortfall().unreadable_steps() == 0; };
  require(world.timeline.run(900s, are_all_back), "the pool does not restore its steps");
  expect(world.timeline, world.timeline.now() - lost_at <= 120s, "lost steps take over two minutes to come back");
}

void bring_back_a_submitters_run(const Actors& actors) {
  Operator& admin = actors.admin;
  Referee& referee = actors.referee;
  ShortPool pool(actors);
  RunRecord& old = admin.add_branch(pool.run, 0, 0.3, "ada");
  admin.submit(old);
  pool.await("advance a submitter's run", [&] { return old.end() > 12; });
  RunRecord& replacement = admin.add_branch(pool.run, 0, 0.3, "ada");
  replacement.replaces = old.id();
  replacement.is_reversible = true;
  admin.submit(replacement);
  pool.await("replace the run", [&] { return replacement.has_advanced(); });
  pool.await("let its newest step go", [&] { return !is_held(referee.config(), old.id(), {old.end() - 1}); });
  actors.world.timeline.run(5s);  // For the stores to delete it.
  // The referee knows of no way back for a replaced run.
  referee.waive_promises();
  const auto has_alerted = pool.watch_for_alert("run " + old.name());
  pb::Command recovery;
  recovery.set_run(old.id());
  recovery.set_set_state(pb::Run::RUNNING);
  recovery.mutable_expected_settings()->set_replaced_by(replacement.id());
  pool.await("bring the run back", [&, end = old.end() + 3] {
    admin.ask(recovery);
    return actors.world.timeline.run(5s, [&] { return old.end() >= end; });
  });
  require(!*has_alerted, "a submitter's run raises an alert for others");
}

}  // namespace driftwell::sim
