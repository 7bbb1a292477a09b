#include "balance/pool_model.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <set>
#include <utility>

namespace driftwell::balance {
namespace {

// Nanoseconds of a fast core. On purpose, these are not the figures that the balancer assumes.
constexpr double kGravityNs = 200;
constexpr double kOwnerNs = 80;
constexpr double kEarlyNs = 60;  // The part of those two that drifts the particles and builds the tree.
constexpr double kFollowerNs = 30;
constexpr double kMigrantNs = 220;
constexpr double kCopyNs = 100;
constexpr double kStepNs = 10;    // For each particle of an even share: the top of the tree, and answering peers.
constexpr double kChildNs = 0.5;  // The same, for each child of a relay.
constexpr double kChurn = 0.04;   // Arrivals and departures a particle-step.

constexpr double kLingering = 0.5;
constexpr double kBucketCount = 2800;
constexpr double kStepsPerWidth = 20;

double uniform(std::mt19937_64& random, double low, double high) {
  return low + (high - low) * std::ldexp(static_cast<double>(random()), -64);
}

}  // namespace

PoolModel::PoolModel(const ModelSettings& settings)
    : settings_(settings), random_(settings.seed), balancer_(std::make_unique<Balancer>(settings.mode, settings.seed)) {
  for (size_t i = 0; i < settings.servers; ++i) {
    add_server(i % settings.labs).speed = std::pow(settings.speed_spread, uniform(random_, -1, 0));
  }
  make_buckets();
  std::vector<Key> sample;
  for (const Bucket& bucket : buckets_) {
    for (uint64_t i = 0; i <= bucket.count / 1000; ++i) sample.push_back({{bucket.from.words[0], 0, 0, i}});
  }
  coming_.push_back(balancer_->first_plan(crew(), sample, static_cast<uint64_t>(count_)));
  check(coming_.back());
  plan_ = coming_.back();
  migrate();
  plan_two();
}

// Cost a particle wanders over a factor of two, on the scales of a slice and of several servers.
void PoolModel::make_buckets() {
  const double total = settings_.particles_each * static_cast<double>(settings_.servers);
  const double phase = uniform(random_, 0, 6);
  hot_start_ = uniform(random_, 0, total);
  for (uint64_t key = 0; count_ < total; key += (1 + random_() % 4) << 32) {
    const double shares = count_ / settings_.particles_each;
    const double density = std::exp(0.25 * std::sin(phase + shares / 1.7) + 0.1 * std::sin(shares * 19));
    const double count = std::ceil(std::min(total - count_, kBucketCount * uniform(random_, 0.5, 1.45)));
    buckets_.push_back({{Key{{key}}, static_cast<uint64_t>(count), count * kGravityNs * density}, count_});
    count_ += count;
  }
}

ModelServer& PoolModel::add_server(size_t lab) {
  const std::string name = fmt::format("server{}", servers_.size());
  return servers_.emplace_back(ModelServer{{server_id(name), fmt::format("lab{:02}", lab), name}});
}

void PoolModel::scale_cost(double from, double to, double factor) {
  const auto size = static_cast<double>(buckets_.size());
  for (auto b = static_cast<size_t>(from * size); b < static_cast<size_t>(to * size); ++b) buckets_[b].cost *= factor;
}

Crew PoolModel::crew() const {
  Crew crew{.copies = settings_.copies};
  for (const ModelServer& server : servers_) {
    if (server.present) crew.servers.push_back(server.traits);
  }
  crew.leader = crew.servers.front().id;
  return crew;
}

void PoolModel::check(const Plan& plan) const {
  validate(plan);
  const Crew present = crew();
  std::map<ServerId, std::string_view> machines;
  std::set<std::string_view> all_machines;
  for (const ServerTraits& server : present.servers) {
    all_machines.insert(machines[server.id] = server.machine);
    if (!plan.parents.contains(server.id)) throw DataError("a server is missing from the tree");
  }
  if (plan.parents.size() != machines.size() || plan.parents.at(present.leader) != 0) throw DataError("a wrong tree");
  for (const SlicePlan& slice : plan.slices) {
    std::set<std::string_view> used{machines[slice.owner]};
    for (const ServerId follower : slice.followers) used.insert(machines[follower]);
    if (used.size() <= slice.followers.size()) throw DataError("two holders share a machine");
    if (used.size() < std::min<size_t>(settings_.copies, all_machines.size())) throw DataError("too few copies");
  }
}

void PoolModel::plan_next() {
  coming_.push_back(balancer_->revise(crew(), coming_.back()));
  validate_transition(coming_[coming_.size() - 2], coming_.back());
  check(coming_.back());
}

// The opening plan is for the step that has been taken already.
void PoolModel::plan_two() {
  plan_next();
  plan_next();
  coming_.pop_front();
}

void PoolModel::recover(bool new_leader) {
  std::set<ServerId> present;
  for (const ServerTraits& server : crew().servers) present.insert(server.id);
  std::vector<FoundSlice> found;
  for (size_t i = 0; i < plan_.slices.size(); ++i) {
    const SlicePlan& slice = plan_.slices[i];
    found.push_back({slice.id, slice.from, count_of(i), slice.followers});
    found.back().holders.push_back(slice.owner);
    std::erase_if(found.back().holders, [&](ServerId holder) { return !present.contains(holder); });
  }
  if (new_leader) balancer_ = std::make_unique<Balancer>(settings_.mode, random_());
  coming_ = {balancer_->recover(crew(), found, coming_.back())};
  check(coming_.back());
  for (size_t i = 0; i < found.size(); ++i) {
    const SlicePlan& slice = coming_.back().slices.at(i);
    if (slice.id != found[i].id || !holds(plan_.slices[i], slice.owner)) throw DataError("a slice was not kept");
  }
  plan_two();
}

std::pair<size_t, size_t> PoolModel::buckets_of(size_t slice) const {
  const auto first_of = [&](size_t i) -> size_t {
    if (i == plan_.slices.size()) return buckets_.size();
    const auto before = [&](const Bucket& bucket) { return bucket.from < plan_.slices[i].from; };
    return std::partition_point(buckets_.begin(), buckets_.end(), before) - buckets_.begin();
  };
  return {first_of(slice), first_of(slice + 1)};
}

uint64_t PoolModel::count_of(size_t slice) const {
  uint64_t count = 0;
  for (auto [b, end] = buckets_of(slice); b < end; ++b) count += buckets_[b].count;
  return count;
}

double PoolModel::cost_now(const Bucket& bucket) const {
  const double into = bucket.place - hot_start_;
  const bool hot = (into < 0 ? into + count_ : into) < settings_.particles_each;
  return bucket.cost * (hot ? settings_.hot_factor : 1);
}

SliceLoad PoolModel::profile(size_t slice) const {
  const auto [begin, end] = buckets_of(slice);
  double total = 0;
  for (size_t b = begin; b < end; ++b) total += cost_now(buckets_[b]);
  const double piece_cost = total / static_cast<double>(profile_pieces(plan_));
  SliceLoad load{plan_.slices[slice].id, {{plan_.slices[slice].from}}};
  double cost = 0;
  for (size_t b = begin; b < end; ++b) {
    if (cost >= piece_cost * static_cast<double>(load.profile.size())) load.profile.push_back({buckets_[b].from});
    load.profile.back().count += buckets_[b].count;
    load.profile.back().cost += cost_now(buckets_[b]);
    cost += cost_now(buckets_[b]);
  }
  return load;
}

std::map<SliceId, double> PoolModel::migrate() {
  std::map<SliceId, double> migrants;
  for (size_t i = 0; i < plan_.slices.size(); ++i) {
    for (auto [b, end] = buckets_of(i); b < end; ++b) {
      const SliceId old = std::exchange(buckets_[b].slice, plan_.slices[i].id);
      if (old == buckets_[b].slice) continue;
      migrants[old] += static_cast<double>(buckets_[b].count);
      migrants[buckets_[b].slice] += static_cast<double>(buckets_[b].count);
    }
  }
  return migrants;
}

ModelStep PoolModel::step() {
  std::map<SliceId, SlicePlan> before;
  for (SlicePlan& slice : plan_.slices) before[slice.id] = std::move(slice);
  plan_ = std::move(coming_.front());
  coming_.pop_front();
  hot_start_ = std::fmod(hot_start_ + settings_.particles_each / kStepsPerWidth, count_);

  ModelStep result;
  std::map<ServerId, Work> work;
  std::map<SliceId, double> migrants = migrate();
  for (const auto& [id, count] : migrants) result.moved += count / 2 / count_;
  double total_work = 0;
  loads_.clear();
  for (size_t i = 0; i < plan_.slices.size(); ++i) {
    const SlicePlan& slice = plan_.slices[i];
    SliceLoad load = profile(i);
    double count = 0;
    double own_work = 0;
    for (const Piece& piece : load.profile) {
      count += static_cast<double>(piece.count);
      own_work += piece.cost;
    }
    own_work += count * (kOwnerNs + kChurn * kMigrantNs);
    total_work += own_work + count * kFollowerNs * (settings_.copies - 1);
    work[slice.owner].early += count * kEarlyNs + migrants[slice.id] * kMigrantNs;
    work[slice.owner].late += own_work - count * kEarlyNs;
    load.migrants = static_cast<uint64_t>(migrants[slice.id] + count * kChurn);
    const auto old = before.extract(slice.id);
    for (const ServerId follower : slice.followers) {
      const double copied = old && !holds(old.mapped(), follower) ? count : 0;
      work[follower].late += count * kFollowerNs + copied * kCopyNs;
      work[slice.owner].late += copied * kCopyNs;
      result.copied += copied / count_;
    }
    loads_[slice.owner].slices.push_back(std::move(load));
  }
  for (const auto& [id, dropped] : before) work[dropped.owner].early += migrants[id] * kMigrantNs;
  for (const auto& [server, parent] : plan_.parents) work[parent].late += kChildNs * even_share();
  finish(work, total_work, result);
  return result;
}

// Turns work into times, and lets the balancer see them and plan the step after the next.
void PoolModel::finish(const std::map<ServerId, Work>& work, double total_work, ModelStep& result) {
  std::vector<ServerLoad> loads;
  double total_speed = 0;
  double longest_early_s = 0;
  double longest_late_s = 0;
  for (size_t i = 0; i < servers_.size(); ++i) {
    ModelServer& server = servers_[i];
    if (!server.present) continue;
    const auto own_work = work.find(server.traits.id);
    const auto load = loads_.find(server.traits.id);
    const double step_work = kStepNs * even_share();
    total_speed += server.speed;
    total_work += step_work * server.speed;
    if (own_work == work.end()) continue;
    const double noise = settings_.noise * (i % 12 == 11 ? 4 : 1) * uniform(random_, -1, 1);
    if (settings_.wander > 0) {
      const double reach = settings_.wander * std::sqrt(3 * (1 - kLingering * kLingering));
      server.hindrance = kLingering * server.hindrance + uniform(random_, -reach, reach);
    }
    const double slowness = (1 + noise) * std::exp(server.hindrance) / server.speed / 1e9;
    const double early_s = own_work->second.early * slowness;
    const double late_s = (own_work->second.late + (load == loads_.end() ? 0 : step_work)) * slowness;
    longest_early_s = std::max(longest_early_s, early_s);
    longest_late_s = std::max(longest_late_s, late_s);
    if (load != loads_.end()) loads.push_back({server.traits.id, early_s + late_s, std::move(load->second.slices)});
  }
  result.time_s = longest_early_s + longest_late_s;
  result.ideal_s = total_work / total_speed / 1e9;

  const auto start = std::chrono::steady_clock::now();
  balancer_->observe(plan_, loads);
  plan_next();
  result.revise_s = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

double PoolModel::owned(ServerId server) const {
  double count = 0;
  for (size_t i = 0; i < plan_.slices.size(); ++i) {
    if (plan_.slices[i].owner == server) count += static_cast<double>(count_of(i));
  }
  return count;
}

double PoolModel::held(ServerId server) const {
  double count = 0;
  for (size_t i = 0; i < plan_.slices.size(); ++i) {
    if (holds(plan_.slices[i], server)) count += static_cast<double>(count_of(i));
  }
  return count;
}

double PoolModel::runs_each() const {
  std::set<ServerId> owners;
  double runs = 0;
  for (size_t i = 0; i < plan_.slices.size(); ++i) {
    owners.insert(plan_.slices[i].owner);
    if (i == 0 || plan_.slices[i].owner != plan_.slices[i - 1].owner) ++runs;
  }
  return runs / static_cast<double>(owners.size());
}

}  // namespace driftwell::balance
