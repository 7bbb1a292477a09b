// Everything that goes wrong. Each fault ends by itself after a while, and faults overlap freely.
#pragma once

#include "tests/sim/referee.h"

namespace driftwell::sim {

class Faults {
 public:
  Faults(World& world, Referee& referee);

  // One fault, of the kinds that this seed allows.
  void strike();
  // Ends every fault, and starts every server that is wanted.
  void heal();
  // Takes one server or one lab away for good, if the rest are bound to go on without it. Returns who is gone.
  HostSet amputate(const RunRecord& run);
  // Empties the disks of two servers at once, if every run can go on after that. Old steps then often lose a slice.
  bool empty_two_disks();
  // Leaves most of the disks with no room but their reserve, until `free_disks`. Returns their servers.
  std::vector<Host*> fill_most_disks();
  void free_disks();

  // These strike chosen servers, for staged situations.
  void give_empty_disks(const std::vector<Host*>& group);
  // Does nothing, and returns false, if that is more damage than the promises cover.
  bool empty_disks_if_covered(const std::vector<Host*>& group);
  // The server never comes back, and neither does its disk.
  void destroy(Host& host);
  void fill_all_disks_to(double share);
  // One of its snapshots, digests or series. The scenario must have `file_faults`.
  void rot_a_file(Host& host);
  void isolate(Host& host);
  // Backs up every machine, and returns the number of that backup.
  size_t back_up();
  // Cuts the host's power, and puts its old disk back. A whole machine brings its old credentials too.
  void restore(Host& host, size_t backup, bool whole_machine);

 private:
  using Group = std::vector<Host*>;
  struct Kind {
    const char* name;
    bool (Faults::*strike)();  // Returns whether it could.
  };

  struct Backup {
    MemoryDisk disk;
    FolderContents files;
    Host::Notes notes;
  };

  bool crash();
  bool cut_power();
  bool cut_power_inside_a_job();
  bool pause();
  bool slow_down();
  bool kill_voter();
  bool partition();
  bool cut_one_way();
  bool flap_link();
  bool squall();
  bool fill_disk();
  bool crowd_disks();
  bool shrink_disks();
  bool corrupt_disk();
  bool empty_disks();
  bool old_disks();
  bool destroy_both_holders();
  bool outage();
  bool ambush();
  void waylay_heirs();
  void strike_heir(Host& host);

  Group wanted() const;
  Host& victim();
  Group lab_of(const Host& host) const;
  Group victims();
  Fabric::Cut cut_off(const Group& group) const;
  void cut_both_ways(const Fabric::Cut& cut, Duration length);
  Group victims_in_any_labs();
  bool is_covered(const Group& group, bool whole_machines);
  bool damage(const Group& group, bool in_secret, bool whole_machines = false);
  bool replace_disks(const Group& group, bool with_old);
  Duration spell() { return chance_.skewed(20ms, 10s); }
  // Runs `task` later, unless everything has been healed by then.
  void later(Duration delay, Task task);
  void restart_later(Host& host);

  World& world_;
  Chance& chance_;
  Referee& referee_;
  std::vector<Kind> kinds_;
  std::map<ServerId, std::vector<Backup>> backups_;
  bool has_restored_machines_ = false;
  HostSet due_for_restart_;
  bool waylays_heirs_ = false;
  bool healed_ = false;
};

}  // namespace driftwell::sim
