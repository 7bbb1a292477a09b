// Several StepRunners under plans that the test writes, with messages and jobs in a random order.
#include "run/step_runner.h"

#include <gmock/gmock.h>

#include <numeric>

#include "dynamics/serial_run.h"
#include "env/memory_disk.h"
#include "store/wire.h"
#include "world/random_particles.h"

namespace driftwell {
namespace {

constexpr RunId kRun = 7;
constexpr Version kStart{kRun, Step{0}, Epoch{1}};

Physics test_physics() {
  Physics physics{.softening = {0, 0.05, 0.1, 0.2}, .dt = 0.02, .G = 4};
  physics.grid = {.position_unit = 0x1p-30, .velocity_unit = 0x1p-30};
  return physics;
}

// Slices of equal size. Each has the next server as its backup.
Plan plan_for(const Particles& particles, const std::vector<ServerId>& owners, ServerId servers) {
  std::vector<Key> keys;
  for (size_t i = 0; i < particles.size(); ++i) keys.push_back(key_of(particles.get(i).position, particles.id[i]));
  std::sort(keys.begin(), keys.end());
  Plan plan;
  for (SliceId i = 0; i < owners.size(); ++i) {
    const Key from = i == 0 ? Key{} : keys[i * keys.size() / owners.size()];
    plan.slices.push_back({i + 1, from, owners[i], {owners[i] % servers + 1}});
  }
  for (ServerId server = 1; server <= servers; ++server) plan.parents[server] = server == 1 ? 0 : 1;
  return plan;
}

class SmallPool {
 public:
  struct Options {
    uint64_t seed = 0;
    double reach_margin = kReachMargin;
    size_t group_size = 100;
    uint64_t memory_bytes = 0;
    float planned_count = 0;
    Physics physics = test_physics();
    std::function<void(pb::Migrants::Transfer&)> change_migrants = [](pb::Migrants::Transfer&) {};
  };

  // The first plan is that of step 0.
  SmallPool(const Particles& particles, const std::vector<Plan>& plans, const Options& options)
      : options_(options), random_(options.seed) {
    *start_.mutable_version() = to_wire(kStart);
    for (const auto& entry : plans[0].parents) servers_.try_emplace(entry.first, *this, entry.first);
    store_step_zero(particles, plans[0]);
    run_plans(plans);
  }

  // Opens another epoch from that step of the last one. Only the servers of the first plan's relay tree go on.
  void reopen(Step step, const std::vector<Plan>& plans, const std::map<SliceId, ServerId>& fills) {
    std::erase_if(servers_, [&](const auto& entry) { return !plans[0].parents.contains(entry.first); });
    const Version version{kRun, step, epoch_};
    epoch_ = {epoch_.value + 1};
    start_.Clear();
    *start_.mutable_version() = to_wire(version);
    for (const auto& [slice, backup] : fills) {
      pb::StepPlan::Start::Fill& fill = *start_.add_fills();
      fill.set_slice(slice);
      fill.set_backup(backup);
    }
    for (auto& [id, server] : servers_) {
      server.end_epoch();
      if (server.kept_forecasts.distributions.contains(version)) start_.add_forecasters(id);
    }
    tallies.erase(tallies.find(step), tallies.end());
    rounds.clear();
    events.clear();
    run_plans(plans);
  }
  void forget_forecasts(ServerId server) { servers_.at(server).kept_forecasts = {}; }

  void run_plans(const std::vector<Plan>& plans) {
    for (uint64_t step = 0; step < plans.size(); ++step) {
      const auto plan = std::make_shared<const Plan>(plans[step]);
      const std::set<ServerId> drained =
          step == 0 ? std::set<ServerId>() : drained_owners_between(plans[step - 1], *plan);
      for (auto& [id, server] : servers_) server.take(step_plan(step), std::make_shared<Layout>(plan, id, drained));
    }
    while (!events_.empty()) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
  }

  std::map<Step, Tally> tallies;
  std::map<std::pair<Step, SliceId>, Bytes> records;
  std::map<std::pair<Step, ServerId>, Bytes> diagnostics;
  std::map<std::string, int> events;
  std::set<Round> rounds;
  uint64_t largest_batch = 0;
  std::optional<uint64_t> no_room_for;

