// The flags that name initial conditions and their physics, shared by every command that starts a simulation.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "formats/initial_conditions.h"

namespace driftwell {

struct PhysicsOptions {
  std::string ic;  // Empty if --ic was not given.
  PhysicsChoices choices;

  // Adds --ic, --softening, --dt, --G, --kernel, --accuracy, --external, --gas-as-collisionless and --unit-*, and
  // returns --ic so that the caller can require it. This object must stay where it is until the command line has been
  // parsed.
  CLI::Option* add_to(CLI::App& command);

  // Reads and checks the whole input. Throws InputError.
  InitialConditions resolve() const;
};

// Prints what the user should know about the input. Call it once nothing more can be refused, so that bad input gives
// one message only.
void print_notes(const InitialConditions& initial);

// Parsers for those flags' values. They throw InputError.
std::array<double, kTypes> parse_softening(const std::string& text);
Kernel parse_kernel(const std::string& text);

}  // namespace driftwell
