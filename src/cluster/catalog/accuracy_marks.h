// The lasting marks of a run whose steps were less accurate than it asked for: because its time step was too coarse for
// its accelerations, because its forces could not be resolved, or as its energy shows. Later steps follow from those,
// so no mark is ever cleared. All of this is pure.
#pragma once

#include <optional>

#include "proto/pool.pb.h"

namespace driftwell {

// The advised step suits the very worst particle. Energy suffers quickly only once the step is a few times longer.
constexpr double kCoarseOverAdvised = 4;

// How many times longer `dt` is than the step that the commit advises. 0 if it advises none.
double dt_over_advised(double dt, const pb::Commit& commit);
inline bool is_too_coarse(double dt, const pb::Commit& commit) {
  return dt_over_advised(dt, commit) > kCoarseOverAdvised;
}
// Whether so many kicks of this step were coarse that its forces may miss their accuracy.
bool has_inexact_forces(const pb::Commit& commit);

// A run has lost its energy once that has changed by over this share.
constexpr double kMostChangeOfEnergy = 0.02;
// Conserved::energy_scale, or a stand-in for a step of a release that did not measure it.
double energy_scale_of(const pb::Commit& commit);

// The energy with which a run began.
class FirstEnergy {
 public:
  explicit FirstEnergy(const pb::Commit& first_computed);

  // The signed change up to this commit, as a share of its scale of energy, or of the first if that is greater.
  double error_of(const pb::Commit& commit) const;
  bool is_lost_by(const pb::Commit& commit) const;

 private:
  double true_scale_of(const pb::Commit& commit) const;

  double energy_;
  double scale_;
};

// Adds what the commit shows, and returns whether that has changed the marks. The commits may come in any order.
// `first_energy` is that of the first step that the run has computed itself, if that is known.
bool add_marks(pb::AccuracyMarks& marks, const pb::Run& run, const std::optional<FirstEnergy>& first_energy,
               const pb::Commit& commit);
// Adds what an ancestor's marks say about its steps up to this one.
void inherit_marks(pb::AccuracyMarks& marks, const pb::AccuracyMarks& of_ancestor, uint64_t step);

// Whether the run must pause because of this commit. That happens only with a time step that Driftwell chose, and only
// once: whoever resumes the run has accepted the step.
bool must_pause_for_dt(const pb::Run& run, const pb::Commit& commit);
// Pauses it, and holds the step before the commit, from which a branch can go on with a finer time step.
void pause_for_dt(pb::ClusterConfig& config, pb::Run& run, const pb::Commit& commit);
bool is_paused_for_dt(const pb::Run& run);
// Sets the state that an operator has asked for.
void set_ordered_state(pb::Run& run, pb::Run::State state);

}  // namespace driftwell
