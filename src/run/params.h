// The tuned constants of a step. None of them changes a result.
#pragma once

#include <cstddef>
#include <cstdint>

#include "env/runtime.h"

namespace driftwell {

// Stepping runs at most this far ahead of what is committed. A commit trails its step by about half a step, and the
// next plan goes out a step early, so this leaves two steps of slack for new bases and slow disks.
constexpr uint64_t kRunAheadSteps = 4;

// A slice's particles are expected to move at most this many times as far as its fastest one would at its present
// speed. The excess allows for the kick that comes first (journal/decisions/a-step-without-a-root.md).
constexpr double kReachMargin = 1.25;

// A range is expected to keep at least this share of its particles from one leapfrog step to the next. It matters only
// for stretches of the curve with under 8,192 particles.
constexpr double kMinShareKept = 0.5;

// A batch of migrants goes without asking the receiver if it is at most this many times the batch of the step before,
// or if such batches from all servers would together be at most this many times the sender's own particles.
constexpr uint64_t kUnaskedMigrantsFactor = 2;

// A server that waits for migrants begins its tree once at most this share of its senders, or one, have yet to write.
// Sooner, it would build many buckets twice (journal/decisions/building-before-the-migrants.md).
constexpr double kShareOfSendersNotAwaited = 0.25;
// The tree of fewer particles takes under 5 ms.
constexpr uint64_t kLeastCountToBuildEarly = 100'000;

// Migrants sent and received. This much keeps one core busy for about half a second, with the records that follow.
constexpr size_t kBytesOfALargeMove = 24 << 20;

// A server is early in a step once it has waited for this share of the time that its last step kept it busy. The last
// server waits too, for the two hops of the summaries, but on one core that is under a tenth
// (journal/decisions/when-to-send-records.md).
constexpr double kWaitOfAnEarlyServer = 0.15;
// A server that has waited for a whole step and this much more sends its records, whether their holders are early or
// not.
constexpr Duration kLongestWaitForAHolder = std::chrono::milliseconds(50);

// The balancer is told of a server's waits for cells as if they were work, up to this share of its busy time. In a
// galaxy's core they are 0.2 in every step. Longer ones come from a slow peer (journal/trials/what-faults-cost.md).
constexpr double kMaxWaitInALoad = 0.25;

// A server is late if it takes this many times as long as the mean one. About a fifth of a day's servers do. Even
// without queries, the last of 24 takes 1.5 times as long, and that of 320 2.7 (journal/decisions/the-last-server.md).
constexpr double kLateOverTheMean = 1.25;
// A walk begins by joining the top of the tree and reading its peers' cells.
constexpr double kShareOfAWalkWithoutCost = 0.1;

// A server that is never idle still draws a sample for an audit after this many force passes, and a larger one.
constexpr uint32_t kMaxPassesWithoutAudit = 4;

// Hot slices (journal/decisions/hot-slices.md). Even a busy server advances them once they are this far behind.
constexpr uint64_t kMaxLagOfHotSlices = 8;
// One job applies changes to about this many particles, in 3 ms of one core. The step may have to wait for it.
constexpr uint64_t kParticlesOfAWarmingJob = 200'000;
// The columns take 65 and the last kicks 6, and the columns have spare capacity.
constexpr uint64_t kHotBytesPerParticle = 80;
// Hot slices always leave memory for as many arrivals as this share of the owned particles.
constexpr double kShareOfArrivalsReserved = 0.5;
// A slice becomes hot only while all take at most this share of their room. The rest is for their records, and keeps a
// slice from being dropped and read in turn.
constexpr double kShareOfRoomToAdmit = 0.7;

// A slice can undo this many leapfrog steps in memory. That covers every uncommitted step of a run without substeps.
// Otherwise a new epoch may have to read the slice from the disk.
constexpr size_t kMaxUndoDepth = 8;
static_assert(kMaxUndoDepth > kRunAheadSteps);

// Bytes a particle. A whole slice takes about 33, and hardly ever less than the first or more than the second of these.
// Between them, the changes of a step's substeps are compared with the packed slice.
constexpr size_t kMinPackedBytes = 18;
constexpr size_t kMaxPackedBytes = 54;
// With this many substeps, even kicks of 1.2 bytes outgrow the packed slice. Such a run stores no changes, and so its
// bases need no last kicks.
constexpr uint32_t kSubstepsStoredWhole = 24;

// A correct peer is at most `kRunAheadSteps` ahead, and two rounds in each step. This bounds what a faulty one can make
// a server keep.
constexpr size_t kMaxOpenRounds = 256;
static_assert(kMaxOpenRounds > 2 * (kRunAheadSteps + 1));

}  // namespace driftwell
