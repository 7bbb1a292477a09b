// Staged situations (staging.h) for servers that are only lent, and for those that only restart.
#pragma once

#include "tests/sim/staging.h"

namespace driftwell::sim {

// So many guests come in waves, and then leave, crash or lose their power, never to return. The permanent members alone
// must have every step that is shown, no step may be recomputed, and the cluster configuration must not grow.
void let_guests_come_and_go(const Actors& actors, size_t count);

// Guests come and go while faults strike the permanent members.
void receive_guests_in_a_storm(const Actors& actors);

// Ten guests and two of five members are cut off from the other three, which alone must go on. Then all the members
// restart, and must not wait for the guests.
void outnumber_the_members(const Actors& actors);

// Each member in turn stops or crashes, and is back after some seconds. No kept step may be copied. Then one stays
// away, and its copies must be replaced although the others go on restarting.
void restart_in_turn(const Actors& actors);
// A few guests join a pool whose run advances, and some members restart. The guests then go without a word. This may
// return before the pool has dropped them, or just as the first server learns of that.
void let_guests_visit(World& world, Referee& referee);

}  // namespace driftwell::sim
