#include "cluster/catalog/run_check.h"

#include <algorithm>
#include <set>
#include <unordered_map>

#include "balance/balancer.h"
#include "cluster/catalog/accuracy_marks.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/standing.h"
#include "cluster/catalog/submitters.h"
#include "dynamics/model.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Config = pb::ClusterConfig;

// What decides a run's results and what is kept of them. None of it changes after the submission.
pb::Run settings_of(const pb::Run& run) {
  pb::Run settings;
  settings.set_id(run.id());
  settings.set_name(run.name());
  *settings.mutable_physics() = run.physics();
  settings.set_start_time(run.start_time());
  settings.set_start_time_step(run.start_time_step());
  settings.set_model(run.model());
  if (run.has_initial()) *settings.mutable_initial() = run.initial();
  settings.set_first_step(run.first_step());
  settings.set_copies(run.copies());
  settings.set_keep_every(run.keep_every());
  settings.set_keep_bytes(run.keep_bytes());
  settings.set_audit_share(run.audit_share());
  settings.set_balance_mode(run.balance_mode());
  settings.set_share(run.share());
  settings.set_suite(run.suite());
  settings.set_submitter(run.submitter());
  *settings.mutable_labels() = run.labels();
  settings.set_parent(run.parent());
  if (run.has_parent_tally()) *settings.mutable_parent_tally() = run.parent_tally();
  return settings;
}

// The settings that a leader chooses for a replay (repair/replay_list.cpp).
bool has_only_a_replays_settings(const pb::Run& run) {
  constexpr size_t kMaxSettingsBytes = 16 << 10;  // They take a few hundred.
  pb::Run rest = settings_of(run);
  if (rest.ByteSizeLong() > kMaxSettingsBytes || rest.copies() > 2) return false;
  if (rest.balance_mode() > static_cast<uint32_t>(BalanceMode::scrambled)) return false;
  if (rest.audit_share() > 0 && rest.audit_share() <= 1) rest.clear_audit_share();
  if (rest.share() > 0 && rest.share() <= 1) rest.clear_share();
  rest.clear_id();
  rest.clear_name();
  rest.clear_physics();
  rest.clear_model();
  rest.clear_initial();
  rest.clear_first_step();
  rest.clear_copies();
  rest.clear_balance_mode();
  return rest.ByteSizeLong() == 0;
}

// A signed command that names no run was meant for the default one, which could have been any.
bool is_about(const pb::Command& command, RunId run) { return command.run() == 0 || command.run() == run; }

bool are_distinct(std::vector<uint64_t> values) {
  std::ranges::sort(values);
  return std::ranges::adjacent_find(values) == values.end();
}

class RunRules {
 public:
  explicit RunRules(const CheckBasis& past) : past_(past) {}

  void check_runs(const Config& next) const {
    const std::map<RunId, Step> needed = needed_ends(next);
    std::set<RunId> earlier_ancestors;
    std::vector<uint64_t> ids;
    std::vector<uint64_t> numbers;
    for (const pb::Run& run : next.runs()) {
      const bool is_in_use = !run.hidden() || needed.contains(run.id());
      const bool is_as_committed = !past_.allows_unsigned && !run.hidden() && find_run(old_, run.id()) == &run;
      if (!is_as_committed) check_run(run, is_in_use);
      if (!is_in_use) check_unused_run(run, next);
      // The leader ends a replay whose run has gone.
      const pb::Run* replayed = run.has_replay() ? find_run(next, run.replay().run()) : nullptr;
      if (replayed) check_replay(run, *replayed);
      if (is_in_use && run.parent() != 0) {
        require(earlier_ancestors.contains(run.parent()), "the parent of run {:?} is missing", run.name());
      }
      if (needed.contains(run.id())) earlier_ancestors.insert(run.id());
      ids.push_back(run.id());
      if (run.has_submission() && run.number() != 0) numbers.push_back(run.number());
    }
    require(are_distinct(std::move(ids)), "a run has no ID of its own");
    require(are_distinct(std::move(numbers)), "a run has no number of its own");
  }

