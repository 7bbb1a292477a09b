// The memory that one server's force passes use in turn.
#pragma once

#include <tbb/enumerable_thread_specific.h>

#include "gravity/tree/kd_tree.h"
#include "gravity/tree/key_runs.h"
#include "gravity/walk/walk.h"

namespace driftwell::fmm {

struct Workspace {
  struct PerThread {
    explicit PerThread(Arena* arena) : tree(*arena) {}

    TreeMemory tree;
    BucketParticles bucket;
    KdMemory kd;
    WalkMemory walk;
  };

  // Frees the last pass's tree.
  void reset() {
    arena.reset();
    for (PerThread& thread : threads) thread.tree = TreeMemory(arena);
  }

  WalkObserver* observer = nullptr;  // For proofs.
  Arena arena;
  SortMemory sort;
  tbb::enumerable_thread_specific<PerThread> threads{&arena};
};

}  // namespace driftwell::fmm
