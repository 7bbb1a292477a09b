// When the pool recomputes a step and gets another digest than its commit has, either the commit is false or a server
// computes wrongly now. The operator's machine can decide that, by computing the same steps alone.
#pragma once

#include "cli/admin/remote_pool.h"

namespace driftwell {

struct SecondOpinion {
  enum class Verdict {
    commits_are_true,
    commits_are_false,  // This machine has got the very digest that the pool's recomputation gave.
    undecided,          // The run is too large for the memory or the time, or all three digests differ.
  };
  Verdict verdict = Verdict::undecided;
  Step last_true;  // Of the commits that were compared.
};

// Throws InputError unless this machine can take steps with that many particles.
void require_memory_to_compute(uint64_t count);

// Computes the steps after `from`, which can be read, up to `newest`. It begins no step once `patience` has passed.
SecondOpinion recompute_here(RemotePool& pool, const pb::ClusterConfig& config, const pb::Run& run, Step from,
                             Step newest, std::chrono::seconds patience);

}  // namespace driftwell
