// Forces for more particles than fit in memory, with the same bits as in a step. The particles are cut into batches,
// and each batch plays one server of a pool. Only one is in memory at a time: when its turn comes it repeats its pass
// from the messages that it has had so far, which costs a few force passes in all.
#pragma once

#include <functional>
#include <span>

#include "gravity/force_pass.h"
#include "store/spill.h"

namespace driftwell {

class SpilledForces {
 public:
  using Sink = std::function<void(const Particles&, std::span<const Force>)>;

  // `count` particles will be added, and about `batch` of them may be in memory.
  SpilledForces(const Physics& physics, Disk& scratch, uint64_t count, size_t batch);

  void add(const Particles& chunk);
  // Gives every particle once, in another order. Returns how many of the forces may miss the accuracy.
  uint64_t finish(const Sink& sink);

 private:
  Physics physics_;
  Disk& scratch_;
  size_t batches_;
  size_t sample_stride_;
  uint64_t added_ = 0;
  std::vector<Key> sample_;
  std::unique_ptr<SpillFile> unsorted_;
  std::vector<SpillFile::Place> chunks_;
};

}  // namespace driftwell
