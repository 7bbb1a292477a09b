#include "cli/admin/branch.h"

#include <spdlog/spdlog.h>

#include "cli/new_run.h"
#include "cli/physics_options.h"
#include "cluster/catalog/runs.h"
#include "cluster/retention/hold_restoration.h"
#include "query/answers/snapshots.h"
#include "query/records.h"
#include "store/wire.h"

namespace driftwell {

pb::Run branch_settings(const pb::Run& parent, Step step) {
  pb::Run settings = parent;
  settings.set_parent(parent.id());
  settings.set_first_step(step.value);
  settings.set_start_time_step(step.value);
  settings.clear_name();
  settings.clear_model();
  settings.clear_initial();
  settings.clear_parent_tally();
  settings.clear_state();
  settings.clear_failure();
  settings.clear_submission();
  settings.clear_state_order();
  settings.clear_last_step_order();
  forget_earlier_snapshot_periods(settings);
  settings.mutable_labels()->erase(kKeepingBeginsLabel);
  settings.mutable_labels()->erase(kKeptEarlierLabel);
  return settings;
}

std::optional<pb::Run> branch_in_place(const pb::Run& source, const PhysicsChoices& choices, const pb::Run& settings) {
  const double time = time_of(source, {settings.first_step()});
  const std::optional<InitialConditions> ic = continue_on_grid(
      {.physics = from_wire(source.physics()), .start_time = time, .units = units_of(source)}, choices);
  if (!ic) return std::nullopt;
  print_notes(*ic);
  pb::Run run = describe_run(*ic, settings);
  // With the same time step, its times are the parent's to the last bit.
  if (run.physics().dt() == source.physics().dt() && run.physics().substeps() == source.physics().substeps()) {
    run.set_start_time(source.start_time());
    run.set_start_time_step(source.start_time_step());
  }
  return run;
}

PhysicsChoices with_physics_of(const pb::Run& parent, const pb::Run& source, PhysicsChoices choices) {
  const auto inherit = [](auto& choice, const auto& of_parent, const auto& of_source) {
    if (!choice && of_parent != of_source) choice = of_parent;
  };
  const Physics own = from_wire(parent.physics()), older = from_wire(source.physics());
  if (!choices.dt && own.dt != older.dt) {
    inherit(choices.dt, std::abs(own.dt), std::abs(older.dt));  // A step that was only reversed is still a default.
    choices.backward = choices.backward.value_or(own.dt < 0);
  }
  inherit(choices.softening, own.softening, older.softening);
  inherit(choices.substeps, own.substeps, older.substeps);
  inherit(choices.hole_substeps, own.hole_substeps, older.hole_substeps);
  if (choices.hole_substeps.value_or(own.hole_substeps) > 1)
    inherit(choices.hole_recoil, own.hole_recoil, older.hole_recoil);
  inherit(choices.G, own.G, older.G);
  inherit(choices.kernel, own.kernel, older.kernel);
  inherit(choices.accuracy, own.accuracy, older.accuracy);
  inherit(choices.version, own.version, older.version);
  inherit(choices.external, own.external, older.external);
  const Units units = units_of(parent), older_units = units_of(source);
  inherit(choices.unit_length_cm, units.length_cm, older_units.length_cm);
  inherit(choices.unit_mass_g, units.mass_g, older_units.mass_g);
  inherit(choices.unit_velocity_cm_s, units.velocity_cm_s, older_units.velocity_cm_s);
  return choices;
}

std::optional<std::string> recorded_digest(RemotePool& pool, RunId run, Step step) try {
  const std::string target = fmt::format("/v1/runs/{0}/record?from={1}&to={1}", run_id_text(run), step.value);
  const Json digests = Json::parse(pool.request("GET", target).body).at("digests");
  if (digests.empty()) return std::nullopt;
  return digests.back().at(1).is_null() ? "" : digests.back().at(1).get<std::string>();
} catch (const InputError& error) {
  spdlog::debug("the step has no digest: {}", error.what());
  return std::nullopt;
}

}  // namespace driftwell
