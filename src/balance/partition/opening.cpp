#include "balance/partition/opening.h"

#include <cmath>
#include <optional>
#include <tuple>

#include "balance/keys.h"
#include "balance/partition/cuts.h"

namespace driftwell::balance {
namespace {

// A round key with about `rank` of the sample before it, or nothing if the sample has no gap there.
std::optional<Key> cut_near(const std::vector<Key>& sample, double rank, double leeway) {
  if (sample.size() < 2) return std::nullopt;
  const auto last = static_cast<double>(sample.size() - 1);
  const Key& low = sample[static_cast<size_t>(std::clamp(std::round(rank - leeway) - 1, 0.0, last - 1))];
  const Key& high = sample[static_cast<size_t>(std::clamp(std::round(rank + leeway), 1.0, last))];
  return low < high ? std::optional(roundest_between(low, high)) : std::nullopt;
}

bool is_among(const std::vector<ServerId>& servers, ServerId server) {
  return std::find(servers.begin(), servers.end(), server) != servers.end();
}

// For each found slice, or 0. An ID alone may be that of another run's slice.
std::vector<ServerId> old_owners(const std::vector<FoundSlice>& found, const Plan& previous) {
  std::unordered_map<SliceId, const SlicePlan*> known;
  for (const SlicePlan& slice : previous.slices) known[slice.id] = &slice;
  std::vector<ServerId> owners;
  for (const FoundSlice& slice : found) {
    const SlicePlan* old = known[slice.id];
    owners.push_back(old && (old->from == slice.from || is_among(slice.holders, old->owner)) ? old->owner : 0);
  }
  return owners;
}

// How many of the slices near this one the server holds.
ptrdiff_t held_nearby(const std::vector<FoundSlice>& found, size_t slice, ServerId server) {
  const size_t reach = kSlicesPerServer / 2;
  return std::count_if(&found[slice - std::min(slice, reach)], found.data() + std::min(slice + reach + 1, found.size()),
                       [&](const FoundSlice& other) { return is_among(other.holders, server); });
}

}  // namespace

std::vector<double> fair_counts(const Draft& draft, double count) {
  double room = 0;
  for (const Worker& worker : draft.workers) room += worker.may_own() ? kFullness * worker.max_owned : 0;
  const double stretch = std::max(1.0, count / room);
  const auto taken = [&](const Worker& worker, double time_s) {
    return worker.may_own() ? std::min(time_s * worker.speed, stretch * kFullness * worker.max_owned) : 0;
  };
  const double level = time_to_do(count, [&](double time_s) {
    double sum = 0;
    for (const Worker& worker : draft.workers) sum += taken(worker, time_s);
    return sum;
  });
  std::vector<double> counts;
  for (const Worker& worker : draft.workers) counts.push_back(taken(worker, level));
  return counts;
}

Opening divide_sample(const Draft& draft, const std::vector<Key>& sample, uint64_t count, SliceIds& ids) {
  const double particles = std::max(static_cast<double>(count), 1.0);
  const std::vector<double> counts = fair_counts(draft, particles);
  double total = 0;
  for (const double owned : counts) total += owned;

  Opening opening;
  std::vector<SlicePlan>& slices = opening.plan.slices;
  double rank = 0;
  for (size_t i = 0; i < counts.size(); ++i) {
    const size_t pieces =
        counts[i] > 0 ? static_cast<size_t>(std::clamp<double>(counts[i] / kMinSliceCount, 1, kSlicesPerServer)) : 0;
    for (size_t piece = 0; piece < pieces; ++piece) {
      const double share = counts[i] / total / static_cast<double>(pieces);
      const double width = share * static_cast<double>(sample.size());
      const std::optional<Key> cut = slices.empty() ? Key{} : cut_near(sample, rank, kCutLeeway * width);
      if (slices.empty() || (cut && *cut > slices.back().from)) {
        slices.push_back({ids.next(), *cut, draft.workers[i].id});
        opening.counts.push_back(0);
      }
      opening.counts.back() += share * particles;
      rank += width;
    }
  }
  opening.former_plan = opening.plan;
  return opening;
}

Opening adopt_found(const Draft& draft, const std::vector<FoundSlice>& found, const Plan& previous) {
  const std::vector<ServerId> before = old_owners(found, previous);
  std::vector<Key> cuts;
  for (const FoundSlice& slice : found) cuts.push_back(slice.from);
  make_cuts(cuts);

  Opening opening;
  std::unordered_map<ServerId, double> owned;
  for (size_t i = 0; i < found.size(); ++i) {
    SlicePlan slice{found[i].id, cuts[i], before[i], found[i].holders};
    if (std::erase(slice.backups, slice.owner) == 0) slice.owner = 0;
    owned[slice.owner] += static_cast<double>(found[i].count);
    if (!found[i].unable.empty()) opening.unable[slice.id] = found[i].unable;
    opening.plan.slices.push_back(std::move(slice));
    opening.counts.push_back(static_cast<double>(found[i].count));
  }
  // Slices with only one holder go first, as they leave no choice.
  for (const bool choosing : {false, true}) {
    for (size_t i = 0; i < found.size(); ++i) {
      SlicePlan& slice = opening.plan.slices[i];
      if (slice.owner != 0 || (slice.backups.size() > 1) != choosing) continue;
      const auto drawback = [&](ServerId holder) {
        const Worker& worker = draft.workers.at(draft.find(holder));
        const double count = owned[holder] + opening.counts[i];
        const ptrdiff_t nearby = before[i] == 0 ? held_nearby(found, i, holder) : 0;
        return std::tuple(!worker.may_own(), worker.slow_disk, count > worker.max_owned, -nearby, count / worker.speed);
      };
      DW_CHECK(!slice.backups.empty());
      slice.owner = *std::min_element(slice.backups.begin(), slice.backups.end(),
                                      [&](ServerId a, ServerId b) { return drawback(a) < drawback(b); });
      std::erase(slice.backups, slice.owner);
      owned[slice.owner] += opening.counts[i];
    }
  }
  opening.former_plan = opening.plan;
  for (size_t i = 0; i < found.size(); ++i) {
    if (before[i] != 0) opening.former_plan.slices[i].owner = before[i];
  }
  opening.basis = Basis::inherited;
  opening.continues = 2 * static_cast<size_t>(std::ranges::count(before, 0)) < found.size();
  return opening;
}

void keep_owners(const Draft& draft, const Plan& observed, Plan& plan) {
  std::unordered_map<SliceId, ServerId> owners;
  for (const SlicePlan& slice : observed.slices) owners[slice.id] = slice.owner;
  for (SlicePlan& slice : plan.slices) {
    const auto former = std::ranges::find(slice.backups, owners[slice.id]);
    if (former != slice.backups.end() && draft.workers.at(draft.find(*former)).may_own()) {
      std::swap(*former, slice.owner);
    }
  }
}

}  // namespace driftwell::balance
