// The tuned constants of hedged walks (journal/hedged-walks.md). None of them changes a result. Costs are in the units
// of ForcePass::profile.
#pragma once

#include <cstdint>

#include "env/runtime.h"

namespace driftwell {

// For each particle: its walk, until one has been measured,
constexpr double kUsualCostOfAParticle = 190;
// its kick, its drift and its part of the tree,
constexpr double kCostBetweenWalks = 70;
// all that a helper does besides the walk,
constexpr double kCostOfHosting = 200;
// and what an owner pays for help, mostly in bytes.
constexpr double kCostOfDelegating = 55;
// The helper is also sent each of the slice's arrivals whole. Unpriced, that came to 30 MB after a moved cut.
constexpr double kCostOfSendingAnArrival = 500;
// To select, code and carry a byte of cells, at either end.
constexpr double kCostOfACellByte = 8;

// A server's pace is that of about this share of its walk,
constexpr double kShareOfWalkRemembered = 0.4;
// and no single turn wipes out more than the rest of this.
constexpr double kLeastPaceKept = 0.5;
constexpr double kWeightOfTheLastWalk = 0.3;

// A smaller walk takes under 20 ms of one core, and no message is spent on it.
constexpr double kLeastCostWorthHedging = 2e7;
// A backup makes its first offer once it has done this share of its own walk.
constexpr double kShareWalkedBeforeOffers = 0.3;
// An owner is late if it would end after most of its backups by the first share of their step. It then asks for help
// until it is within the second. With only the second, most requests were needless (journal/who-is-last.md).
constexpr double kLateness = 1.15;
constexpr double kBearableLateness = 0.75;
// A helper may become later than most by this share of what its owner is. So it is not the last itself if it slows a
// little. It gives its hedged walk up if it would pass that limit by this share of its step.
constexpr double kShareOfLatenessPassedOn = 0.4;
constexpr double kLatenessOfAHelper = 0.25;
// The request with its result, and one or two rounds of requests for cells.
constexpr double kRoundTripsOfAHedgedWalk = 2.5;
// Those requests also wait for the jobs of the servers that answer them, for about this share of a step.
constexpr double kShareOfStepThatHedgedWalksWait = 0.1;

constexpr uint64_t kPassesBetweenPings = 8;
// A ping can wait behind other messages, so a round trip is believed to grow by at most this factor at a time.
constexpr double kGrowthOfARoundTrip = 1.5;

// A scrambled run hedges in one step of so many, and its owners wait at most this long for their helpers.
constexpr uint64_t kStepsBetweenRandomHedges = 3;
constexpr Duration kLongestRandomWait = std::chrono::milliseconds(700);

enum class Hedging {
  when_late,
  at_random,  // For scrambled runs, which test that no choice of who computes what changes a bit.
};

}  // namespace driftwell
