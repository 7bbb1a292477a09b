#include "store/delta_chain.h"

#include <algorithm>

#include "dynamics/replay.h"
#include "dynamics/substeps.h"
#include "store/base_record.h"
#include "store/slice_file.h"

namespace driftwell {
namespace {

constexpr size_t kChangesAtOnce = 16;  // Together about as large as the slice.

// A base, or consecutive changes. Returns whether they could be read and applied.
bool apply_records(Disk& disk, const Physics& physics, std::span<const StoredRecord> records, SliceState& slice) {
  std::vector<Bytes> payloads;
  for (const StoredRecord& record : records) {
    std::optional<Bytes> payload = read_payload(disk, record.location);
    if (!payload) return false;
    payloads.push_back(std::move(*payload));
  }
  try {
    if (records.front().parent) {
      apply_changes(physics, split_changes(physics, payloads), slice.particles, slice.last_kicks);
    } else {
      read_base_payload(payloads.front(), slice);
    }
  } catch (const DataError&) {
    return false;
  }
  return true;
}

}  // namespace

std::span<const StoredRecord> first_batch(const Physics& physics, std::span<const StoredRecord> records) {
  return records.first(records.front().parent ? std::clamp<size_t>(kChangesAtOnce / physics.substeps, 1, records.size())
                                              : 1);
}

const StoredRecord* follow_delta_chain(Disk& disk, const Physics& physics, std::span<const StoredRecord> delta_chain,
                                       SliceState& slice, bool careful, const std::function<void()>& on_progress) {
  while (!delta_chain.empty()) {
    const auto batch = careful ? delta_chain.first(1) : first_batch(physics, delta_chain);
    delta_chain = delta_chain.subspan(batch.size());
    if (!apply_records(disk, physics, batch, slice)) return &batch.back();
    if ((careful || delta_chain.empty()) && tally(slice.particles) != batch.back().info.tally) return &batch.back();
    if (on_progress) on_progress();
  }
  return nullptr;
}

}  // namespace driftwell
