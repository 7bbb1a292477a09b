// The balancer's tuned constants. "The model" is tests/support/pool_model.h, and the measurements behind the values
// that come from it are in journal/decisions/four-stage-balancer.md and journal/decisions/balancing-noisy-machines.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace driftwell::balance {

// ---- What things cost ----

// Work is counted in the units of Piece::cost, which are nanoseconds of one fast core. These values come from the
// phases of real steps, and from 7 ns for a byte sent and received. They need not be exact, because an error that stays
// the same from step to step ends up in the measured speeds.
inline constexpr double kGravityWork = 150;  // A particle's gravity, until it has been measured.
inline constexpr double kOwnerWork = 65;     // The rest of a particle's step.
inline constexpr double kBackupWork = 15;    // Receiving and storing a particle's step.
inline constexpr double kMigrantWork = 130;  // A departure or an arrival.
inline constexpr double kCopyWork = 70;      // Sending or receiving a particle for a new backup.
inline constexpr double kStepWork = 2e6;     // Taking part in a step at all.
inline constexpr double kThreadSpeed = 1e9;  // Work a second, until a speed has been measured.

// These two include time that the whole pool waits. They come from traces of 268 machines.
inline constexpr double kMigrantWait = 80;  // Added to kMigrantWork, for a particle that migrates by itself.
inline constexpr double kMovedWork = 450;   // In all, for a departure or an arrival that a moved cut causes.

// Shares of the mean server's work. A slice that lies apart from its owner's domain has a surface and peers of its own.
inline constexpr double kLoanOverhead = 0.035;
inline constexpr double kLeaderWorkPerServer = 1.0 / 800;  // About a millisecond, for reports and planning.
inline constexpr double kMaxLeaderShare = 0.75;            // Of the leader's own time.

// Bytes for each particle. Servers with 1.5 to 3 million peaked at 230 to 260 for each, beside what an idle one takes.
// With all of 2 million particles arriving in every step, they peaked at 1.1 GB.
inline constexpr double kMemoryBytesOwned = 260;
inline constexpr double kMemoryBytesArrived = 300;  // In addition.
inline constexpr double kDiskBytesOwned = 800;      // Bases, logs and kept steps, for each copy.
// As owner and backup together, with the steps that readers stay on. So the fastest servers back up little.
inline constexpr double kDiskBytesHeld = 1100;
// A large pool's disks count as up to the second factor larger, until they hold the first times its particles.
inline constexpr double kRoomOnDisks = 1.5, kMaxStretchOfDisks = 2;
inline constexpr double kStoredBytes = 4;  // In each step, with the usual migration and the share of bases.
inline constexpr double kFullness = 0.92;  // Servers are filled to this share of a limit, as counts drift.
inline constexpr double kMinRoom = 1.1;    // The limits of all servers together, over what they must hold.
static_assert(kFullness * kMinRoom > 1);

// The ceiling on a server's particles is this many times the share of a server at this quantile of the pool's speed. If
// that is more, it is the second factor times what that server needs at the same quantile of the slices' cheapness.
inline constexpr double kCeilingOverShare = 1.5, kCeilingOverCheapShare = 1.2, kCeilingQuantile = 0.75;
inline constexpr size_t kFewestServersForACeiling = 32;

// ---- Estimate ----

inline constexpr size_t kPiecesInAll = 60000;  // In the profiles of one step: about 0.6 MB for the leader.
inline constexpr size_t kMinPieces = 4;        // For each slice.
inline constexpr size_t kMaxPieces = 64;

inline constexpr int kSmoothedSteps = 32;    // Noise of 10% then leaves an error of about 2% in a lasting speed.
inline constexpr double kSwingGain = 0.3;    // The weight of the newest step in a swing. Real traces give 0.25 to 0.5.
inline constexpr double kAlarmGain = 0.4;    // Added to that, for a step that is slow enough to be half of a jump.
inline constexpr double kFirstNoise = 0.1;   // The spread of the logarithm of one step's speed, until it is measured.
inline constexpr double kPoolGain = 0.25;    // The weight of the newest step in a running mean over the whole pool.
inline constexpr double kNoiseGain = 0.05;   // The same, for the noise of one server.
inline constexpr double kJumpOverNoise = 3;  // Two steps that are this far off on average show a new speed,
inline constexpr double kMinJump = 0.15;     // if that is at least this much in its logarithm.
inline constexpr double kAlarmingSpeed = 0.3;   // One step is enough if its speed is under this share of the estimate.
inline constexpr double kDisturbedShare = 0.2;  // A step that spends more of its work on moves is a rough measurement.

// One step is also enough if both the speed and the share of a core have fallen below this share of what they were.
inline constexpr double kThrottledSpeed = 0.7;
inline constexpr double kMinCoreShare = 0.4;
// A speed that a server states, and its CPU probe, each cover a tenth of a second. Under queries, one probe in twelve
// showed under 60% of the true share. So a drop counts only if its logarithm is this many times the noise of a step.
inline constexpr double kStatedDropOverNoise = 6;

