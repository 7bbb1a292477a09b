#include "cluster/catalog/standing.h"
#include "cluster/catalog/bars.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <set>
#include <utility>

#include "cluster/catalog/former_members.h"
#include "cluster/catalog/holds.h"
#include "run/params.h"

namespace driftwell {
namespace {

const pb::Run& root_of(const pb::ClusterConfig& config, const pb::Run& run) { return *lineage_of(config, run).front(); }

// Whoever may have worked on step 1 may also have made the step 0 of a model. Releases up to 0.6 did not note that.
StepSpan with_step_0(const pb::Run& run, const pb::Run& root, StepSpan steps) {
  if (steps.first == 1 && !steps.empty() && !root.model().empty() && !run.findings().step_0_is_confirmed())
    steps.first = 0;
  return steps;
}

std::optional<uint64_t> first_wrong_step(const pb::Run& run) {
  if (run.findings().first_wrong() == 0) return std::nullopt;
  return run.findings().step_0_is_wrong() ? 0 : run.findings().first_wrong();
}

// A branch from step 0 shares none of the steps that a revocation notes, but it shares the step that they began from.
StepSpan unconfirmed_steps(const pb::ClusterConfig& config, const pb::Run& run, const pb::Run& root) {
  const auto noted = [&](const pb::Run& of) {
    return with_step_0(of, root, {of.findings().confirmed_until() + 1, last_unconfirmed_step(config, of)});
  };
  const StepSpan own = noted(run);
  if (own.last > 0 || run.findings().step_0_is_confirmed()) return own;
  const bool was_made = !root.model().empty() && had_only_step_0(config, root);
  return was_made && !root.findings().step_0_is_confirmed() ? StepSpan{0, 0} : up_to(noted(root), 0);
}

Doubts noted_doubts(const pb::ClusterConfig& config, const pb::Run& run) {
  const pb::Run& root = root_of(config, run);
  return {.unconfirmed = unconfirmed_steps(config, run, root),
          .in_doubt = with_step_0(run, root, span_of(run.doubt())),
          .false_energies = span_of(run.findings().false_energies()),
          .first_wrong = first_wrong_step(run)};
}

template <class... Args>
pb::Standing standing(pb::Standing::Kind kind, fmt::format_string<Args...> why, Args&&... args) {
  pb::Standing result;
  result.set_kind(kind);
  result.set_why(fmt::format(why, std::forward<Args>(args)...));
  return result;
}

pb::Standing standing_of_own_work(const Doubts& doubts, Step first, Step last) {
  const auto is_reached = [&](StepSpan steps) { return !steps.empty() && steps.first <= last.value; };
  if (doubts.first_wrong && *doubts.first_wrong <= last.value) {
    return standing(pb::Standing::WRONG,
                    "Step {} is wrong, and so is every later step: two recomputations agree on other particles.",
                    *doubts.first_wrong);
  }
  // That mark says that the particles are right, so it must not hide a doubt about other steps than its own.
  const bool has_other_steps = first.value < doubts.false_energies.first || last.value > doubts.false_energies.last;
  const bool would_hide_doubt = has_other_steps && (is_reached(doubts.in_doubt) || is_reached(doubts.unconfirmed));
  if (is_reached(doubts.false_energies) && first.value <= doubts.false_energies.last && !would_hide_doubt) {
    return standing(pb::Standing::FALSE_ENERGIES,
                    "Steps {} to {} have the right particles, but their recorded energies or momenta are false.",
                    doubts.false_energies.first, doubts.false_energies.last);
  }
  if (is_reached(doubts.in_doubt)) {
    return standing(pb::Standing::IN_DOUBT,
                    "Steps {} to {} are in doubt, because a faulty server may have worked on them. So is every later "
                    "step. The operator can settle that with `driftwell recheck`.",
                    doubts.in_doubt.first, doubts.in_doubt.last);
  }
  if (is_reached(doubts.unconfirmed)) {
    return standing(pb::Standing::UNCONFIRMED,
                    "Steps {} to {} are unconfirmed, and so are their energies, because a member that has since been "
                    "revoked may have worked on them. Every later step follows from them. The operator can settle that "
                    "with `driftwell recheck`.",
                    doubts.unconfirmed.first, doubts.unconfirmed.last);
  }
  return {};
}

std::string advice_to_branch_from(Step step) {
  return fmt::format(" Step {} is the last stored one before them, and is held: branch from it.", step.value);
}

}  // namespace

// A deleted run still writes snapshots for its branches. The branch that shares the most steps speaks for it.
Doubts doubts_of(const pb::ClusterConfig& config, const pb::Run& run) {
  const pb::Run* heir = &run;
  if (is_deleted(run) && !is_recoverable(run)) {
    uint64_t most_shared = 0;
    for (const pb::Run& other : config.runs()) {
      const uint64_t shared = other.hidden() ? 0 : last_shared_step(config, other, run.id()).value_or(0);
      if (shared > most_shared) std::tie(heir, most_shared) = std::pair(&other, shared);
    }
  }
  Doubts doubts = noted_doubts(config, *heir);
  doubts.of_input = standing_of_input(run);
  return doubts;
}

pb::Standing standing_of_input(const pb::Run& run) {
  const auto label = run.labels().find(kMarkOfInputLabel);
  pb::Standing::Kind kind = pb::Standing::SOUND;
  if (label != run.labels().end()) pb::Standing::Kind_Parse(boost::algorithm::to_upper_copy(label->second), &kind);
  if (kind == pb::Standing::SOUND) return {};
  return standing(kind,
                  "The run began from a file that is marked as {}, and every step follows from that. No recheck of "
                  "this run can settle it.",
                  label->second);
}

pb::Standing standing_of(const Doubts& doubts, Step first, Step last) {
  const pb::Standing own = standing_of_own_work(doubts, first, last);
  // The mark of false energies would say that the particles are right.
  const bool is_input_worse =
      doubts.of_input.kind() > own.kind() || (own.kind() == pb::Standing::FALSE_ENERGIES && !is_sound(doubts.of_input));
  return is_input_worse ? doubts.of_input : own;
}

pb::RunStandings standings_of(const pb::ClusterConfig& config, const pb::Run& run) {
  const Doubts doubts = doubts_of(config, run);
  pb::RunStandings standings;
  standings.set_epoch(config.epoch());
  standings.set_revision(config.revision());
  const std::set<uint64_t> edges{0,
                                 doubts.unconfirmed.first,
                                 doubts.in_doubt.first,
                                 doubts.false_energies.first,
                                 doubts.false_energies.last + 1,
                                 doubts.first_wrong.value_or(0)};
  pb::Standing::Kind last = pb::Standing::SOUND;
  for (const uint64_t step : edges) {
    const pb::Standing::Kind kind = standing_of(doubts, {step}, {step}).kind();
    if (kind == std::exchange(last, kind)) continue;
    pb::RunStandings::Change& change = *standings.add_changes();
    change.set_step(step);
    change.set_kind(kind);
  }
  return standings;
}

std::string standing_name(const pb::Standing& standing) {
  return boost::algorithm::to_lower_copy(pb::Standing::Kind_Name(standing.kind()));
}

void add_doubt(pb::Run& run, StepSpan steps) {
  if (!steps.empty()) *run.mutable_doubt() = to_wire(cover(span_of(run.doubt()), steps));
}

void doubt_unless_explained(pb::ClusterConfig& config, RunId origin, StepSpan steps) {
  const pb::Run& replayed = *find_run(config, origin);
  if (!is_sound(standing_of(config, replayed, {steps.last}))) return;
  if (steps.first == 1 && !replayed.model().empty()) steps.first = 0;  // The replay has made its own step 0.
  for (pb::Run& run : *config.mutable_runs()) {
    if (const auto shared = last_shared_step(config, run, origin)) add_doubt(run, up_to(steps, *shared));
  }
}

void confirm_steps(pb::Run& run, uint64_t last, Step newest, StepSpan false_energies) {
  // A doubt reaches beyond the newest step only for steps that were under way, and those have been given up.
  const bool is_whole = last >= newest.value;
  if (run.has_doubt()) {
    run.mutable_doubt()->set_last_step(std::min(run.doubt().last_step(), UINT64_MAX - 1));  // A leader may have lied.
    const uint64_t cleared = is_whole ? run.doubt().last_step() : last;
    run.mutable_doubt()->set_first_step(std::max(run.doubt().first_step(), cleared + 1));
    run.mutable_doubt()->clear_has_step_0();
  }
  pb::Run::Findings& findings = *run.mutable_findings();
  findings.set_confirmed_until(std::max(findings.confirmed_until(), last));
  findings.set_step_0_is_confirmed(true);
  if (is_whole || findings.first_wrong() <= last) findings.clear_first_wrong();
  findings.clear_step_0_is_wrong();
  StepSpan later = is_whole ? StepSpan{} : span_of(findings.false_energies());
  later.first = std::max(later.first, last + 1);
  *findings.mutable_false_energies() = to_wire(cover(up_to(false_energies, last), later));
}

void note_wrong_step(pb::Run& run, uint64_t step) {
  run.mutable_findings()->set_first_wrong(std::max<uint64_t>(step, 1));
  run.mutable_findings()->set_step_0_is_wrong(step == 0);
}

void restart_rechecks(pb::ClusterConfig& config) {
  for (pb::Run& run : *config.mutable_runs()) {
    const bool has_failed = run.findings().first_wrong() != 0 || !span_of(run.findings().false_energies()).empty();
    if (run.recheck().not_before_ms() != 0) continue;
    if (run.has_recheck() || has_failed) run.mutable_recheck()->Clear();
  }
}

void inherit_doubts(pb::Run& branch, const pb::Run& parent) {
  const uint64_t shared = branch.first_step();
  add_doubt(branch, up_to(with_step_0(parent, parent, span_of(parent.doubt())), shared));
  if (!parent.has_findings()) return;
  pb::Run::Findings& findings = *branch.mutable_findings();
  findings.set_confirmed_until(std::min(parent.findings().confirmed_until(), shared));
  findings.set_step_0_is_confirmed(parent.findings().step_0_is_confirmed());
  if (const auto wrong = first_wrong_step(parent); wrong && *wrong <= shared) note_wrong_step(branch, *wrong);
  *findings.mutable_false_energies() = to_wire(up_to(span_of(parent.findings().false_energies()), shared));
}

std::optional<uint64_t> last_shared_step(const pb::ClusterConfig& config, const pb::Run& run, RunId other) {
  std::optional<uint64_t> shared;
  for (const pb::Run* next : lineage_of(config, run)) {
    if (shared) shared = std::min(*shared, next->first_step());
    if (next->id() == other) shared = UINT64_MAX;
  }
  return shared;
}

StepSpan span_of(const pb::Run::Steps& steps) {
  return {steps.has_step_0() ? 0 : std::max<uint64_t>(steps.first_step(), 1), steps.last_step()};
}

pb::Run::Steps to_wire(StepSpan steps) {
  pb::Run::Steps wire;
  if (steps.empty()) return wire;
  wire.set_first_step(steps.first);
  wire.set_last_step(steps.last);
  wire.set_has_step_0(steps.first == 0);
  return wire;
}

StepSpan cover(StepSpan a, StepSpan b) {
  if (a.empty() || b.empty()) return a.empty() ? b : a;
  return {std::min(a.first, b.first), std::max(a.last, b.last)};
}

void note_newcomer(pb::ClusterConfig& config, const Histories& histories, ServerId server) {
  for (pb::Run& run : *config.mutable_runs()) {
    const Step newest = newest_or_first(run, history_of(histories, run.id()));
    if (newest != Step{}) run.mutable_joined_after()->insert({server, newest.value});
  }
}

void note_removal(pb::ClusterConfig& config, ServerId server) {
  for (pb::Run& run : *config.mutable_runs()) run.mutable_joined_after()->insert({server, 0});
}

// An audit repeats only a small sample, so one that passed proves nothing about the rest of its step. Everything since
// the server could first have worked is therefore in doubt.
std::vector<pb::Alert> doubt_steps(pb::ClusterConfig& config, const Histories& histories, const pb::MemberEntry& faulty,
                                   Step last_begun) {
  const std::string& name = faulty.server().name();
  const std::string verdict =
      !faulty.failed_audit().empty()
          ? fmt::format("{} has failed an audit, and cannot be barred: {}.", name, faulty.failed_audit())
          : fmt::format("{} is put out of work: {}, as two other servers agree.", name, faulty.barred());
  return doubt_steps_of(config, histories, name, verdict, last_begun);
}

std::vector<pb::Alert> doubt_steps_of(pb::ClusterConfig& config, const Histories& histories, const std::string& name,
                                      const std::string& verdict, Step last_begun) {
  note_fault(config);
  restart_rechecks(config);
  std::vector<pb::Alert> alerts;
  for (pb::Run& run : *config.mutable_runs()) {
    if (run.hidden() && !is_recoverable(run)) continue;
    const auto joined = run.joined_after().find(server_id(name));
    Step first_doubtful{joined == run.joined_after().end() ? 1 : joined->second + 1};
    const pb::Run& root = root_of(config, run);
    const bool has_begun = !run.has_suspended_at() || !history_of(histories, root.id()).empty();
    if (first_doubtful.value == 1 && !root.model().empty() && has_begun) first_doubtful = {};
    const Step newest = newest_or_first(run, history_of(histories, run.id()));
    const Step begun = is_side_run(run) ? newest + kRunAheadSteps : last_begun;
    const Step last = run.has_suspended_at() ? newest : std::max(newest, begun);
    if (last < first_doubtful) continue;
    add_doubt(run, {first_doubtful.value, last.value});
    if (run.hidden()) continue;  // It has no stored steps, and shows its doubt if it is brought back.

    pb::Alert& alert = alerts.emplace_back();
    alert.set_key(fmt::format("{}{} {:x} {}", kDoubtAlert, name, run.id(), last_begun.value));
    alert.set_run(run.id());
    std::string text = fmt::format("{} Steps {} to {} are in doubt in run {}, and so is every later one.", verdict,
                                   first_doubtful.value, last.value, run.name());
    if (first_doubtful == Step{}) {
      alert.set_text(text +
                     " The servers have computed even its step 0, so submit it again or give `driftwell recheck`.");
      continue;
    }
    const pb::Run& source = run_with_step(config, run, first_doubtful - 1);
    std::set<Step> sound = lasting_steps(config, source.id(), first_doubtful);
    if (is_held(config, source.id(), first_doubtful - 1)) sound.insert(first_doubtful - 1);
    if (!sound.empty()) {
      const Step step = *sound.rbegin();
      *config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::TRUSTED, source.id(), step, kCheckpointCopies);
      text += advice_to_branch_from(step);
    }
    alert.set_text(text);
  }
  return alerts;
}

bool is_advised_by_an_alert(const pb::ClusterConfig& config, Step step) {
  const std::string advice = advice_to_branch_from(step);
  return std::ranges::any_of(config.alerts(), [&](const pb::Alert& alert) { return alert.text().ends_with(advice); });
}

}  // namespace driftwell
