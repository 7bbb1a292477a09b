#include "tests/sim/simulation.h"

#include "tests/sim/drill.h"
#include "tests/sim/faults.h"
#include "tests/sim/operator.h"
#include "tests/sim/researchers.h"
#include "tests/sim/wiretap.h"

namespace driftwell::sim {
namespace {

// Far longer than any recovery should take, even with the most patient time-outs: this is about getting stuck.
constexpr Duration kTimeToRecover = 150s;
constexpr uint64_t kSeedsPerQueriedSeed = 4;

class Simulation {
 public:
  Simulation(uint64_t seed, const Options& options)
      : options_(options),
        world_(seed, options),
        referee_(world_, options),
        faults_(world_, referee_),
        operator_(world_, referee_) {
    if (seed % kSeedsPerQueriedSeed == 0) researchers_.emplace(world_, referee_, seed);
  }

  Outcome run() {
    Outcome outcome;
    try {
      timeline().trace("{}", world_.scenario.describe());
      if (options_.trace) trace_packets(world_);
      operator_.found_pool();
      if (options_.drill) {
        Drill(world_, referee_, options_.report).run(options_.only);
      } else {
        options_.calm ? count_traffic() : options_.garbled ? garble() : suffer_and_recover();
      }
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
    if (researchers_) researchers_->start();
    storm();
    faults_.heal();
    if (!referee_.promises_apply()) {
      timeline().count("referee", "(sim) more damage than the promises cover");
      timeline().run(10s);
      return;
    }
    require_progress(4, "after everything healed");
    // A server may have shown enough steps, and have been left out just before a note was confirmed. Its view is then
    // old, which is allowed. It must have the note once it shows a step that was committed later.
    const auto has_notes = [&](const Host* host) { return operator_.has_notes(*host->view()->config); };
    if (!std::ranges::all_of(members(), has_notes)) require_progress(1, "after a note was confirmed");
    for (const Host* host : members()) operator_.check_notes(*host->view()->config);
    if (researchers_) researchers_->require_answers(members());
    if (!referee_.all_repaired() || timeline().chance.happens(0.5)) return;
    const Duration ordinary_step = referee_.longest_gap(referee_.shown() - 3);
    const uint64_t before = referee_.shown();
    if (faults_.amputate().empty()) return;
    require_progress(7, "without a minority");
    // A figure, not a promise: a pool that has just been through a storm is more patient than usual.
    const double delay = seconds(referee_.longest_gap(before) - 2 * ordinary_step);
    timeline().count("referee", delay < 2   ? "(gap) two steps and under 2 s"
                                : delay < 5 ? "(gap) two steps and 2 to 5 s"
                                            : "(gap) two steps and over 5 s");
  }

  void storm() {
    const Scenario& scenario = world_.scenario;
    Chance& chance = timeline().chance;
    world_.fabric.weather = scenario.weather;
    const uint64_t head_start = chance.among({0, 2, 2, 2, 10});
    timeline().run(10s, [&] { return referee_.shown() >= head_start; });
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
    const Job* job = &referee_.job();
    uint64_t goal = referee_.shown() + steps;
    std::string lagging;
    for (const Instant end = timeline().now() + kTimeToRecover; timeline().now() < end;) {
      timeline().run(500ms);
      if (job != &referee_.job()) goal = steps;
      job = &referee_.job();
      lagging = operator_.satisfied() ? "" : " the operator's commands are not carried out;";
      for (const Host* host : members()) {
        const auto view = host->view();
        if (view && view->run().id() == job->run.id() && view->history().end().value >= goal &&
            referee_.is_member(*host))
          continue;
        lagging += view
                       ? fmt::format(" {} has {} steps ({});", host->name(), view->history().end().value, view->waiting)
                       : fmt::format(" {} is down;", host->name());
      }
      if (lagging.empty()) return;
    }
    throw Violation{fmt::format("the pool does not reach {} steps {}:{}", goal, when, lagging)};
  }

  void garble() {
    referee_.stop_judging();
    world_.etcd_clusters.strict = false;
    garble_packets(world_);
    for (int round = 0; round < 10; ++round) {
      timeline().run(1500ms);
      operator_.meddle();
      if (round % 3 == 2) world_.hosts[timeline().chance.below(world_.scenario.members)].restart();
    }
  }

  // The first steps are left out: they make the first copies and the first checkpoint.
  void count_traffic() {
    constexpr uint64_t kWarmUp = 5, kCounted = 5;
    const auto run_until_shown = [&](uint64_t steps) {
      require(timeline().run(kTimeToRecover, [&] { return referee_.shown() >= steps; }), "a calm pool is stuck");
    };
    run_until_shown(kWarmUp);
    const uint64_t first = referee_.shown();
    Traffic traffic(world_);
    run_until_shown(first + kCounted);
    traffic.print(*world_.hosts.front().view(), first, referee_.shown() - first);
  }

  Options options_;
  World world_;
  Referee referee_;
  Faults faults_;
  Operator operator_;
  std::optional<Researchers> researchers_;
};

}  // namespace

Outcome simulate(uint64_t seed, const Options& options) { return Simulation(seed, options).run(); }

}  // namespace driftwell::sim
