#include "cluster/repair/recheck.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "cluster/catalog/standing.h"
#include "cluster/consensus/replies.h"
#include "cluster/repair/store_worker.h"
#include "cluster/retention/room.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// Noting progress sends the configuration to every server. Far more commits than this are safe from thinning.
constexpr uint64_t kStepsBetweenNotes = 64;
// The audits bar a server that computes wrongly, and the count then starts again. So this is for faults they miss.
constexpr uint32_t kMaxDissents = 4;
// An auditor puts a sample off for up to 3 s. A dispute is decided in seconds, unless its auditor has died.
constexpr std::chrono::seconds kTimeForAudits(10), kTimeForADispute(300);
// Faulty servers often come several at a time, and each conviction restarts a recheck. So the audits go first.
constexpr std::chrono::minutes kWaitAfterAConviction(5);

bool have_same_particles(const pb::Commit& a, const pb::Commit& b) {
  return from_wire(a.tally()).state == from_wire(b.tally()).state;
}

// These depend on the particles alone, to the last bit. A commit without momenta shows nobody any energies.
bool has_energies_of(const pb::Commit& recorded, const pb::Commit& computed) {
  const auto same = [](double a, double b) { return std::bit_cast<uint64_t>(a) == std::bit_cast<uint64_t>(b); };
  return recorded.momentum().empty() ||
         (same(recorded.kinetic(), computed.kinetic()) && same(recorded.potential(), computed.potential()) &&
          std::ranges::equal(recorded.momentum(), computed.momentum(), same) &&
          std::ranges::equal(recorded.angular_momentum(), computed.angular_momentum(), same));
}

// Once these agree, so does every later step, since sound servers have computed it from them.
StepSpan steps_to_check(const RetentionInputs& inputs, const pb::Run& run) {
  const Doubts doubts = doubts_of(inputs.config, run);
  StepSpan steps = cover(cover(doubts.unconfirmed, doubts.in_doubt), doubts.false_energies);
  // Once step 0 agrees after all, step 1 still counts as wrong.
  if (doubts.first_wrong) steps = cover(steps, {*doubts.first_wrong, std::max<uint64_t>(*doubts.first_wrong, 1)});
  if (steps.empty()) return {};
  // The doubt may begin at a step that was under way and has never been committed.
  const uint64_t newest = newest_or_first(run, history_of(inputs.histories, run.id())).value;
  return {std::min(steps.first, std::max<uint64_t>(newest, 1)), std::min(steps.last, newest)};
}

template <class Test>
void withdraw_alerts(pb::ClusterConfig& config, Test test) {
  auto& alerts = *config.mutable_alerts();
  alerts.erase(std::remove_if(alerts.begin(), alerts.end(), test), alerts.end());
}

// Some steps of a run that one physics has computed: the run's own, or those that it shares with one ancestor.
class Stretch {
 public:
  // The one in which `step` was computed.
  Stretch(const RetentionInputs& inputs, const pb::Run& run, Step step)
      : origin_(step == Step{} ? *lineage_of(inputs.config, run).front() : run_with_step(inputs.config, run, step - 1)),
        history_(history_of(inputs.histories, origin_.id())),
        last_(last_shared_step(inputs.config, run, origin_.id()).value()) {
    const std::vector<const pb::Run*> lineage = lineage_of(inputs.config, run);
    const auto branch =
        std::ranges::find(std::ranges::find(lineage, &origin_), lineage.end(), last_, &pb::Run::first_step);
    if (branch == lineage.end()) return;
    *parting_.mutable_tally() = (*branch)->has_parent_tally() ? (*branch)->parent_tally() : (*branch)->initial();
  }

  const pb::Run& origin() const { return origin_; }

  // Null if the step's commit has been thinned out.
  const pb::Commit* recorded(uint64_t step) const {
    const pb::Commit* commit = history_.find({step});
    return !commit && step == last_ ? &parting_ : commit;
  }

