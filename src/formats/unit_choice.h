// Settles a run's units. Three units fix the value of G. A unit that the input or a flag states is never changed to
// suit G: only one that nobody has stated gives way. Everything here throws InputError.
#pragma once

#include "formats/initial_conditions.h"
#include "formats/snapshot_file.h"

namespace driftwell {

// What an input says of its units.
struct InputUnits {
  Units units;
  Units::Fixed stated;
  double hubble = 1;  // The units of length and mass are still to be divided by this.
};
InputUnits units_in(const SnapshotHeader& header);

// Adds to `notes` whatever was derived or replaced.
Units settle_units(const InputUnits& input, const PhysicsChoices& choices, double G, std::vector<std::string>& notes);

// A model as a new run stores it, and that run's units.
struct ModelInUnits {
  std::string text;  // It names the G and the units on which the particles depend, unless they are GADGET's.
  Units units;
  bool has_chosen_scale = false;  // A flag or a key has given the unit of length or of mass.
  std::vector<std::string> notes;
};
ModelInUnits settle_model_units(const std::string& text, const PhysicsChoices& choices);

// Those that `open_initial_conditions` would give. It reads no particles, and without a G it takes the input's or else
// the true one.
Units units_of_input(const std::string& ic, const PhysicsChoices& choices);

// The units, free of h, in which a galaxy of that encounter has its numbers in `file`.
Units settle_galaxy_units(const std::string& file, const InputUnits& input, const ModelInUnits& encounter,
                          const PhysicsChoices& choices, std::vector<std::string>& notes);

// Returns the value of a flag if it is positive and finite.
double positive(const char* flag, double value);

}  // namespace driftwell
