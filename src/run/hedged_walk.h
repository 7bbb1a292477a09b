// One leapfrog step of another server's slice, on a private copy (helper.h). Used on Queue::compute alone.
#pragma once

#include <memory>
#include <optional>

#include "dynamics/leapfrog.h"
#include "run/inbox.h"
#include "store/store.h"

namespace driftwell {

struct HedgedWalkTurn {
  ForcePass::Output output;
  std::optional<pb::WalkResult> result;  // In the last turn. It has no kicks if the hedged walk was given up.
  Bytes audit_sample;
  bool has_failed = false;
};

class HedgedWalk {
 public:
  struct Audit {
    double share = 0;
    uint64_t seed = 0;
  };

  // `slice` is at the step before. Both methods throw Error.
  HedgedWalk(const Physics& physics, Gravity& gravity, const Decomposition& decomposition, size_t range,
             SliceState slice, const pb::WalkRequest& request);
  HedgedWalk(const HedgedWalk&) = delete;

  HedgedWalkTurn advance(CellMessages replies, const Audit& audit);

 private:
  SliceStepper stepper_;
  std::unique_ptr<ForcePass> pass_;
};

}  // namespace driftwell
