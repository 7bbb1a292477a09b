// The memory that one server's force passes use in turn.
#pragma once

#include <tbb/enumerable_thread_specific.h>

#include <map>
#include <memory>

#include "gravity/exchange/cell_selector.h"
#include "gravity/tree/kd_tree.h"
#include "gravity/tree/key_runs.h"
#include "gravity/walk/walk.h"

namespace driftwell::fmm {

class PassHooks;

struct Workspace {
  struct PerThread {
    explicit PerThread(Arena* arena) : tree(*arena) {}

    TreeMemory tree;
    BucketParticles bucket;
    KdMemory kd;
    WalkMemory walk;
  };

  // Holds one of the two arenas for the tree of one pass. Until the next lease, all threads build in that arena.
  class Lease {
   public:
    explicit Lease(Workspace& workspace) : in_use_(workspace.in_use[workspace.current = workspace.in_use[0] ? 1 : 0]) {
      DW_CHECK(!in_use_);
      in_use_ = true;
      Arena& arena = workspace.arenas[workspace.current];
      arena.reset();
      for (PerThread& thread : workspace.threads) thread.tree = TreeMemory(arena);
    }
    Lease(const Lease&) = delete;
    ~Lease() { in_use_ = false; }

   private:
    bool& in_use_;
  };

  WalkObserver* observer = nullptr;  // For proofs.
  PassHooks* hooks = nullptr;
  const std::atomic<bool>* has_mail = nullptr;
  // A finished pass keeps its tree while the next one is built, as a slower server may still ask for its cells.
  std::array<Arena, 2> arenas;
  std::array<Buffer, 2> lost_masses;  // One beside each arena.
  std::array<bool, 2> in_use{};
  size_t current = 0;
  SortMemory sort;
  double cost_of_direct_sums = 0;  // Since the newest pass began, from either tree.
  // Hints for the next pass's early requests. Nothing below the branch nodes of that tree may be read.
  std::shared_ptr<const TopTree> last_top;
  std::vector<Target> last_lanes;
  std::map<Prefix, Target> refined_buckets;  // Each with its leaf that walked the whole tree most finely.
  tbb::enumerable_thread_specific<PerThread> threads{[this] { return PerThread(&arenas[current]); }};
};

}  // namespace driftwell::fmm