 private:
  class Server final : Clock, Executor, RunHost {
   public:
    Server(SmallPool& pool, ServerId id) : pool_(pool), id_(id) {}

    void take(const pb::StepPlan& plan, SharedLayout layout) {
      if (runner_) return runner_->add_plan(plan, std::move(layout));
      const StepRunner::Parts parts{
          id_, *this, *this, slices, domain_, kept_forecasts, *this, id_, pool_.options_.reach_margin};
      runner_.emplace(parts, pool_.epoch_, plan, std::move(layout));
    }
    void end_epoch() { runner_.reset(); }

    KeptForecasts kept_forecasts;
    MemoryDisk disk;
    Store slices{disk, {}};

   private:
    Instant now() const override { return pool_.now_; }
    Duration thread_cpu_time() const override { return {}; }
    void after(Duration delay, Task task) override { pool_.events_.emplace(now() + delay, std::move(task)); }
    void submit(Queue queue, Task job, Task done) override {
      pool_.in_order(queues_[queue], [job = std::move(job), done = std::move(done)] { job(), done(); });
    }
    bool is_busy(Queue) const override { return false; }
    void cpu_probe(Duration, std::function<void(double)>) override {}
    Duration process_cpu_time() const override { return {}; }

    void send(std::span<const ServerId> to, pb::StepMessage message) override {
      for (int i = 0; i < message.migrants().transfers_size(); ++i)
        pool_.options_.change_migrants(*message.mutable_migrants()->mutable_transfers(i));
      if (message.has_member_summary()) pool_.rounds.insert({{message.step()}, message.round()});
      pool_.largest_batch = std::max(pool_.largest_batch, message.migrants().count());
      for (const ServerId id : to) {
        pool_.in_order(links_[id], [this, id, message] { pool_.servers_.at(id).runner_->receive(id_, message); });
      }
    }
    void store(std::span<const ServerId> holders, const SliceRecord& record) override {
      EXPECT_TRUE(record.seal.has_value());  // The stores check it.
      if (record.parent) pool_.records[{record.info.version.step, record.info.slice}] = *record.payload;
      for (const ServerId id : holders) {
        Server& holder = pool_.servers_.at(id);
        pool_.in_order(holder.queues_[Queue::store], [&holder, record] { holder.write(record); });
      }
    }
    void report(pb::Report report) override {
      if (report.has_loads()) pool_.diagnostics[{{report.step()}, id_}] = report.loads().diagnostics();
      if (!report.has_stored()) return;
      pool_.tallies[{report.step()}] += from_wire(report.stored().tally());
      if (report.step() == 0) after({}, [this] { runner_->mark_committed({}, true); });
    }
    void fail(const std::exception_ptr& failure) override {
      try {
        std::rethrow_exception(failure);
      } catch (const NoRoomError& error) {
        pool_.no_room_for = error.count;
      } catch (const OffGridError&) {
        ++pool_.events["off the grid"];
      }
    }
    void event(const char* name) override { ++pool_.events[name]; }
    void request_audit(ServerId, const Version&, Bytes sample) override {
      EXPECT_TRUE(audit(pool_.options_.physics, sample));
    }
    void set_idle(bool) override {}
    void worked(double, double) override {}
    void moved_many_particles() override {}
    void step_ended(double, pb::Costs&) override {}

    void write(const SliceRecord& record) {
      if (record.parent && !slices.holds(record.info.slice, *record.parent)) {
        return after(std::chrono::milliseconds(10), [this, record] { write(record); });
      }
      domain_.hot_slices().add(record);
      slices.write({record});
      runner_->stored();
    }

    SmallPool& pool_;
    const ServerId id_;
    LocalDomain domain_{id_, slices};
    std::optional<StepRunner> runner_;
    std::map<Queue, Instant> queues_;  // When each of these is free again.
    std::map<ServerId, Instant> links_;
  };

