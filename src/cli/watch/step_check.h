// Checks the forces that every server applied in one committed step. A small random sample of each server's particles
// finds the suspects, and a larger, fresh one decides about them.
#pragma once

#include <random>

#include "cli/watch/kick_errors.h"
#include "cli/watch/remote_step.h"

namespace driftwell {

struct StepCheck {
  struct WrongForces {
    ServerId server;
    KickErrors errors;
    bool is_confirmed_by_server;           // It says itself that it stored these results when the step was computed.
    std::optional<std::string> other_lab;  // False masses from this lab would explain the errors too.
  };

  std::vector<WrongForces> wrong;
  std::set<ServerId> passed;
  std::set<ServerId> undecided;  // They computed forces, and are in neither of the lists above.
  KickErrors first_sample;       // Of all servers together.
  size_t suspects = 0;
};

// `random` must be unpredictable for the servers. Throws Inconclusive.
StepCheck check_step(const PoolServers& servers, RemoteStep& step, std::mt19937_64& random);

}  // namespace driftwell
