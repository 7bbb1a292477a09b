// The flags that name initial conditions and their physics, shared by every command that starts a simulation.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "formats/initial_conditions.h"

namespace driftwell {

struct BoxOptions;

struct PhysicsOptions {
  std::string ic;  // Empty if --ic was not given.
  PhysicsChoices choices;

  // Adds --ic, --softening, --dt, --G, --kernel, --accuracy, --external, --gas-as-collisionless and --unit-*, and
  // returns --ic so that the caller can require it. This object must stay where it is until the command line has been
  // parsed. The flags of a cosmological box go to `box`, and are refused without one.
  CLI::Option* add_to(CLI::App& command, BoxOptions* box = nullptr);

  // Reads and checks the whole input. Throws InputError.
  InitialConditions resolve() const;
};

// Prints what the user should know about the input. Call it once nothing more can be refused, so that bad input gives
// one message only.
void print_notes(const InitialConditions& initial);

// Parsers for those flags' values. They throw InputError.
double parse_number(const std::string& flag, std::string_view text);
std::vector<std::string> split_at_commas(const std::string& text);
std::array<double, kTypes> parse_softening(const std::string& text, const char* flag = "--softening");
Kernel parse_kernel(const std::string& text);

}  // namespace driftwell
