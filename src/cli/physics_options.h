// The flags that name initial conditions and their physics, shared by every command that starts a simulation.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "formats/initial_conditions.h"

namespace driftwell {

constexpr uint64_t kMostThreads = 4096;  // For --threads.

struct PhysicsOptions {
  std::string ic;  // Empty if --ic was not given.
  PhysicsChoices choices;

  // Adds --ic, --softening, --dt, --G, --kernel, --accuracy, --gas-as-collisionless and --unit-*, and returns --ic so
  // that the caller can require it. This object must stay where it is until the command line has been parsed.
  CLI::Option* add_to(CLI::App& command);

  // Reads and checks the whole input. Throws InputError.
  InitialConditions resolve() const;
};

// Parsers for those flags' values. They throw InputError.
std::array<double, kTypes> parse_softening(const std::string& text);
Kernel parse_kernel(const std::string& text);

// For an option that takes a count: refuses signs, fractions and all else that is not a whole number within bounds.
CLI::Validator whole_number(uint64_t least, uint64_t most);
// Turns a duration such as 90m or 7d into seconds.
CLI::Validator duration_in_seconds();

}  // namespace driftwell