// After an alarming step a server takes over no slices in so many plans, which gives its disk time to be measured.
inline constexpr uint64_t kStallSteps = 3;
// If it is not measured again by then, it is tried at this share of its former speed, which is enough for one slice.
inline constexpr double kRetrySpeed = 0.25;

// A server whose threads are slower than this, over the typical thread, adds little and delays its peers.
inline constexpr double kRestingSpeed = 0.25;
// A thread lacks CPU time if it gets less than this, over the typical thread's. The working day has 0.1 and 0.4.
inline constexpr double kStarvedShare = 1.0 / 3;
// A newcomer with a full share would hold the pool up for several steps if it were slow. So it is assumed to be.
inline constexpr double kNewcomerSpeed = 0.3;
static_assert(kNewcomerSpeed > kRestingSpeed);
inline constexpr double kMaxResting = 0.07;  // Of the pool's whole speed.
// A trial delays the whole pool and wins back only a few servers, so a larger pool holds trials less often.
inline constexpr uint64_t kRestStepsPerServer = 2;
inline constexpr uint64_t kMinRestSteps = 12;
inline constexpr uint64_t kMaxRestSteps = 256;
inline constexpr uint64_t kTrialSteps = 4;
// In a pool of this size, a server whose last CPU probe was still too low takes part in only one trial of so many.
inline constexpr size_t kServersForRareTrials = 32;
inline constexpr uint64_t kTrialsPerHopelessTrial = 8;
inline constexpr double kTrialLoad = 0.5;  // Of the work that its measured speed would allow.

// Work a particle, over the usual. Ordinary clustering makes up to 2.
inline constexpr double kHotDensity = 5;
inline constexpr double kStillHotDensity = 3.5;
inline constexpr double kMinHotWork = 0.5;    // Of one server's share.
inline constexpr double kBridgedGap = 0.125;  // A gap in a hot region, over the region's particles.
inline constexpr int kHotSmoothedSteps = 6;
// A region with under this share of a server's particles must have been followed for so many steps to be dealt out.
inline constexpr double kNarrowRegion = 0.02;
inline constexpr int kStepsToFollowANarrowRegion = 4;
static_assert(kStepsToFollowANarrowRegion <= kHotSmoothedSteps);
static_assert(kStillHotDensity < kHotDensity);

// The share of all particles that the servers gain and lose in a step, above which plans wait for previews. On 64
// machines a merger had 0.003, and a collapse reached this value 60 steps before its densest moment.
inline constexpr double kPreviewChurn = 0.03;
inline constexpr int kPreviewSteps = 8;            // Enough to get from the last commit past a step that was given up.
inline constexpr double kPreviewKeysEach = 1024;   // A server's share is then right within 3%.
inline constexpr double kMaxPreviewKeys = 160000;  // About 1 MB for the leader, while all servers wait.
// New cuts move most particles, which takes longer than waiting for a server with this much over its share.
inline constexpr double kBearableExcess = 1.2;
inline constexpr double kUsualMiss = 1.25;  // A server's particles, over those planned. Less is put right in time.

// ---- Partition ----

// A finishing time, over the ideal, below which a server lends none of its own slices. A smaller imbalance is for the
// cuts to mend. They cannot follow speeds that wander, so the limit falls by a multiple of the wander.
inline constexpr double kLendAbove = 1.22;
inline constexpr double kLendForWander = 1.5;
// The same, in an epoch's first steps.
inline constexpr double kUrgentLateness = 1.4;
// The finishing time, over the ideal, at which a server's work delays the pool as much as the mean server's does.
inline constexpr double kUsualLateness = 1.08;
static_assert(kUsualLateness < kLendAbove);
// Times Draft::sharpness, which holds for normal noise. Real noise has a heavier tail.
inline constexpr double kTradeSharpness = 0.5;
inline constexpr double kMaxTradeSharpness = 30;
// Shares of one server's step. A loan costs bytes and peers at both ends. A change of owner costs the loading of a
// slice, and its price keeps slices from going back and forth.
inline constexpr double kLoanPrice = 0.08;
inline constexpr double kTakeoverPrice = 0.02;
static_assert(kTakeoverPrice < kLoanPrice);
// A new leader trusts its predecessor's domains if most servers finish within this share of the ideal time.
inline constexpr double kRoughBalance = 0.15;

// It puts the domains in the order of their labs only if over this share of them lie apart from their lab, since that
// moves every domain between the old place and the new.
inline constexpr double kMaxStrayDomains = 0.25;

// A pause or a restart is usually over within this many steps, so until then domains adjust only roughly to a loan.
inline constexpr int kYoungLoanSteps = 24;
// A loan that has lasted is expected to last this many times longer, beyond the horizon.
inline constexpr double kLoanOutlook = 3;
// That falls to nothing at this wander, where new loans soon replace those that a move ends.
inline constexpr double kWanderWithoutOutlook = 0.1;