  // Runs the task after a random time, but after those that went before it on the same queue or link.
  void in_order(Instant& free_at, Task task) {
    const uint64_t drawn = random_();  // Within one expression, the order of two draws would depend on the build.
    const Duration delay(drawn % (random_() % 8 == 0 ? 200'000 : 5'000));
    events_.emplace(free_at = std::max(free_at, now_ + delay), std::move(task));
  }

  void store_step_zero(const Particles& particles, const Plan& plan) {
    const Layout layout(std::make_shared<const Plan>(plan), 1, {});
    std::vector<Particles> parts(plan.slices.size());
    for (const auto& stray : layout.decomposition->cuts.strays(particles, parts.size())) {
      parts[stray.range].push_back(particles.get(stray.index));
    }
    for (size_t i = 0; i < parts.size(); ++i) {
      const SlicePlan& slice = plan.slices[i];
      const SliceRecord base{
          {slice.id, kStart, slice.from, tally(parts[i]), bounds(parts[i])}, {}, share(pack(parts[i]))};
      for (const ServerId holder : {slice.owner, slice.backups[0]}) servers_.at(holder).slices.write({base});
    }
  }

  pb::StepPlan step_plan(uint64_t step) const {
    pb::StepPlan plan;
    plan.set_step(start_.version().step() + step);
    *plan.mutable_start() = start_;
    pb::Run& run = *plan.mutable_start()->mutable_run();
    run.set_id(kRun);
    run.set_audit_share(0.2);
    *run.mutable_physics() = to_wire(options_.physics);
    for (const auto& [id, server] : servers_) {
      if ((id - 1) % options_.group_size == 0) plan.add_groups();
      plan.mutable_groups()->rbegin()->add_servers(id);
      pb::StepPlan::Allowance& allowance = *plan.add_allowances();
      allowance.set_server(id);
      allowance.set_memory_bytes(options_.memory_bytes);
      allowance.set_count(options_.planned_count);
    }
    return plan;
  }

