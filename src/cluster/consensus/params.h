// The tuned constants of the log, of restores and of joining, with where each came from. Times are in suspicion
// timeouts.
#pragma once

#include <cstddef>
#include <cstdint>

namespace driftwell::consensus {

// ---- The log ----

// The leader sends this many rounds, and writes as many heartbeats to etcd. A voter takes over after one timeout.
constexpr int kRoundsPerTimeout = 4;
// The others give up the leader later, since a relay's death keeps a few rounds from them.
constexpr int kLeaderLostAfter = 2;
// They begin a restore once the voters have had their chance.
constexpr int kRestoreAfter = kLeaderLostAfter + 1;
// etcd elects its own leader in 0.4 to 0.8 s, and a call that began before may wait a second in vain.
constexpr int kEtcdLostAfter = 3;
constexpr int kQuorumLostAfter = 3;
// Starting etcd takes a few tenths of a second of CPU time, which a slow server may need many seconds to get.
constexpr int kTimeToFoundEtcd = 20;
// A voter that has missed more entries than this cannot take over.
constexpr uint64_t kEntriesInEtcd = 8;
constexpr size_t kMaxEarlyEntries = 16;
// Slow servers relay no rounds, unless too few others could.
constexpr size_t kRelaysAtLeastOneIn = 3;
// A leader that has sent something forged is not followed for this long. It is not for ever, since the forger may have
// been a server between the two.
constexpr int kDistrustTimeouts = 10;

// ---- Voters ----

// Five voters and their successors. Each costs a socket, so a server ignores a longer list.
constexpr size_t kMaxEtcdMembers = 16;
constexpr int kVoterLostAfter = 2;
// Each learner that fails to join in this time adds as much again for the next.
constexpr int kTimeToJoinEtcd = 4;
constexpr int kMaxPatienceWithALearner = 4;
constexpr int kLongestRestOfAVoter = 256;

// ---- Polls, restores and joining ----

// The longest that a poll takes, even if a server answers probes but not the poll.
constexpr double kLongestPoll = 6;
constexpr double kLongestFastPoll = 1.25;
constexpr int kMaxPolls = 8;

// How long after an epoch has opened its first plan may take. The leader plans for 600 servers in about a second.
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
// A server asks beyond its usual links only once they have all been silent for this long.
constexpr int kTimeoutsBeforeAskingAnyone = 16;

// A generation's count has 31 bits. A server lets it rise by this much at once, and by this much more each second, so a
// hostile member would need a century to use them up. An honest pool needs a second or more for each.
constexpr double kGenerationBurst = 1 << 12;
constexpr double kGenerationsPerSecond = 0.5;
// A server with an empty disk does not know how old its pool is.
constexpr uint64_t kMaxFirstGeneration = uint64_t{1} << 24;

}  // namespace driftwell::consensus
