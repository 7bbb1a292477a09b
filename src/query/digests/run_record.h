// The record of a run that can be cited: one small JSON document with its initial conditions, its physics and its
// digests. `driftwell verify` checks it, and docs/using/replays.md lists its fields.
#pragma once

#include <functional>

#include "cluster/catalog/runs.h"
#include "query/digests/digest_file.h"
#include "query/json.h"

namespace driftwell {

constexpr const char* kRecordFormat = "driftwell-record-1";

// The steps whose digests are listed: the multiples of `every` in the range, and both of its ends.
struct RecordSteps {
  uint64_t from = 0;
  uint64_t to = UINT64_MAX;
  std::optional<uint64_t> every;  // By default the least power of ten that keeps the record small.
};

// Gives digests of the steps that a run has committed itself, at most kMaxDigestsAtOnce at a time.
using DigestSource = std::function<Digests(RunId run, Step first, size_t count)>;

// The record as JSON. Throws InputError if the range holds no committed step, or too many. `reserve` is first told how
// much memory the text will take, and may wait or throw.
std::string encode_record(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run,
                          RecordSteps steps, const DigestSource& source,
                          const std::function<void(uint64_t bytes)>& reserve = {});

}  // namespace driftwell
