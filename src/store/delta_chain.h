// Rebuilds a slice's particles from the records that the catalog names for it.
#pragma once

#include <functional>
#include <span>

#include "store/catalog.h"

namespace driftwell {

// The first of these records that are best replayed together: a base, or several changes.
std::span<const StoredRecord> first_batch(const Physics& physics, std::span<const StoredRecord> records);

// Applies the records in turn, and returns null if all is well. Only if `careful` are they taken one at a time, with
// the digest checked after each, so only then is the record that it returns sure to be the bad one.
const StoredRecord* follow_delta_chain(Disk& disk, const Physics& physics, std::span<const StoredRecord> delta_chain,
                                       SliceState& slice, bool careful, const std::function<void()>& on_progress = {});

}  // namespace driftwell
