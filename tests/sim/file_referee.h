// Checks the promises about scheduled snapshots and digests, by reading the servers' folders.
#pragma once

#include "tests/sim/referee.h"

namespace driftwell::sim {

// Each says in words what the members that stay still lack, or nothing.

// The files of every scheduled step must add up to that step, and each must be in two labs, or on two machines if there
// is one lab. That holds for a run that has gone too, unless a disk was damaged.
std::string lack_of_snapshots(World& world, Referee& referee);
// Each member must have the digest of every step. A wrong one is a violation at once.
std::string lack_of_digests(World& world, Referee& referee);

// Holds the status and the alerts to what the disks have, for runs in every state, while servers lose their files.
class CountReferee {
 public:
  // Notes the snapshots that have their copies now. All runs must be at rest, and all servers up.
  CountReferee(World& world, Referee& referee);

  // Once a server shows that the emptied ones are back, its status must count all that they have lost, or say that it
  // has not checked. `lack_of_rows` is what the series lack now.
  void check_status(const HostSet& emptied, const std::string& lack_of_rows);
  // Each snapshot must get its copies back, or else be one that nobody can write again, and be counted and reported.
  std::string unmended();

 private:
  struct Snapshot {
    RunRecord* run;
    uint64_t step;
  };
  // Of each of `snapshots_`.
  std::vector<size_t> count_copies() const;

  World& world_;
  Referee& referee_;
  std::vector<Snapshot> snapshots_;
  const uint64_t epoch_;  // The last in which every server had its files.
};

}  // namespace driftwell::sim