// How late a server may be left, over the ideal. Each is tried. A small tolerance moves cuts far, because every server
// between a late one and an early one has to pass the difference on.
inline constexpr double kTolerances[] = {0, 0.02, 0.04, 0.07, 0.11, 0.15, 0.2};
inline constexpr double kYoungLoanTolerance = 0.15;
// A move must be repaid within the horizon. After a large move the horizon starts short and grows by one each step,
// because a pool that has just changed is likely to change again.
inline constexpr int kMaxHorizonSteps = 60;
inline constexpr int kMinHorizonSteps = 20;
inline constexpr double kLargeMove = 0.1;     // Of all particles.
inline constexpr double kMinGain = 0.003;     // Of a step.
inline constexpr double kDoubtWeight = 0.7;   // How much of the gain that errors in the speeds can feign is discounted.
inline constexpr double kNegligibleS = 2e-3;  // Nothing is moved to save less time than this.
inline constexpr double kMinNoise = 0.02;
// A pool of so many servers, with this much noise, is turbulent. Real ones under queries have 0.15 to 0.25. There a
// large move must be the best choice in so many plans of one epoch in a row (journal/trials/what-faults-cost.md).
inline constexpr size_t kFewestTurbulentServers = 32;
inline constexpr double kTurbulentNoise = 0.12;
inline constexpr int kPlansForALargeMove = 8;

// A server with less than the first share of the work that it could do gets more, whether that pays at once or not.
inline constexpr double kIdleShare = 0.7;
inline constexpr double kIdleGrowth = 0.2;  // In one step, over the mean server's work.

// Shares of a step. Dealing out less hot work would give more servers more peers, and gain little.
inline constexpr double kMinDeal = 0.06;
inline constexpr double kDealOverfill = 0.02;  // The first takers use up the bins, so that small gaps stay unfilled.
inline constexpr double kDealLateness = 0.04;  // Tolerated before a server gives hot bins away.

// A first cut may miss its place by this share of a slice, in order to fall between large nodes of the tree.
inline constexpr double kCutLeeway = 1.0 / 16;

// ---- Transfer ----

// The time that a server may spend on moved cuts in one step, over the ideal time of its other work.
inline constexpr double kMoveBudget = 0.75;
// A run that is at most this many times what the mean server moves in the step may go at once, to make fewer stretches.
inline constexpr double kWholeRun = 1.5;
inline constexpr double kMaxSent = 16e6;    // Particles from one server in a step: a message of half a gigabyte.
inline constexpr double kWholeSlice = 0.8;  // A slice changes owner as a whole if this share of it is to go there.
// The particles that a server may send and receive for new backups in one step, over those that it owns.
inline constexpr double kCopyBudget = 0.3;
// A larger slice passes to a new backup only a step after its copy. One of 500,000 held up 80 machines for 1 to 1.5 s.
inline constexpr double kQuicklyCopied = 30000;

// Each slice costs a record on two disks in every step, which is not worth it for fewer than a few buckets.
inline constexpr double kMinSliceCount = 16384;
// Sizes of slices, over the usual. A slice stops growing well before it would be split, because a split moves
// particles that would not have moved otherwise.
inline constexpr double kSliverSize = 0.4;
inline constexpr double kMergedSize = 1.25;
inline constexpr double kGrownSize = 1.5;
inline constexpr double kSplitSize = 2.25;
// Over a slice of the mean server. One that matter flows into is split at once from here on, even if it is lent.
inline constexpr double kUnwieldySize = 3;
inline constexpr int kTidySteps = 48;  // All servers split and merge in the same steps, so that the pool waits once.
static_assert(kMergedSize < kGrownSize && kGrownSize < kSplitSize);

// ---- Place replicas ----

// What speaks against a backup, in units of one server's fair share of backups.
inline constexpr double kRepeatPenalty = 0.9;    // For each other slice of the same owner that it backs up.
inline constexpr double kStrangerPenalty = 0.6;  // If it is no partner of the owner yet, both get one more peer.
inline constexpr double kTakeoverPenalty = 5;    // For each step's time that it would gain by taking the slice over.
// A backup is replaced if another is this much better. In a turbulent pool the servers' fair shares keep changing, and
// a copy is soon out of date (journal/trials/who-is-last.md).
inline constexpr double kWorthACopy = 0.35;
inline constexpr double kWorthACopyIfTurbulent = 1.6;
// Looking at a few servers at random does nearly as well as looking at all servers of a large pool.
inline constexpr size_t kRandomCandidates = 32;

// The leader has this many children in any large pool, so its load does not grow with the pool.
inline constexpr size_t kFanOut = 16;
inline constexpr size_t kFlatFanOut = 24;    // So many children are still not worth another level.
inline constexpr size_t kLowerFanOut = 4;    // For a relay with more servers than that beneath it.
inline constexpr double kRelaySpeed = 0.55;  // The least speed of a relay, over the fastest server beneath it.
static_assert(kLowerFanOut < kFanOut && kFanOut < kFlatFanOut);

}  // namespace driftwell::balance
