#include "dynamics/substeps.h"

#include "base/errors.h"

namespace driftwell {

SharedBytes join_changes(std::span<const SharedBytes> changes) {
  if (changes.size() == 1) return changes[0];
  size_t size = 0;
  for (const SharedBytes& change : changes) size += sizeof(uint64_t) + change->size();
  ByteWriter out;
  out.reserve(size);
  for (const SharedBytes& change : changes) out.put_bytes(*change);
  return share(out.take());
}

std::vector<ByteView> split_changes(const Physics& physics, std::span<const Bytes> joined) {
  if (physics.substeps == 1) return {joined.begin(), joined.end()};
  std::vector<ByteView> changes;
  for (const Bytes& step : joined) {
    ByteReader in(step);
    for (uint32_t i = 0; i < physics.substeps; ++i) changes.push_back(in.get_bytes());
    if (!in.done()) throw DataError("a change has more than {} substeps", physics.substeps);
  }
  return changes;
}

}  // namespace driftwell
