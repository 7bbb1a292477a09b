// Runs the balancer against the paper pool of support/pool_model.h, and prints a table.
// These are figures from a model. They show what the plans are worth, and nothing about real machines.
//
//   balance_model [SERVERS [SEED [CASE [LAG]]]]
//
// With the name of a case, it runs only that one, and prints every step. The case `summary` prints one line for each
// case instead. LAG is the number of steps from a measurement to the first plan that can use it.
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <set>
#include <string>

#include "support/pool_model.h"

namespace driftwell::balance {
namespace {

constexpr int kSettlingSteps = 40;
constexpr int kMeasuredSteps = 100;

using Steps = std::vector<ModelStep>;

double mean(const Steps& steps, double ModelStep::*field) {
  double total = 0;
  for (const ModelStep& step : steps) total += step.*field;
  return total / static_cast<double>(steps.size());
}

double most(const Steps& steps, double ModelStep::*field) {
  double largest = 0;
  for (const ModelStep& step : steps) largest = std::max(largest, step.*field);
  return largest;
}

std::string first_times(const Steps& steps) {
  std::string text;
  for (size_t i = 0; i < 10; ++i) text += fmt::format("{:.2f} ", steps[i].time_s);
  return text;
}

std::string summary(const Steps& steps) {
  return fmt::format(
      "{:.3f} of ideal, at worst {:.2f}; slowest {:.2f} of the mean; {:.2f}% moved, {:.2f}% copied, {:.2f}% promoted; "
      "{:.2f} stretches, at most {}; {:.1f} new pairs, {:.2f} new parents; {:.2f} idle, {:.2f} slow owners",
      mean(steps, &ModelStep::time_s), most(steps, &ModelStep::time_s), mean(steps, &ModelStep::slowest),
      100 * mean(steps, &ModelStep::moved), 100 * mean(steps, &ModelStep::copied),
      100 * mean(steps, &ModelStep::promoted), mean(steps, &ModelStep::stretches),
      most(steps, &ModelStep::most_stretches), mean(steps, &ModelStep::new_pairs), mean(steps, &ModelStep::new_parents),
      mean(steps, &ModelStep::idle), mean(steps, &ModelStep::slow_owners));
}

// A pool whose steps are given over the ideal. Even a perfect plan waits for the unluckiest server, so the ideal is the
// step of equal servers with the same noise and an equal split of equal work.
class Trial : public PoolModel {
 public:
  Trial(const ModelSettings& settings, bool traced) : PoolModel(settings), traced_(traced) {
    ModelSettings even = settings;
    even.speed_spread = even.hot_factor = 1;
    even.working_day_speeds = false;
    even.drift = even.long_stalls = 0;
    even.mode = BalanceMode::fixed;
    even.landscape = Landscape::flat;
    PoolModel pool(even);
    for (int i = 0; i < kSettlingSteps; ++i) {
      const ModelStep step = pool.step();
      even_ += step.time_s / step.ideal_s / kSettlingSteps;
    }
  }

  Steps run(int count) {
    Steps steps;
    for (int i = 0; i < count; ++i) {
      ModelStep& step = steps.emplace_back(PoolModel::step());
      step.time_s /= step.ideal_s * even_;
      all_.push_back(step);
      if (!traced_) continue;
      fmt::print(
          "{:4} {:5.2f} of ideal; slowest {:.2f} of the mean; {:5.2f}% moved, {:5.2f}% copied; {:.2f} stretches, "
          "at most {:2}; {:4} new pairs; {:.0f} ms\n",
          ++number_, step.time_s, step.slowest, 100 * step.moved, 100 * step.copied, step.stretches,
          step.most_stretches, step.new_pairs, 1e3 * step.revise_s);
    }
    return steps;
  }

  // How the next steps go, and how it goes on.
  std::string transient() {
    const Steps first = run(kSettlingSteps);
    return fmt::format("{}\n    first {}: {}\n    then:     {}", first_times(first), kSettlingSteps, summary(first),
                       summary(run(kMeasuredSteps)));
  }

  // Lets the pool settle, and leaves those steps out of `all`.
  void settle() {
    run(kSettlingSteps);
    all_.clear();
  }
  const Steps& all() const { return all_; }

