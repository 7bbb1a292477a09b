// Turns the stored rows of a series into an answer. It is streamed, with one row in memory at a time.
#pragma once

#include "query/series/definition.h"
#include "query/series/row_file.h"

namespace driftwell {

// `view` has the series' run selected. Both throw DiskError if a row is damaged.

// All the rows that the file has now. `format` is "json" or "npz".
HttpResponse series_response(const PoolView& view, const pb::SeriesDefinition& series,
                             const std::shared_ptr<RowFile>& file, const std::string& format, bool may_be_partial);
// One row, as the query would have answered. A picture comes as a PNG unless `format` is given.
HttpResponse row_response(const PoolView& view, const pb::SeriesDefinition& series, RowFile& file, uint32_t row,
                          const std::optional<std::string>& format);

}  // namespace driftwell
