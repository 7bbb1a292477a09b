// Balances without seats: a late server hands the end of a stretch to the nearest early one, and no other cut moves.
#pragma once

#include "balance/draft.h"

namespace driftwell::balance {

void hand_off(Draft& draft);

}  // namespace driftwell::balance