  const Options options_;
  std::mt19937_64 random_;
  Epoch epoch_{2};
  pb::StepPlan::Start start_;
  Instant now_{};
  std::multimap<Instant, Task> events_;
  std::map<ServerId, Server> servers_;
};

std::map<Step, Tally> serial_tallies(const Particles& particles, uint64_t steps,
                                     const Physics& physics = test_physics()) {
  SerialRun run(physics, particles);
  std::map<Step, Tally> tallies{{Step{0}, tally(particles)}};
  for (uint64_t step = 1; step <= steps; ++step) {
    for (uint32_t substep = 0; substep < physics.substeps; ++substep) {
      run.drift();
      run.compute_forces();
      tallies[{step}] = run.kick_and_drift().tally;
    }
  }
  return tallies;
}

TEST(StepRunner, NeedsOneRoundInEveryStepButTheFirst) {
  const Particles particles = random_particles(60'000, 1);
  const std::vector plans(5, plan_for(particles, {1, 2, 3, 4, 5, 6}, 6));
  const std::map<Step, Tally> expected = serial_tallies(particles, 4);
  for (const size_t group_size : {1, 4, 6}) {
    const SmallPool pool(particles, plans, {.seed = group_size, .group_size = group_size});
    EXPECT_EQ(pool.tallies, expected);
    EXPECT_THAT(pool.rounds, testing::ElementsAre(Round{{1}, 0}, Round{{1}, 1}, Round{{2}}, Round{{3}}, Round{{4}}));
  }
}

TEST(StepRunner, BuildsBeforeTheLastMigrantsAndWritesTheSameRecordsWhoeverIsLast) {
  const Particles particles = random_particles(3 * (kLeastCountToBuildEarly + 10'000), 1);
  const std::vector plans(4, plan_for(particles, {1, 1, 2, 3, 2, 3}, 3));
  const SmallPool one(particles, plans, {.seed = 1}), other(particles, plans, {.seed = 2});
  EXPECT_TRUE(one.events.contains("tree begun before the last migrants"));
  EXPECT_EQ(one.tallies, serial_tallies(particles, 3));
  EXPECT_TRUE(one.records == other.records);
}

TEST(StepRunner, ForeseesMigrationWhenCutsMoveAndSlicesChangeHands) {
  const Particles particles = random_particles(40'000, 2);
  std::vector plans(5, plan_for(particles, {1, 1, 2, 2, 3, 3, 4, 4}, 4));
  plans[2].slices[1].owner = std::exchange(plans[2].slices[1].backups[0], 1);
  plans[3] = plans[2];
  plans[3].slices.resize(6);  // Server 4 is drained, and all of its particles go to server 3.
  plans[4] = plans[3];
  plans[4].slices[1].from = plans[4].slices[4].from;
  plans[4].slices.erase(plans[4].slices.begin() + 2, plans[4].slices.begin() + 5);
  const SmallPool pool(particles, plans, {.group_size = 2});
  EXPECT_EQ(pool.tallies, serial_tallies(particles, 4));
  EXPECT_EQ(pool.rounds.size(), 5U);
}

TEST(StepRunner, TakesACensusOfBlackHolesOnlyForNewWorkers) {
  Particles particles = random_particles(5000, 11);
  for (const size_t i : {3, 1400, 4000}) {
    particles.type[i] = kBlackHoleType;
    particles.mass[i] *= 300;
  }
  Physics physics = test_physics();
  physics.softening[kBlackHoleType] = 0.05;
  physics.hole_substeps = 4;
  std::vector plans(7, plan_for(particles, {1, 1, 2, 3, 4}, 4));
  plans[2].slices[1].owner = std::exchange(plans[2].slices[1].backups[0], 1);
  plans[3] = plans[5] = plans[2];
  plans[3].slices.pop_back();  // Server 4 is drained, stands by, and returns.
  plans[4] = plans[3];
  plans[5].slices.back().id = 100;
  plans[6] = plans[5];
  for (const size_t group_size : {2, 4}) {
    for (const HoleRecoil recoil : {HoleRecoil::once, HoleRecoil::always}) {
      physics.hole_recoil = recoil;
      const SmallPool pool(particles, plans, {.seed = group_size, .group_size = group_size, .physics = physics});
      EXPECT_EQ(pool.tallies, serial_tallies(particles, 6, physics));
      // The steps, the censuses, the first step's lack of a forecast, and the recoils.
      EXPECT_EQ(pool.rounds.size(), 6U + 2 + 1 + (recoil == HoleRecoil::always ? 6 * 4 : 0));
    }
  }
}

// Server 2 dies after step 4, and the others go on from step 3. Server 3 backs up its slice, which is then dissolved.
void lose_a_server(SmallPool& pool, const Particles& particles, Plan plan) {
  plan.parents.erase(2);
  plan.slices[0].backups = {3};
  plan.slices[1].owner = std::exchange(plan.slices[1].backups[0], 4);
  std::vector plans{plan};
  plan.slices.erase(plan.slices.begin() + 1);
  plans.resize(3, plan);
  pool.reopen({3}, plans, {{1, 3}, {2, 4}});
  EXPECT_EQ(pool.tallies, serial_tallies(particles, 5));
}

TEST(StepRunner, OpensAnEpochFromHotSlicesAndNeedsNoEmptyRound) {
  const Particles particles = random_particles(40'000, 8);
  const Plan plan = plan_for(particles, {1, 2, 3, 4}, 4);
  SmallPool pool(particles, std::vector(5, plan), {.group_size = 2});
  lose_a_server(pool, particles, plan);
  EXPECT_EQ(pool.events["epoch opened from hot slices"], 1);
  EXPECT_EQ(pool.events["epoch opened from the disk"], 0);
  EXPECT_THAT(pool.rounds, testing::ElementsAre(Round{{4}}, Round{{5}}));
}

TEST(StepRunner, OpensAnEpochWithoutMemoryForHotSlicesOrAnyForecast) {
  const Particles particles = random_particles(8000, 9);
  const Plan plan = plan_for(particles, {1, 2, 3, 4}, 4);
  SmallPool pool(particles, std::vector(5, plan), {.memory_bytes = 900'000, .planned_count = 4000});
  for (const ServerId server : {1, 3, 4}) pool.forget_forecasts(server);
  lose_a_server(pool, particles, plan);
  EXPECT_EQ(pool.events["epoch opened from hot slices"], 0);
  EXPECT_EQ(pool.events["epoch opened from the disk"], 1);
  EXPECT_THAT(pool.rounds, testing::ElementsAre(Round{{4}, 0}, Round{{4}, 1}, Round{{5}}));
}

TEST(StepRunner, SharesTheForecastWithServersThatHaveRestarted) {
  const Particles particles = random_particles(8000, 9);
  const Plan plan = plan_for(particles, {1, 2, 3, 4}, 4);
  SmallPool pool(particles, std::vector(5, plan), {});
  for (const ServerId server : {1, 3}) pool.forget_forecasts(server);
  lose_a_server(pool, particles, plan);
  EXPECT_THAT(pool.rounds, testing::ElementsAre(Round{{4}}, Round{{5}}));
}

TEST(StepRunner, SharesTheForecastWithANewWorker) {
  const Particles particles = random_particles(8000, 13);
  std::vector plans(4, plan_for(particles, {1, 1, 2, 2}, 3));
  plans[3].slices[3].owner = std::exchange(plans[3].slices[3].backups[0], 2);
  const SmallPool pool(particles, plans, {});
  EXPECT_EQ(pool.tallies, serial_tallies(particles, 3));
  EXPECT_THAT(pool.rounds, testing::ElementsAre(Round{{1}, 0}, Round{{1}, 1}, Round{{2}}, Round{{3}}));
}

TEST(Distribution, AwaitsNobodyForAnEmptySliceThatAnEpochOpensWithout) {
  const Plan before = plan_for(random_particles(300, 1), {1, 2, 3}, 3);
  std::vector<pb::DomainState> states(3);
  for (uint32_t i = 0; i < 3; ++i) {
    states[i].set_server(i + 1);
    states[i].add_counts(i == 2 ? 0 : 150);
    states[i].add_reach(0);
  }
  const Distribution kept(std::make_shared<Layout>(std::make_shared<Plan>(before), 1, std::set<ServerId>()), states);
  const auto opening = std::make_shared<Plan>(before);
  opening->slices.pop_back();
  const std::optional<Forecast> forecast = kept.reopened(opening).for_next_step(Layout(opening, 1, {}), 1);
  EXPECT_THAT(forecast, testing::Optional(testing::Field(&Forecast::senders, testing::ElementsAre(2U))));
}

// A takeover within an epoch rests on this.
TEST(StepRunner, WritesTheSameRecordsWhoeverOwnsTheSlicesAndWhateverIsForeseen) {
  const Particles particles = random_particles(200, 3);
  Physics physics = test_physics();
  physics.dt = 0.3;
  std::vector<ServerId> owners(24);
  std::iota(owners.begin(), owners.end(), 1);
  const SmallPool first(particles, std::vector(7, plan_for(particles, owners, 24)), {.physics = physics});
  EXPECT_EQ(first.tallies, serial_tallies(particles, 6, physics));
  int unforeseen = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    for (size_t i = 0; i < owners.size(); ++i) owners[i] = (i * seed / 4) % 24 + 1;
    SmallPool other(
        particles, std::vector(7, plan_for(particles, owners, 24)),
        {.seed = seed, .reach_margin = seed % 2 == 0 ? 0 : kReachMargin, .group_size = 5, .physics = physics});
    EXPECT_TRUE(other.records == first.records);
    unforeseen += other.events["unforeseen migrants"];
  }
  EXPECT_GT(unforeseen, 0);
}

TEST(StepRunner, RepeatsARoundIfAStretchHasFewerParticlesThanForeseen) {
  Particles particles = random_particles(30'000, 4);
  for (int64_t& velocity : particles.velocity[0]) velocity += int64_t{100} << 30;  // The cloud's width in a step.
  const Plan plan = plan_for(particles, {1, 2, 3}, 3);
  for (int64_t& position : particles.position[0]) position -= int64_t{1} << 30;
  SmallPool pool(particles, std::vector(5, plan), {});
  EXPECT_EQ(pool.tallies, serial_tallies(particles, 4));
  EXPECT_GT(pool.events["unforeseen count at a border"], 0);
}

TEST(StepRunner, SendsALargeBatchOnlyIfTheReceiverHasRoom) {
  const Particles particles = random_particles(6000, 5);
  std::vector plans(3, plan_for(particles, {1, 2, 3, 4, 5, 6}, 6));
  // The slice of server 5 gives way to a new one of server 1, which is not its neighbour on the curve.
  plans[2].slices[4] = {100, plans[2].slices[4].from, 1, {2}};

  SmallPool roomy(particles, plans, {.memory_bytes = 1 << 30});
  EXPECT_EQ(roomy.tallies, serial_tallies(particles, 2));
  EXPECT_EQ(roomy.events["migrants held back"], 1);
  EXPECT_GT(roomy.largest_batch, 900U);

  const SmallPool tight(particles, plans, {.memory_bytes = 400'000});
  EXPECT_THAT(tight.no_room_for, testing::Optional(testing::Gt(1900U)));
  EXPECT_LT(tight.largest_batch, 200U);
}

TEST(StepRunner, StoresSubstepsAsChangesOrWholeWhicheverIsSmaller) {
  const Particles particles = random_particles(3000, 7);
  std::vector plans(4, plan_for(particles, {1, 1, 2, 3}, 3));
  plans[3].slices[1].owner = std::exchange(plans[3].slices[1].backups[0], 1);  // It must replay the changes.
  for (const uint32_t substeps : {2, 20}) {
    Physics physics = test_physics();
    physics.substeps = substeps;
    const SmallPool pool(particles, plans, {.physics = physics});
    EXPECT_EQ(pool.tallies, serial_tallies(particles, 3, physics));
    EXPECT_EQ(pool.records.size(), substeps == 2 ? 12U : 0U);
  }
}

TEST(StepRunner, StoresAllStepsBeforeOneThatFails) {
  Particles particles = random_particles(20'000, 6);
  particles.position[0][0] = INT64_MAX - (int64_t{1} << 52);
  particles.velocity[0][0] = (int64_t{1} << 52) * 22;  // It leaves the grid in the first drift of step 3.
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SmallPool pool(particles, std::vector(5, plan_for(particles, {1, 2, 3}, 3)), {.seed = seed});
    EXPECT_EQ(pool.tallies, serial_tallies(particles, 2));
    EXPECT_EQ(pool.events["off the grid"], 1);
  }
}

TEST(StepRunner, NoticesABitThatFlipsInAMigrant) {
  const Particles particles = random_particles(20'000, 6);
  const std::vector plans(3, plan_for(particles, {1, 2, 3}, 3));
  const auto flip = [](pb::Migrants::Transfer& transfer) {
    Particles migrants = unpack(transfer.particles());
    migrants.velocity[0][0] ^= 1;
    transfer.set_particles(pack(migrants));
  };
  EXPECT_THAT([&] { SmallPool(particles, plans, {.change_migrants = flip}); },
              testing::ThrowsMessage<DataError>(testing::HasSubstr("on their way")));
}

TEST(SummaryRoutes, GiveEachWorkerOneProviderInEveryOtherGroupThatHasWorkers) {
  const std::vector<std::vector<ServerId>> groups{{9, 1, 5}, {2, 3, 4, 12, 13}, {6}, {7, 8}, {10, 11}};
  const std::vector<ServerId> workers{1, 2, 4, 6, 9, 10, 11, 12, 13};
  std::set<std::pair<ServerId, ServerId>> sent, awaited;
  for (const ServerId worker : workers) {
    const SummaryRoutes routes = summary_routes(groups, workers, worker);
    EXPECT_EQ(routes.providers.size(), 3U);
    for (const ServerId client : routes.clients) sent.emplace(worker, client);
    for (const ServerId provider : routes.providers) awaited.emplace(provider, worker);
  }
  EXPECT_EQ(sent, awaited);
  EXPECT_THROW(summary_routes(groups, {1, 14}, 1), DataError);
}

}  // namespace
}  // namespace driftwell