 private:
  Steps all_;
  bool traced_;
  double even_ = 0;
  int number_ = 0;
};

std::string start(Trial& pool) { return pool.transient(); }

std::string throttle(Trial& pool) {
  pool.settle();
  std::mt19937_64 random(pool.servers().size());
  std::vector<ModelServer*> servers;
  for (ModelServer& server : pool.servers()) servers.push_back(&server);
  std::shuffle(servers.begin() + 1, servers.end(), random);
  for (size_t i = 0; i < servers.size() * 3 / 10; ++i) servers[i + 1]->speed *= i < servers.size() / 4 ? 0.5 : 0.1;
  return pool.transient();
}

std::string third_slows(Trial& pool) {
  pool.settle();
  std::mt19937_64 random(pool.plan().slices.size());
  std::vector<ModelServer*> servers;
  for (ModelServer& server : pool.servers()) servers.push_back(&server);
  std::shuffle(servers.begin() + 1, servers.end(), random);
  for (size_t i = 1; i <= servers.size() / 3; ++i) servers[i]->speed *= 0.5;
  return pool.transient();
}

// The leader limits what a slow disk stores to about a third of what it can write.
void notice_slow_disk(ModelServer& server, double step_s) {
  if (server.disk_bytes_per_s < HUGE_VAL) server.traits.store_limit_bytes = 0.35 * server.disk_bytes_per_s * step_s;
}

// The working day of docs/concepts/performance.md. About every 35 s a random server pauses, is killed, loses
// power, or has its CPU or its disk slowed. A server that falls under a quarter of its speed causes a new epoch, and
// one new epoch in eight has a new leader. The time that it takes to notice a failure is not the balancer's, and is
// left out.
std::string working_day(Trial& pool, double seconds) {
  constexpr double kStepS = 2;
  struct Fault {
    double start_s;
    double end_s;
    double speed;  // Before it.
  };
  pool.settle();
  std::mt19937_64 random(std::bit_cast<uint64_t>(pool.servers()[1].speed));
  std::map<size_t, Fault> faults;
  double next_s = 0;
  for (double now_s = 0; now_s < seconds; now_s += kStepS) {
    std::erase_if(faults, [&](const auto& fault) {
      if (fault.second.end_s > now_s) return false;
      ModelServer& server = pool.servers()[fault.first];
      server.present = true;
      server.speed = fault.second.speed;
      server.disk_bytes_per_s = HUGE_VAL;
      server.traits.store_limit_bytes = 0;
      return true;
    });
    for (const auto& [server, fault] : faults) {
      if (now_s > fault.start_s + kStepS) notice_slow_disk(pool.servers()[server], kStepS);
    }
    const size_t victim = 1 + random() % (pool.servers().size() - 1);
    if (now_s >= next_s && !faults.contains(victim)) {
      ModelServer& server = pool.servers()[victim];
      const uint64_t kind = random() % 5;
      const double factor = kind == 3 ? uniform(random, 0.1, 0.5) : 1;
      next_s = now_s + uniform(random, 17.5, 52.5);
      faults[victim] = {now_s, now_s + (kind == 0 ? uniform(random, 1, 60) : uniform(random, 20, 150)), server.speed};
      server.speed *= factor;
      server.present = kind >= 3;
      if (kind == 4) server.disk_bytes_per_s = 10e6;
      if (factor < 0.25) pool.balancer().slowed(server.traits.id, 0.1);
      if (!server.present || factor < 0.25) pool.recover(random() % 8 == 0);
    }
    pool.run(1);
  }
  return summary(pool.all());
}

// As on 600 machines, where a throttled server had a bucket that took as long as a whole step of a fast one.
std::string nucleus(Trial& pool) {
  pool.settle();
  const auto has_half_a_core = [](const ModelServer& server) { return std::abs(server.core_share() - 0.5) < 0.01; };
  pool.add_nucleus(std::ranges::find_if(pool.servers(), has_half_a_core)->traits.id, 1.5);
  return pool.transient();
}

std::string drop(Trial& pool) {
  pool.settle();
  pool.servers()[pool.servers().size() / 2].speed *= 0.1;
  return pool.transient();
}

// The middle fifth of the curve grows three times more expensive over 40 steps, and cheap again.
std::string collapse(Trial& pool) {
  pool.settle();
  Steps steps;
  for (int i = 0; i < 100; ++i) {
    if (i < 80) pool.scale_cost(0.4, 0.6, std::pow(3, (i < 40 ? 1 : -1) / 40.0));
    steps.push_back(pool.run(1).front());
  }
  return summary(steps);
}

// Some servers are away for 15 steps in every 60. The time that it takes to notice is not the balancer's, and is left
// out.
std::string outages(Trial& pool, bool whole_lab) {
  pool.settle();
  Steps steps;
  for (size_t outage = 0; outage < 4; ++outage) {
    const ServerTraits chosen = pool.servers()[1 + outage * 37 % (pool.servers().size() - 1)].traits;
    for (ModelServer& server : pool.servers()) {
      server.present = whole_lab ? server.traits.lab != chosen.lab : server.traits.id != chosen.id;
    }
    pool.recover();
    for (const ModelStep& step : pool.run(15)) steps.push_back(step);
    for (ModelServer& server : pool.servers()) server.present = true;
    for (const ModelStep& step : pool.run(45)) steps.push_back(step);
  }
  return summary(steps);
}

std::string loss(Trial& pool) {
  pool.settle();
  const std::string lab = pool.servers()[1].traits.lab;
  for (ModelServer& server : pool.servers()) server.present = server.traits.lab != lab;
  pool.recover();
  return pool.transient();
}

// Its successor knows nothing of speeds.
std::string leader_lost(Trial& pool) {
  pool.settle();
  pool.servers().front().present = false;
  pool.recover(true);
  return pool.transient();
}

// A server is lost in the middle of the first large move.
std::string interrupted(Trial& pool, bool leader) {
  pool.run(7);
  pool.servers()[leader ? 0 : pool.servers().size() / 2].present = false;
  pool.recover(leader);
  return pool.transient();
}

std::string growth(Trial& pool) {
  pool.settle();
  for (size_t i = pool.servers().size() / 8 + 1; i > 0; --i) pool.add_server(i % 3);
  return pool.transient();
}

std::string guests(Trial& pool) {
  pool.settle();
  for (size_t i = pool.servers().size(); i > 0; --i) pool.add_server(i % 4).traits.is_guest = true;
  return pool.transient();
}

std::string fan_out(Trial& pool) {
  const Steps steps = pool.run(kSettlingSteps);
  std::map<ServerId, std::set<ServerId>> partners;
  for (const SlicePlan& slice : pool.plan().slices) {
    for (const ServerId backup : slice.backups) {
      partners[slice.owner].insert(backup);
      partners[backup].insert(slice.owner);
    }
  }
  size_t most_partners = 0;
  for (const auto& entry : partners) most_partners = std::max(most_partners, entry.second.size());
  std::map<ServerId, size_t> children;
  size_t most_children = 0;
  for (const auto& link : pool.plan().parents) most_children = std::max(most_children, ++children[link.second]);
  return fmt::format("{} children of the leader, at most {} of any; at most {} copy partners; {:.1f} ms to plan",
                     children[pool.servers().front().traits.id], most_children, most_partners,
                     1e3 * mean(steps, &ModelStep::revise_s));
}

struct Case {
  std::string name;
  ModelSettings settings;
  std::function<std::string(Trial&)> measure;
};

// Most start from a pool like the real ones: machines 1.8 times apart, steps that jitter by a tenth, and two galaxies.
std::vector<Case> cases(const ModelSettings& quiet) {
  ModelSettings real = quiet;
  real.speed_spread = 1.8;
  real.moved_ns = 600;
  real.load_ns = 100;  // Most slices are hot.
  real.jitter = 0.08;
  real.wander = 0.05;
  real.landscape = Landscape::galaxies;
  ModelSettings even = real;
  even.speed_spread = 1;
  even.surface_ns = 60;
  even.step_ns = 30;
  ModelSettings unequal = quiet;
  unequal.speed_spread = 1.6;
  ModelSettings shared = unequal;
  shared.wander = 0.2;
  ModelSettings stalling = real;
  stalling.stalls = 0.003;
  ModelSettings hot = real;
  hot.hot_factor = 30;
  ModelSettings mixed = real;
  mixed.speed_spread = 1.2;
  mixed.working_day_speeds = true;
  ModelSettings noisy = mixed;  // As 80 one-core virtual machines were while they answered queries.
  noisy.speed_spread = 1.8;
  noisy.jitter = 0.08;
  noisy.early_jitter = 0.2;
  noisy.wander = 0.105;
  noisy.crowding = 0.18;
  noisy.drift = 0.008;
  noisy.stalls = 0.001;
  noisy.long_stalls = 5e-5;
  noisy.misstatements = 0.01;
  noisy.bad_probes = 0.07;
  noisy.disk_bytes = 7'500'000'000;
  ModelSettings dear = noisy;  // The same machines, with what their later logs showed (journal/trials/who-is-last.md).
  dear.jitter = 0.115;
  dear.early_jitter = 0.1;
  dear.wander = dear.crowding = 0.135;
  dear.surface_ns = 110;
  dear.copy_ns = 300;
  dear.step_ns = 60;
  ModelSettings dear_healthy = dear;
  dear_healthy.working_day_speeds = false;
  dear_healthy.jitter = dear_healthy.wander = dear_healthy.crowding = 0.1;
  ModelSettings crowded = noisy;
  crowded.working_day_speeds = false;
  ModelSettings heavy = crowded;
  heavy.particles_each = 4.4e6;
  ModelSettings drifting = real;
  drifting.drift = noisy.drift;
  const auto day = [](Trial& pool) { return working_day(pool, 600); };
  return {{"day", mixed, day},
          {"noisy-day", noisy, day},
          {"noisy-hour", noisy, [](Trial& pool) { return working_day(pool, 3600); }},
          {"dear-day", dear, day},
          {"dear-healthy", dear_healthy, start},
          {"dear-third", dear_healthy, third_slows},
          {"drifting-day", drifting, day},
          {"crowded", crowded, start},
          {"heavy", heavy, start},
          {"heavy-outages", heavy, [](Trial& pool) { return outages(pool, false); }},
          {"mixed", mixed, start},
          {"third", real, third_slows},
          {"start", real, start},
          {"quiet", unequal, start},
          {"shared", shared, start},
          {"stalls", stalling, start},
          {"throttle", real, throttle},
          {"drop", real, drop},
          {"hot", hot, start},
          {"nucleus", mixed, nucleus},
          {"dear-nucleus", dear, nucleus},
          {"collapse", real, collapse},
          {"outages", real, [](Trial& pool) { return outages(pool, false); }},
          {"lab-outages", real, [](Trial& pool) { return outages(pool, true); }},
          {"lab-lost", real, loss},
          {"leader-lost", real, leader_lost},
          {"move-cut", real, [](Trial& pool) { return interrupted(pool, false); }},
          {"move-unled", real, [](Trial& pool) { return interrupted(pool, true); }},
          {"growth", real, growth},
          {"guests", even, guests},
          {"fan-out", real, fan_out}};
}

}  // namespace
}  // namespace driftwell::balance

int main(int argc, char** argv) {
  using namespace driftwell;
  using namespace driftwell::balance;
  ModelSettings settings{.late_load = 0.25, .joins_surfaces = true};
  if (argc > 1) settings.servers = std::max<size_t>(std::stoul(argv[1]), 2);
  if (argc > 2) settings.seed = std::stoul(argv[2]);
  settings.labs = std::clamp<size_t>(settings.servers / 2, 3, 40);
  if (argc > 4) settings.lag = std::stoi(argv[4]);
  const bool brief = argc > 3 && std::string(argv[3]) == "summary";
  const bool traced = argc > 3 && !brief;
  for (const Case& each : cases(settings)) {
    if (traced && each.name != argv[3]) continue;
    Trial pool(each.settings, traced);
    const std::string report = each.measure(pool);
    fmt::print("{:<13} {}\n", each.name, brief ? summary(pool.all()) : report);
  }
}
