#include "tests/sim/referee.h"

#include <algorithm>

#include "store/wire.h"

namespace driftwell::sim {
namespace {

constexpr double kShareInspected = 0.1;  // Of the steps in quiet times. Rebuilding every disk is most of the cost.
constexpr double kFastestClock = 1.3, kSlowestClock = 0.7;

// While the membership changes, the servers both before and after the change.
std::array<HostSet, 2> memberships(const pb::ClusterConfig& config) {
  std::array<HostSet, 2> sets;
  for (const pb::MemberEntry& member : config.members()) {
    if (member.state() != pb::MemberEntry::JOINING) sets[0].insert(server_id(member.server().name()));
    if (member.state() != pb::MemberEntry::LEAVING) sets[1].insert(server_id(member.server().name()));
  }
  return sets;
}

size_t overlap(const HostSet& some, const HostSet& others) {
  return std::count_if(some.begin(), some.end(), [&](ServerId id) { return others.contains(id); });
}

bool has_majority(const pb::ClusterConfig& config, const HostSet& servers) {
  const auto sets = memberships(config);
  return std::all_of(sets.begin(), sets.end(),
                     [&](const HostSet& set) { return 2 * overlap(servers, set) > set.size(); });
}

}  // namespace

Referee::Referee(World& world, const Options& options)
    : world_(world), inspect_disks_(!options.calm), job_(&world.scenario.job) {
  world_.on_start = [this](Host& host) {
    seen_[host.id] = {.owed_job = job_, .owed = shown(), .job = &world_.scenario.job};
    if (damaged_.contains(host.id)) damaged_.at(host.id).restarted = true;
  };
  // A new epoch mends almost anything, and would hide a bug whose only symptom is an error.
  world_.on_event = [this](Host& host, std::string_view event) {
    require(ever_damaged_ || (event != "epoch stuck" && event != "bad packet"),
            "{} reports '{}' with no damage to blame", host.name(), event);
  };
  world_.on_view = [this](Host& host, const PoolView& view) { observe(host, view); };
}

void Referee::stop_judging() {
  world_.on_event = [](Host&, std::string_view) {};
  world_.on_view = [this](Host&, const PoolView& view) {
    if (config_version(*view.config) > config_version(*config_)) config_ = view.config;
    const std::optional<Job>& sequel = world_.scenario.sequel;
    if (sequel && job_ != &*sequel && view.run().id() == sequel->run.id()) begin_sequel();
    // One step at a time, as the newest may have any number.
    if (view.run().id() == job_->run.id() && view.history().find({shown()})) {
      first_shown_.push_back(world_.timeline.now());
    }
  };
}

Duration Referee::longest_gap(uint64_t step) const {
  Duration longest{};
  for (step = std::max<uint64_t>(step, 1); step < shown(); ++step)
    longest = std::max(longest, first_shown_[step] - first_shown_[step - 1]);
  return longest;
}

bool Referee::is_member(const Host& host) const {
  const auto sets = memberships(*config_);
  return sets[0].contains(host.id) || sets[1].contains(host.id);
}

bool Referee::is_majority(const HostSet& servers) const { return has_majority(*config_, servers); }

void Referee::observe(Host& host, const PoolView& view) {
  if (config_version(*view.config) > config_version(*config_)) config_ = view.config;
  Seen& seen = seen_.at(host.id);
  const uint64_t end = view.history().end().value;
  require(view.caught_up || end == 0, "{} shows steps before it has caught up", host.name());
  if (!view.caught_up) return;

  const std::optional<Job>& sequel = world_.scenario.sequel;
  const Job& job = sequel && view.run().id() == sequel->run.id() ? *sequel : world_.scenario.job;
  if (promises_apply_) check_order(host, seen, job, view);
  for (const pb::Commit* commit : view.history().since({seen.job == &job ? seen.end : 0}))
    check_commit(host, job, *commit);
  if (seen.job != &job) seen.advances.clear();
  if (seen.job != &job || end > seen.end) {
    if (promises_apply_ && view.leader == host.id) check_floor(host, seen, view);
    check_every_kth_step(host, view);
    seen.advances.emplace_back(world_.timeline.now(), end);
  }
  seen.job = &job;
  seen.end = end;
  seen.caught_up = true;

  if (&job != job_ && &job != &world_.scenario.job) begin_sequel();
  if (&job != job_ || end <= shown()) return;
  if (&job != &world_.scenario.job) uploading_ = false;
  world_.timeline.count(host.name(), "(sim) a newer step is shown");
  world_.timeline.trace("{}: shows step {} of epoch {:x}", host.name(), end - 1, view.history().newest().epoch());
  first_shown_.resize(end, world_.timeline.now());
  if (promises_apply_ && inspect_disks_) check_first_showing(view);
}

// Promise 2: nobody goes back on what was shown.
void Referee::check_order(const Host& host, const Seen& seen, const Job& job, const PoolView& view) const {
  const auto place = [&](const Job* in, uint64_t end) { return std::pair(in != &world_.scenario.job, end); };
  const uint64_t end = view.history().end().value;
  require(place(&job, end) >= place(seen.job, seen.end), "{} went back from {} steps to {}", host.name(), seen.end,
          end);
  require(place(&job, end) >= place(seen.owed_job, seen.owed),
          "{} answers with {} steps, but {} were shown before it started", host.name(), end, seen.owed);
  require(view.run().state() != pb::Run::FAILED, "the run failed: {}", view.run().failure());
  for (const pb::MemberEntry& member : view.config->members()) {
    require(member.barred().empty(), "{} is barred, though honest: {}", member.server().name(), member.barred());
  }
}

// Old steps go, however briefly this server has led. It chose the floor after it showed the step before.
void Referee::check_floor(const Host& host, const Seen& seen, const PoolView& view) const {
  if (seen.advances.empty()) return;
  const auto retention = std::chrono::duration_cast<Duration>(world_.scenario.timing.retention / kSlowestClock);
  const auto is_old = [&](const auto& advance) { return advance.first + retention < seen.advances.back().first; };
  const auto old = std::find_if(seen.advances.rbegin(), seen.advances.rend(), is_old);
  if (old == seen.advances.rend()) return;
  require(oldest_recent_step(*view.config, view.selected).value + 1 >= old->second,
          "{} keeps step {}, though it showed step {} long ago", host.name(),
          oldest_recent_step(*view.config, view.selected).value, old->second - 1);
}

// The floor never passes a k-th step that the cluster configuration does not keep. No run here is long enough to fill
// the budget.
void Referee::check_every_kth_step(const Host& host, const PoolView& view) {
  const uint64_t every = view.run().keep_every();
  const std::vector<uint64_t> kept = kept_step_numbers(*view.config, view.run(), view.histories);
  for (uint64_t step = 0; every > 0 && step < oldest_recent_step(*view.config, view.selected).value; step += every) {
    require(std::binary_search(kept.begin(), kept.end(), step), "{} lets step {} go, but one in {} is to be kept",
            host.name(), step, every);
  }
}

void Referee::begin_sequel() {
  world_.timeline.count("referee", "(sim) the run is replaced");
  job_ = &*world_.scenario.sequel;
  first_shown_.clear();
  pins_.clear();
  intact_from_ = damaged_.empty() ? 0 : kStepsInFlight;
  for (auto& entry : damaged_) entry.second.shown = 0;
}

Reference::Result Referee::expected(const Job& job, uint64_t step) {
  return references_.try_emplace(&job, job.physics, job.initial).first->second.at(step);
}

// Promises 1 and 4: the same particles, with the same bits, as one process gets.
void Referee::check_commit(const Host& host, const Job& job, const pb::Commit& commit) {
  const Reference::Result right = expected(job, commit.step());
  require(from_wire(commit.tally()) == right.tally, "{} shows step {} with {} particles and a wrong digest",
          host.name(), commit.step(), commit.tally().count());
  require(commit.kinetic() == right.conserved.kinetic && commit.potential() == right.conserved.potential,
          "{} shows step {} with wrong energies", host.name(), commit.step());
}

// Promises 2, 3 and 5: a step that anyone sees is on two machines' disks, and in a majority's journals.
void Referee::check_first_showing(const PoolView& view) {
  const pb::Commit& commit = view.history().newest();
  if (std::exchange(last_epoch_, commit.epoch()) != commit.epoch()) note_fault();
  if (close_looks_ == 0 && damaged_.empty() && !world_.timeline.chance.happens(kShareInspected)) return;
  close_looks_ = std::max(0, close_looks_ - 1);
  world_.timeline.count("referee", "(sim) disks inspected");

  Autopsy autopsy(world_, *job_);
  const Step step{commit.step()};
  const size_t copies = autopsy.copies(step, from_wire(commit.tally()));
  require(copies + machines_of(damaged()).size() >= 2, "step {} is shown with {} durable copies", step.value, copies);
  HostSet witnesses = autopsy.witnesses(step);
  witnesses.merge(damaged());
  require(has_majority(*view.config, witnesses), "step {} is shown, but only {} of {} servers have stored its commit",
          step.value, witnesses.size(), view.config->members_size());
  check_kept_steps(autopsy);
  if (copies >= 2) forget_repaired();
}

// The oldest step that is still owed to readers, and the pinned ones.
void Referee::check_kept_steps(Autopsy& autopsy) {
  if (!damaged_.empty()) return;
  const Instant now = world_.timeline.now();
  const Instant since = now - std::chrono::duration_cast<Duration>(world_.scenario.timing.retention / kFastestClock);
  const uint64_t oldest = std::lower_bound(first_shown_.begin(), first_shown_.end(), since) - first_shown_.begin();
  std::set<Step> owed{{std::max(oldest, intact_from_)}};
  for (const auto& [step, until] : pins_) {
    if (now < until) owed.insert(step);
  }
  for (const Step step : owed) {
    if (step.value < intact_from_ || step.value >= shown()) continue;
    require(autopsy.copies(step, expected(*job_, step.value).tally) > 0, "step {} should be kept, and is gone",
            step.value);
  }
}

void Referee::forget_repaired() {
  std::erase_if(damaged_, [&](const auto& entry) {
    return entry.second.restarted && seen_.at(entry.first).caught_up && shown() > entry.second.shown + kStepsInFlight;
  });
}

HostSet Referee::damaged() const {
  HostSet servers;
  for (const auto& entry : damaged_) servers.insert(entry.first);
  return servers;
}

std::set<std::string> Referee::machines_of(const HostSet& servers) const {
  std::set<std::string> machines;
  for (const Host& host : world_.hosts) {
    if (servers.contains(host.id)) machines.insert(host.server.machine());
  }
  return machines;
}

bool Referee::may_damage(const HostSet& servers, bool in_secret) {
  if (shown() == 0 || uploading_ || (leaving_ && is_member(*leaving_))) return false;
  HostSet all = damaged();
  all.insert(servers.begin(), servers.end());

  // Every majority must keep a whole journal.
  for (const HostSet& members : memberships(*config_)) {
    if (2 * overlap(all, members) > members.size()) return false;
  }
  std::set<std::string> labs, labs_in_secret;
  for (const Host& host : world_.hosts) {
    if (all.contains(host.id)) labs.insert(host.server.lab());
    const bool was_in_secret = damaged_.contains(host.id) && damaged_.at(host.id).in_secret;
    if (was_in_secret || (in_secret && servers.contains(host.id))) labs_in_secret.insert(host.server.lab());
  }
  if (!labs_in_secret.empty() && labs.size() > 1) return false;

  // The members' other disks must hold the newest step, or else the checkpoints from which it can be computed again.
  const bool one_machine = machines_of(all).size() == 1;
  for (const Host& host : world_.hosts) {
    if (!is_member(host) || !host.wanted) all.insert(host.id);
  }
  Autopsy rest(world_, *job_, all);
  const auto survives = [&](uint64_t step) { return rest.copies(Step{step}, expected(*job_, step).tally) > 0; };
  if (one_machine) return survives(shown() - 1);
  const std::optional<Step> checkpoint = newest_checkpoint(*config_, job_->run.id());
  if (active_run(*config_).id() != job_->run.id() || !checkpoint) return false;
  std::set<Step> needed = steps_held_for(*config_, job_->run.id(), {pb::Hold::CHECKPOINT}, Step{shown()});
  needed.insert(*checkpoint);
  return std::ranges::all_of(needed, [&](Step step) { return survives(step.value); });
}

void Referee::note_damage(const HostSet& servers, bool in_secret) {
  promises_apply_ = promises_apply_ && may_damage(servers, in_secret);
  for (const ServerId id : servers)
    damaged_[id] = {shown(), in_secret || (damaged_.contains(id) && damaged_.at(id).in_secret)};
  intact_from_ = shown() + kStepsInFlight;
  ever_damaged_ = true;
}

}  // namespace driftwell::sim
