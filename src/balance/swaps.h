// Moves of whole slices. A backup holds a slice's particles already, so it can become the owner at no cost.
#pragma once

#include "balance/draft.h"

namespace driftwell::balance {

// Hands to their backups the slices of servers that may not own any.
void evacuate(Draft& draft);

// Hands slices to backups that would finish sooner, but only in an emergency: from servers that have just turned
// slow, or that stand in for others. Every such slice is one more stretch, with peers of its own.
void relieve(Draft& draft);

// Hands slices to the backups in whose seats they lie, where those have time for them.
void return_home(Draft& draft);

// Makes a server that has time to spare an extra backup of slices in its seat, so that `return_home` can hand them
// over a step later. That sends each particle once and in the background, where moving a cut sends it twice while the
// step waits. Their cells lose their `home`, so that cuts leave them alone. No swap may follow in the same draft.
void name_heirs(Draft& draft);

}  // namespace driftwell::balance
