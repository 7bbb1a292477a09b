#include "store/base_record.h"

#include <tbb/task_arena.h>

#include "dynamics/kick_codec.h"
#include "store/indexed_slice.h"

namespace driftwell {
namespace {

// The kicks come last and are found from the end, so that the offsets in an indexed base stay as they are.
constexpr ByteView kMagic = "DWKICKS1";

}  // namespace

Bytes base_payload(Bytes particles, ByteView last_kicks) {
  if (last_kicks.empty()) return particles;
  ByteWriter trailer;
  trailer.put<uint64_t>(last_kicks.size());
  // A string that grows takes twice its size, and a sorted slice stays in memory for minutes.
  const size_t size = particles.size() + last_kicks.size() + trailer.size() + kMagic.size();
  Bytes payload;
  if (particles.capacity() >= size) {
    payload = std::move(particles);
  } else {
    payload.reserve(size);
    payload += particles;
  }
  payload.append(last_kicks).append(trailer.take()).append(kMagic);
  return payload;
}

BaseParts split_base_payload(ByteView payload) {
  const auto take_last = [&](size_t size) {
    if (size > payload.size()) throw DataError("the last kicks of a base are cut short");
    const ByteView taken = payload.substr(payload.size() - size);
    payload.remove_suffix(size);
    return taken;
  };
  ByteView last_kicks;
  if (payload.ends_with(kMagic)) {
    take_last(kMagic.size());
    last_kicks = take_last(ByteReader(take_last(sizeof(uint64_t))).get<uint64_t>());
  }
  return {payload, last_kicks};
}

void read_base_payload(ByteView payload, SliceState& slice) {
  const BaseParts parts = split_base_payload(payload);
  slice.last_kicks = parts.last_kicks;
  slice.particles = unpack_base(parts.particles);
  if (!slice.last_kicks.empty() && slice.last_kicks.size() != slice.particles.size() * kCodedKickBytes) {
    throw DataError("a base does not have one last kick for each particle");
  }
}

void check_base_payload(ByteView payload, const SliceInfo& info) {
  if (is_indexed(payload)) throw DataError("slice {} came in the indexed format", info.slice);
  // The compute threads have a lower priority than the caller, which must not come to wait for them.
  thread_local tbb::task_arena this_thread_alone(1);
  this_thread_alone.execute([&] {
    SliceState slice;
    read_base_payload(payload, slice);
    if (tally(slice.particles) != info.tally || bounds(slice.particles) != info.box) {
      throw DataError("the particles of slice {} do not fit its description", info.slice);
    }
  });
}

}  // namespace driftwell
