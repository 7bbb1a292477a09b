// A server that owned a whole hot region would swing between idle and swamped as the region moved. So hot bins belong
// to no domain, and are dealt out to whoever has time. That is cheap, because they are few particles for their work.
#pragma once

#include "balance/draft.h"

namespace driftwell::balance {

// Takes hot bins from servers that would finish late, and assigns them to those that would finish early.
void deal_hot_bins(Draft& draft);

}  // namespace driftwell::balance
