// Runs the balancer against the paper pool of balance/pool_model.h, with an equal split beside it, and prints a table.
// These are figures from a model. They show what the plans are worth, and nothing about real machines.
//
//   balance_model [SERVERS [SEED]]
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>
#include <string>

#include "balance/pool_model.h"

namespace driftwell::balance {
namespace {

constexpr int kSettlingSteps = 60;
constexpr int kMeasuredSteps = 200;

using Steps = std::vector<ModelStep>;

Steps run(PoolModel& pool, int count) {
  Steps steps;
  for (int i = 0; i < count; ++i) steps.push_back(pool.step());
  return steps;
}

double sum(const Steps& steps, double ModelStep::*field) {
  double total = 0;
  for (const ModelStep& step : steps) total += step.*field;
  return total;
}

double mean(const Steps& steps, double ModelStep::*field) {
  return sum(steps, field) / static_cast<double>(steps.size());
}

// Runs on, and says how it went. Even a perfect plan waits for the unluckiest server, so times are over those of an
// even pool with the same noise.
std::string settled(PoolModel& pool, double even) {
  run(pool, kSettlingSteps);
  const Steps steps = run(pool, kMeasuredSteps);
  return fmt::format("{:.3f} of ideal; {:.3f}% moved, {:.3f}% copied; {:.2f} runs, {:.1f} slices each",
                     sum(steps, &ModelStep::time_s) / sum(steps, &ModelStep::ideal_s) / even,
                     100 * mean(steps, &ModelStep::moved), 100 * mean(steps, &ModelStep::copied), pool.runs_each(),
                     static_cast<double>(pool.plan().slices.size()) / static_cast<double>(pool.servers().size()));
}

std::string steady(ModelSettings settings, double even) {
  settings.speed_spread = 1.6;
  PoolModel pool(settings);
  return settled(pool, even);
}

std::string shared(ModelSettings settings, double even) {
  settings.wander = 0.2;
  return steady(settings, even);
}

std::string throttled(ModelSettings settings, double even) {
  PoolModel pool(settings);
  for (size_t i = 0; i < settings.servers; ++i) {
    const size_t lot = (i * 7 + settings.seed) % 20;
    pool.servers()[i].speed = lot < 5 ? 0.5 : lot == 5 && i > 0 ? 0.1 : 1;
  }
  return settled(pool, even);
}

std::string hot_region(ModelSettings settings, double even) {
  settings.hot_factor = 30;
  PoolModel pool(settings);
  return settled(pool, even);
}

// The middle fifth of the curve grows three times dearer over 40 steps, and cheap again.
std::string collapse(ModelSettings settings, double /*even*/) {
  PoolModel pool(settings);
  run(pool, kSettlingSteps);
  std::vector<double> times;
  for (int i = 0; i < 120; ++i) {
    if (i >= 20 && i < 100) pool.scale_cost(0.4, 0.6, std::pow(3, (i < 60 ? 1 : -1) / 40.0));
    times.push_back(pool.step().time_s);
  }
  std::sort(times.begin(), times.end());
  return fmt::format("slowest step {:.2f} of the median", times.back() / times[times.size() / 2]);
}

std::string sudden_drop(ModelSettings settings, double even) {
  PoolModel pool(settings);
  run(pool, kSettlingSteps);
  pool.servers()[settings.servers / 2].speed = 0.1;
  std::string text = "steps over ideal:";
  for (const ModelStep& step : run(pool, 10)) text += fmt::format(" {:.2f}", step.time_s / step.ideal_s / even);
  return text;
}

// A server is away for 15 steps in every 60. The time that it takes to notice is not the balancer's, and is left out.
std::string outages(ModelSettings settings, double even) {
  PoolModel pool(settings);
  run(pool, kSettlingSteps);
  const double ideal_s = pool.step().ideal_s;
  Steps steps;
  for (size_t outage = 0; outage < 8; ++outage) {
    ModelServer& server = pool.servers()[1 + (outage * 37 + settings.seed) % (settings.servers - 1)];
    server.present = false;
    pool.recover();
    for (int i = 0; i < 60; ++i) {
      server.present = i >= 15;
      steps.push_back(pool.step());
    }
  }
  return fmt::format("{:.1f}% of steps lost; {:.3f}% moved, {:.3f}% copied; {:.2f} runs each",
                     100 * (1 - ideal_s * even / mean(steps, &ModelStep::time_s)), 100 * mean(steps, &ModelStep::moved),
                     100 * mean(steps, &ModelStep::copied), pool.runs_each());
}

std::string growth(ModelSettings settings, double even) {
  const size_t servers = settings.servers;
  settings.particles_each *= static_cast<double>(servers) / 2;
  settings.servers = 2;
  PoolModel pool(settings);
  while (pool.servers().size() < servers) pool.add_server(pool.servers().size() % settings.labs);
  std::string text = "steps over ideal:";
  for (const ModelStep& step : run(pool, 10)) text += fmt::format(" {:.2f}", step.time_s / step.ideal_s / even);
  return text;
}

std::string fan_out(ModelSettings settings, double /*even*/) {
  PoolModel pool(settings);
  const Steps steps = run(pool, kSettlingSteps);
  std::map<ServerId, std::set<ServerId>> partners;
  for (const SlicePlan& slice : pool.plan().slices) {
    for (const ServerId follower : slice.followers) {
      partners[slice.owner].insert(follower);
      partners[follower].insert(slice.owner);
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

double even_pool(const ModelSettings& settings) {
  PoolModel pool(settings);
  run(pool, kSettlingSteps);
  const Steps steps = run(pool, kMeasuredSteps);
  return sum(steps, &ModelStep::time_s) / sum(steps, &ModelStep::ideal_s);
}

}  // namespace
}  // namespace driftwell::balance

int main(int argc, char** argv) {
  using namespace driftwell;
  using namespace driftwell::balance;
  ModelSettings settings;
  if (argc > 1) settings.servers = std::max<size_t>(std::stoul(argv[1]), 2);
  if (argc > 2) settings.seed = std::stoul(argv[2]);
  settings.labs = std::clamp<size_t>(settings.servers / 8, 3, 40);
  const double even = even_pool(settings);
  fmt::print("{} servers in {} labs. An even pool takes {:.3f} of a step without noise, which is the ideal below.\n",
             settings.servers, settings.labs, even);

  const std::pair<const char*, std::function<std::string(ModelSettings, double)>> cases[] = {
      {"Speeds spread over 1.6", steady},
      {"The same, wandering by 20%", shared},
      {"1/4 at half, 1/20 at a tenth", throttled},
      {"Moving region at 30x", hot_region},
      {"Collapse", collapse},
      {"One drops to a tenth", sudden_drop},
      {"One away in every 60 steps", outages},
      {"From 2 servers to all", growth},
      {"Fan-out", fan_out}};
  for (const auto& [name, measure] : cases) {
    settings.mode = BalanceMode::adaptive;
    fmt::print("{:<29} adaptive  {}\n", name, measure(settings, even));
    settings.mode = BalanceMode::fixed;
    fmt::print("{:<29} fixed     {}\n", "", measure(settings, even));
  }
}