  // `is_in_use` is false for a replay, and for what is left of a run or a replay that has gone.
  void check_run(const pb::Run& run, bool is_in_use) const {
    require(run.id() != 0 && !run.has_block(), "run {:?} has no ID of its own", run.name());
    from_wire(run.physics());
    require(!run.has_replay() || (!is_in_use && !run.has_submission()), "run {:?} passes for a replay", run.name());
    require(!run.hidden() || run.replaces() == 0, "the hidden run {:?} would replace another", run.name());
    const pb::Run* old = check_unchanged(run);
    if (!is_in_use) return;
    if (run.has_submission()) return check_later_orders(run, submitted_as(run), old);
    if (past_.allows_unsigned) return;
    require(old != nullptr, "no operator has submitted run {:?}", run.name());
    check_later_orders(run, *old, old);
  }

  // Only the settings matter for computing. A signed run may be newer than anything that this server has heard of.
  void check_planned_run(const pb::Run& run) const {
    if (run.has_submission()) return void(submitted_as(run));
    require(check_unchanged(run) || run.hidden() || past_.allows_unsigned, "no operator has submitted run {:?}",
            run.name());
  }

  static void check_replay(const pb::Run& replay, const pb::Run& replayed) {
    pb::Physics backward = replayed.physics();
    backward.set_dt(-backward.dt());
    const bool has_its_physics = are_equal(replay.physics(), replayed.physics()) ||
                                 (replay.model().empty() && are_equal(replay.physics(), backward));
    const bool has_its_source = replay.model().empty() || (replay.model() == replayed.model());
    require(replayed.id() == replay.replay().run() && !replayed.has_replay() && has_its_physics && has_its_source,
            "the replay {:?} does not follow from its run", replay.name());
  }

 private:
  // Nothing signed may be left of a replay's run. But an honest leader must be able to work on it and to remove it.
  void check_unused_run(const pb::Run& run, const Config& next) const {
    if (run.has_submission()) return void(submitted_as(run));
    // It may also be what is left of a run that an older version began.
    const pb::Run* old = find_run(old_, run.id());
    require(has_only_a_replays_settings(run) || past_.allows_unsigned ||
                (old && are_equal(settings_of(run), settings_of(*old))),
            "the hidden run {:?} is neither a replay nor a deleted run", run.name());
    const auto is_like_it = [&](const pb::Run& other) {
      return (!other.hidden() || other.has_submission()) && other.physics().version() == run.physics().version() &&
             (run.model().empty() || other.model() == run.model());
    };
    if (std::ranges::any_of(next.runs(), is_like_it) || std::ranges::any_of(old_.runs(), is_like_it)) return;
    require(run.physics().version() >= kOldestPhysicsVersion && run.physics().version() <= kPhysicsVersion,
            "the hidden run {:?} has unknown physics", run.name());
    if (!run.model().empty()) Model::parse(run.model());
  }

  // Returns the run as it was committed, or null if there is nothing to compare it with.
  const pb::Run* check_unchanged(const pb::Run& run) const {
    const pb::Run* old = past_.allows_unsigned ? nullptr : find_run(old_, run.id());
    if (old && old->hidden() && !old_needed_.contains(run.id())) old = nullptr;
    require(!old || (!run.has_replay() && are_equal(settings_of(run), settings_of(*old)) &&
                     are_equal(run.submission(), old->submission()) && run.number() == old->number()),
            "the settings of run {:?} have changed", run.name());
    return old;
  }

