// The tuned constants of retention, repair and disk planning. journal/decisions/holds.md and
// journal/decisions/planning-disk-space.md say where they came from.
#pragma once

#include <chrono>
#include <cstdint>

namespace driftwell {

// A particle takes 33 to 41 bytes in a base, with its last kick.
constexpr uint64_t kPackedBytesPerParticle = 41;
constexpr double kMinPackedBytesPerParticle = 33;
// A change takes 3.5 bytes in a merger.
constexpr double kChangeBytesPerParticle = 3.5;

// ---- Room, as a number of whole steps. journal/decisions/ranks-on-disk.md has the trials. ----
// An advancing run's newest step is a base and a log of up to this many changes.
constexpr uint64_t kChangesInALog = 96;
constexpr double kStepsOfRoomToAdvance = 1 + kChangesInALog * kChangeBytesPerParticle / kPackedBytesPerParticle;
// A store that is short of space keeps the newest step within one and a half bases. The rest is for the steps under
// way, and for the slice that is being compacted.
constexpr double kMinStepsOfRoomToAdvance = 2;
// The replay of an owed step stores only its newest step, which on such a disk is one and a half bases. So is the
// run's.
constexpr double kStepsOfRoomToRecompute = 1.25;
// Any other also keeps the step from which it starts.
constexpr double kStepsOfRoomForAReplay = 1 + kMinStepsOfRoomToAdvance;
// Clients' pins leave this much, so that `latest` can move on while one token stays on an earlier step.
constexpr double kMinServedSteps = 3;
// In a large run `latest` moves on about every 12 s, and each of its steps is pinned for about 80 s.
constexpr size_t kStepsForLatest = 8;
// On disks that have no room for the recent steps, a step of `latest` is pinned only for the 15 s in which it is named
// and the 35 s that are then owed. So `latest` keeps its pace with five steps.
constexpr std::chrono::seconds kShortestPinForLatest(51);
// It needs room for the present step and the next. Without that it is the newest step, and all its steps are only owed.
constexpr size_t kStepsForLatestToMove = 2;

// ---- Shares of a server's usable disk space. ----
// Kept steps, checkpoints and first steps are planned to take at most this much.
constexpr double kLastingShare = 0.45;
// Beyond this, spare copies are dropped. If many disks are beyond it, the recent steps shrink to the newest one.
constexpr double kTightShare = 0.6;
// Readers get no room once many disks are beyond this, and such a disk's visited steps move to ones that are not tight.
constexpr double kReadersShare = 0.7;
// Beyond this, a server gets no more copies, and the number of kept steps stops growing.
constexpr double kCrowdedShare = 0.75;
// Beyond this, a server gets no new steps until it is no longer crowded. The rest is for the steps under way.
constexpr double kFullShare = 0.85;
// A disk is also tight when it is this close to full. The metadata log and the partly deleted files need room that does
// not shrink with the disk: one of 60 MB took 11 MB more after it had become tight.
constexpr double kMinHeadroomBytes = 24e6;
static_assert(kLastingShare < kTightShare && kTightShare < kReadersShare && kReadersShare < kCrowdedShare &&
              kCrowdedShare < kFullShare);

// ---- Slow disks. journal/decisions/slow-disks.md has the trials. ----
// The time of a smaller write says more about the disk's latency than about its speed.
constexpr uint64_t kMinTimedWriteBytes = 512 << 10;
constexpr double kWriteSpeedMemoryBytes = 16e6;  // About one step of a full-size server.
constexpr double kWriteSpeedMemoryS = 1;
// Below this, repair and checks for damage wait for the steps' writes, and an idle disk is tested now and then.
constexpr double kSlowDiskBytesPerSecond = 50e6;
constexpr std::chrono::seconds kSlowDiskTestEvery(5);
constexpr size_t kDiskTestBytes = 8 << 20;  // A throttled disk lets a smaller burst pass at full speed.
// A disk this many times slower than the median is given no more steps' data than it can write in this share of a
// step. The rest of its time is for new bases, for repair, and for the steps that queries read.
constexpr double kSlowDiskFactor = 3;
constexpr double kSlowDiskBusyShare = 0.35;
// Longer than a sync takes on an idle spinning disk.
constexpr double kSlowSyncS = 0.03;

// ---- Limits on holds. ----
// A kept step takes 2 kB of every server's memory. Beyond the first of them, they may take a sixteenth of the smallest.
constexpr uint64_t kKeptStepsInAnyMemory = 10'000;
constexpr uint64_t kMemoryBytesForAKeptStep = uint64_t{16} * 2000;
// Whatever a leader holds, every server keeps the commits of at least this many of a run's kept steps, evenly spaced.
constexpr uint64_t kKeptStepsOfAFloor = 1000;
// A small run may have many brief pins, as its steps are short and need little room.
constexpr uint64_t kMaxPinnedParticles = 100'000'000;
constexpr uint64_t kMaxPinsOfALargeRun = 64;
// All tokens together may have more. The working day needs about 40, or 120 if `latest` moves every 3 s.
constexpr uint64_t kMaxBriefPinsOfALargeRun = 192;
constexpr uint64_t kMaxPinsOfASmallRun = 2048;
constexpr uint64_t kMaxPinsOfAnOwner = 32;
// One token's queries may take this part of the brief pins, which is 16 in a large run.
constexpr uint64_t kBriefPinsPerTokensShare = 4;
// These take no room on the disks, but every server is sent the list. One token may have the same part of them.
constexpr uint64_t kMaxOwedSteps = 2048;
constexpr int64_t kMaxOwedAfterReleases = kMaxOwedSteps / 8;  // Entries, each of which can be a range of steps.
constexpr std::chrono::seconds kLongestPin = std::chrono::hours(1);
// A client waits this long for a pin to be confirmed, and is then told to ask again. Clients give up after about 30 s.
constexpr std::chrono::seconds kLongestWaitForCopies(20);
// Even without room for recent steps, a step stays long enough for a query's request for a pin to reach the leader.
constexpr std::chrono::seconds kTimeToPin(1);
// After visitors have lost a step, the stores get this long to free its room and to report that.
constexpr std::chrono::seconds kTimeToFreeRoom(5);
// If others took the room that the thinning of kept steps had freed, no more are dropped for their sake for this long.
constexpr std::chrono::seconds kRestAfterVainThinning = std::chrono::hours(1);
// If pins alone make `submit` refuse a run, its room stays free for this long after they have ended.
constexpr std::chrono::seconds kTimeToSubmitAgain = std::chrono::minutes(15);
// An upload is deleted when its client has been silent for this long, in which the largest slice reaches three servers
// at 5 Mbit/s. It also goes when a run needs its room.
constexpr std::chrono::seconds kLongestSilenceOfAnUpload = std::chrono::minutes(15);
constexpr std::chrono::seconds kRenewUploadEvery = std::chrono::minutes(1);
// Of one submitter. A further one waits until one of them has ended, or has missed two renewals.
constexpr int kMaxUploads = 4;
constexpr std::chrono::seconds kSilenceOfAnAbandonedUpload = 3 * kRenewUploadEvery;

// ---- Replays (journal/decisions/replaying-a-step.md). ----
// Each is a run in the cluster configuration, and stores one step when it has finished.
constexpr int kMaxReplays = 64;
constexpr int kMaxReplaysOfAnOwner = kMaxPinsOfAnOwner;
constexpr int kMaxAwaitedReplaysOfAnOwner = 4;
constexpr size_t kMaxWaitingForAReplay = 256;
// A replay is given up after this long if it has no step to start from, and none can come back.
constexpr std::chrono::seconds kWaitForSource(60);
constexpr std::chrono::seconds kFailedReplayStays = std::chrono::hours(1);

// A step that is owed stays so for this long after each request for it. Once recomputed, it stays long enough for the
// waiting requests to come back, and then needs a brief pin like any other.
constexpr std::chrono::seconds kOwedAfterARequest(35);
constexpr std::chrono::seconds kRecomputedStepStays(5);
// Owed recent steps get a stored one between them after this much computing, if there is room (waypoints.h).
constexpr std::chrono::seconds kTimeBetweenWaypoints(6);
constexpr std::chrono::seconds kTimeThatWaypointsCover(30);  // For which a shown step can be asked for.
constexpr double kReservedWaypoints = 3;
constexpr double kMaxWaypoints = 6;
static_assert(kMaxWaypoints * kTimeBetweenWaypoints > kTimeThatWaypointsCover);

// ---- Restoring lost steps (journal/decisions/restoring-lost-steps.md). ----
// Absent servers get this many times Timing::wait_for_holders to return, which is three minutes: enough for a reboot.
constexpr int kWaitsBeforeRestoring = 9;
// Steps for which nothing waits leave room for those for which something does.
constexpr int kMaxRestoringReplays = 16;
// Each spends a part of its life waiting for inventories, so it takes a few to make use of every turn.
constexpr int kMaxUnawaitedRestoringReplays = 4;
// Steps that clients are reading may begin beside those, but leave as many places to runs and branches that wait.
constexpr int kMaxRestoringReplaysForClients = kMaxRestoringReplays - kMaxUnawaitedRestoringReplays;
// A replay has up to this many steps on its list at a time, within this much computing.
constexpr size_t kMaxStepsRestoredTogether = 64;
constexpr std::chrono::seconds kLongestRestoringStretch(60);

// ---- Repair. ----
// What a server sends for each of its compute threads, which is about 5% of a core. At this rate the 16 partners of a
// lost server restore ten kept steps of 2 million particles a server in about 10 s.
constexpr double kRepairBytesPerSecond = 10e6;
constexpr double kMaxRepairBytesPerSecond = 60e6;  // Half of a gigabit link.
// An inventory sends the leader about 400 bytes for each server and step. This many take half a second at 10 Mbit/s.
constexpr size_t kServerStepsOfAnInventory = 1400;
constexpr size_t kMinStepsOfAnInventory = 24;
// From one full disk. That is about what a visited step adds to it.
constexpr size_t kMovesOfAnInventory = 12;
// The leader rests this long for each server between two inventories, even while repairs are under way.
constexpr std::chrono::milliseconds kInventoryRestPerServer(10);
// And this long for each wanted step, since it lists them all. So a sweep over very many steps takes larger pages.
constexpr std::chrono::microseconds kInventoryRestPerStep(50);
constexpr size_t kInventoriesOfALongSweep = 128;

}  // namespace driftwell
