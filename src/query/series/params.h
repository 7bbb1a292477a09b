// The limits and the timing of series. journal/decisions/series-through-time.md says where they came from.
#pragma once

#include "env/runtime.h"

namespace driftwell::series_params {

using namespace std::chrono_literals;

constexpr uint64_t kMaxRows = 100'000;
constexpr uint64_t kMaxBytes = 1 << 30;      // Of one series. That is 10,000 tracks at 1,900 steps.
constexpr uint64_t kMaxRowBytes = 9 << 20;   // 1,024 by 1,024 pixels, which is also the limit for JSON.
constexpr uint64_t kUsualPixelsInAByte = 2;  // Of a PNG. One that is all noise takes a byte for each.
constexpr uint64_t kBytesInACall = 4 << 20;
constexpr uint64_t kDiskPerSeries = 6;  // One token's rows on a server may take this part of its room for answers.

// Every server has all definitions in memory.
struct Quota {
  uint64_t open = 0;
  uint64_t stored = 0;
  uint64_t definition_bytes = 0;
  uint64_t row_bytes = 0;
};
constexpr Quota kOfAToken{.open = 16, .stored = 1000, .definition_bytes = 8 << 20, .row_bytes = 4 * kMaxBytes};
constexpr Quota kOfThePool{.open = 4096, .stored = 10'000, .definition_bytes = 64 << 20, .row_bytes = UINT64_MAX};
constexpr uint64_t kRoomForOtherTokens = 4;  // One token leaves this part of a server's room to the others.
constexpr size_t kKeepers = 2;
constexpr size_t kMaxWalks = 128;  // On one server. Each has a thread, so further series take turns with them.
constexpr Duration kTurnOfAWalk = 10s;
constexpr uint64_t kMaxReopened = 256;  // Whole series that are being copied again.

constexpr Duration kCallTimeout = 20s;
constexpr Duration kPollTimeout = 5s;
constexpr Duration kCompareOrdersEvery = 3s;
// The server of rank r looks after an open series every r * r of these. So all servers together make about two calls
// in that time, however many there are.
constexpr Duration kReviewEvery = 1s;
constexpr Duration kIdleReviewEvery = 30s;   // While a series has the row of every committed step.
constexpr Duration kReservationLasts = 30s;  // From an order's admission until a majority has it, or never will.
constexpr Duration kKeeperMayBeAway = 20s;   // As long as the repair of steps waits.
constexpr Duration kHandoverStalls = 60s;    // If no row has been copied for so long.
constexpr Duration kScrubRound = 10min;      // For all of a server's files of series. Few or small ones take less.
constexpr Duration kUnfitFor = 60s;          // After a server has failed to store a row.
constexpr Duration kSpareCopyLasts = 10min;  // On a server that has fetched the rows only for a client.

}  // namespace driftwell::series_params
