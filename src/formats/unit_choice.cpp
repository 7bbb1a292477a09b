#include "formats/unit_choice.h"

#include <array>
#include <cmath>
#include <tuple>

#include "base/key_values.h"
#include "formats/encounter_file.h"
#include "formats/snapshot_reader.h"

namespace driftwell {
namespace {

// Outside this range a header's HubbleParam is junk, or is not in units of 100 km/s/Mpc.
constexpr double kLeastHubble = 0.1, kGreatestHubble = 2;
// Earlier versions always apply a galaxy's h, and take GADGET's units for those that its file leaves out.
constexpr uint32_t kFirstVersionThatSettlesGalaxyUnits = 11;

double usable_hubble(double hubble, std::vector<std::string>& notes) {
  if (hubble >= kLeastHubble && hubble <= kGreatestHubble) return hubble;
  if (hubble != 0)
    notes.push_back(fmt::format("the input's HubbleParam of {:g} is no value of h, and is unused", hubble));
  return 1;
}

Units divided_by(double hubble, const Units& units) {
  return {units.length_cm / hubble, units.mass_g / hubble, units.velocity_cm_s};
}

Units with_flags(const Units& units, const PhysicsChoices& choices) {
  return {positive("--unit-length", choices.unit_length_cm.value_or(units.length_cm)),
          positive("--unit-mass", choices.unit_mass_g.value_or(units.mass_g)),
          positive("--unit-velocity", choices.unit_velocity_cm_s.value_or(units.velocity_cm_s))};
}

// h is in the units of both length and mass, or in neither. If a flag gives only one of them, G must say which.
double hubble_beside_flags(double hubble, const Units& input, const PhysicsChoices& choices, double G,
                           std::vector<std::string>& notes) {
  if (hubble == 1 || choices.unit_length_cm.has_value() == choices.unit_mass_g.has_value()) return hubble;
  if (with_flags(divided_by(hubble, input), choices).agree_with(G)) return hubble;
  if (!choices.unit_velocity_cm_s && !with_flags(input, choices).agree_with(G)) {
    throw InputError(
        "the input's Hubble parameter, h = {:g}, bears on its units of length and mass alike: give both --unit-length "
        "and --unit-mass, or neither",
        hubble);
  }
  notes.push_back(fmt::format("the flags and G fix the units, so the input's HubbleParam of {:g} is unused", hubble));
  return 1;
}

// A file that agrees with the run in what it states has the run's other units too. Otherwise those could be the run's
// or GADGET's, so the two must be the same.
Units completed_by(const Units& run, const InputUnits& input, const std::string& file) {
  const std::array quantities{std::tuple(&Units::length_cm, input.stated.length, "UnitLength_in_cm"),
                              std::tuple(&Units::mass_g, input.stated.mass, "UnitMass_in_g"),
                              std::tuple(&Units::velocity_cm_s, input.stated.velocity, "UnitVelocity_in_cm_per_s")};
  bool agrees = true;
  for (const auto& [unit, is_stated, attribute] : quantities) {
    if (is_stated && !is_same_unit(input.units.*unit, run.*unit)) agrees = false;
  }
  Units units = input.units;
  for (const auto& [unit, is_stated, attribute] : quantities) {
    if (is_stated) continue;
    if (!agrees && !is_same_unit(run.*unit, Units{}.*unit)) {
      throw InputError("{}: it states only some of its units, and they are not the run's: add Header/{}", file,
                       attribute);
    }
    units.*unit = run.*unit;
  }
  return units;
}

}  // namespace

double positive(const char* flag, double value) {
  if (!(value > 0) || !std::isfinite(value)) throw InputError("{} must be positive and finite, not {}", flag, value);
  return value;
}

InputUnits units_in(const SnapshotHeader& header) {
  return {header.units.value_or(Units{}), header.stated_units, header.hubble};
}

Units settle_units(const InputUnits& input, const PhysicsChoices& choices, double G, std::vector<std::string>& notes) {
  const Units::Fixed fixed{.length = input.stated.length || choices.unit_length_cm,
                           .mass = input.stated.mass || choices.unit_mass_g,
                           .velocity = input.stated.velocity || choices.unit_velocity_cm_s};
  // A usual system of units is recognised by its G, which does not depend on h.
  const Units recognised = fixed.any() ? input.units : *input.units.fitted_to(G, fixed);
  const double hubble = hubble_beside_flags(usable_hubble(input.hubble, notes), recognised, choices, G, notes);
  const Units own = divided_by(hubble, recognised);
  const Units chosen = with_flags(own, choices);
  const std::optional<Units> units = chosen.fitted_to(G, fixed);
  if (!units) {
    throw InputError(
        "G is {:g}, but {} are {}, in which it is {:g}: give --G {:g}, or keep G and say which unit is different, as "
        "with --unit-velocity {:g}",
        G, input.stated.any() && chosen == own ? "the input's units" : "the given units", chosen.describe(), chosen.G(),
        chosen.G(), chosen.fitted_to(G, {.length = true, .mass = true})->velocity_cm_s);
  }
  if (hubble != 1 && !(choices.unit_length_cm && choices.unit_mass_g)) {
    notes.push_back(fmt::format(
        "the input's Hubble parameter, h = {:g}, is kept in the units, which are {}; if its lengths and masses are not "
        "in units of 1/h, give --unit-length {} --unit-mass {}",
        hubble, units->describe(), recognised.length_cm, recognised.mass_g));
  }
  if (input.stated.any() && chosen != own) {
    notes.push_back(fmt::format("the flags change the input's units from {} to {}, and its numbers stay as they are",
                                own.describe(), units->describe()));
  }
  if (*units != chosen || recognised != input.units) {
    notes.push_back(fmt::format(
        "to agree with G = {:g}, the units are taken as {}; if yours differ, give --unit-length and --unit-mass", G,
        units->describe()));
  }
  return *units;
}

Units settle_galaxy_units(const std::string& file, const InputUnits& input, const ModelInUnits& encounter,
                          const PhysicsChoices& choices, std::vector<std::string>& notes) {
  const double hubble = usable_hubble(input.hubble, notes);
  if (choices.version.value_or(kPhysicsVersion) < kFirstVersionThatSettlesGalaxyUnits) {
    return divided_by(hubble, input.stated.any() ? input.units : encounter.units);
  }
  const Units units = completed_by(encounter.units, input, file);
  if (hubble == 1) return units;
  const bool states_scale = input.stated.length || input.stated.mass;
  if (encounter.has_chosen_scale && !states_scale) {
    notes.push_back(fmt::format("the flags give the units of {}, so its HubbleParam of {:g} is unused", file, hubble));
    return units;
  }
  notes.push_back(
      fmt::format("the lengths and masses of {} are divided by its Hubble parameter, h = {:g}; if they are "
                  "not in units of 1/h, {}",
                  file, hubble, states_scale ? "set its HubbleParam to 1" : "give --unit-length and --unit-mass"));
  return divided_by(hubble, units);
}

ModelInUnits settle_model_units(const std::string& text, const PhysicsChoices& choices) {
  ModelInUnits model{.text = text};
  if (!is_model(text)) return model;  // Model::parse says what is wrong.
  KeyValues given("model", text);
  const auto read_unit = [&](const char* key, const char* flag, std::optional<double> chosen) -> std::optional<double> {
    if (chosen) positive(flag, *chosen);
    if (!given.has(key)) return chosen;
    const double own = given.positive(key, 0);
    if (chosen && !is_same_unit(own, *chosen)) throw given.error("{} is {:g}, but {} is {:g}", key, own, flag, *chosen);
    return own;
  };
  const PhysicsChoices stated{.unit_length_cm = read_unit("unit_length", "--unit-length", choices.unit_length_cm),
                              .unit_mass_g = read_unit("unit_mass", "--unit-mass", choices.unit_mass_g),
                              .unit_velocity_cm_s = choices.unit_velocity_cm_s};
  const Units gadget;
  const Units chosen = with_flags(gadget, stated);
  const double own_G = given.positive("G", chosen.agree_with(kGadgetG) ? kGadgetG : chosen.G());
  const double G = positive("--G", choices.G.value_or(own_G));
  model.units = settle_units({}, stated, G, model.notes);
  model.has_chosen_scale = stated.unit_length_cm || stated.unit_mass_g;

  const auto add = [&](const char* key, double value) {
    if (!given.has(key)) model.text = with_entry(model.text, fmt::format("{}={}", key, value));
  };
  if (choices.G || G != kGadgetG) add("G", G);
  const bool other_length = !is_same_unit(model.units.length_cm, gadget.length_cm);
  const bool other_mass = !is_same_unit(model.units.mass_g, gadget.mass_g);
  if (has_physical_defaults(text)) {
    if (other_length) add("unit_length", model.units.length_cm);
    if (other_mass) add("unit_mass", model.units.mass_g);
  } else if (other_length || other_mass) {
    model.notes.push_back(fmt::format("the lengths and masses of {} are plain numbers, here in units of {}",
                                      given.name(), model.units.describe()));
  }
  return model;
}

Units units_of_input(const std::string& ic, const PhysicsChoices& choices) {
  const std::string text = read_encounter_file(ic).value_or(ic);
  if (is_model(text)) return settle_model_units(text, choices).units;
  const SnapshotReader reader(ic, choices.masses_from);
  const SnapshotHeader& header = reader.header();
  const InputUnits input = units_in(header);
  const double own_G = header.provenance ? header.provenance->physics.G : with_flags(input.units, choices).G();
  std::vector<std::string> notes;
  return settle_units(input, choices, choices.G.value_or(own_G), notes);
}

}  // namespace driftwell
