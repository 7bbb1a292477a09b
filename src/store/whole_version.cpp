#include "store/whole_version.h"

#include <set>

namespace driftwell {
namespace {

// Bounds the search, which a hostile holder could otherwise make as long as it likes.
constexpr size_t kMaxListingsSearched = 4'000'000;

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

  std::set<Epoch> epochs;
  for (const Listing& listing : listings) epochs.insert(listing.info.copied_in);
  size_t searched = 0;
  for (auto last = epochs.rbegin(); last != epochs.rend(); ++last) {
    for (auto first = last; first != epochs.rend(); ++first) {
      if ((searched += listings.size()) > kMaxListingsSearched) return std::nullopt;
      slices = slices_among(listings,
                            [&](const SliceInfo& info) { return info.copied_in < *first || info.copied_in > *last; });
      if (sum_of(slices) == whole) return slices;
    }
  }
  return std::nullopt;
}

}  // namespace driftwell
