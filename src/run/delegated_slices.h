// The owned slices that other servers walk in the present force pass (hedger.h). Used on Queue::compute alone.
//
// The owner answers for all kicks in its records. So it also walks one bucket of each such slice, which the helper
// cannot foresee, and compares the kicks. If they differ, it walks the slice itself, and asks that helper no more.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "dynamics/leapfrog.h"
#include "proto/step.pb.h"

namespace driftwell {

struct Delegation {
  ServerId helper = 0;
  pb::WalkRequest request;
};

class DelegatedSlices {
 public:
  struct Result {
    SliceStepper::GivenKicks kicks;
    Diagnostics diagnostics;
  };
  struct Slice {
    SliceId id = 0;
    const SliceStepper* stepper = nullptr;
    ServerId helper = 0;
    std::optional<Result> result;
  };

  // The slices are those of the pass, in its order. They and the pass must last for as long as the methods below are
  // called.
  void begin(ForcePass& pass, std::vector<Slice> slices);

  // While walking: completes the requests. One that is left without a brief must not be sent.
  void delegate(std::vector<Delegation>& delegations, uint64_t seed);
  // While walking: takes the answers to those requests, and returns the slices whose kicks have come.
  std::vector<SliceId> settle(std::vector<pb::WalkResult> results);
  // As soon as the pass is finished. Returns whether a result was wrong, in which case the pass walks on.
  bool refute();

  // For the i-th slice, if its kicks have come from a helper. Several threads may call it for different slices.
  std::optional<Result> take_result(size_t i);

 private:
  size_t place_of(SliceId slice) const;

  ForcePass* pass_ = nullptr;
  std::vector<Slice> slices_;
  std::set<ServerId> refuted_;  // Since this process started.
};

}  // namespace driftwell
