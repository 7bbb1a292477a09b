// The points at which a test program can alter a force pass, for instance to act like faulty hardware.
// The product has no hooks. A test program gets them by defining `make_pass_hooks` itself, as
// tests/support/pass_faults.cpp does: the linker then leaves out the product's definition.
#pragma once

#include <memory>

#include "gravity/exchange/top_tree.h"
#include "gravity/force_pass.h"
#include "gravity/walk/walk.h"

namespace driftwell::fmm {

// In the decomposition of an outside walk's pass, this owns the outside walk's range. No server has this ID.
constexpr ServerId kOutsideWalk = 0;

// Each pass calls these in this order. A server without particles leaves out the two in the middle.
class PassHooks {
 public:
  virtual ~PassHooks() = default;

  virtual void on_begin(const Decomposition& decomposition, std::span<const OwnedRange> owned) = 0;
  virtual void on_top_tree(const TopTree& top) = 0;
  // Stands in for fmm::run_job if the job's target lies in a branch node. Several threads call it at once.
  virtual JobResult run_job(const Walk& walk, const Job& job, uint32_t branch_node, WalkMemory& memory) const = 0;
  virtual void on_finished(std::span<Force> forces) = 0;
};

// Is called once for each Gravity.
std::unique_ptr<PassHooks> make_pass_hooks();

}  // namespace driftwell::fmm
