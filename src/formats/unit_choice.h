// Settles a run's units. Three units fix the value of G. A unit that the input or a flag states is never changed to
// suit G: only one that nobody has stated gives way. Everything here throws InputError.
#pragma once

#include "formats/initial_conditions.h"

namespace driftwell {

// What an input says of its units.
struct InputUnits {
  Units units;
  Units::Fixed stated;
  double hubble = 1;  // The units of length and mass are still to be divided by this.
};

// Adds to `notes` whatever was derived or replaced.
Units settle_units(const InputUnits& input, const PhysicsChoices& choices, double G, std::vector<std::string>& notes);

// Divides the units of length and mass by a header's HubbleParam, if that is a value of h.
Units without_hubble(const Units& units, double hubble, std::vector<std::string>& notes);

// A model as a new run stores it, and that run's units.
struct ModelInUnits {
  std::string text;  // It names the G and the units on which the particles depend, unless they are GADGET's.
  Units units;
  std::vector<std::string> notes;
};
ModelInUnits settle_model_units(const std::string& text, const PhysicsChoices& choices);

// Those that `open_initial_conditions` would give. It reads no particles, and without a G it takes the input's or else
// the true one.
Units units_of_input(const std::string& ic, const PhysicsChoices& choices);

// Returns the value of a flag if it is positive and finite.
double positive(const char* flag, double value);

}  // namespace driftwell
