// The people who use the pool: they submit the run, pause it, pin steps, and add, drain and remove servers. Like real
// ones they talk to any server, and repeat what must get done.
#pragma once

#include "tests/sim/referee.h"

namespace driftwell::sim {

class Operator {
 public:
  Operator(World& world, Referee& referee);

  // Writes the first disks, starts the servers, and sees to it that the run is submitted.
  void found_pool();
  // One command, or one new server.
  void meddle();
  // Whether the pool has done all that was asked of it, and the run should be advancing. Asks again where it has not.
  bool satisfied();
  // Each note that the pool confirmed must be in this cluster configuration.
  void check_notes(const pb::ClusterConfig& config) const;
  bool has_notes(const pb::ClusterConfig& config) const;

 private:
  std::vector<SliceRecord> slices_of(const Job& job);
  void ask(
      const pb::Command& command, Task on_done = [] {});
  void insist_on_run();
  void replace_run();
  void insist_on_sequel();
  void upload_sequel();
  void pin();
  void leave_note();
  void set_state(pb::Run::State state);
  void remove(Host& host);
  void retire_removed();
  void ask_removal(const Host& host);

  World& world_;
  Chance& chance_;
  Referee& referee_;
  Host* removed_ = nullptr;
  bool replacing_ = false;
  std::vector<SliceRecord> to_upload_;
  uint64_t notes_left_ = 0;
  std::set<std::string> confirmed_notes_;
};

}  // namespace driftwell::sim
