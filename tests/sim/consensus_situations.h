// Staged situations (staging.h) for the rules of the consensus that storms almost never put to the test. Each needs
// five members in five labs. src/cluster/consensus/quorum.h numbers the rules.
#pragma once

#include "tests/sim/staging.h"

namespace driftwell::sim {

// Rule 1. A server's journal is slow during an election, and it loses power as soon as a leader has counted its
// promise. The promise must be on its disk.
void cut_power_after_a_promise(const Actors& actors);

// Rule 4. Two of five members are being removed at once, and the network splits in the middle of one of the two
// appends. One side is a majority before the change, and the other after it. They must not both commit.
void split_during_a_change(const Actors& actors);

// Rule 5. Three servers join three members at once, and the leader dies just as they are listed. It needs three spare
// servers in place of five members. No other server has restarted, so the five must go on.
void crash_during_a_wave_of_joins(const Actors& actors);

// Amid faults, eight servers with plain invitations ask to join three members in three labs. Five are of the first lab.
// No lab may ever have half of the votes, and in the end all must be members but the two that this rule keeps out.
void join_with_plain_invitations(const Actors& actors);

// A server's first plan and append of an epoch come so late that it has stood for election, and has learned the
// append's configuration from the answers. It must still take the append.
void overtake_an_append(const Actors& actors);

}  // namespace driftwell::sim
