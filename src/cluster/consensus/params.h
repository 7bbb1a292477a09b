// The tuned constants of elections and of joining, with where each came from. Times are in suspicion timeouts.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace driftwell::election {

// The suspicion timeout grows to at most this many times Timing::suspicion.
constexpr int kMaxTimeoutUnits = 16;

// How long after a prepare round its first plan may take. The leader plans for 600 servers in about a second.
constexpr int kOpeningTimeouts = 3;

// This many servers stand in quick succession, and the rest a whole timeout apart. A candidate without a majority calls
// every server: when 300 started one by one, 97 stood, and their handshakes kept the others from starting.
constexpr int64_t kQuickCandidates = 10;
constexpr int kQuickTurnsPerTimeout = 6;  // Each has time for a pre-vote across the world.
// A candidate that keeps failing may be the only one that cannot win, so others defer to it this many turns at most.
constexpr int kMaxDeferrals = 8;
// A leader that has stepped down lets others take the lead for this long.
constexpr int kRetirementTimeouts = 8;
// A server that hears from a leader does not stand for this long.
constexpr int kTrustInALeaderTimeouts = 2;

// After a relay's death, many servers lose the leader at once. Their join requests are spread over half a timeout.
constexpr int64_t kJoinTurns = 48;
// A server without a leader asks at most this many others, a few at a time, so that it never dials the whole pool.
constexpr size_t kMaxEnquired = 32;
constexpr size_t kAskedAtOnce = 2;
// A first contact may take seconds, and the later seeds are everyone's, so a new server stays with each for this long.
constexpr int kTimeoutsPerSeed = 3;
// How long a server waits for a piece of the commits that it lacks, before it asks again.
constexpr int kBacklogPieceTimeouts = 6;
// A server asks beyond its usual links only once they have all been silent for this long.
constexpr int kTimeoutsBeforeAskingAnyone = 16;

// An epoch's count has 40 bits. A server lets it rise by this much at once, and by this much more each second, so a
// hostile member would need 2,000 years to use them up. An honest pool opens a few epochs a second at the very most.
constexpr double kEpochBurst = 1 << 20;
constexpr double kEpochsPerSecond = 16;
// `trust-disks` skips this many epochs, so that servers which were absent follow the pool at once. Safety does not rest
// on the number: the signed order bars their configuration, whatever its epoch (catalog/config_check.h).
constexpr uint64_t kEpochsSkippedOnTrust = 1 << 14;
// The operator's word lapses if the server has not begun to act on it within this long.
constexpr int kTrustTimeouts = 8;
// After an outage, the last few members have this long to follow the rest. Safety does not rest on it, but with them
// the pool assumes less about old disks, and may have less to recompute. Servers' boots differ by about as much.
constexpr std::chrono::seconds kWaitForTheLastFew(60);

// A leader calls one absent member this often. It takes turns among the oldest few, who are in every old membership.
constexpr int kTimeoutsPerRollCall = 2;
constexpr size_t kCalledMembers = 3;
// A server with an empty disk does not know how old its pool is.
constexpr uint64_t kMaxFirstEpoch = uint64_t{1} << 32;

}  // namespace driftwell::election
