// The flags of `driftwell evolve`.
#pragma once

#include <tbb/info.h>

#include "cli/box_options.h"
#include "cli/physics_options.h"

namespace driftwell {

struct EvolveOptions {
  PhysicsOptions physics;
  BoxOptions box;
  std::optional<uint64_t> steps;
  std::optional<double> end_time;
  uint64_t snapshot_every = 0;
  std::string out;
  uint64_t particles_per_file = 0;
  int threads = tbb::info::default_concurrency();
  bool forces = false;
  bool json = false;

  bool writes() const { return out != "/dev/null"; }
};

}  // namespace driftwell
