// The tuned constants of the network layer, with where each came from. See journal/decisions/one-network-layer.md.
#pragma once

#include <chrono>
#include <cstddef>

#include "env/runtime.h"

namespace driftwell::net {

using namespace std::chrono_literals;

// ---- Peer health ----

constexpr Duration kTick = 50ms;
// How often a peer that owes an answer is asked again. A small packet costs about 57 microseconds of CPU with TLS.
constexpr Duration kProbeEvery = 150ms;
// After this much silence a peer is suspect: other routes to it are tried, and it forwards for nobody. This is a round
// trip to the far side of the world, and also TCP's shortest retransmission timeout with some room to spare.
constexpr Duration kSuspectAfter = 300ms;
// A silent peer is probed for this long after somebody last waited for it, and is then forgotten.
constexpr Duration kKeepProbingFor = 2s;

// ---- Links and routes ----

// The network between 600 virtual machines forgot a quiet path after half a minute. Opening one again took seconds.
constexpr Duration kKeepaliveEvery = 8s;
constexpr Duration kKeepaliveRetry = 1s;
constexpr Duration kWarmFor = 20s;
// The transport closes a connection after this long without packets.
constexpr Duration kLinkKeptFor = 40s;
// The way by which a peer's packet came is trusted for this long, and so is a detour.
constexpr Duration kLearnedRouteLasts = 10s;
// While a pool forms, its groups keep changing, and a server that followed every change would dial everyone.
constexpr Duration kGroupsSettleIn = 3s;
constexpr Duration kGrowingGroupsSettleIn = 10s;
constexpr Duration kLinksWarmIn = 5s;  // A few slow first contacts, side by side.

// A pool of up to this many servers is a single group. The groups of a pool of 1,000 are about as large.
constexpr size_t kMaxSingleGroup = 32;
// A server with this many links opens only those that the groups and its neighbours need. Virtual machines began to
// fail new connections at about 260 peers.
constexpr size_t kMaxLinks = 96;
// The groups of 2,000 servers need 88 links, so a very large pool gets at least this many beyond theirs.
constexpr size_t kMinSpareLinks = 28;
// Eight backups, and the neighbours in space that take nine tenths of the remote cells and migrants.
constexpr size_t kMaxBulkPeers = 24;
constexpr Duration kChooseBulkPeersEvery = 2s;
constexpr double kMinBulkBytes = 64 << 10;  // Of a count that is halved at each choice.

// A packet that a later one may have overtaken, on another route, gets the time that it would take at this rate. A
// one-core forwarder with several slices in its queue was about as slow.
constexpr double kOvertakenBytesPerSecond = 2e6;
constexpr Duration kLongestWaitIfOvertaken = 30s;
// That wait ends once its first link has answered no probe for this long.
constexpr Duration kSilenceOfALostRoute = 2s;

// ---- The channel ----

// In steps of about a second, nearly all acknowledgements ride on the messages of the next step.
constexpr Duration kMaxAckDelay = 1350ms;
// While the transport says that it has delivered the messages, a ping would only find a loss behind it, which is rare.
constexpr Duration kMaxAckDelayIfDelivered = 4s;
// A message is not overdue before it could have been sent at this rate, a tenth of a gigabit link.
constexpr double kMinBytesPerSecond = 12e6;
// Unacknowledged messages of more than this size are worth a ping, to free their memory.
constexpr size_t kBulkyBytes = 1 << 20;
constexpr size_t kBulkyBytesIfDelivered = 4 << 20;
constexpr uint64_t kMaxEarlyMessages = 4096;

// ---- Calls and trees ----

// Four probes in a row go unanswered, two of them on several routes.
constexpr Duration kDefaultMaxSilence = 600ms;
// A query may wait seconds for its turn, among a hundred others. So once its callee has said that it is working, the
// checks of that call come ever less often, down to this.
constexpr Duration kLongestBetweenChecks = 1s;
constexpr int kGrowthBetweenChecks = 4;  // The time until the next, over that which the call has taken.
// A callee remembers a finished call for this long after the caller last asked about it.
constexpr Duration kResponseKeptFor = 10s;
// A smaller response is left to expire, which saves a packet.
constexpr size_t kMinBytesToRelease = 4 << 10;
constexpr size_t kMaxOpenCallsPerCaller = 4096;
// How many servers outside the groups one server of a tree is asked to dial.
constexpr size_t kTreeFanOut = 16;
// Each level of a tree gives up this share of its time earlier than the one above, so that its answer arrives in time.
constexpr int kTreeLevelsPerDeadline = 8;
// A relay that has responded in part goes on for this long without being asked for the rest.
constexpr Duration kRestKeptFor = 2s;
// Where answers add up, one of more than this waits until the server above has room for it.
constexpr size_t kMaxUnannouncedBytes = 1 << 20;
// That server merges what it holds once it is more than this, and has room for twice as much.
constexpr size_t kMaxUnmergedBytes = 8 << 20;

static_assert(kTick < kProbeEvery && 2 * kProbeEvery <= kSuspectAfter && kSuspectAfter < kDefaultMaxSilence);
static_assert(kKeepaliveEvery < kLearnedRouteLasts, "a link that is kept warm must count as a learned route");
static_assert(2 * kKeepaliveEvery < kWarmFor && kWarmFor < kLinkKeptFor);
static_assert(kMaxAckDelay < kMaxAckDelayIfDelivered);
static_assert(kMaxSingleGroup + kMaxBulkPeers < kMaxLinks);

}  // namespace driftwell::net
