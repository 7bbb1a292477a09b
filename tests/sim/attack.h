// A hostile member attacks a pool and is then revoked. From then on the pool must be whole again, with no restart:
// every honest server works, the run advances, every digest is the true one, and every kept step is on two machines.
//
// The operator may give only the two commands that docs/security.md lists for the time after an attack.
//
// False commits may spoil the steps after the last checkpoint before the attack. The steps up to it must be whole, and
// a branch from the last kept one of them must then do all that is asked of the run above.
#pragma once

#include "tests/sim/operator.h"

namespace driftwell::sim {

class Attack {
 public:
  // The scenario's last member is the hostile one.
  Attack(World& world, Referee& referee, Operator& pools_operator);

  // Throws Violation. `only` is for HostileMember.
  void run(const std::string& only);

 private:
  void revoke();
  void clean_up();
  void go_back_to(uint64_t checkpoint);
  void command(const pb::Command& command);
  void await(const std::string& what, const std::function<std::string()>& lacking);

  // Each of these says in words what is still wrong, or nothing.
  std::string servers_behind(uint64_t end);
  std::string servers_left_out();
  std::string steps_not_kept(uint64_t end);
  std::string latest_not_answered();
  void check_digests(uint64_t end);

  World& world_;
  Referee& referee_;
  Operator& operator_;
  RunRecord* run_;  // The pool's only run, or the branch that has replaced it.
  Host& hostile_;
  std::vector<Host*> honest_;
};

}  // namespace driftwell::sim
