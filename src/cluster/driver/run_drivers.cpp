#include "cluster/driver/run_drivers.h"

#include <algorithm>

#include "cluster/catalog/capacity.h"
#include "cluster/consensus/caps.h"

namespace driftwell {

void RunDrivers::open_epoch(Participants present) {
  if (const RunId run = active_run(lead_.config()).id(); run != active_->id())
    active_.emplace(parts_, run, std::shared_ptr(active_->last_plan()));
  active_->open_epoch(std::move(present));
}

void RunDrivers::set_back(const Stint& stint, const Setback& setback) {
  (stint.number == 0U ? *active_ : sides_.at(stint.coordinator->start().run)).set_back(setback);
}

SideChoice RunDrivers::choose() {
  std::set<RunId> blocked;
  if (active_->id() != 0 && active_->is_blocked()) blocked.insert(active_->id());
  for (const auto& [id, driver] : sides_) {
    if (driver.is_blocked()) blocked.insert(id);
  }
  const auto lack = [&](uint64_t particles) {
    return lack_of_memory(particles, lead_.participants(), parts_.workers.draining_among(lead_.participants()));
  };
  SideChoice choice = choose_side_runs(lead_.config(), parts_.metadata.histories(), blocked, lack, borrow_memory());
  lack_memory_ = choice.lacks_memory;
  review_borrowing(choice);
  return choice;
}

void RunDrivers::review() {
  active_->drive(true);
  if (!lead_.is_running() || !lead_.replicator().committed_plan()) return;
  LogReplicator& replicator = lead_.replicator();
  const std::map<RunId, Stint>& stints = lead_.epoch()->stints;
  SideChoice choice = choose();
  for (auto& [id, driver] : sides_) driver.drive(choice.shares.contains(id));
  std::erase_if(sides_,
                [&](const auto& side) { return !choice.shares.contains(side.first) && !stints.contains(side.first); });

  for (const pb::Alert& alert : lead_.config().alerts()) choice.crowded_out.try_emplace(alert.run());
  size_t waiting = 0;
  size_t waiting_of_submitters = 0;
  for (const pb::Run& run : lead_.config().runs()) {
    const RunId id = run.id();
    const bool rests = run.has_suspended_at() && !choice.shares.contains(id) && !choice.crowded_out.contains(id);
    if (!is_side_run(run) || rests) continue;
    std::string why = choice.crowded_out[id];
    if (const auto share = choice.shares.find(id); share != choice.shares.end()) {
      if (run.has_suspended_at()) wake_run(replicator.amend(), *find_run(replicator.amend(), id));
      if (run.share() != share->second) find_run(replicator.amend(), id)->set_share(share->second);
      if (!sides_.contains(id))
        sides_.try_emplace(id, parts_, id,
                           std::make_shared<const Plan>(Plan{.parents = replicator.committed_plan()->parents}));
      if (stints.size() < 1 + kSideQueues && !parts_.disks.outlook().full) sides_.at(id).search_when_due();
      why = sides_.at(id).why_waiting();
    } else if (!run.has_suspended_at() && !stints.contains(id)) {
      find_run(replicator.amend(), id)->set_suspended_at(parts_.metadata.history(id).end().value);
    }
    // Any other replay needs no help: it borrows memory, or begins again from another step.
    const pb::Run* named = run.has_replay() ? find_run(lead_.config(), run.replay().run()) : &run;
    if (!named || (run.hidden() && !choice.too_large.contains(id))) why.clear();
    // Thousands of runs may wait, and the configuration has room for few alerts.
    if (!why.empty() &&
        ++(named->submitter().empty() ? waiting : waiting_of_submitters) > caps.alerts_about_waiting_runs)
      why.clear();
    if (!why.empty())
      why = fmt::format("{} {} waits: {}", named == &run ? "Run" : "A replay of run", named->name(), why);
    replicator.set_alert(waiting_alert(id), why, id);
  }
  const size_t unnamed = waiting - std::min(waiting, caps.alerts_about_waiting_runs);
  replicator.set_alert(waiting_alert(0), unnamed == 0 ? "" : fmt::format("{} more runs with a share wait.", unnamed));
}

// Replays keep the memory for at least one step. The runs then have it for twice as long.
void RunDrivers::review_borrowing(const SideChoice& choice) {
  constexpr Duration kLongestLoan = std::chrono::seconds(15);
  const Instant now = context_.now();
  if (!borrowing_since_) {
    if (choice.crowds_out_replays && now >= next_borrowing_) borrowing_since_ = now;
    return;
  }
  const bool has_stepped = std::ranges::any_of(lead_.epoch()->stints, [&](const auto& entry) {
    const std::optional<Version> committed = lead_.replicator().committed_version(entry.first);
    return sides_.contains(entry.first) && find_run(lead_.config(), entry.first)->hidden() && committed &&
           committed->epoch == lead_.number();
  });
  if (choice.has_replay && (!has_stepped || now - *borrowing_since_ < kLongestLoan)) return;
  next_borrowing_ = now + 2 * (now - *std::exchange(borrowing_since_, std::nullopt));
}

}  // namespace driftwell
