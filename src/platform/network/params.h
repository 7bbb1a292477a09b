// The tuned constants of striping, with where each came from. journal/stripes.md has the figures.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdlib>

#include "env/runtime.h"

namespace driftwell::stripes {

using namespace std::chrono_literals;

inline size_t trial(const char* name, size_t usual) { const char* v = std::getenv(name); return v ? std::atol(v) : usual; }
// ---- How many ----

// What TCP sends in its first round trip, and again after a pause (RFC 6928).
constexpr size_t kFirstWindowSegments = 10;
// Over a shorter round trip, ten more rounds take less time than a thread waits for a busy core.
constexpr Duration kMinRoundTrip = 2ms;
// These carry 700 kB in two round trips.
inline const size_t kMaxOfALink = trial("NL", 16);
inline const size_t kMaxOfAServer = trial("NS", 256);
// A link's need follows its bursts of so many seconds.
constexpr size_t kSecondsOfBursts = 32;
// A link may have so many before it knows its path. Each loss or stall takes one away, and it earns one with so many
// bytes, sent or received. So a peer with a bad path does not close the window of all stripes.
constexpr size_t kFirstOfALink = 8;
constexpr size_t kBytesToEarnOne = 3 << 20;
// Once the first stripes are open, new ones come only at these rates. The handshakes then take at most 2% of a core.
constexpr double kDialsOfALinkPerSecond = 1;
constexpr double kDialsOfAServerPerSecond = 8;
constexpr size_t kMaxDialsATick = 4;

// ---- The window of all stripes ----

constexpr int64_t kFirstWindowBytes = 1 << 20;
constexpr int64_t kMaxDebtBytes = 1 << 20;
// These two cancel where one packet of 1,500 bytes in a thousand is lost.
inline const int64_t kDeliveredForAByte = trial("G", 16);
inline const int64_t kPriceOfALoss = trial("P", 90000);
// A full queue drops many packets, which TCP finds within a timeout. Together they take only about a third of the
// window.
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
