// What would be left if every machine lost power at this moment.
#pragma once

#include <deque>
#include <set>

#include "tests/sim/host.h"

namespace driftwell::sim {

using HostSet = std::set<ServerId>;

class Autopsy {
 public:
  // Leaves out the disks of the `ignored`.
  Autopsy(const World& world, const Job& job, const HostSet& ignored = {});

  // On how many machines each slice of the step can be rebuilt, in its best version whose slices add up to `whole`.
  size_t copies(Step step, const Tally& whole);
  // The servers whose journals hold the step's commit.
  HostSet witnesses(Step step);

 private:
  struct Remains {
    Remains(const Host& of) : host(of), disk(of.disk.durable()), store(disk, {.read_only = true}) {}

    const Host& host;
    MemoryDisk disk;
    Store store;
  };

  size_t copies(const Version& version, const Tally& whole);

  const Job& job_;
  std::deque<Remains> remains_;
};

}  // namespace driftwell::sim
