// Situations that storms meet too seldom. Each is set up on purpose in place of the storm, while the referees watch,
// and then the pool must recover as it must after a storm. The seed still decides the run and all timing.
#pragma once

#include "tests/sim/clients.h"
#include "tests/sim/faults.h"
#include "tests/sim/operator.h"
#include "tests/sim/replayer.h"
#include "tests/sim/researchers.h"

namespace driftwell::sim {

// All that can act on the pool, and the referee that watches it.
struct Actors {
  World& world;
  Referee& referee;
  Faults& faults;
  Operator& admin;
  Replayer& replayer;
  Clients& clients;
  Researchers& researchers;
};

std::vector<std::string> names_of_situations();
// Takes every other hardship out of the scenario, and gives it the settings that the situation needs.
void prepare_situation(const std::string& name, Scenario& scenario);
// Whether the servers run their whole query service, for the clients, or only its engine, for the researchers.
bool serves_requests_in(const std::string& name);
// Throws Violation, also if the pool does not get as far as the situation.
void stage_situation(const std::string& name, const Actors& actors);

}  // namespace driftwell::sim
