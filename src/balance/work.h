// What things cost. Work is counted in the units of Piece::cost: nanoseconds of one fast core.
#pragma once

namespace driftwell::balance {

// From the phases of real steps, in which drifting, sorting and kicking took a quarter as long as the forces, and from
// 7 ns a byte sent and received on the test nodes. They need not be exact, since an error that stays the same from
// step to step ends up in the measured speeds.
inline constexpr double kGravityWork = 150;   // A particle's gravity, until it has been measured.
inline constexpr double kOwnerWork = 45;      // The rest of a particle's step.
inline constexpr double kBackupWork = 25;     // Receiving and storing a particle's step.
inline constexpr double kMigrantWork = 130;   // A departure or an arrival, and passing it on to the backup.
inline constexpr double kCopyWork = 70;       // Sending or receiving a particle for a new backup.
inline constexpr double kStepWork = 2e6;      // Taking part in a step at all.
inline constexpr double kThreadSpeed = 1e9;   // Work a second, until one has been measured.
inline constexpr double kNegligibleS = 2e-3;  // Nothing is moved to save less time than this.

// What the whole pool waits, although no server counts it as busy. From traces of 268 real machines: servers in the
// cores, with much migration, also wait longest for remote cells; and moving every particle once took 4 s.
inline constexpr double kMigrantWait = 80;  // On top of kMigrantWork, for a particle that migrates by itself.
inline constexpr double kMovedWork = 450;   // In all, for a departure or an arrival that a moved cut causes.

inline constexpr double kMemoryBytesOwned = 200;  // For each particle.
// More for one that has just come: packed, unpacked, and packed again for the backups. With all of 2 million
// particles arriving in every step, servers peaked at 1.0 to 1.1 GB.
inline constexpr double kMemoryBytesArrived = 300;
inline constexpr double kDiskBytesHeld = 800;  // Bases, logs and the steps still kept.

}  // namespace driftwell::balance
