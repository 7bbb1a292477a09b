// Many query engines in one thread and in virtual time, over a network that a test can spoil. There is no protocol
// under them: the test itself writes the slices and hands out the views.
#pragma once

#include <deque>

#include "env/memory_disk.h"
#include "net/test_pool.h"
#include "query/engine/engine.h"
#include "query/test_executor.h"
#include "store/sample_run.h"
#include "store/wire.h"

namespace driftwell {

// Server i owns slice i and backs up slice i - 1. Server 0 is the leader.
class TestEngines : public net::TestPool {
 public:
  struct Host {
    Host(Clock& clock, net::Endpoint& net, const QueryEngineOptions& options)
        : executor(clock), engine(net, executor, store, options) {}

    MemoryDisk disk;
    Store store{disk, {}};
    TestExecutor executor;
    QueryEngine engine;
  };

  TestEngines(size_t servers, size_t particles, const QueryEngineOptions& options = {})
      : TestPool({}), sample(servers, particles, 1) {
    constexpr size_t kLabSize = 10;
    config->add_runs()->set_id(SampleRun::kRun);
    *config->mutable_runs(0)->mutable_physics() = to_wire(sample.physics());
    open_slots(*config, config->runs(0));
    for (size_t i = 0; i < servers; ++i) {
      config->add_members()->mutable_server()->set_name(std::to_string(i));
      plan_->parents[id(i)] = i == 0 ? 0 : id(0);
      plan_->slices.push_back({.id = static_cast<SliceId>(i), .owner = id(i)});
      hosts.emplace_back(*this, (*this)[add(std::to_string(i / kLabSize), id(i))], options);
    }
    announce();
    commit(sample.bases());
    show(0, servers);
    run(std::chrono::seconds(15));  // The overlay's links become warm.
  }

  static ServerId id(size_t server) { return server_id(std::to_string(server)); }

  // Stores one more step, which no server has been shown yet.
  // As in a real pool, the servers log a commit before any of them shows it.
  void step() {
    commit(sample.step());
    for (const auto& [i, shown] : views_) {
      PoolView view = shown;
      view.logged_ends = {{SampleRun::kRun, history_.end()}};
      hosts[i].engine.update(std::make_shared<PoolView>(std::move(view)));
    }
  }
  // Shows every step to the servers in [first, end).
  void show(size_t first, size_t end) {
    for (size_t i = first; i < end; ++i) {
      views_[i] = {.self = id(i),
                   .config = config,
                   .caught_up = true,
                   .histories = {{SampleRun::kRun, history_}},
                   .logged_config = config,
                   .selected = SampleRun::kRun,
                   .leader = id(0),
                   .plan = plan_};
      hosts[i].engine.update(std::make_shared<PoolView>(views_[i]));
    }
  }
  // The servers in [first, end) log a configuration, and nobody shows it yet.
  void log(size_t first, size_t end, const pb::ClusterConfig& next) {
    for (size_t i = first; i < end; ++i) {
      views_[i].logged_config = std::make_shared<pb::ClusterConfig>(next);
      hosts[i].engine.update(std::make_shared<PoolView>(views_[i]));
    }
  }
  void cut_off(const std::vector<size_t>& servers) {
    silent.clear();
    for (const size_t server : servers) silent.insert(id(server));
  }

  // These let time pass until the engine answers, and are empty if it fails.
  std::optional<Currency> check_view(size_t server) {
    run(query_params::kLeaderIsHeardWithin);  // So that it shares no earlier check.
    return await<Currency>([&](auto done) { hosts[server].engine.check_view(done); });
  }
  std::optional<uint64_t> latest(size_t server) {
    const auto step = await<Step>([&](auto done) { hosts[server].engine.latest(SampleRun::kRun, done); });
    return step ? std::optional(step->value) : std::nullopt;
  }
  std::optional<StepMaps> locate(size_t server, uint64_t step) {
    return await<StepMaps>([&](auto done) { hosts[server].engine.locate({{SampleRun::kRun, {step}}}, false, done); });
  }
  std::optional<pb::PartialResult> scan(size_t server, uint64_t step, const pb::QueryTask& task) {
    const std::optional<StepMaps> maps = locate(server, step);
    if (!maps) return std::nullopt;
    return await<pb::PartialResult>([&](auto done) {
      hosts[server].engine.scan({*maps, task, parts_touched(*maps, task.selection())}, done).detach();
    });
  }

  SampleRun sample;
  const std::shared_ptr<pb::ClusterConfig> config = std::make_shared<pb::ClusterConfig>();
  std::deque<Host> hosts;

 private:
  template <class Value>
  std::optional<Value> await(const std::function<void(QueryCallback<Value>)>& start) {
    std::optional<QueryOutcome<Value>> outcome;
    start([&](QueryOutcome<Value> given) { outcome = std::move(given); });
    while (!outcome) run(std::chrono::milliseconds(1));
    const Value* value = std::get_if<Value>(&*outcome);
    return value != nullptr ? std::optional(*value) : std::nullopt;
  }

  void commit(const std::vector<SliceRecord>& records) {
    Tally whole;
    for (size_t i = 0; i < records.size(); ++i) {
      whole += records[i].info.tally;
      hosts[i].store.write({records[i]});
      SliceRecord copy = records[i];
      copy.from_peer = copy.parent.has_value();
      hosts[(i + 1) % records.size()].store.write({copy});
    }
    pb::Commit commit;
    commit.set_step(sample.version().step.value);
    commit.set_interval_s(1);
    *commit.mutable_tally() = to_wire(whole);
    history_.add(commit);
  }

  const std::shared_ptr<Plan> plan_ = std::make_shared<Plan>();
  History history_;
  std::map<size_t, PoolView> views_;
};

}  // namespace driftwell
