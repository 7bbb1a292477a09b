// Has a task done on some slices of committed steps, wherever they are, and gathers the results.
//
// The task goes to one holder of each slice through a tree reduction that starts at this server, so no server merges
// the answers of all queries. The parts of a holder that fails go to another. A scan succeeds only if every part has
// been scanned in the very version that its map names, and each is in the result exactly once.
//
// A small scan for particles takes the answers as they come, and ends as soon as it has all that it needs. If a few
// holders are late, it hedges: it asks for their parts elsewhere too, and the first answer for each part counts.
#pragma once

#include "query/engine/locator.h"

namespace driftwell {

struct ScanRequest {
  StepMaps maps;
  pb::QueryTask task;           // Its versions are set from the maps.
  std::vector<pb::Part> parts;  // Each names a slice of one of the maps.
};

// The slices that may hold any of the selected particles.
std::vector<pb::Part> parts_touched(const StepMaps& maps, const pb::Selection& selection);

// Used on the loop. It keeps the references until it ends. `view` is always the newest.
net::Handle start_scan(net::Endpoint& net, Locator& locator, const ViewPtr& view, ScanRequest request,
                       QueryCallback<pb::PartialResult> done);

}  // namespace driftwell
