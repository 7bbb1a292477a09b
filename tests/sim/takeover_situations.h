// Staged situations (staging.h) in which servers are dropped from a running epoch, and a cold start without a few.
#pragma once

#include "tests/sim/staging.h"

namespace driftwell::sim {

// Each follower in turn crashes, loses power or is paused, after any of its messages. It returns after any message of
// the others, or long afterwards. None of this may end the epoch, unless a finished step is not stored yet.
void take_over_in_turn(const Actors& actors);

// The same beside a side run, which must go on too. The active run may be paused.
void take_over_beside_a_side_run(const Actors& actors);

// After any message of a takeover, a second server fails: an heir, a relay, a new backup or the leader.
void fail_during_takeovers(const Actors& actors);

// Guests get SIGTERM, several at once, and exit when they are dismissed or their time is up. Some own slices, some back
// them up and some relay. That must end no epoch, although steps take about this long.
void let_guests_leave_at_any_time(const Actors& actors, Duration step);

// Twenty members lose power. The pool must wait while two stay away, and go on by itself while one does, although as
// many of the others are on old disks as rule 8 of quorum.h allows.
void cut_power_for_good(const Actors& actors);

}  // namespace driftwell::sim
