// The tuned constants of striping, with where each came from. journal/decisions/stripes.md has the figures.
#pragma once

#include <chrono>
#include <cstddef>

#include "env/runtime.h"

namespace driftwell::stripes {

using namespace std::chrono_literals;

// ---- How many ----

// What TCP sends in its first round trip, and again after a pause (RFC 6928).
constexpr size_t kFirstWindowSegments = 10;
// Over a shorter round trip, ten more rounds take less time than a thread waits for a busy core.
constexpr Duration kMinRoundTrip = 2ms;
// These carry 700 kB in two round trips.
constexpr size_t kMaxOfALink = 16;
constexpr size_t kMaxOfAServer = 256;
// A link's need follows its bursts of so many seconds.
constexpr size_t kSecondsOfBursts = 32;
// A link may have so many before it knows its path. Each setback takes one away, and it earns one with so many
// bytes, sent or received. So a peer with a bad path does not close the window of all stripes.
constexpr size_t kFirstOfALink = 8;
constexpr size_t kBytesToEarnOne = 3 << 20;
// Once the first stripes are open, new ones come only at these rates. The handshakes then take at most 2% of a core.
constexpr double kDialsOfALinkPerSecond = 1;
constexpr double kDialsOfAServerPerSecond = 8;
constexpr size_t kMaxDialsATick = 4;

// ---- The window of all stripes ----

constexpr int64_t kFirstSharedBytes = 1 << 20;
constexpr int64_t kLeastSharedBytes = 256 << 10;  // Twenty links send as much by themselves.
constexpr uint64_t kDeliveredForAByte = 16;       // Of growth.
constexpr uint64_t kDebtOfALoss = 1'500'000;      // A thousand packets.
// The start of a run and a large move overflow queues once, and must not hold the window down for a hundred steps. So
// the limit of the debt begins low, and doubles whenever growth soon leads to another overflow.
constexpr uint64_t kFirstDebtLimit = 8 * kDebtOfALoss;
constexpr uint64_t kMaxDebtLimit = 400 * kDebtOfALoss;
// A full queue drops several packets, which TCP finds within a timeout. At the working day's 0.01%, chance does so in
// under one step of a hundred.
constexpr uint64_t kLossesOfAnOverflow = 5;
constexpr Duration kOverflowLasts = 300ms;

// ---- Pieces ----

// With its headers, a piece fits into the first window of packets of 1,500 bytes.
constexpr size_t kPieceBytes = 14'000;
// For each link. It is what a gigabit carries until a receipt comes.
constexpr size_t kMaxUnconfirmedBytes = 16 << 20;
// A receipt waits for this long, so that one covers a whole burst, unless this much has come.
constexpr Duration kReceiptDelay = 400ms;
constexpr size_t kReceiptBytes = 2 << 20;

// ---- Trouble ----

// A connection has stalled if an acknowledgement is this much later than its round trip explains. TCP may put one off
// for 40 ms, and would itself wait over 200 ms before it sends a lost last packet again.
constexpr Duration kLateAcknowledgement = 50ms;
// A stripe is given up if a piece has no receipt after this long, whatever the kernel says.
constexpr Duration kLongestUnconfirmed = 2s;
// A stripe that is no longer wanted stays open until the peer has paused on it for this long, but no longer than the
// second.
constexpr Duration kPauseBeforeClosing = 100ms;
constexpr Duration kLongestClosing = 2s;
constexpr Duration kLongestCall = 5s;
constexpr Duration kLongestUnused = 60s;  // Routers that translate addresses forget quiet connections.

static_assert(2 * kReceiptDelay < kLongestUnconfirmed && 2 * kReceiptBytes < kMaxUnconfirmedBytes);

}  // namespace driftwell::stripes
