// Which slices are lent. A backup holds a slice already, so a loan costs little and can follow the speeds step by step.
#pragma once

#include "balance/draft.h"

namespace driftwell::balance {

// Lends all slices of the servers that may not own any.
void evacuate(Draft& draft);

enum class Trades {
  stalled,    // Only servers that have just turned very slow, or are over a limit, give slices away.
  urgent,     // So do those that would be very late.
  old_loans,  // Loans are passed on and returned, and no new ones are made.
  all,
};

// Lends slices, passes loans on and returns them, for as long as that shortens the expected step by more than it costs.
// A server that is over one of its limits lends whatever the cost.
void trade_slices(Draft& draft, Trades trades);

}  // namespace driftwell::balance
