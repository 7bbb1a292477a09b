// How far a committed step can be trusted. Every answer, export, snapshot and record takes its mark from `standing_of`.
//
// A step follows from all the earlier ones, so what casts doubt on its particles casts it on every later step too. Each
// run carries all that is known about its steps, including those that it shares with its ancestors. The servers
// compute step 0 too, if it comes from a built-in model.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "cluster/catalog/runs.h"

namespace driftwell {

// Both ends count. The default is empty.
struct StepSpan {
  uint64_t first = 1;
  uint64_t last = 0;

  bool empty() const { return last < first; }
};

// A run has this label if it began from a marked file. It is the name of a standing, which no recheck can improve.
constexpr const char* kMarkOfInputLabel = "mark_of_input";
pb::Standing standing_of_input(const pb::Run& run);

// What speaks against the steps of one run.
struct Doubts {
  StepSpan unconfirmed;                 // A member that has since been revoked may have worked on them.
  StepSpan in_doubt;                    // A faulty server may have worked on them.
  StepSpan false_energies;              // A recheck has confirmed the particles, but not the energies at either end.
  std::optional<uint64_t> first_wrong;  // A recheck has found other particles there.
  pb::Standing of_input;                // Every step follows from the file with which the run began.
};
Doubts doubts_of(const pb::ClusterConfig& config, const pb::Run& run);

// The worst standing among the steps from `first` to `last`.
pb::Standing standing_of(const Doubts& doubts, Step first, Step last);
inline pb::Standing standing_of(const pb::ClusterConfig& config, const pb::Run& run, Step step) {
  return standing_of(doubts_of(config, run), step, step);
}
pb::RunStandings standings_of(const pb::ClusterConfig& config, const pb::Run& run);
inline bool is_newer(const pb::RunStandings& a, const pb::RunStandings& b) {
  return std::pair(a.epoch(), a.revision()) > std::pair(b.epoch(), b.revision());
}

inline bool is_sound(const pb::Standing& standing) { return standing.kind() == pb::Standing::SOUND; }
// The word that users see, such as "in_doubt".
std::string standing_name(const pb::Standing& standing);

// A leader may pause a run that has failed its recheck, with no order from an operator.
inline bool may_be_paused_by_recheck(const pb::Run& run) {
  return run.state() == pb::Run::PAUSED && run.has_findings();
}

// The keys of the alerts that name a run's steps in doubt, and those about open disputes, begin with these.
constexpr std::string_view kDoubtAlert = "doubt ";
constexpr std::string_view kDisputeAlert = "dispute";

// ---- For the leader's draft of the configuration. ----

// Notes that a server which is not a member is about to get work, or that a member is being removed.
void note_newcomer(pb::ClusterConfig& config, const Histories& histories, ServerId server);
void note_removal(pb::ClusterConfig& config, ServerId server);
// A server was caught computing wrongly. For each run that it may have worked on, this notes the steps in doubt,
// holds the last stored step before them, and returns an alert.
std::vector<pb::Alert> doubt_steps(pb::ClusterConfig& config, const Histories& histories, const pb::MemberEntry& faulty,
                                   Step last_begun);
// The same for any server, even one that is gone or unknown. Each alert begins with `verdict`.
std::vector<pb::Alert> doubt_steps_of(pb::ClusterConfig& config, const Histories& histories, const std::string& name,
                                      const std::string& verdict, Step last_begun);
void add_doubt(pb::Run& run, StepSpan steps);
// For a replay that has come out wrong across these steps of `origin`. If they pass for sound, they are now in doubt in
// every run that has them.
void doubt_unless_explained(pb::ClusterConfig& config, RunId origin, StepSpan steps);
// The particles of all steps up to `last` are true, and so are their energies, apart from `false_energies`.
void confirm_steps(pb::Run& run, uint64_t last, Step newest, StepSpan false_energies);
void note_wrong_step(pb::Run& run, uint64_t step);
// For when a server that may have computed for them can no longer be trusted. It also repeats those that have ended
// with a verdict against their run.
void restart_rechecks(pb::ClusterConfig& config);
// Gives a new branch what is known about the steps that it shares with its parent.
void inherit_doubts(pb::Run& branch, const pb::Run& parent);

// The last step that `run` has in common with `other`, if that is the run itself or one of its ancestors.
std::optional<uint64_t> last_shared_step(const pb::ClusterConfig& config, const pb::Run& run, RunId other);

StepSpan span_of(const pb::Run::Steps& steps);
pb::Run::Steps to_wire(StepSpan steps);
// The shortest span that covers both.
StepSpan cover(StepSpan a, StepSpan b);
inline StepSpan up_to(StepSpan steps, uint64_t last) { return {steps.first, std::min(steps.last, last)}; }
// Whether an alert about steps in doubt tells the operator that a step with this number is held.
bool is_advised_by_an_alert(const pb::ClusterConfig& config, Step step);

}  // namespace driftwell