  // Checks the run against its submission, and returns the run that was submitted.
  pb::Run submitted_as(const pb::Run& run) const {
    const Order order = past_.read_order(run.submission());
    const pb::Command& command = order.command;
    pb::Run submitted = command.submit().run();
    // The leader fills these in.
    assign_to(order.submitter(), submitted);
    if (submitted.name().empty() && flaw_of_name(run.name()).empty()) submitted.set_name(run.name());
    if (submitted.model().empty() && !submitted.has_initial()) *submitted.mutable_initial() = run.initial();
    submitted.set_replaces(command.submit().replace() ? command.run() : 0);
    // A stored run may be from a release that ignored the grid's basis and the first digest. So these two are checked
    // only in a run that is known to be new.
    const pb::Run* old = find_run(old_, run.id());
    const bool is_settled = !old_.is_checked() || (old && are_equal(settings_of(run), settings_of(*old)));
    if (is_settled && run.physics().grid_basis().empty()) submitted.mutable_physics()->clear_grid_basis();
    require(command.has_submit() && are_equal(settings_of(run), settings_of(submitted)),
            "run {:?} is not the one that was submitted", run.name());
    const std::string& first_digest = command.submit().first_digest();
    require(is_settled || first_digest.empty() || first_digest == from_wire(run.initial()).state.hex(),
            "the first step of run {:?} is not the one that the operator has seen", run.name());
    return submitted;
  }

  // `first` is the run before any of the orders that it now has. `old` may be null.
  void check_later_orders(const pb::Run& run, pb::Run first, const pb::Run* old) const {
    if (run.hidden() && !is_recoverable(run)) return;
    if (run.has_state_order()) {
      const pb::Command command = past_.read_order_about(&run, run.state_order());
      const bool is_replaced = is_replacement_of(command, run.id());
      require(is_replaced || (command.has_set_state() && is_about(command, run.id())),
              "no operator has set the state of run {:?}", run.name());
      first.set_state(is_replaced ? pb::Run::STOPPED : command.set_state());
    }
    if (first.state() == pb::Run::RUNNING && may_be_paused_by_recheck(run)) first.set_state(pb::Run::PAUSED);
    if (run.has_last_step_order()) {
      const pb::Command command = past_.read_order_about(&run, run.last_step_order());
      require(command.has_set_last_step() && is_about(command, run.id()),
              "no operator has set the last step of run {:?}", run.name());
      first.set_last_step(command.set_last_step());
    }
    const bool is_leaders_word =
        run.state() == pb::Run::FAILED || (first.state() == pb::Run::RUNNING && is_paused_for_dt(run));
    require(run.state() == first.state() || is_leaders_word, "no operator has set the state of run {:?}", run.name());
    require(run.has_last_step() == first.has_last_step() && run.last_step() == first.last_step(),
            "no operator has set the last step of run {:?}", run.name());
    require(run.replaces() == 0 || run.replaces() == first.replaces(), "run {:?} was not submitted to replace another",
            run.name());
    if (!old) return;
    require(past_.serial_of(run.state_order()) >= past_.serial_of(old->state_order()) &&
                past_.serial_of(run.last_step_order()) >= past_.serial_of(old->last_step_order()),
            "run {:?} follows an order that was signed later than this one", run.name());
  }

  const CheckBasis& past_;
  const Config& old_ = past_.committed;
  const std::map<RunId, Step> old_needed_ = needed_ends(old_);
};

}  // namespace

void require_ordered_runs(const CheckBasis& past, const Config& next) { RunRules(past).check_runs(next); }

void require_ordered_run(const CheckBasis& past, const pb::Run& run) { RunRules(past).check_run(run, true); }

void require_ordered_settings(const CheckBasis& past, const pb::Run& run, const pb::Run& replayed) {
  const RunRules rules(past);
  rules.check_planned_run(run);
  if (replayed.id() == 0) return;
  rules.check_planned_run(replayed);
  RunRules::check_replay(run, replayed);
}

void require_same_sequence(const CheckBasis& past, const Config& next) {
  if (past.allows_unsigned) return;
  std::unordered_map<RunId, int> places;
  for (int place = 0; place < past.committed.runs_size(); ++place) places[past.committed.runs(place).id()] = place;
  int last_place = 0;
  for (const pb::Run& run : next.runs()) {
    if (run.hidden()) continue;
    const int place = places.contains(run.id()) ? places.at(run.id()) : past.committed.runs_size();
    const pb::Run* old = place < past.committed.runs_size() ? &past.committed.runs(place) : nullptr;
    const bool is_new = !old || (old->hidden() && !is_recoverable(*old));
    require(is_new || place >= last_place, "run {:?} is out of order", run.name());
    last_place = is_new ? past.committed.runs_size() : place;
  }
}

}  // namespace driftwell
