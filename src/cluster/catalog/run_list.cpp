#include "cluster/catalog/run_list.h"

#include <algorithm>

#include "cluster/catalog/holds.h"
#include "cluster/catalog/spent_ids.h"
#include "cluster/catalog/submitters.h"
#include "cluster/consensus/replies.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// How an operator can name the run in a command. While it replaces a run of the same name, the name means that one.
std::string name_or_id(const pb::ClusterConfig& config, const pb::Run& run) {
  return find_run(config, run.name()) == &run ? run.name() : run_id_text(run.id());
}

// The number of the run's steps from `from` to before `end` that are held for this reason.
size_t count_held(const pb::ClusterConfig& config, RunId run, Hold::Reason reason, Step from, Step end) {
  const std::set<Step> steps = steps_held_for(config, run, {reason}, end);
  return std::distance(steps.lower_bound(from), steps.end());
}

// Says what goes with a run and what stays, in words that follow "deleted". It is hidden in `config` already.
std::string describe_deletion(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  std::map<RunId, Step> shared = shared_ends(config);
  size_t kept = 0;
  size_t pinned = 0;
  for (const pb::Run* source : lineage_of(config, run)) {
    if (!source->hidden()) continue;
    const Step end = history_of(histories, source->id()).end();
    kept += count_held(config, source->id(), Hold::KEPT, shared[source->id()], end);
    pinned += count_held(config, source->id(), Hold::LEASE, shared[source->id()], end);
  }
  const History& history = history_of(histories, run.id());
  std::string text =
      fmt::format("with {}, {} kept steps and {} pinned ones.",
                  history.empty() ? "no committed step" : fmt::format("its newest step ({})", history.newest().step()),
                  kept, pinned);
  for (const pb::Run* branch : visible_runs(config)) {
    const std::vector<const pb::Run*> lineage = lineage_of(config, *branch);
    const auto found = std::ranges::find(lineage, &run);
    if (found == lineage.end()) continue;
    const pb::Run* parting = *std::ranges::min_element(found + 1, lineage.end(), {}, &pb::Run::first_step);
    text += fmt::format(" Its kept steps up to {} stay, as part of run {}.", parting->first_step(), branch->name());
  }
  return text;
}

void hide(pb::ClusterConfig& config, pb::Run& run) {
  run.set_hidden(true);
  run.clear_replaces();
  erase_holds(*config.mutable_retention(), [&](const Hold& hold) { return hold.branch() == run.id(); });
  auto& alerts = *config.mutable_alerts();
  const auto is_about_it = [&](const pb::Alert& alert) { return alert.run() == run.id(); };
  alerts.erase(std::remove_if(alerts.begin(), alerts.end(), is_about_it), alerts.end());
}

// A step that was under way when the operator asked for none does not count, as the other servers cannot tell it from a
// lie.
bool has_earned_its_place(const pb::ClusterConfig& config, const pb::Run& run, const Histories& histories) {
  if (run.replaces() == 0 || !has_advanced(run, history_of(histories, run.id()))) return false;
  if (run.has_last_step() && run.last_step() <= run.first_step()) return false;
  return !is_replacement_withdrawn(config, run);
}

// The old run stays until it owes no snapshot, and until the run that it has itself replaced is gone.
bool has_replaced(const pb::ClusterConfig& config, const pb::Run& run, const Histories& histories,
                  const Listings& listings) {
  if (!has_earned_its_place(config, run, histories)) return false;
  const pb::Run* old = find_run(config, run.replaces());
  if (!old || old->hidden()) return true;
  const auto listed = listings.contains(old->id()) ? std::optional(listings.at(old->id())) : std::nullopt;
  return debt_of(config, histories, *old, listed) == SnapshotDebt::none &&
         !has_earned_its_place(config, *old, histories);
}

// What is left to remove of the deleted runs that are no longer active.
class Leftovers {
 public:
  explicit Leftovers(const pb::ClusterConfig& config) {
    const std::map<RunId, Step> shared = needed_ends(config);
    for (const pb::Run& run : config.runs()) {
      if (!is_deleted(run) || !run.has_suspended_at()) continue;
      const auto end = shared.find(run.id());
      ends_[run.id()] = end == shared.end() ? Step{} : end->second;
      if (end == shared.end()) unneeded_.insert(run.id());
    }
    for (const Hold& hold : config.retention().holds()) {
      if (hold.reason() == Hold::BRANCH) unneeded_.erase(hold.run());
    }
  }

  // The step before which the hold must end, if it reaches further now. A step that is being copied stays held.
  std::optional<Step> limit_of(const Hold& hold) const {
    const auto end = ends_.find(hold.run());
    if (end == ends_.end() || hold.reason() == Hold::BRANCH || range_of(hold).last < end->second) return std::nullopt;
    return end->second;
  }
  bool is_unneeded(const pb::Run& run) const { return unneeded_.contains(run.id()); }

 private:
  std::map<RunId, Step> ends_;
  std::set<RunId> unneeded_;
};

}  // namespace

std::vector<const pb::Run*> visible_runs(const pb::ClusterConfig& config) {
  std::vector<const pb::Run*> runs;
  for (const pb::Run& run : config.runs()) {
    if (!run.hidden()) runs.push_back(&run);
  }
  return runs;
}

