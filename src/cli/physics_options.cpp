#include "cli/physics_options.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/errors.h"
#include "cli/flags.h"

namespace driftwell {
namespace {

double parse_number(const std::string& flag, std::string_view text) {
  const std::string_view digits = text.starts_with('+') ? text.substr(1) : text;
  double value = 0;
  const auto parsed = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  if (parsed.ec != std::errc() || parsed.ptr != digits.data() + digits.size()) {
    throw InputError("{} takes a number, not '{}'", flag, text);
  }
  return value;
}

ExternalPotentials parse_external(const std::vector<std::string>& texts) {
  ExternalPotentials external;
  if (texts == std::vector<std::string>{"none"}) return external;
  for (const std::string& text : texts) external.add(ExternalPotential::parse(text));
  return external;
}

MassSource parse_mass_source(const std::string& text) {
  if (text != "header" && text != "particles") throw InputError("--masses-from is header or particles, not '{}'", text);
  return text == "header" ? MassSource::header : MassSource::particles;
}

}  // namespace

void print_notes(const InitialConditions& initial) {
  for (const std::string& note : initial.notes) spdlog::info("{}", note);
}

std::array<double, kTypes> parse_softening(const std::string& text) {
  std::vector<double> lengths;
  for (size_t begin = 0; begin <= text.size();) {
    const size_t end = std::min(text.find(',', begin), text.size());
    lengths.push_back(parse_number("--softening", CLI::detail::trim_copy(text.substr(begin, end - begin))));
    begin = end + 1;
  }
  if (lengths.size() != 1 && lengths.size() != kTypes) {
    throw InputError("--softening takes one length, or six with commas (one for each type), not {}", lengths.size());
  }
  std::array<double, kTypes> softening{};
  for (size_t type = 0; type < kTypes; ++type) softening[type] = lengths[type % lengths.size()];
  return softening;
}

Kernel parse_kernel(const std::string& text) {
  if (text != "spline" && text != "plummer") throw InputError("--kernel is spline or plummer, not '{}'", text);
  return text == "spline" ? Kernel::spline : Kernel::plummer;
}

CLI::Option* PhysicsOptions::add_to(CLI::App& command) {
  const auto add_text = [&](const char* flag, const char* placeholder, const char* help, auto store) {
    command.add_option_function<std::string>(flag, store, help)->type_name(placeholder)->group("Physics");
  };
  const auto add_number = [&](const char* flag, const char* placeholder, const char* help,
                              std::optional<double>& value) {
    add_text(flag, placeholder, help, [flag, &value](const std::string& text) { value = parse_number(flag, text); });
  };
  CLI::Option* option = command
                            .add_option("--ic", ic,
                                        "A GADGET or Tipsy file, an encounter's TOML file, or a model (galaxy, "
                                        "encounter, merger, plummer or collapse) as in galaxy:n=1e6,seed=1")
                            ->type_name("IC");
  add_text("--softening", "E", "Plummer-equivalent length: one, or six with commas, one for each type",
           [this](const std::string& text) { choices.softening = parse_softening(text); });
  add_number("--dt", "D", "The time step; negative runs time backward", choices.dt);
  // Off (1) by default, since only whole steps can be queried, a failure loses more work, and `watch-forces` must
  // redo whole steps. Turn it on to write less when steps are so short that they fill the disks, as they did within a
  // minute on twelve 8-core machines. The journal has no measurement of the saving. See journal/decisions/substeps.md.
  command
      .add_option("--substeps", choices.substeps,
                  "Leapfrog steps of --dt in each step (default 1). More write less to disk, and a failure loses more")
      ->type_name("K")
      ->check(whole_number(1, kMaxSubsteps))
      ->group("Physics");
  // Off (1) by default, since `watch-forces` skips the holes' kicks. Turn it on, with 6, where black holes set the
  // time step. A run is then about 3 times as fast. See journal/decisions/hole-substeps.md.
  command
      .add_option("--hole-substeps", choices.hole_substeps,
                  "Black holes (type 5) pull their neighbours K times in each --dt, which can then be longer. Try 6")
      ->type_name("K")
      ->check(whole_number(1, kMaxHoleSubsteps))
      ->group("Physics");
  // `once` is off by default, since it does not conserve momentum. It saves a pool K exchanges between all servers in
  // each step. Turn it on for single holes on servers that are far apart. See journal/decisions/hole-substeps.md.
  add_text("--hole-recoil", "WHEN",
           "Black holes feel their neighbours in every hole substep (always, the default) or once in each --dt",
           [this](const std::string& text) {
             if (text != "always" && text != "once")
               throw InputError("--hole-recoil must be always or once, not '{}'", text);
             choices.hole_recoil = text == "always" ? HoleRecoil::always : HoleRecoil::once;
           });
  const auto add_direction = [&](const char* flag, bool backward, const char* help) {
    return command
        .add_flag_callback(
            flag, [this, backward] { choices.backward = backward; }, help)
        ->group("Physics");
  };
  // Both are off by default, so that a run keeps the direction of its input. Turn one on to get back earlier steps
  // exactly from a later snapshot, without having stored them. The gain was not measured. See
  // journal/decisions/replaying-a-step.md.
  add_direction("--backward", true, "Run time backward, which exactly retraces the steps that led to a snapshot")
      ->excludes(add_direction("--forward", false, "Run time forward, from a snapshot of a backward run"));
  add_number("--G", "G", "The gravitational constant; 43007.1 in kpc, 1e10 solar masses and km/s", choices.G);
  add_text("--kernel", "NAME", "The softening kernel: spline (the default) or plummer",
           [this](const std::string& text) { choices.kernel = parse_kernel(text); });
  add_number("--accuracy", "A", "The median relative force error not to exceed (default 1e-3)", choices.accuracy);
  // Off by default, since older versions are less accurate: in a collapse, version 4 had 1.04 times the allowed error.
  // Turn it on to get an older program's bits from the same input. Version 4 also saves 0.4% of the CPU time of version
  // 5. See journal/decisions/physics-versions.md.
  command
      .add_option("--physics-version", choices.version,
                  fmt::format("Compute the same bits as an older program (default: the input's, or the newest, {})",
                              kPhysicsVersion))
      ->type_name("V")
      ->check(whole_number(kOldestPhysicsVersion, kPhysicsVersion))
      ->group("Physics");
  // Off by default, since it changes the physics. Turn it on to model a host galaxy without spending particles on it.
  // The gain was not measured. See journal/decisions/external-potentials.md.
  command
      .add_option_function<std::vector<std::string>>(
          "--external", [this](const std::vector<std::string>& texts) { choices.external = parse_external(texts); },
          "A fixed potential about the origin, as in nfw:mass=80,scale=16. May be repeated. The kinds are nfw, "
          "hernquist, plummer, miyamoto-nagai and logarithmic, or none to drop those of a snapshot")
      ->type_name("KIND:KEY=VALUE,...")
      ->allow_extra_args(false)
      ->group("Physics");
  // Off by default, since a new grid rounds the state, which then no longer has the bits of the run that it came from.
  // Turn it on when a run warns that its grid is too coarse. It restores the accuracy of the kicks, whose error was
  // once 29 times the limit. See journal/bugs/closed/gravity-rounded-away.md.
  command.add_flag("--new-grid", choices.new_grid, "Choose the integer grid again, for a system that has outgrown it")
      ->group("Physics");
  // Off by default, since gas without pressure gives wrong results unnoticed. Turn it on to use an input with gas of
  // which only the mass matters. The gain was not measured. No journal entry covers it.
  command.add_flag("--gas-as-collisionless", choices.gas_as_collisionless, "Accept gas, and give it gravity alone")
      ->group("Physics");
  // Off by default, since a universe that neither expands nor repeats gives wrong results unnoticed. Turn it on for a
  // halo that you have cut out and put in physical units. See journal/bugs/closed/cosmological-input.md.
  command
      .add_flag("--cosmological-as-isolated", choices.cosmological_as_isolated,
                "Accept a cosmological snapshot, and take its numbers as physical")
      ->group("Physics");
  // Off by default, since a half-written table looks the same. Turn it on if massless or resting particles come last
  // within their type. See journal/bugs/closed/half-written-table.md.
  command.add_flag("--accept-zero-rows", choices.accept_zero_rows, "Accept a table whose last rows are all zeros")
      ->group("Physics");
  // Off by default, since any of such a file's values may be missing. Turn it on if you know that the writer had
  // written them all. See journal/bugs/closed/half-written-table.md.
  command.add_flag("--accept-unclosed", choices.accept_unclosed, "Accept an HDF5 file that its writer has not closed")
      ->group("Physics");
  // Unset by default, so that a file with two sets of masses is refused: either choice could give wrong masses
  // unnoticed. Give it once you know which set is true. See journal/bugs/closed/units-changed-in-silence.md.
  add_text("--masses-from", "header|particles", "Which masses count, if a file's MassTable and Masses differ",
           [this](const std::string& text) { choices.masses_from = parse_mass_source(text); });
  add_number("--unit-length", "CM", "Labels snapshots (default: the input's, or a kiloparsec)", choices.unit_length_cm);
  add_number("--unit-mass", "GRAMS", "Labels snapshots (default: the input's, or 1e10 solar masses)",
             choices.unit_mass_g);
  add_number("--unit-velocity", "CM/S", "Labels snapshots (default: the input's, or what agrees with G)",
             choices.unit_velocity_cm_s);
  return option;
}

InitialConditions PhysicsOptions::resolve() const {
  if (ic.empty()) throw InputError("--ic must name a file or a built-in model");
  return open_initial_conditions(ic, choices);
}

}  // namespace driftwell