  // How far a replay must go for a comparison that covers `goal`, or else the whole stretch.
  Step end_for(uint64_t goal) const {
    if (history_.find({goal})) return {std::min(goal, last_)};
    const std::vector<const pb::Commit*> later = history_.since({goal});
    return {std::min(later.empty() ? goal : later.front()->step(), last_)};
  }

 private:
  const pb::Run& origin_;
  const History& history_;
  const uint64_t last_;
  pb::Commit parting_;  // What the next branch began from.
};

// One look at one run's recheck.
class Review {
 public:
  Review(const Amend& amend, const RetentionInputs& inputs, const pb::Run& run, std::vector<pb::Alert>& alerts)
      : amend_(amend),
        inputs_(inputs),
        run_(run),
        alerts_(alerts),
        steps_(steps_to_check(inputs, run)),
        next_(steps_.first == 0 ? 0 : std::max(run.recheck().checked_until() + 1, steps_.first)),
        false_energies_(span_of(run.recheck().false_energies())),
        stretch_(inputs, run, {next_}) {}

  void proceed() {
    if (next_ > steps_.last) return conclude();
    const pb::Run* replay = find_run(inputs_.config, run_.recheck().replay());
    // The recheck of a relative may have carried this one past the replay's stretch.
    if (!replay || replay->replay().run() != stretch_.origin().id()) return begin_replay();
    follow(*replay);
  }

 private:
  pb::Run& draft() { return *find_run(amend_(), run_.id()); }

  void begin_replay() {
    const Step start{std::max<uint64_t>(next_, 1) - 1};  // A replay from a model makes its own step 0.
    std::optional<ReplayRoute> route = route_from_before(inputs_, stretch_.origin(), start);
    if (!route && inputs_.config.retention().losses().are_certain()) {
      return give_up(fmt::format("no step up to {} is stored, from which to start", start.value));
    }
    if (!route || inputs_.disks.full) return;
    route->steps = {stretch_.end_for(steps_.last)};
    pb::Run& replay = begin_plain_replay(amend_(), inputs_, *route);
    replay.mutable_replay()->set_rechecks(run_.id());
    replay.set_audit_share(run_.audit_share());
    draft().mutable_recheck()->set_replay(replay.id());
  }

  void follow(const pb::Run& replay) {
    const uint64_t noted = next_;
    const History& computed = history_of(inputs_.histories, replay.id());
    for (const pb::Commit* commit : computed.since({next_})) {
      const pb::Commit* recorded = stretch_.recorded(commit->step());
      if (!recorded) continue;
      const bool has_true_particles = have_same_particles(*recorded, *commit);
      const bool has_true_energies = has_energies_of(*recorded, *commit);
      if (!has_true_particles || (!has_true_energies && false_energies_.empty() && !is_seconded(*commit))) {
        if (awaits_audits(replay)) return;
        return is_seconded(*commit) ? refute(*commit) : dissent(*commit);
      }
      if (!has_true_energies) false_energies_ = cover(false_energies_, {commit->step(), commit->step()});
      next_ = commit->step() + 1;
    }

    const bool has_ended = !wants_steps(replay, computed);
    if (has_ended || next_ >= noted + kStepsBetweenNotes) note_progress();
    if (!has_ended) return;
    if (replay.state() == pb::Run::FAILED) return give_up("its replay failed: " + replay.failure());
    if (next_ > steps_.last) return conclude();
    if (const Step end = stretch_.end_for(steps_.last); end.value > replay.last_step()) {
      return find_run(amend_(), replay.id())->set_last_step(end.value);
    }
    if (next_ <= replay.last_step()) return give_up(fmt::format("step {} has no commit", replay.last_step()));
    draft().mutable_recheck()->clear_replay();
  }

