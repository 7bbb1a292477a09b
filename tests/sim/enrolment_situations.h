// A staged situation (staging.h) in which a pool grows very fast.
#pragma once

#include "tests/sim/staging.h"

namespace driftwell::sim {

// Makes one server of each lab a member, and the others newcomers.
void prepare_mass_enrolment(Scenario& scenario);
// They enrol within seconds while a small run goes on. No server should have more peers than is promised.
void enrol_during_a_run(const Actors& actors);

}  // namespace driftwell::sim
