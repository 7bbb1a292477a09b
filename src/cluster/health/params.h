// The tuned constants by which the pool judges its servers and links, with where each came from. Most are counted in
// suspicion timeouts, so that they all grow on a noisy network. journal/decisions/who-may-work.md has the figures.
#pragma once

#include <chrono>
#include <cstddef>

#include "env/runtime.h"

namespace driftwell::health {

using namespace std::chrono_literals;

// ---- The suspicion timeout: how long a silent server is waited for ----

// Among 64 virtual machines, one fell silent for over a second about twice a minute. Such hiccups come more often the
// more servers there are, so the timeout grows by Timing::suspicion for each so many servers.
constexpr size_t kServersPerTimeoutUnit = 300;
constexpr size_t kServersForFullTimeout = 250;  // It stops at 1.65 s, so that a hang costs under two steps and 2 s.
// A recovery costs about a step, so a silent server is also waited for that long, up to this many times
// Timing::suspicion. That is 1.5 s, which lets a pause of a second pass.
constexpr double kMostUnitsForAStep = 5.0 / 3;
// One false alarm in this time is tolerated. Each further one makes the timeout grow, and it takes as long to shrink
// back. So there are two in this time on a noisy network. Each costs about 1.5 s, which makes 0.7% of the time.
constexpr Duration kFalseAlarmEvery = 420s;
constexpr double kFalseAlarmBurst = 2;
constexpr double kTimeoutGrowth = 4.0 / 3;
// A suspected server that answers within this many timeouts was not worth a recovery.
constexpr int kFalseAlarmTimeouts = 2;

// ---- What a server reports, in suspicion timeouts ----

constexpr double kReportDelayAfter = 1.0 / 3;
constexpr double kReportEvery = 1.0 / 4;
// A peer that is silent for this long ends the epoch. A dead server is found by its neighbours in the relay tree, which
// watch it. Between others only a broken route is left to find, and a first contact can be slow.
constexpr int kWatchedSilence = 1;
constexpr int kUnwatchedSilence = 3;
constexpr int kFirstContactSilence = 6;
// See grace.h. A server sends and receives a packed particle for each of its own. With two million each, sound virtual
// machines were then silent for over 3.4 s, and the cuts had settled by the tenth step.
constexpr double kFirstBytesPerParticle = 66;
constexpr Duration kLongestFirstSilence = 15s;
constexpr uint64_t kStepsOfAStart = 20;
// See witnesses.h. An inquiry begins so many timeouts before a silence would be reported, and lasts for so many at
// least.
constexpr size_t kWitnesses = 8;
constexpr double kInquiryBeginsBefore = 0.6, kShortestInquiry = 0.5;
constexpr Duration kTestimonyLasts = 400ms;  // Two questions in a row.
// At most. Servers with a tenth of a core stood still for up to 1.8 s, and once for 2.6 s in a pool of 600.
constexpr double kGraceWithoutSlices = 0.75;
constexpr int kGraceWhileForming = 2;
// A server names the links that have stalled within this time, when it answers an election or asks to join.
constexpr int kTroubleRemembered = 2;

// ---- When a step is late ----

constexpr size_t kStepsForPace = 20;
constexpr size_t kMinStepsForPace = 3;
constexpr double kLateStep = 1.4;  // Times the usual step. Healthy steps on virtual machines varied by about a quarter.

// ---- Blame ----

// Evidence loses a factor e in this many timeouts. The stalls of a link that loses a tenth of its packets then add up,
// and the hiccups of a healthy server do not.
constexpr int kEvidenceLasts = 10;
// The same for delays while no step was late. Servers with part of a core cause them all the time, and they must not
// outweigh the evidence of a true fault.
constexpr int kHarmlessEvidenceLasts = 2;
// A server or lab is relieved once it has held up late steps for this many timeouts, or steps if those are longer.
// That is about what a recovery costs. Waiting longer would cost more than acting.
constexpr double kDelayWorthARecovery = 1.5;
// With less of the evidence against one party, the whole pool is overloaded, and relieving somebody would not help.
constexpr double kClearShare = 0.6;
// A lab is blamed only if at least this share of the evidence against it is not about its worst machine.
constexpr double kMinShareBeyondOneMachine = 0.25;
// Nobody is relieved on a guess, or for mere delays, if more than one part in so many would then be left out.
constexpr size_t kRelievedUpToOneIn = 3;
// Once whole slices have proved slow on every link, their delays are excused until none has been slow for this long.
constexpr Duration kSlowFillsRemembered = 7min;
// The lead must not be passed round and round an overloaded pool. From the third transfer in quick succession on, the
// new leader keeps it for this long, and twice as long after each further one.
constexpr Duration kMinTermAfterTransfers = 15s;
constexpr unsigned kFreeTransfers = 2;
constexpr Duration kQuickTransferWithin = 30s;

// ---- Work that makes no progress (health/progress_watch.h) ----

// In units of Timing::suspicion: how long a job may be blocked, or the disk may take for one operation. That is 7 s.
constexpr int kLongestWaitUnits = 8;
// Likewise, how long a job may take while its thread is at work. The longest of a full-size server take a few seconds.
constexpr int kLongestJobUnits = 128;
// A limit stays this many times above the recent delays that ended in time, up to twice its usual length.
constexpr int kMarginOverDelays = 8;
// A raised limit is kept for this many times the usual one.
constexpr int kRaisedLimitLasts = 16;
// In suspicion timeouts. The leader has a server give up much sooner, after one timeout, if the steps wait for that one
// alone. It allows itself longer, since an election costs more than a new epoch.
constexpr double kReportBlockEvery = 1.0 / 10;
constexpr int kLeaderBlockedTimeouts = 3;
// A job counts as spinning once it has computed for over a usual step, and for this many times as long as any recent
// job of its queue. A collapse makes jobs far longer, but over many steps.
constexpr int kMarginOverJobs = 4;
constexpr Duration kJobsRemembered = 1min;

// ---- Slow links (slow_links.h) ----

// A link is slow if its queue has been full for this share of the last few steps, or suspicion timeouts if those are
// longer. One that only has to send a step's records in a hurry stays well below that.
constexpr double kCongestedShare = 0.8;
constexpr int kCongestionRemembered = 2;
// From this share on a link is busy. Nobody is spared while many are, and a busy server that is relieved for its delays
// before it can be judged slow returns spared.
constexpr double kBusyShare = 0.4;
// Only work shows whether the link is still slow, and each try slows the pool for a few steps. So the time doubles.
constexpr Duration kFirstSpare = 1min;
constexpr Duration kLongestSpare = 32min;

// ---- Audits, in suspicion timeouts ----

// An auditor brings a dispute up again this often, and in each new epoch, until it is decided.
constexpr int kDisputeRepeatedTimeouts = 4;
// A third server has this long to decide, before another is asked. A hostile auditor thus cannot pick its own judge.
constexpr int kAppealTimeouts = 10;

// ---- Coming back ----

// From its second strike on, a party rests for 2^strikes times Timing::suspicion, up to this many.
constexpr int kLongestRestUnits = 32;
// Each new try may hold up the whole pool. So the rest is longer by its own length for each so many servers that the
// pool has for one of the party's.
constexpr size_t kServersPerRest = 12;
constexpr int kStrikesRememberedUnits = 128;
// A party on probation returns once its links have not stalled for this many timeouts.
constexpr int kProbationTimeouts = 3;
// One stalled link says as much about its other end, so it takes this many to prolong a probation.
constexpr size_t kStallsToFailProbation = 2;
constexpr Duration kLongestProbation = 10min;

static_assert(kReportDelayAfter < kWatchedSilence, "the leader should have all the evidence when an epoch must end");
// A peer is first asked for an acknowledgement after one timeout.
static_assert(kWatchedSilence + kGraceWithoutSlices < kUnwatchedSilence - 1,
              "a hung forwarder must be found before those whose packets it loses are blamed");
static_assert(kTroubleRemembered < kProbationTimeouts);

}  // namespace driftwell::health