  // A replay that disagrees is halted, and counts only once its samples have been judged. A conviction restarts the
  // recheck.
  bool awaits_audits(const pb::Run& replay) {
    if (replay.state() == pb::Run::RUNNING) {
      pb::Run& halted = *find_run(amend_(), replay.id());
      halted.set_state(pb::Run::PAUSED);
      halted.mutable_replay()->set_stage_began_ms(inputs_.clock_ms);
    }
    const auto is_dispute = [](const pb::Alert& alert) { return alert.key().starts_with(kDisputeAlert); };
    const bool is_disputed = std::ranges::any_of(inputs_.config.alerts(), is_dispute);
    const std::chrono::milliseconds wait = is_disputed ? kTimeForADispute : kTimeForAudits;
    return replay.audit_share() > 0 && inputs_.clock_ms < replay.replay().stage_began_ms() + wait.count();
  }

  bool is_seconded(const pb::Commit& commit) const {
    const pb::Commit& earlier = run_.recheck().dissent();
    return run_.recheck().has_dissent() && earlier.step() == commit.step() && have_same_particles(earlier, commit) &&
           has_energies_of(earlier, commit);
  }

  // One result against another decides nothing, since a server may be computing wrongly now.
  void dissent(const pb::Commit& commit) {
    note_progress();
    pb::Run::Recheck& recheck = *draft().mutable_recheck();
    (*recheck.mutable_dissent() = commit).clear_costs();
    recheck.set_dissents(recheck.dissents() + 1);
    recheck.clear_replay();
    *recheck.mutable_dissenters() = recheck.workers();
    recheck.clear_workers();
    if (recheck.dissents() >= kMaxDissents) {
      give_up("its recomputations disagree with each other, so a server still computes wrongly");
    }
  }

  // Calls `visit(run, last)` for each run that has steps of the stretch's origin up to `last`, in the draft.
  template <class Visit>
  void for_each_relative(Visit visit) {
    for (pb::Run& run : *amend_().mutable_runs()) {
      if (const auto last = last_shared_step(inputs_.config, run, stretch_.origin().id())) visit(run, *last);
    }
  }

  void note_progress() {
    if (next_ == 0) return;
    pb::Run::Recheck& recheck = *draft().mutable_recheck();
    recheck.set_checked_until(next_ - 1);
    *recheck.mutable_false_energies() = to_wire(false_energies_);
    for_each_relative([&](pb::Run& run, uint64_t last) {
      const Step newest = newest_or_first(run, history_of(inputs_.histories, run.id()));
      confirm_steps(run, std::min(next_ - 1, last), newest, false_energies_);
      withdraw_alerts(amend_(), [&](const pb::Alert& alert) {
        if (alert.key() == recheck_alert(run.id())) return steps_to_check(inputs_, run).empty();
        return alert.run() == run.id() && alert.key().starts_with(kDoubtAlert) && span_of(run.doubt()).empty();
      });
    });
  }

  void refute(const pb::Commit& commit) {
    note_progress();
    draft().clear_recheck();
    for_each_relative([&](pb::Run& run, uint64_t last) {
      if (last < commit.step()) return;
      note_wrong_step(run, commit.step());
      halt(run, {commit.step()});
    });
  }

  void conclude() {
    draft().clear_recheck();
    if (!false_energies_.empty()) halt(draft(), {false_energies_.first});
  }

  void halt(pb::Run& run, Step false_step) {
    if (run.hidden()) return;
    if (run.state() == pb::Run::RUNNING && wants_steps(run, history_of(inputs_.histories, run.id()))) {
      run.set_state(pb::Run::PAUSED);
    }
    const uint64_t true_steps = false_energies_.empty() ? next_ : false_energies_.first;
    const std::string cure =
        true_steps == 0
            ? "No step is known to be true, so submit the run again."
            : fmt::format(
                  "The last step that is known to be true is {0}. To go on from it, give `driftwell query "
                  "replay --run {1} --step {0}` and then `driftwell submit --run {1} --branch {0} --replace`.",
                  true_steps - 1, run_id_text(run.id()));
    raise(run, fmt::format("Run {} has failed its recheck{}. {} {}", run.name(),
                           run.state() == pb::Run::PAUSED ? ", and is paused" : "",
                           standing_of(inputs_.config, run, false_step).why(), cure));
  }

