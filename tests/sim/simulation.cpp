#include "tests/sim/simulation.h"

#include "tests/sim/faults.h"
#include "tests/sim/operator.h"
#include "tests/sim/wiretap.h"

namespace driftwell::sim {
namespace {

// Far longer than any recovery should take, even with the most patient time-outs: this is about getting stuck.
constexpr Duration kTimeToRecover = 150s;

class Simulation {
 public:
  Simulation(uint64_t seed, const Options& options)
      : options_(options),
        world_(seed, options),
        referee_(world_, options),
        faults_(world_, referee_),
        operator_(world_, referee_) {}

  Outcome run() {
    Outcome outcome;
    try {
      timeline().trace("{}", world_.scenario.describe());
      if (options_.trace) trace_packets(world_);
      operator_.found_pool();
      options_.calm ? count_traffic() : options_.garbled ? garble() : suffer_and_recover();
    } catch (const Violation& violation) {
      outcome.violation = fmt::format("at {:.3f} s, {}", seconds(timeline().now()), violation.what);
    }
    outcome.fingerprint = timeline().fingerprint();
    outcome.counts = timeline().counts();
    return outcome;
  }

 private:
  Timeline& timeline() { return world_.timeline; }

  void suffer_and_recover() {
    storm();
    faults_.heal();
    if (!referee_.promises_apply()) {
      timeline().count("referee", "(sim) more damage than the promises cover");
      timeline().run(10s);
      return;
    }
    require_progress(4, "after everything healed");
    for (const Host* host : members()) operator_.check_notes(*host->view()->charter);
    if (!referee_.all_repaired() || timeline().chance.happens(0.5)) return;
    if (!faults_.amputate().empty()) require_progress(7, "without a minority");
  }

  void storm() {
    const Scenario& scenario = world_.scenario;
    Chance& chance = timeline().chance;
    world_.fabric.weather = scenario.weather;
    if (chance.happens(0.8)) timeline().run(10s, [&] { return referee_.shown() > 1; });
    const double meddling = chance.among({0.0, 0.3, 0.6});
    for (const Instant end = timeline().now() + scenario.storm; timeline().now() < end;) {
      chance.happens(meddling) ? operator_.meddle() : faults_.strike();
      timeline().run(chance.happens(0.25) ? chance.skewed(0ms, 300ms) : chance.between(0ms, scenario.lull));
    }
  }

  std::vector<Host*> members() {
    std::vector<Host*> found;
    for (Host& host : world_.hosts) {
      if (host.wanted) found.push_back(&host);
    }
    return found;
  }

  // Every server that should be there must come to show `steps` more steps.
  void require_progress(uint64_t steps, const char* when) {
    const uint64_t goal = referee_.shown() + steps;
    std::string lagging;
    for (const Instant end = timeline().now() + kTimeToRecover; timeline().now() < end;) {
      timeline().run(500ms);
      lagging = operator_.satisfied() ? "" : " the operator's commands are not carried out;";
      for (const Host* host : members()) {
        const auto view = host->view();
        if (view && view->history.end().value >= goal && referee_.is_member(*host)) continue;
        lagging += view ? fmt::format(" {} has {} steps ({});", host->name(), view->history.end().value, view->waiting)
                        : fmt::format(" {} is down;", host->name());
      }
      if (lagging.empty()) return;
    }
    throw Violation{fmt::format("the pool does not reach {} steps {}:{}", goal, when, lagging)};
  }

  void garble() {
    world_.on_view = [](Host&, const PoolView&) {};
    world_.on_event = [](Host&, std::string_view) {};
    world_.councils.strict = false;
    garble_packets(world_);
    for (int round = 0; round < 10; ++round) {
      timeline().run(1500ms);
      operator_.meddle();
      if (round % 3 == 2) world_.hosts[timeline().chance.below(world_.scenario.members)].restart();
    }
  }

  // The first steps are left out: they make the first copies and the first anchor.
  void count_traffic() {
    constexpr uint64_t kWarmUp = 4, kCounted = 6;
    require_progress(kWarmUp + kCounted, "in calm weather");
    const auto view = world_.hosts.front().view();
    for (const pb::Commit* commit : view->history.since({kWarmUp})) {
      const pb::Costs& costs = commit->costs();
      fmt::print("step {}: at most {} peers and {} bytes a server; {} messages at the leader\n", commit->step(),
                 costs.most_peers(), costs.busiest_bytes(), costs.leader_messages());
    }
  }

  Options options_;
  World world_;
  Referee referee_;
  Faults faults_;
  Operator operator_;
};

}  // namespace

Outcome simulate(uint64_t seed, const Options& options) { return Simulation(seed, options).run(); }

}  // namespace driftwell::sim
