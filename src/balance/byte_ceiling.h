// A server's bytes grow with its particles, but its link is no faster because its cores are, or because its region is
// cheap. So in a large pool none owns much more than the faster servers do (journal/decisions/the-busiest-server.md).
#pragma once

#include "balance/draft.h"

namespace driftwell::balance {

// The most particles for any one server. The draft must have its bins.
double byte_ceiling(const Draft& draft);

}  // namespace driftwell::balance
