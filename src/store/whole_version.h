// Decides, from what servers say that they hold of one version, which slices make up the whole world.
//
// Normally all of them do. But a hostile member, above all one that leads, can have honest servers store slices that it
// invented, and these stay after it is shut out. They were stored later than the true ones, and every holder notes when
// it was given a slice (SliceInfo::copied_in). So if the slices do not add up, those that were copied in some stretch
// of epochs are left out, so that the rest does.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "store/store.h"

namespace driftwell {

// One server's word that it holds one slice. The version is the same in all listings that are compared.
struct Listing {
  ServerId holder = 0;
  SliceInfo info;
};

struct HeldSlice {
  SliceInfo info;                 // As the holder that has had it longest gives it.
  std::vector<ServerId> holders;  // Those who state that same tally, in the order of the listings.
  std::vector<ServerId> unable;   // Those who state another. A held slice is never replaced, so they can get no copy.
};
using HeldSlices = std::map<SliceId, HeldSlice>;

// Every slice that is listed, whether or not they add up.
HeldSlices listed_slices(std::span<const Listing> listings);

// The slices whose tallies add up to `whole`, if there are such.
std::optional<HeldSlices> whole_slices(std::span<const Listing> listings, const Tally& whole);

}  // namespace driftwell