  void give_up(const std::string& why) {
    draft().clear_recheck();
    raise(run_, fmt::format("The recheck of run {} has come to no verdict: {}.", run_.name(), why));
  }

  void raise(const pb::Run& run, std::string text) {
    pb::Alert& alert = alerts_.emplace_back();
    alert.set_key(recheck_alert(run.id()));
    alert.set_text(std::move(text));
    alert.set_run(run.id());
  }

  const Amend& amend_;
  const RetentionInputs& inputs_;
  const pb::Run& run_;
  std::vector<pb::Alert>& alerts_;
  const StepSpan steps_;
  uint64_t next_;  // The particles of every step before this one are true.
  StepSpan false_energies_;
  const Stretch stretch_;
};

}  // namespace

pb::Reply begin_recheck(pb::ClusterConfig& config, const RetentionInputs& inputs, RunId id) {
  pb::Run* run = find_run(config, id);
  if (!run || run->hidden()) return refuse(id == 0 ? "name the run to recheck" : "the run has been deleted");
  const StepSpan steps = steps_to_check(inputs, *run);
  if (steps.empty() && run->recheck().not_before_ms() != 0) run->clear_recheck();
  if (steps.empty()) return accept();
  const bool has_begun = run->has_recheck() && run->recheck().not_before_ms() == 0;
  if (!has_begun && !PoolRoom(config.retention(), inputs).has_room_to_recompute(id)) {
    return refuse(kNoRoomToRecheck);
  }
  run->mutable_recheck()->clear_not_before_ms();
  withdraw_alerts(config, [&](const pb::Alert& alert) { return alert.key() == recheck_alert(id); });
  return accept(fmt::format("The pool computes steps {} to {} of run {} again.", steps.first, steps.last, run->name()));
}

void limit_wait_for_recheck(pb::Run& run, uint64_t clock_ms) {
  const uint64_t latest_ms = clock_ms + milliseconds_in(kWaitAfterAConviction);
  if (run.recheck().not_before_ms() > latest_ms) run.mutable_recheck()->set_not_before_ms(latest_ms);
}

void schedule_recheck(pb::Run& run, uint64_t clock_ms) {
  if (!run.has_recheck()) run.mutable_recheck()->set_not_before_ms(clock_ms + milliseconds_in(kWaitAfterAConviction));
}

pb::Reply call_off_recheck(pb::ClusterConfig& config, RunId id) {
  if (pb::Run* run = find_run(config, id)) run->clear_recheck();
  return accept();
}

std::vector<pb::Alert> review_rechecks(const Amend& amend, const RetentionInputs& inputs) {
  std::vector<pb::Alert> alerts;
  // The list may grow meanwhile.
  for (int i = 0, count = inputs.config.runs_size(); i < count; ++i) {
    const pb::Run& run = inputs.config.runs(i);
    if (run.hidden() || !run.has_recheck()) continue;
    if (const uint64_t due_ms = run.recheck().not_before_ms(); due_ms != 0) {
      if (inputs.clock_ms >= due_ms && PoolRoom(inputs.config.retention(), inputs).has_room_to_recompute(run.id()))
        begin_recheck(amend(), inputs, run.id());
      continue;
    }
    Review(amend, inputs, run, alerts).proceed();
    // An idle pool may not look again for a while, so the next replay begins at once.
    if (run.has_recheck() && run.recheck().replay() == 0) Review(amend, inputs, run, alerts).proceed();
  }
  return alerts;
}

std::string recheck_alert(RunId run) { return fmt::format("recheck {:x}", run); }

}  // namespace driftwell
