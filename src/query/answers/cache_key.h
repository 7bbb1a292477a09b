// The key under which a server may remember what it has derived from a step. Every cache of answers, or of their parts,
// gets its keys here. A result that depends on a second step, such as `since`, has that step's key among its details.
//
// Equal keys mean the same particles, since a key has the step's digest, and the same physics, since it has the runs'
// IDs. Nothing checks another server's part in a result, so all keys also change with a revocation or a failed audit.
#pragma once

#include <string>
#include <string_view>

#include "query/answers/step_reader.h"

namespace driftwell {

// `details` must say all else that the result depends on.
std::string cache_key(const StepReader& reader, std::string_view details = "");
// The same key for a committed step of `pool.run`, which need not be stored now. Blocks, and throws as DigestLog::find.
std::string cache_key(const PoolAccess& pool, Step step, std::string_view details = "");

}  // namespace driftwell
