#include "support/model_curve.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace driftwell::balance {
namespace {

constexpr double kGravityNs = 200;
constexpr double kBucketCount = 2800;
constexpr double kStepsPerWidth = 20;

// Arrivals and departures a particle-step, as in the runs of `merger` on real machines.
constexpr double kChurn = 0.04;
constexpr double kHaloChurn = 0.02;
constexpr double kCoreChurn = 0.3;

// Rises to 1 at each of two galaxies, over this share of the curve.
double nearness(double place, double width) {
  const auto bump = [&](double centre) { return std::exp(-std::pow((place - centre) / width, 2)); };
  return bump(0.27) + bump(0.71);
}

}  // namespace

double uniform(std::mt19937_64& random, double low, double high) {
  return low + (high - low) * std::ldexp(static_cast<double>(random()), -64);
}

ModelCurve::ModelCurve(const CurveSettings& settings, std::mt19937_64& random) : settings_(settings) {
  const double phase = uniform(random, 0, 6);
  hot_start_ = uniform(random, 0, settings.count);
  for (uint64_t key = 0; count_ < settings.count; key += (1 + random() % 4) << 32) {
    const double shares = count_ / settings.share;
    double density = std::exp(0.25 * std::sin(phase + shares / 1.7) + 0.1 * std::sin(shares * 19));
    double churn = kChurn;
    if (settings.landscape == Landscape::flat) density = 1;
    if (settings.landscape == Landscape::galaxies) {
      density = std::sqrt(density) * 0.75 * (1 + nearness(count_ / settings.count, 0.08));
      churn = kHaloChurn + kCoreChurn * nearness(count_ / settings.count, 0.015);
    }
    const double count = std::ceil(std::min(settings.count - count_, kBucketCount * uniform(random, 0.5, 1.45)));
    buckets_.push_back({{Key{{key}}, static_cast<uint64_t>(count), count * kGravityNs * density}, count_, churn});
    count_ += count;
  }
}

std::vector<Key> ModelCurve::sample() const {
  std::vector<Key> sample;
  for (const Bucket& bucket : buckets_) {
    for (uint64_t i = 0; i <= bucket.count / 1000; ++i) sample.push_back({{bucket.from.words[0], 0, 0, i}});
  }
  return sample;
}

void ModelCurve::scale_cost(double from, double to, double factor) {
  const auto size = static_cast<double>(buckets_.size());
  for (auto b = static_cast<size_t>(from * size); b < static_cast<size_t>(to * size); ++b) buckets_[b].cost *= factor;
}

void ModelCurve::move_hot_region() {
  hot_start_ = std::fmod(hot_start_ + settings_.share / kStepsPerWidth, count_);
  const auto first =
      static_cast<size_t>(std::ranges::lower_bound(buckets_, nucleus_.place, {}, &Bucket::place) - buckets_.begin());
  const size_t moves = nucleus_.moves++;
  nucleus_.bucket = &buckets_[(first + 2 * moves + 5 * moves % 8) % buckets_.size()];
}

std::pair<size_t, size_t> ModelCurve::buckets_of(const Plan& plan, size_t slice) const {
  const auto first_of = [&](size_t i) -> size_t {
    if (i == plan.slices.size()) return buckets_.size();
    const auto before = [&](const Bucket& bucket) { return bucket.from < plan.slices[i].from; };
    return std::partition_point(buckets_.begin(), buckets_.end(), before) - buckets_.begin();
  };
  return {first_of(slice), first_of(slice + 1)};
}

uint64_t ModelCurve::count_of(const Plan& plan, size_t slice) const {
  uint64_t count = 0;
  for (auto [b, end] = buckets_of(plan, slice); b < end; ++b) count += buckets_[b].count;
  return count;
}

double ModelCurve::cost_now(const Bucket& bucket) const {
  const double into = bucket.place - hot_start_;
  const bool hot = (into < 0 ? into + count_ : into) < settings_.share;
  return bucket.cost * (hot ? settings_.hot_factor : 1) + (&bucket == nucleus_.bucket ? nucleus_.cost : 0);
}

SliceLoad ModelCurve::load_of(const Plan& plan, size_t slice) const {
  const auto [begin, end] = buckets_of(plan, slice);
  double total = 0;
  for (size_t b = begin; b < end; ++b) total += cost_now(buckets_[b]);
  const double piece_cost = total / static_cast<double>(profile_pieces(plan));
  SliceLoad load{plan.slices[slice].id, {{plan.slices[slice].from}}};
  double cost = 0;
  double migrants = 0;
  for (size_t b = begin; b < end; ++b) {
    if (cost >= piece_cost * static_cast<double>(load.profile.size())) load.profile.push_back({buckets_[b].from});
    load.profile.back().count += buckets_[b].count;
    load.profile.back().cost += cost_now(buckets_[b]);
    cost += cost_now(buckets_[b]);
    migrants += static_cast<double>(buckets_[b].count) * buckets_[b].churn;
  }
  load.migrants = static_cast<uint64_t>(migrants);
  return load;
}

std::map<SliceId, double> ModelCurve::migrate(const Plan& plan) {
  std::map<SliceId, double> migrants;
  for (size_t i = 0; i < plan.slices.size(); ++i) {
    for (auto [b, end] = buckets_of(plan, i); b < end; ++b) {
      const SliceId old = std::exchange(buckets_[b].slice, plan.slices[i].id);
      if (old == buckets_[b].slice) continue;
      migrants[old] += static_cast<double>(buckets_[b].count);
      migrants[buckets_[b].slice] += static_cast<double>(buckets_[b].count);
    }
  }
  return migrants;
}

}  // namespace driftwell::balance
