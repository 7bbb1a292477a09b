// Which of two states of a series wins, and how states are stored. An *order* lasts from the request that makes a
// series until its deletion. Equal requests have one ID, so one series can have several orders in turn.
#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "proto/series.pb.h"

namespace driftwell {

// A later order wins, and the deletion of an order wins over all its other states. Otherwise the rows of a later
// release do, then the wish for those, then the higher serial number, and then the later stage.
bool is_later(const pb::SeriesState& a, const pb::SeriesState& b);

// Rows count only in the generation in which they were computed. Each order begins one, and so does each release that
// computes the series. So one answer never has rows of two releases, which may define a query differently.
uint64_t generation_of(const pb::SeriesState& state);

// What pb::SeriesDeletions::until_serial is compared with.
uint64_t serial_for_deletions(const pb::SeriesState& state);
// Whether the state is of an order that has been deleted, or is that deletion.
bool is_covered_by(const pb::SeriesDeletions& deletions, const pb::SeriesState& state);

// The files in a server's folder of series. The second is a pattern, and each holds a pb::SeriesOrder.
constexpr const char* kDeletionsFile = "deletions";
constexpr const char* kOrderFiles = R"([0-9a-f]{16}\.order)";

// A file with a checksum and a message. The first throws an Error if it is missing or damaged, and the second syncs it.
Bytes read_sealed(const std::filesystem::path& path);
void write_sealed(const std::filesystem::path& path, ByteView contents);

}  // namespace driftwell
