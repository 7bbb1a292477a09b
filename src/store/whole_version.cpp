#include "store/whole_version.h"

#include <algorithm>
#include <unordered_map>

namespace driftwell {
namespace {

// Bounds the time that a version costs if it is not whole. Only the epochs before an attack count against this, and of
// those only the ones that have the oldest copy of some slice. So the length of the attack makes no difference.
constexpr int kMaxBeginningsTried = 256;

template <class Test>
HeldSlices slices_among(std::span<const Listing> listings, const Test& is_believed) {
  HeldSlices slices;
  for (const auto& [holder, info] : listings) {
    if (!is_believed(info)) continue;
    SliceInfo& oldest = slices.try_emplace(info.slice, HeldSlice{info}).first->second.info;
    if (info.copied_in < oldest.copied_in) oldest = info;
  }
  for (const auto& [holder, info] : listings) {
    const auto slice = slices.find(info.slice);
    if (slice == slices.end()) continue;
    (slice->second.info.tally == info.tally ? slice->second.holders : slice->second.unable).push_back(holder);
  }
  return slices;
}

Tally sum_of(const HeldSlices& slices) {
  Tally sum;
  for (const auto& entry : slices) sum += entry.second.info.tally;
  return sum;
}

Tally negated(const Tally& tally) {
  return {0 - tally.count, {0 - tally.state.low, 0 - tally.state.high}, 0 - tally.identity};
}

// The epochs whose copies are left out.
struct Stretch {
  Epoch first;
  Epoch last{UINT64_MAX};
};

// Finds the stretch without which the slices add up. Each sum follows from the one before it.
class StretchSearch {
 public:
  StretchSearch(std::span<const Listing> listings, const Tally& whole) : whole_(whole) {
    std::unordered_map<SliceId, size_t> places;
    for (const Listing& listing : listings) {
      copies_.push_back({&listing.info, places.try_emplace(listing.info.slice, places.size()).first->second});
    }
    std::ranges::stable_sort(copies_, {}, [](const Copy& copy) { return copy.info->copied_in; });
    is_early_.resize(places.size());
  }

  std::optional<Stretch> find() {
    int beginnings = 0;
    bool has_grown = true;
    for (size_t next = 0; next < copies_.size(); ++next) {
      const auto& [info, slice] = copies_[next];
      if (begins_epoch(next) && std::exchange(has_grown, false)) {
        if (early_sum_ == whole_) return Stretch{info->copied_in};
        const std::optional<Epoch> last = ++beginnings <= kMaxBeginningsTried ? find_end(next) : std::nullopt;
        if (last) return Stretch{info->copied_in, *last};
      }
      if (is_early_[slice]) continue;
      is_early_[slice] = has_grown = true;
      early_sum_ += info->tally;
    }
    return std::nullopt;
  }

 private:
  struct Copy {
    const SliceInfo* info;
    size_t slice;  // The slices are numbered from 0.
  };

  bool begins_epoch(size_t copy) const {
    return copy == 0 || copies_[copy - 1].info->copied_in != copies_[copy].info->copied_in;
  }

  // The last epoch of a stretch that begins with this copy. Of each slice, the oldest copy outside the stretch counts.
  std::optional<Epoch> find_end(size_t beginning) const {
    std::vector<const Tally*> counted(is_early_.size());
    Tally sum = early_sum_;
    for (size_t next = copies_.size() - 1; next > beginning; --next) {
      if (const auto& [info, slice] = copies_[next]; !is_early_[slice]) {
        if (counted[slice]) sum += negated(*counted[slice]);
        counted[slice] = &info->tally;
        sum += info->tally;
      }
      if (begins_epoch(next) && sum == whole_) return copies_[next - 1].info->copied_in;
    }
    return std::nullopt;
  }

  const Tally whole_;
  std::vector<Copy> copies_;    // The oldest first.
  std::vector<bool> is_early_;  // Whether the slice has a copy before the stretch.
  Tally early_sum_;             // Of those slices.
};

}  // namespace

HeldSlices listed_slices(std::span<const Listing> listings) {
  return slices_among(listings, [](const SliceInfo&) { return true; });
}

std::optional<HeldSlices> whole_slices(std::span<const Listing> listings, const Tally& whole) {
  HeldSlices slices = listed_slices(listings);
  if (sum_of(slices) == whole) return slices;

  // Usually some holders are just absent, and leaving out more slices cannot help.
  size_t believed = 0;
  for (const auto& entry : slices) believed += entry.second.holders.size();
  if (believed == listings.size() && sum_of(slices).count < whole.count) return std::nullopt;

  const std::optional<Stretch> forged = StretchSearch(listings, whole).find();
  if (!forged) return std::nullopt;
  return slices_among(
      listings, [&](const SliceInfo& info) { return info.copied_in < forged->first || info.copied_in > forged->last; });
}

}  // namespace driftwell
