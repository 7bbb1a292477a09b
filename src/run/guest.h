// One leapfrog step of another server's slice, on a private copy (helper.h). Used on Queue::compute alone.
#pragma once

#include <memory>
#include <optional>

#include "dynamics/leapfrog.h"
#include "run/inbox.h"
#include "store/store.h"

namespace driftwell {

struct GuestTurn {
  ForcePass::Output output;
  std::optional<pb::WalkResult> result;  // In the last turn. It has no kicks if the guest was given up.
  Bytes audit_sample;
  bool has_failed = false;
};

class Guest {
 public:
  struct Audit {
    double share = 0;
    uint64_t seed = 0;
  };

  // `slice` is at the step before. Both methods throw Error.
  Guest(const Physics& physics, Gravity& gravity, const Decomposition& decomposition, size_t range, SliceState slice,
        const pb::WalkRequest& request);
  Guest(const Guest&) = delete;

  GuestTurn advance(CellMessages replies, const Audit& audit);

 private:
  SliceStepper stepper_;
  std::unique_ptr<ForcePass> pass_;
};

}  // namespace driftwell
