// For the program driftwell_with_faults. With DRIFTWELL_FIXED_SPEEDS=1 a server tells the balancer a speed that does
// not depend on how crowded the machine is: it has a whole core, and is twice as fast if its ID is odd. The linker
// sends the product's calls here (--wrap, in CMakeLists.txt).
#include <cstdlib>

#include "balance/params.h"
#include "cluster/health/own_speed.h"
#include "run/plan_wire.h"

namespace driftwell {

pb::ServerLoad real_to_wire(const ServerLoad& load) asm("__real_" TO_WIRE);
pb::ServerLoad wrapped_to_wire(const ServerLoad& load) asm("__wrap_" TO_WIRE);
void real_describe(const OwnSpeed* speed, pb::NodeStatus& status) asm("__real_" DESCRIBE);
void wrapped_describe(const OwnSpeed* speed, pb::NodeStatus& status) asm("__wrap_" DESCRIBE);

namespace {

constexpr double kCostPerSecond = 1e8;

bool are_speeds_fixed() { return std::getenv("DRIFTWELL_FIXED_SPEEDS") != nullptr; }

}  // namespace

pb::ServerLoad wrapped_to_wire(const ServerLoad& load) {
  pb::ServerLoad wire = real_to_wire(load);
  if (!are_speeds_fixed()) return wire;
  double cost = balance::kStepWork;
  for (const SliceLoad& slice : load.slices) {
    for (const Piece& piece : slice.profile) cost += piece.cost;
  }
  wire.set_busy_s(cost / kCostPerSecond / (1 + load.id % 2));
  wire.set_cpu_s(wire.busy_s());
  return wire;
}

void wrapped_describe(const OwnSpeed* speed, pb::NodeStatus& status) {
  real_describe(speed, status);
  if (!are_speeds_fixed()) return;
  status.set_cpu_share(1);
  status.clear_force_speed();
}

}  // namespace driftwell
