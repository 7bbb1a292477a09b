#include "support/pool_model.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <numbers>
#include <utility>

namespace driftwell::balance {
namespace {

// Nanoseconds of a fast core. On purpose, these are not the figures that the balancer assumes.
constexpr double kOwnerNs = 80;
constexpr double kUsualNs = 260;  // All of a particle's step.
constexpr double kEarlyNs = 60;   // The part of that and of gravity that drifts the particles and builds the tree.
constexpr double kBackupNs = 30;
constexpr double kMigrantNs = 220;
constexpr double kChildNs = 0.5;  // For each child of a relay, and each particle of an even share.
constexpr double kStretchNs = 2;  // The same, for the peers of each stretch, however short it is.

constexpr double kLoadedBytes = 160;  // Read for each particle of a slice that is taken over: a base and its changes.

// These are fitted to a working day on 80 one-core virtual machines. See journal/decisions/balancing-noisy-machines.md.
constexpr double kLingering = 0.5;
constexpr double kCrowdingChance = 0.16;  // That it changes in a step.
constexpr double kCrowdingKept = 0.75;    // In a change.
constexpr double kCrowdingSkew = 0.2;
constexpr double kStatementNoise = 0.3;  // A guess.
constexpr double kDriftKept = 0.92;      // Of its rate, from one step to the next.
constexpr double kDriftUndone = 0.01;    // In each step. This is a guess, which keeps the costs of a long run bounded.

double normal(std::mt19937_64& random) {
  const double radius = std::sqrt(-2 * std::log(uniform(random, 1e-12, 1)));
  return radius * std::cos(uniform(random, 0, 2 * std::numbers::pi));
}

double seconds_since(std::chrono::steady_clock::time_point start) {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

}  // namespace

void HostLoad::advance(const ModelSettings& settings, std::mt19937_64& random) {
  if (settings.wander > 0) {
    const double reach = settings.wander * std::sqrt(3 * (1 - kLingering * kLingering));
    wander = kLingering * wander + uniform(random, -reach, reach);
  }
  if (settings.crowding > 0 && uniform(random, 0, 1) < kCrowdingChance) {
    const double draw = normal(random);
    const double spread = settings.crowding * std::sqrt(1 - kCrowdingKept * kCrowdingKept);
    crowding = kCrowdingKept * crowding + spread * (draw + kCrowdingSkew * (draw * draw - 1));
  }
  if (settings.jitter > 0) jitter = settings.jitter * normal(random);
}

PoolModel::PoolModel(const ModelSettings& settings)
    : settings_(settings), random_(settings.seed), balancer_(std::make_unique<Balancer>(settings.mode, settings.seed)) {
  for (size_t i = 0; i < settings.servers; ++i) {
    ModelServer& server = add_server(i % settings.labs);
    server.traits.disk_bytes = settings.disk_bytes;
    server.speed = server.unthrottled_speed = std::pow(settings.speed_spread, uniform(random_, -1, 0));
  }
  if (settings.working_day_speeds) mix_speeds();
  const double count = settings.particles_each * static_cast<double>(settings.servers);
  curve_ = ModelCurve({count, settings.particles_each, settings.landscape, settings.hot_factor}, random_);
  coming_.push_back(balancer_->first_plan(worker_set(), curve_.sample(), static_cast<uint64_t>(curve_.count())));
  check(coming_.back());
  plan_ = coming_.back();
  curve_.migrate(plan_);
  meet_backups();
  plan_ahead();
}

// The first server stays fast, because it leads, and a real pool replaces a very slow leader.
void PoolModel::mix_speeds() {
  std::vector<double> speeds;
  for (size_t i = 0; i < servers_.size(); ++i) {
    const size_t percent = 100 * i / servers_.size();
    speeds.push_back(percent < 50 ? 1 : percent < 80 ? 0.5 : percent < 95 ? 0.4 : 0.1);
  }
  std::shuffle(speeds.begin() + 1, speeds.end(), random_);
  for (size_t i = 0; i < servers_.size(); ++i) servers_[i].speed *= speeds[i];
}

ModelServer& PoolModel::add_server(size_t lab) {
  const std::string name = fmt::format("server{}", servers_.size());
  return servers_.emplace_back(ModelServer{{server_id(name), fmt::format("lab{:02}", lab), name}});
}

void PoolModel::add_nucleus(ServerId server, double shares) {
  double place = 0;
  for (size_t i = 0; plan_.slices.at(i).owner != server; ++i) place += count_of(i);
  curve_.set_nucleus(place + owned(server) / 3, shares * even_share() * kUsualNs);
}

WorkerSet PoolModel::worker_set() const {
  WorkerSet worker_set{.copies = settings_.copies};
  for (const ModelServer& server : servers_) {
    const double speed = server.speed * std::exp(-server.host_load.wander - server.host_load.crowding);
    if (!server.present) continue;
    ServerTraits& traits = worker_set.servers.emplace_back(server.traits);
    traits.force_speed = plan_.slices.empty() ? 0 : speed;
    traits.cpu_share = server.core_share();
  }
  worker_set.leader = worker_set.servers.front().id;
  return worker_set;
}

void PoolModel::check(const Plan& plan) const {
  validate(plan);
  const WorkerSet present = worker_set();
  std::map<ServerId, std::string_view> machines;
  std::set<std::string_view> all_machines;
  for (const ServerTraits& server : present.servers) {
    all_machines.insert(machines[server.id] = server.machine);
    if (!plan.parents.contains(server.id)) throw DataError("a server is missing from the tree");
  }
  if (plan.parents.size() != machines.size() || plan.parents.at(present.leader) != 0) throw DataError("a wrong tree");
  for (const SlicePlan& slice : plan.slices) {
    std::set<std::string_view> used{machines[slice.owner]};
    for (const ServerId backup : slice.backups) used.insert(machines[backup]);
    if (used.size() <= slice.backups.size()) throw DataError("two holders share a machine");
    if (used.size() < std::min<size_t>(settings_.copies, all_machines.size())) throw DataError("too few copies");
  }
}

void PoolModel::plan_next() {
  const WorkerSet present = worker_set();
  const auto start = std::chrono::steady_clock::now();
  coming_.push_back(balancer_->revise(present, coming_.back()));
  last_.revise_s += seconds_since(start);
  validate_transition(coming_[coming_.size() - 2], coming_.back());
  check(coming_.back());
}

// The opening plan is for the step that has been taken already.
void PoolModel::plan_ahead() {
  for (int i = 0; i < settings_.lag; ++i) plan_next();
  coming_.pop_front();
}

void PoolModel::recover(bool new_leader) {
  std::set<ServerId> present;
  for (const ServerTraits& server : worker_set().servers) present.insert(server.id);
  std::vector<FoundSlice> found;
  for (size_t i = 0; i < plan_.slices.size(); ++i) {
    const SlicePlan& slice = plan_.slices[i];
    found.push_back({slice.id, slice.from, curve_.count_of(plan_, i), slice.backups});
    found.back().holders.push_back(slice.owner);
    std::erase_if(found.back().holders, [&](ServerId holder) { return !present.contains(holder); });
  }
  if (new_leader) balancer_ = std::make_unique<Balancer>(settings_.mode, random_());
  WorkerSet stated = worker_set();
  for (ServerTraits& server : stated.servers) {
    if (settings_.misstatements > 0 && uniform(random_, 0, 1) < settings_.misstatements) server.force_speed /= 5;
    if (settings_.bad_probes == 0) continue;
    const double probe_error = uniform(random_, 0, 1) < settings_.bad_probes ? uniform(random_, 0.25, 0.6) : 1;
    server.force_speed *= probe_error * std::exp(kStatementNoise * normal(random_));
    server.cpu_share *= probe_error;
  }
  coming_ = {balancer_->recover(stated, found, coming_.back())};
  check(coming_.back());
  for (size_t i = 0; i < found.size(); ++i) {
    const SlicePlan& slice = coming_.back().slices.at(i);
    if (slice.id != found[i].id || !holds(plan_.slices[i], slice.owner)) throw DataError("a slice was not kept");
  }
  notice_s_ = 0;
  plan_ahead();
}

void PoolModel::resume() {
  coming_ = {Plan{}};
  recover(true);
}

// Two stretches with a short gap still touch in space. Their surface is about what it would be with the gap filled.
void PoolModel::charge_stretches(std::map<ServerId, Work>& work) {
  const auto surface = [&](double count) { return settings_.surface_ns * std::pow(count / even_share(), 2.0 / 3); };
  std::map<ServerId, double> stretches;
  std::map<ServerId, std::pair<double, double>> bodies;  // The particles before the start and the end of its last.
  double passed = 0;
  for (size_t i = 0; i < plan_.slices.size();) {
    const ServerId owner = plan_.slices[i].owner;
    double count = 0;
    for (; i < plan_.slices.size() && plan_.slices[i].owner == owner; ++i) count += count_of(i);
    auto& [start, end] = bodies.try_emplace(owner, passed, passed).first->second;
    const double apart = surface(count);
    const double joined = settings_.joins_surfaces ? surface(passed + count - start) - surface(end - start) : apart;
    if (apart < joined) start = passed;
    end = passed += count;
    work[owner].late += even_share() * (kStretchNs + std::min(apart, joined));
    last_.most_stretches = std::max(last_.most_stretches, ++stretches[owner]);
    ++last_.stretches;
  }
  last_.stretches /= static_cast<double>(stretches.size());
}

void PoolModel::meet_backups() {
  for (const SlicePlan& slice : plan_.slices) {
    for (const ServerId backup : slice.backups) {
      last_.new_pairs += pairs_.insert(std::minmax(slice.owner, backup)).second ? 1 : 0;
    }
  }
}

void PoolModel::drift_costs() {
  drifts_.resize(settings_.servers);
  const auto regions = static_cast<double>(drifts_.size());
  for (size_t i = 0; i < drifts_.size(); ++i) {
    Drift& drift = drifts_[i];
    drift.rate = kDriftKept * drift.rate + settings_.drift * std::sqrt(1 - kDriftKept * kDriftKept) * normal(random_);
    const double change = drift.rate - kDriftUndone * drift.so_far;
    drift.so_far += change;
    curve_.scale_cost(static_cast<double>(i) / regions, static_cast<double>(i + 1) / regions, std::exp(change));
  }
}

// Seconds for a nanosecond's work, in this step.
double PoolModel::draw_slowness(size_t index) {
  ModelServer& server = servers_[index];
  const double noise = settings_.noise * (index % 12 == 11 ? 4 : 1) * uniform(random_, -1, 1);
  server.host_load.advance(settings_, random_);
  return (1 + noise) * server.host_load.slowness() / server.speed / 1e9;
}

// The factor by which a step is longer because the server stood still, using no CPU time.
double PoolModel::draw_stall() {
  const auto happens = [&](double chance) { return chance > 0 && uniform(random_, 0, 1) < chance; };
  if (happens(settings_.stalls)) return uniform(random_, 2, 3);
  return happens(settings_.long_stalls) ? uniform(random_, 4, 8) : 1;
}

// By how much a server's step is delayed because it takes over this many particles.
double PoolModel::load_s(const ModelServer& server, double count, double slowness) const {
  const double work_s = count * settings_.load_ns * slowness;
  const double done_early_s = std::min({(1 - settings_.late_load) * work_s, server.idle_s, notice_s_});
  return work_s - done_early_s + std::max(0.0, count * kLoadedBytes / server.disk_bytes_per_s - notice_s_);
}

ModelStep PoolModel::step() {
  std::map<SliceId, SlicePlan> before;
  for (SlicePlan& slice : plan_.slices) before[slice.id] = std::move(slice);
  last_ = {};
  for (const auto& [server, parent] : coming_.front().parents) {
    last_.new_parents += plan_.parents.contains(server) && plan_.parents.at(server) != parent ? 1 : 0;
  }
  plan_ = std::move(coming_.front());
  coming_.pop_front();
  curve_.move_hot_region();
  if (settings_.drift > 0) drift_costs();

  std::map<ServerId, Work> work;
  std::map<SliceId, double> migrants = curve_.migrate(plan_);
  for (const auto& [id, count] : migrants) last_.moved += count / 2 / curve_.count();
  double total_work = 0;
  std::map<ServerId, double> owned;
  loads_.clear();
  const auto just_copied = std::exchange(just_copied_, {});
  for (size_t i = 0; i < plan_.slices.size(); ++i) {
    const SlicePlan& slice = plan_.slices[i];
    SliceLoad load = curve_.load_of(plan_, i);
    double count = 0;
    double own_work = 0;
    for (const Piece& piece : load.profile) {
      count += static_cast<double>(piece.count);
      own_work += piece.cost;
    }
    owned[slice.owner] += count * static_cast<double>(servers_.size()) / curve_.count();
    last_.most_owned = std::max(last_.most_owned, owned[slice.owner]);
    own_work += count * kOwnerNs + static_cast<double>(load.migrants) * kMigrantNs;
    total_work += own_work + count * kBackupNs * (settings_.copies - 1);
    work[slice.owner].early += count * kEarlyNs + migrants[slice.id] * settings_.moved_ns;
    work[slice.owner].late += own_work - count * kEarlyNs;
    load.migrants += static_cast<uint64_t>(migrants[slice.id]);
    const auto old = before.extract(slice.id);
    if (old && old.mapped().owner != slice.owner) {
      last_.promoted += count / curve_.count();
      work[slice.owner].loaded += count * (just_copied.contains({slice.id, slice.owner}) ? 0.1 : 1);
    }
    for (const ServerId backup : slice.backups) {
      const double copied = old && !holds(old.mapped(), backup) ? count : 0;
      if (copied > 0) just_copied_.emplace(slice.id, backup);
      work[backup].late += count * kBackupNs + copied * settings_.copy_ns;
      work[slice.owner].late += copied * settings_.copy_ns;
      last_.copied += copied / curve_.count();
    }
    loads_[slice.owner].slices.push_back(std::move(load));
  }
  for (const auto& [id, dropped] : before) work[dropped.owner].early += migrants[id] * settings_.moved_ns;
  for (const auto& [server, parent] : plan_.parents) work[parent].late += kChildNs * even_share();
  charge_stretches(work);
  meet_backups();
  finish(work, total_work);
  return last_;
}

// Turns work into times, and lets the balancer see them and plan the step after the next.
void PoolModel::finish(const std::map<ServerId, Work>& work, double total_work) {
  std::vector<ServerLoad> loads;
  std::vector<double> busy_times(servers_.size());
  double total_speed = 0;
  double longest_early_s = 0;
  double longest_late_s = 0;
  for (size_t i = 0; i < servers_.size(); ++i) {
    ModelServer& server = servers_[i];
    // Drawn even if it is not needed, so that different plans meet the same noise.
    const double running_slowness = draw_slowness(i);
    const double stall = draw_stall();
    const double slowness = stall * running_slowness;
    const double early_noise = settings_.early_jitter > 0 ? std::exp(settings_.early_jitter * normal(random_)) : 1;
    if (!server.present) continue;
    const auto own_work = work.find(server.traits.id);
    const auto load = loads_.find(server.traits.id);
    const double step_work = settings_.step_ns * even_share();
    const bool is_very_slow = server.core_share() <= 0.25;
    if (is_very_slow && load != loads_.end()) ++last_.slow_owners;
    if (!is_very_slow && load == loads_.end()) ++last_.idle;
    total_speed += server.speed;
    total_work += (step_work + (settings_.surface_ns + kStretchNs) * even_share()) * server.speed;
    if (own_work == work.end()) continue;
    const double early_s =
        own_work->second.early * slowness * early_noise + load_s(server, own_work->second.loaded, slowness);
    const double late_s = (own_work->second.late + (load == loads_.end() ? 0 : step_work)) * slowness;
    busy_times[i] = early_s + late_s;
    longest_early_s = std::max(longest_early_s, early_s);
    longest_late_s = std::max(longest_late_s, late_s + server.traits.other_cpu_s);
    const double cpu_s = busy_times[i] / stall * server.core_share();
    if (load != loads_.end()) loads.push_back({server.traits.id, busy_times[i], std::move(load->second.slices), cpu_s});
  }
  notice_s_ = last_.time_s = longest_early_s + longest_late_s;
  for (size_t i = 0; i < servers_.size(); ++i) servers_[i].idle_s = last_.time_s - busy_times[i];
  last_.ideal_s = total_work / total_speed / 1e9;
  double busy_s = 0;
  for (const ServerLoad& load : loads) busy_s += load.busy_s / static_cast<double>(loads.size());
  for (const ServerLoad& load : loads) last_.slowest = std::max(last_.slowest, load.busy_s / busy_s);

  const auto start = std::chrono::steady_clock::now();
  balancer_->observe(plan_, loads);
  last_.revise_s = seconds_since(start);
  plan_next();
}

double PoolModel::owned(ServerId server) const {
  double count = 0;
  for (size_t i = 0; i < plan_.slices.size(); ++i) {
    if (plan_.slices[i].owner == server) count += count_of(i);
  }
  return count;
}

double PoolModel::held(ServerId server) const {
  double count = 0;
  for (size_t i = 0; i < plan_.slices.size(); ++i) {
    if (holds(plan_.slices[i], server)) count += count_of(i);
  }
  return count;
}

}  // namespace driftwell::balance
