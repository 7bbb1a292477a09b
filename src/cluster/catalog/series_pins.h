// A series pins and replays steps in its owner's name, so that the token's limits count them. But neither may renew or
// release the other's pins, so those of a series have this in place of a run in pb::Hold::through.
#pragma once

#include "base/ids.h"

namespace driftwell {

constexpr RunId kThroughSeries = UINT64_MAX;

}  // namespace driftwell
