// What a series is: one query, asked at every k-th step. A row is a pure function of the definition and of its step, so
// any server of one release may compute it at any time, from a live step or from a replay.
#pragma once

#include "proto/series.pb.h"
#include "query/answers/answers.h"

namespace driftwell {

using SeriesId = uint64_t;

inline std::string series_id_text(SeriesId id) { return fmt::format("{:016x}", id); }
inline SeriesId id_of(const pb::SeriesDefinition& series) { return checksum(series.SerializeAsString()); }
inline Step step_of_row(const pb::SeriesDefinition& series, uint32_t row) {
  return {series.first_step() + row * series.every()};
}

// `view` has the request's run selected. Throws a 400 or a 413, without asking the pool anything.
pb::SeriesDefinition read_definition(const PoolView& view, const HttpRequest& request);
// The step that every row reads besides its own, unless that is the run's first, which always stays.
std::optional<Step> reference_step_of(const pb::SeriesDefinition& series);
// About what all rows will take.
uint64_t estimate_bytes(const pb::SeriesDefinition& series);

// Returns packed arrays (answers/arrays.h), without the mark of the step's standing, which may change. Blocks, and
// throws as the query does.
Bytes compute_row(const pb::SeriesDefinition& series, StepReader& reader, Room& room);

}  // namespace driftwell
