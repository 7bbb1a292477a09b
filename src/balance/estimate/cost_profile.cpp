#include "balance/estimate/cost_profile.h"

#include <algorithm>
#include <unordered_map>

#include "balance/keys.h"
#include "balance/params.h"

namespace driftwell::balance {
namespace {

// Whatever a server reports, speeds must stay finite.
constexpr double kShortestS = 1e-6;
constexpr double kLongestS = 1e6;

Key end_of(const Plan& plan, size_t slice) {
  return slice + 1 < plan.slices.size() ? plan.slices[slice + 1].from : kLastKey;
}

// A piece that is out of order or out of range joins the one before, so that the bins always rise.
void append_profile(const std::vector<Piece>& profile, const Key& from, const Key& end, double churn,
                    std::vector<Bin>& bins) {
  bins.push_back({.from = from, .churn = churn});
  for (const Piece& piece : profile) {
    if (piece.from > bins.back().from && piece.from < end) bins.push_back({.from = piece.from, .churn = churn});
    const auto count = static_cast<double>(piece.count);
    bins.back().count += count;
    bins.back().work += piece.cost + count * (kOwnerWork + churn * (kMigrantWork + kMigrantWait));
  }
}

Piece total_of(const std::vector<Piece>& profile) {
  Piece total;
  for (const Piece& piece : profile) {
    total.count += piece.count;
    total.cost += piece.cost;
  }
  return total;
}

}  // namespace

CostProfile::CostProfile(const Plan& plan, const std::vector<double>& counts) : last_plan_(plan) {
  for (size_t i = 0; i < counts.size(); ++i) {
    bins_.push_back({plan.slices[i].from, counts[i], counts[i] * (kGravityWork + kOwnerWork)});
  }
}

double CostProfile::churn_at(const Key& key) const {
  const auto after = std::partition_point(bins_.begin(), bins_.end(), [&](const Bin& c) { return c.from <= key; });
  return after == bins_.begin() ? 0 : std::prev(after)->churn;
}

std::vector<Sample> CostProfile::observe(const Plan& plan, const std::vector<ServerLoad>& loads) {
  std::unordered_map<SliceId, const SliceLoad*> reported;
  for (const ServerLoad& load : loads) {
    for (const SliceLoad& slice : load.slices) reported[slice.id] = &slice;
  }
  const auto missing = [&](const SlicePlan& slice) { return !reported.contains(slice.id); };
  if (plan.slices.empty() || std::any_of(plan.slices.begin(), plan.slices.end(), missing)) return {};

  std::unordered_map<SliceId, size_t> last_places;
  for (size_t i = 0; i < last_plan_.slices.size(); ++i) last_places[last_plan_.slices[i].id] = i;

  std::unordered_map<ServerId, Sample> samples;
  std::vector<Bin> bins;
  for (size_t i = 0; i < plan.slices.size(); ++i) {
    const SlicePlan& slice = plan.slices[i];
    const SliceLoad& load = *reported[slice.id];
    const Piece total = total_of(load.profile);
    const auto count = static_cast<double>(total.count);
    const auto migrants = static_cast<double>(load.migrants);

    // Only a slice whose cuts stood still shows how many particles migrate by themselves.
    const auto place = last_places.find(slice.id);
    const SlicePlan* last = place == last_places.end() ? nullptr : &last_plan_.slices[place->second];
    const bool still = last && last->from == slice.from && end_of(last_plan_, place->second) == end_of(plan, i);
    const double churn = still && measured_ ? migrants / std::max(count, 1.0) : churn_at(slice.from);
    append_profile(load.profile, slice.from, end_of(plan, i), churn, bins);

    const double forced_migrants = std::max(0.0, migrants - churn * count);
    samples[slice.owner].work += total.cost + count * (kOwnerWork + churn * kMigrantWork);
    samples[slice.owner].moving_work += forced_migrants * kMigrantWork;
    for (const ServerId backup : slice.backups) {
      samples[backup].work += count * kBackupWork;
      if (!last || holds(*last, backup)) continue;
      samples[backup].moving_work += count * kCopyWork;
      samples[slice.owner].moving_work += count * kCopyWork;
    }
  }
  bins_ = std::move(bins);
  last_plan_ = plan;
  measured_ = true;

  std::vector<Sample> result;
  for (const ServerLoad& load : loads) {
    const Sample& sample = samples[load.id];
    if (load.busy_s <= 0 || load.slices.empty()) continue;
    result.push_back({load.id, kStepWork + sample.work + sample.moving_work, sample.moving_work,
                      std::clamp(load.busy_s, kShortestS, kLongestS), load.cpu_s});
  }
  return result;
}

std::vector<Bin> divided(const std::vector<Bin>& bins, const std::vector<Key>& cuts) {
  std::vector<Bin> result;
  result.reserve(bins.size() + cuts.size());
  auto cut = cuts.begin();
  for (size_t i = 0; i < bins.size(); ++i) {
    const bool is_last = i + 1 == bins.size();
    const Key& end = is_last ? kLastKey : bins[i + 1].from;
    result.push_back(bins[i]);
    for (; cut != cuts.end() && (is_last || *cut < end); ++cut) {
      Bin& head = result.back();
      if (*cut <= head.from) continue;
      const double share = distance(*cut, end) / distance(head.from, end);
      const Bin tail{*cut, head.count * share, head.work * share, head.churn};
      head.count -= tail.count;
      head.work -= tail.work;
      result.push_back(tail);
    }
  }
  return result;
}

}  // namespace driftwell::balance