std::string describe_replacement(pb::ClusterConfig config, const Histories& histories, RunId replacement) {
  const pb::Run& run = *find_run(config, replacement);
  pb::Run& old = *find_run(config, run.replaces());
  std::string text = fmt::format(" Run {} is stopped.", old.name());
  if (run.has_last_step() && run.last_step() == run.first_step()) {
    text +=
        fmt::format(" It stays for now, since the new run asks for no step beyond its first ({}).", run.first_step());
  }
  if (!writers_that_go_with(config, old).empty())
    text += " It keeps its name and stays at least until its due snapshots are written.";
  hide(config, old);
  return text + fmt::format(" When the new run has computed and committed step {}, it will be deleted {}",
                            run.first_step() + 1, describe_deletion(config, histories, old));
}

pb::Reply delete_run(pb::ClusterConfig& config, const Histories& histories, RunId id,
                     const pb::Command::SignedRequest& order) {
  pb::Run* run = find_run(config, id);
  // This also makes void a submission that was refused, which some member may have kept.
  if (!run && !order.authorization().empty()) config.mutable_deletions()->insert({id, order});
  if (run && is_recoverable(*run)) {
    (*config.mutable_deletions())[id] = order;
    run->clear_replaced_by();
    return accept(fmt::format("The replaced run {} is deleted for good.", run->name()));
  }
  if (!run || run->hidden()) return accept("The run is deleted.");
  (*config.mutable_deletions())[id] = order;
  hide(config, *run);
  return accept(fmt::format("Run {} is deleted, {}", run->name(), describe_deletion(config, histories, *run)));
}

// The submission stopped the old run. If the operator has set its state since, the old run is still wanted.
bool is_replacement_withdrawn(const pb::ClusterConfig& config, const pb::Run& run) {
  const pb::Run* old = find_run(config, run.replaces());
  if (!old || old->hidden()) return false;
  return ids_in_note(config, kWithdrawnReplacementsNote).contains(run.id()) ||
         (old->has_state_order() && old->state_order().authorization() != run.submission().authorization());
}

std::string describe_failed_replacement(const pb::ClusterConfig& config, const pb::Run& failed) {
  const pb::Run* old = find_run(config, failed.replaces());
  if (!old || old->hidden()) return "";
  return fmt::format(
      "Run {0} was not replaced, and has all of its steps. To go back to it, give `driftwell delete {1}` and "
      "`driftwell resume --run {0}`.",
      old->name(), name_or_id(config, failed));
}

std::vector<RunId> runs_to_list(const pb::ClusterConfig& config, const Histories& histories) {
  std::vector<RunId> runs;
  for (const pb::Run& run : config.runs()) {
    if (run.replaces() != 0 && has_replaced(config, run, histories, {{run.replaces(), ListedSnapshots::whole}}) &&
        !has_replaced(config, run, histories, {}))
      runs.push_back(run.replaces());
  }
  return runs;
}

bool has_runs_to_sweep(const pb::ClusterConfig& config, const Histories& histories, const Listings& listings) {
  const Leftovers leftovers(config);
  const auto is_due = [&](const pb::Run& run) {
    const auto reaches_too_far = [&](const Hold& hold) { return leftovers.limit_of(hold).has_value(); };
    return has_replaced(config, run, histories, listings) || leftovers.is_unneeded(run) ||
           (is_deleted(run) && std::ranges::any_of(wanted(config.retention(), run), reaches_too_far));
  };
  return std::ranges::any_of(config.runs(), is_due);
}

void sweep_runs(pb::ClusterConfig& config, const Histories& histories, const IsReversible& is_reversible,
                const Listings& listings) {
  auto& runs = *config.mutable_runs();
  for (pb::Run& run : runs) {
    if (!has_replaced(config, run, histories, listings)) continue;
    if (pb::Run* old = find_run(config, run.replaces()); old && !old->hidden()) {
      if (run.has_submission()) (*config.mutable_deletions())[old->id()] = run.submission();
      if (run.has_submission() && is_reversible && is_reversible(run.submission())) old->set_replaced_by(run.id());
      hide(config, *old);
    }
    run.clear_replaces();
  }
  const Leftovers leftovers(config);
  erase_holds(*config.mutable_retention(), [&](const Hold& hold) {
    const std::optional<Step> limit = leftovers.limit_of(hold);
    return limit && Step{hold.first()} >= *limit;
  });
  for (Hold& hold : *config.mutable_retention()->mutable_holds()) {
    if (const std::optional<Step> limit = leftovers.limit_of(hold)) hold.set_last(limit->value - 1);
  }
  for (const pb::Run& run : runs) {
    for (const Hold& hold : holds_in_slots(config.retention(), run)) {
      if (const auto limit = leftovers.limit_of(hold)) slots_of(*config.mutable_retention(), run).set_end(limit->value);
    }
  }
  const auto is_unneeded = [&](const pb::Run& run) { return leftovers.is_unneeded(run); };
  for (const pb::Run& run : runs) {
    if (!is_unneeded(run)) continue;
    note_snapshots_left(config, histories, run);
    note_spent_id(config, run);
  }
  runs.erase(std::remove_if(runs.begin(), runs.end(), is_unneeded), runs.end());
}

}  // namespace driftwell
