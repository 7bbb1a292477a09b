// What would be left if every machine lost power at this moment.
#pragma once

#include <deque>
#include <set>

#include "tests/sim/host.h"
#include "tests/sim/runs.h"

namespace driftwell::sim {

using HostSet = std::set<ServerId>;

class Autopsy {
 public:
  // Leaves out the disks of the `ignored`, and those that were given up when their servers were removed.
  explicit Autopsy(const World& world, const HostSet& ignored = {});

  // On how many machines each slice of the step can be rebuilt, in its best version whose slices have the right bits.
  size_t copies(RunRecord& run, uint64_t step);
  size_t copies(const Physics& physics, RunId run, uint64_t step, const Tally& whole);
  // The servers that store one of the step's slices, which has particles.
  HostSet holders_of_a_slice(RunId run, Step step);
  // Adds to `found` servers whose journals hold the step's commit, until they suffice. A journal takes long to read.
  HostSet witnesses(RunId run, Step step, HostSet found, const std::function<bool(const HostSet&)>& suffice);

 private:
  struct Remains {
    Remains(const Host& of);

    const Host& host;
    MemoryDisk disk;
    Store store;
    // The running server has deleted these. Their bytes remain only until the files that they share can go.
    std::set<std::pair<Version, SliceId>> deleted;
  };

  size_t copies(const Physics& physics, const Version& version, const Tally& whole);

  std::deque<Remains> remains_;
};

}  // namespace driftwell::sim
