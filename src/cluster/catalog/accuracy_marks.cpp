#include "cluster/catalog/accuracy_marks.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "cluster/catalog/holds.h"
#include "cluster/catalog/runs.h"

namespace driftwell {
namespace {

// Each change of the marks sends the whole configuration to every server, so the worst ratio rises only by this factor.
constexpr double kWorthNoting = 1.25;

pb::AccuracyMarks::CoarseStep coarse_step(double dt, const pb::Commit& commit) {
  pb::AccuracyMarks::CoarseStep step;
  step.set_step(commit.step());
  step.set_over_advised(dt_over_advised(dt, commit));
  return step;
}

double energy_of(const pb::Commit& commit) { return commit.kinetic() + commit.potential(); }

}  // namespace

double dt_over_advised(double dt, const pb::Commit& commit) {
  return commit.advised_dt() > 0 ? std::abs(dt) / commit.advised_dt() : 0;
}

// The accuracy is promised up to the 99.9th percentile, so only a few far escapers do not count.
bool has_inexact_forces(const pb::Commit& commit) { return commit.coarse_kicks() > commit.tally().count() / 1000; }

double energy_scale_of(const pb::Commit& commit) {
  return commit.energy_scale() > 0 ? commit.energy_scale() : std::max(std::abs(energy_of(commit)), commit.kinetic());
}

FirstEnergy::FirstEnergy(const pb::Commit& first_computed)
    : energy_(first_computed.has_opening_energy() ? first_computed.opening_energy() : energy_of(first_computed)),
      scale_(true_scale_of(first_computed)) {}

// Energy that a run has gained by error must not make that error look smaller. It can be all of the scale.
double FirstEnergy::true_scale_of(const pb::Commit& commit) const {
  constexpr double kLeastShare = 1e-3;
  const double scale = energy_scale_of(commit);
  return std::min(std::max(scale - (energy_of(commit) - energy_), kLeastShare * scale), scale);
}

double FirstEnergy::error_of(const pb::Commit& commit) const {
  const double scale = std::max(scale_, true_scale_of(commit));
  return scale > 0 ? (energy_of(commit) - energy_) / scale : 0;
}

bool FirstEnergy::is_lost_by(const pb::Commit& commit) const {
  return std::abs(error_of(commit)) > kMostChangeOfEnergy;
}

bool add_marks(pb::AccuracyMarks& marks, const pb::Run& run, const std::optional<FirstEnergy>& first_energy,
               const pb::Commit& commit) {
  const double dt = run.physics().dt();
  const bool is_coarse = is_too_coarse(dt, commit);
  const bool is_first = is_coarse && (!marks.has_first_coarse() || commit.step() < marks.first_coarse().step());
  const bool is_worst = is_coarse && dt_over_advised(dt, commit) > kWorthNoting * marks.coarsest().over_advised();
  const bool is_first_inexact =
      has_inexact_forces(commit) && (!marks.has_first_inexact_step() || commit.step() < marks.first_inexact_step());
  const bool is_first_loss =
      first_energy && commit.step() > run.first_step() && first_energy->is_lost_by(commit) &&
      (!marks.has_first_step_with_lost_energy() || commit.step() < marks.first_step_with_lost_energy());
  if (is_first) *marks.mutable_first_coarse() = coarse_step(dt, commit);
  if (is_worst) *marks.mutable_coarsest() = coarse_step(dt, commit);
  if (is_first_inexact) marks.set_first_inexact_step(commit.step());
  if (is_first_loss) marks.set_first_step_with_lost_energy(commit.step());
  return is_first || is_worst || is_first_inexact || is_first_loss;
}

void inherit_marks(pb::AccuracyMarks& marks, const pb::AccuracyMarks& of_ancestor, uint64_t step) {
  if (of_ancestor.has_first_coarse() && of_ancestor.first_coarse().step() <= step) {
    *marks.mutable_first_coarse() = of_ancestor.first_coarse();
    const auto& worst = of_ancestor.coarsest().step() <= step ? of_ancestor.coarsest() : of_ancestor.first_coarse();
    if (worst.over_advised() > marks.coarsest().over_advised()) *marks.mutable_coarsest() = worst;
  }
  if (of_ancestor.has_first_inexact_step() && of_ancestor.first_inexact_step() <= step) {
    marks.set_first_inexact_step(of_ancestor.first_inexact_step());
  }
  if (of_ancestor.has_first_step_with_lost_energy() && of_ancestor.first_step_with_lost_energy() <= step) {
    marks.set_first_step_with_lost_energy(of_ancestor.first_step_with_lost_energy());
  }
}

bool must_pause_for_dt(const pb::Run& run, const pb::Commit& commit) {
  const bool is_guarded = run.physics().guards_dt() && !run.hidden() && !run.accuracy_marks().has_paused_by();
  const bool would_go_on = run.state() == pb::Run::RUNNING && (!run.has_last_step() || commit.step() < run.last_step());
  return is_guarded && would_go_on && commit.step() > run.first_step() && is_too_coarse(run.physics().dt(), commit);
}

void pause_for_dt(pb::ClusterConfig& config, pb::Run& run, const pb::Commit& commit) {
  DW_CHECK(must_pause_for_dt(run, commit));
  run.set_state(pb::Run::PAUSED);
  *run.mutable_accuracy_marks()->mutable_paused_by() = coarse_step(run.physics().dt(), commit);
  *config.mutable_retention()->add_holds() =
      hold_on_step(pb::Hold::TRUSTED, run.id(), {commit.step() - 1}, copies_of(run));
}

bool is_paused_for_dt(const pb::Run& run) {
  const pb::AccuracyMarks& marks = run.accuracy_marks();
  return run.state() == pb::Run::PAUSED && run.physics().guards_dt() && marks.has_paused_by() && !marks.was_resumed();
}

void set_ordered_state(pb::Run& run, pb::Run::State state) {
  run.set_state(state);
  if (state == pb::Run::RUNNING && run.accuracy_marks().has_paused_by()) {
    run.mutable_accuracy_marks()->set_was_resumed(true);
  }
}

}  // namespace driftwell
