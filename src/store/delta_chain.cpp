#include "store/delta_chain.h"

#include <algorithm>

#include "dynamics/replay.h"
#include "store/indexed_slice.h"
#include "store/slice_file.h"

namespace driftwell {
namespace {

constexpr size_t kChangesAtOnce = 8;  // Together about as large as the slice.

// A base, or consecutive changes. Returns whether they could be read and applied.
bool apply_records(Disk& disk, const Physics& physics, std::span<const StoredRecord> records, Particles& particles) {
  std::vector<Bytes> payloads;
  for (const StoredRecord& record : records) {
    std::optional<Bytes> payload = read_payload(disk, record.location);
    if (!payload) return false;
    payloads.push_back(std::move(*payload));
  }
  try {
    if (records.front().parent) {
      apply_changes(physics, std::vector<ByteView>(payloads.begin(), payloads.end()), particles);
    } else {
      particles = unpack_base(payloads.front());
    }
  } catch (const DataError&) {
    return false;
  }
  return true;
}

}  // namespace

const StoredRecord* follow_delta_chain(Disk& disk, const Physics& physics, std::span<const StoredRecord> delta_chain,
                                       Particles& particles, bool careful) {
  while (!delta_chain.empty()) {
    const auto batch =
        delta_chain.first(careful || !delta_chain.front().parent ? 1 : std::min(kChangesAtOnce, delta_chain.size()));
    delta_chain = delta_chain.subspan(batch.size());
    if (!apply_records(disk, physics, batch, particles)) return &batch.back();
    if ((careful || delta_chain.empty()) && tally(particles) != batch.back().info.tally) return &batch.back();
  }
  return nullptr;
}

}  // namespace driftwell
