// A hostile member attacks a pool and is then revoked. From then on the pool must be whole again, with no restart:
// every honest server works, the run advances, every digest is the true one, and every kept step is on two machines.
//
// The operator may give only `revoke` and `pardon`, which docs/operating/attacks.md lists for the time after an attack.
#pragma once

#include "tests/sim/referee.h"

namespace driftwell::sim {

class Attack {
 public:
  // The scenario's last member is the hostile one.
  Attack(World& world, Referee& referee);

  // Throws Violation. `only` is for HostileMember.
  void run(const std::string& only);

 private:
  void revoke();
  void clean_up();
  void command(const pb::Command& command);
  void await(const std::string& what, const std::function<std::string()>& lacking);

  // Each of these says in words what is still wrong, or nothing.
  std::string servers_behind(uint64_t end);
  std::string servers_left_out();
  std::string steps_not_kept();
  std::string latest_not_answered();
  void check_digests();

  World& world_;
  Referee& referee_;
  RunRecord& run_;
  Host& hostile_;
  std::vector<Host*> honest_;
};

}  // namespace driftwell::sim
