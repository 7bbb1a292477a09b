// What things cost. Work is counted in the units of Piece::cost: nanoseconds of one fast core.
#pragma once

namespace driftwell::balance {

// These follow the design study's figures for 2M particles: 0.1 s to drift, kick and log them, as much again to follow
// them, and 7 ns a byte sent and received, at about 30 bytes a particle. They need not be exact, since an error that
// stays the same from step to step ends up in the measured speeds.
inline constexpr double kGravityWork = 200;   // A particle's gravity, until it has been measured.
inline constexpr double kOwnerWork = 100;     // A particle's step, apart from its gravity.
inline constexpr double kFollowerWork = 50;   // Receiving and storing a particle's step.
inline constexpr double kMigrantWork = 200;   // A departure or an arrival, and passing it on to the follower.
inline constexpr double kCopyWork = 100;      // Sending or receiving a particle for a new follower.
inline constexpr double kStepWork = 2e6;      // Taking part in a step at all.
inline constexpr double kThreadSpeed = 1e9;   // Work a second, until one has been measured.
inline constexpr double kNegligibleS = 2e-3;  // Nothing is moved to save less time than this.

inline constexpr double kMemoryBytesOwned = 200;  // For each particle.
inline constexpr double kDiskBytesHeld = 800;     // Bases, logs and the steps still kept.

}  // namespace driftwell::balance
