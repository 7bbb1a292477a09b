#include "base/bytes.h"

#include <xxhash.h>

namespace driftwell {

uint64_t checksum(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace driftwell
