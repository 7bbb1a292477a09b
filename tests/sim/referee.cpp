#include "tests/sim/referee.h"

#include <algorithm>

#include "cluster/consensus/caps.h"
#include "cluster/consensus/metadata_log.h"
#include "cluster/log_rules.h"
#include "store/wire.h"

namespace driftwell::sim {
namespace {

constexpr double kShareInspected = 0.1;  // Of the steps in quiet times. Rebuilding every disk is most of the cost.

// While the membership changes, the servers both before and after the change.
std::array<HostSet, 2> memberships(const pb::ClusterConfig& config) {
  std::array<HostSet, 2> sets;
  for (const pb::MemberEntry& member : config.members()) {
    if (member.server().is_guest()) continue;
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

bool has_whole_journal(const Host& host) {
  MemoryDisk disk = host.disk.durable();
  const MetadataLog::State state = MetadataLog::read_state(disk, log_rules());
  return !state.incomplete && state.config->members_size() > 0;
}

// The leader begins replays of its own. One that has just ended can be told only by its name.
bool is_leaders_replay(const pb::Run& run) {
  return run.hidden() && run.name().find(" (replay of step ") != std::string::npos;
}

void check_bounds(const pb::ClusterConfig& config) {
  require(config.cold_starts_size() <= caps.cold_starts, "the configuration lists {} cold starts",
          config.cold_starts_size());
  size_t bytes = 0;
  for (const pb::OrderOutcome& outcome : config.order_outcomes()) bytes += outcome.message().size();
  require(bytes <= caps.bytes_of_outcome_messages, "the configuration has {} bytes of replies", bytes);
}

}  // namespace

Referee::Referee(World& world, const Options& options)
    : world_(world), inspect_disks_(!options.calm), storage_(world, runs_) {
  runs_.add(world.scenario.job);
  world_.on_start = [this](Host& host) {
    storage().note_end_of_wait(host.id);
    Seen& seen = seen_[host.id] = {};
    for (const RunRecord& run : runs_) seen.owed[run.id()] = run.has_started() ? run.end() : 0;
    const bool follows_damage = damaged_.contains(host.id) && !std::exchange(damaged_.at(host.id).restarted, true);
    if (follows_damage && !has_whole_journal(host)) has_stored_journal_.erase(host.id);
  };
  // A new epoch mends almost anything, and would hide a bug whose only symptom is an error.
  world_.on_event = [this](Host& host, std::string_view event) {
    require(ever_damaged_ || (event != "epoch stuck" && event != "bad packet"),
            "{} reports '{}' with no damage to blame", host.name(), event);
    require(event != "configuration refused" || !promises_apply(), "{} refuses an honest configuration", host.name());
    if (event == "waited for disk space") storage().note_wait_for_room(host.id);
    if (event == "stopped waiting for disk space" || event == "leader elected") storage().note_end_of_wait(host.id);
    if (event != "journal damaged" || has_stored_journal_.contains(host.id)) return;
    if (host.has_lost_power || !has_ever_caught_up_.contains(host.id)) without_journal_.insert(host.id);
  };
  world_.on_view = [this](Host& host, const PoolView& view) { observe(host, view); };
}

void Referee::stop_judging() {
  world_.on_event = [](Host&, std::string_view) {};
  judging_ = false;
  world_.on_view = [this](Host&, const PoolView& view) {
    take_config(view, config_);
    for (RunRecord& run : runs_) {
      // One step at a time, as the newest may have any number.
      if (!history_of(view.histories, run.id()).find({run.end()})) continue;
      run.first_shown.push_back(world_.timeline.now());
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

// Returns whether the view's configuration is newer than `newest` was.
bool Referee::take_config(const PoolView& view, std::shared_ptr<const pb::ClusterConfig>& newest) {
  const auto age = [](const pb::ClusterConfig& of) { return std::pair(config_version(of), of.retention().clock_ms()); };
  if (newest && age(*view.config) <= age(*newest)) return false;
  newest = view.config;
  return true;
}

void Referee::observe(Host& host, const PoolView& view) {
  const bool is_newest = take_config(view, config_);
  if (!view.caught_up) {
    for (const auto& entry : static_cast<const Histories&>(view.histories)) {
      require(entry.second.empty(), "{} shows steps before it has caught up", host.name());
    }
    return;
  }

  if (is_newest) check_bounds(*view.config);
  Seen& seen = seen_.at(host.id);
  Ends ends;
  std::map<RunId, uint64_t> earlier_ends;
  std::vector<RunRecord*> advanced;
  for (const pb::Run& listed : view.config->runs()) {
    if (is_leaders_replay(listed)) runs_.note_replay(listed.id());
    if (runs_.is_replay(listed.id())) continue;
    RunRecord* run = runs_.find(listed.id());
    require(run != nullptr, "{} shows a run that nobody submitted", host.name());
    run->is_listed = true;
    const History& history = history_of(view.histories, listed.id());
    for (const pb::Commit* commit : history.since({seen.ends[listed.id()]})) check_commit(host, *run, *commit);
    ends[listed.id()] = history.end().value;
    if (is_newest) {
      const uint64_t end = std::max(run->end(), history.end().value);
      run->end_at_deletion = listed.hidden() ? std::min(run->end_at_deletion, end) : UINT64_MAX;
    }
    if (history.end().value <= run->end()) continue;
    earlier_ends[run->id()] = run->end();
    note_shown(host, *run, history.newest());
    advanced.push_back(run);
  }
  if (promises_apply_) check_order(host, seen, ends, view);

  const RunId active = active_run(*view.config).id();
  if (is_newest && std::exchange(active_, active) != active) active_since_ = world_.timeline.now();
  if (std::exchange(seen.active, active) != active) seen.advances.clear();
  // A suspension renews the promise of the recent steps, also if this server was away and did not see it.
  std::erase_if(seen.advances, [&](const auto& advance) { return advance.first < active_since_; });
  if (ends[active] > seen.ends[active]) {
    if (promises_apply_ && view.leader == host.id) check_floor(host, seen, view);
    seen.advances.emplace_back(world_.timeline.now(), ends[active]);
  }
  seen.ends = std::move(ends);
  seen.caught_up = true;
  has_ever_caught_up_.insert(host.id);
  if (!seen.caught_up_at) seen.caught_up_at = shown();
  if (shown() > *seen.caught_up_at + kStepsInFlight) {
    has_stored_journal_.insert(host.id);
    without_journal_.erase(host.id);
  }

  if (!promises_apply_ || !inspect_disks_) return;
  if (take_config(view, committed_config_)) storage_.check_config(view);
  storage_.sample_promise(host, view);
  for (RunRecord* run : advanced) {
    check_steps_shown_together(*run, earlier_ends.at(run->id()), view);
    check_first_showing(*run, view);
  }
}

void Referee::note_shown(const Host& host, RunRecord& run, const pb::Commit& newest) {
  world_.timeline.count(host.name(), "(sim) a newer step is shown");
  world_.timeline.trace("{}: shows step {} of {}, from epoch {:x}", host.name(), newest.step(), run.name(),
                        newest.epoch());
  if (!run.has_started() && run.replaces != 0) world_.timeline.count("referee", "(sim) a run is replaced");
  if (!run.has_started() && run.job.run.parent() != 0) world_.timeline.count("referee", "(sim) a branch starts");
  while (run.end() <= newest.step()) {
    run.first_shown.push_back(world_.timeline.now());
    first_shown_.push_back(world_.timeline.now());
  }
  if (!damaged_.empty() && inspect_disks_) storage_.extend_damage();
}

// Promise 2: nobody goes back on what was shown, unless the operator has asked for the run to be deleted.
void Referee::check_order(const Host& host, const Seen& seen, const Ends& ends, const PoolView& view) {
  const auto end_in = [](const Ends& all, RunId run) { return all.contains(run) ? all.at(run) : 0; };
  for (const RunRecord& run : runs_) {
    const uint64_t end = end_in(ends, run.id());
    if (!runs_.is_wanted(run, std::max(end, run.first()))) continue;
    require(end >= end_in(seen.ends, run.id()), "{} went back from {} steps of {} to {}", host.name(),
            end_in(seen.ends, run.id()), run.name(), end);
    require(end >= end_in(seen.owed, run.id()), "{} answers with {} steps of {}, but {} were shown before it started",
            host.name(), end, run.name(), end_in(seen.owed, run.id()));
    const pb::Run* listed = find_run(*view.config, run.id());
    require(!listed || !listed->hidden() || !runs_.is_wanted(run), "{} is deleted, though nobody asked", run.name());
    require(!listed || listed->state() != pb::Run::FAILED, "{} failed: {}", run.name(),
            listed ? listed->failure() : "");
    if (listed && !listed->hidden()) check_ancestors(host, run, view);
  }
  for (const pb::MemberEntry& member : view.config->members()) {
    require(member.barred().empty(), "{} is barred, though honest: {}", member.server().name(), member.barred());
  }
}

// A branch keeps its record: every ancestor, deleted or not, with its model and with the commits that the branch
// shares.
void Referee::check_ancestors(const Host& host, const RunRecord& run, const PoolView& view) {
  const pb::Run* listed = find_run(*view.config, run.id());
  uint64_t shared_end = run.first();
  for (const RunRecord* ancestor : runs_.ancestors_of(run)) {
    listed = find_run(*view.config, listed->parent());
    require(listed && listed->id() == ancestor->id() && listed->model() == ancestor->job.run.model(),
            "{} has forgotten that {} descends from {}", host.name(), run.name(), ancestor->name());
    require(shared_end <= ancestor->first() || history_of(view.histories, ancestor->id()).end().value >= shared_end,
            "{} lacks steps of {} that {} shares", host.name(), ancestor->name(), run.name());
    shared_end = std::min(shared_end, ancestor->first());
  }
}

// Old steps go, however briefly this server has led. It chose the floor after it showed the step before.
void Referee::check_floor(const Host& host, const Seen& seen, const PoolView& view) const {
  // When disks get tight, the steps that were promised until then stay for one more period.
  if (seen.advances.empty()) return;
  auto retention = std::chrono::duration_cast<Duration>(world_.scenario.timing.retention / kSlowestClock);
  if (storage_.was_short_of_room(world_.timeline.now() - 2 * retention)) retention *= 2;
  const auto is_old = [&](const auto& advance) { return advance.first + retention < seen.advances.back().first; };
  const auto old = std::find_if(seen.advances.rbegin(), seen.advances.rend(), is_old);
  if (old == seen.advances.rend()) return;
  const uint64_t oldest = oldest_recent_step(*view.config, seen.active).value;
  require(oldest + 1 >= old->second, "{} keeps step {}, though it showed step {} long ago", host.name(), oldest,
          old->second - 1);
}

// Promises 1 and 4: the same particles, with the same bits, as one process gets.
void Referee::check_commit(const Host& host, RunRecord& run, const pb::Commit& commit) {
  require(commit.step() >= run.first(), "{} shows step {} of {}, which starts later", host.name(), commit.step(),
          run.name());
  const Reference::Result right = run.expected(commit.step());
  require(from_wire(commit.tally()) == right.tally, "{} shows step {} with {} particles and a wrong digest",
          host.name(), commit.step(), commit.tally().count());
  require(commit.kinetic() == right.conserved.kinetic && commit.potential() == right.conserved.potential,
          "{} shows step {} with wrong energies", host.name(), commit.step());
}

// Promises 2, 3 and 5: a step that anyone sees is on two machines' disks, and in a majority's journals.
// An epoch shows the steps that it has adopted all at once. Each needs its copies, and not only the newest.
void Referee::check_steps_shown_together(RunRecord& run, uint64_t first, const PoolView& view) {
  const bool is_new_epoch = std::exchange(last_showing_epoch_, view.config->epoch()) != view.config->epoch();
  if (!is_new_epoch || first == 0 || first + 1 >= run.end()) return;
  world_.timeline.count("referee", "(sim) steps that were shown together inspected");
  Autopsy autopsy(world_);
  for (uint64_t step = first; step < run.end(); ++step) {
    const size_t copies = autopsy.copies(run, step);
    require(copies + machines_of(damaged()).size() >= 2, "step {} is shown among others with {} durable copies", step,
            copies);
  }
}

void Referee::check_first_showing(RunRecord& run, const PoolView& view) {
  const pb::Commit& commit = history_of(view.histories, run.id()).newest();
  if (std::exchange(last_epoch_, commit.epoch()) != commit.epoch()) close_looks_ = 2;
  if (close_looks_ == 0 && damaged_.empty() && !world_.timeline.chance.happens(kShareInspected)) return;
  close_looks_ = std::max(0, close_looks_ - 1);
  world_.timeline.count("referee", "(sim) disks inspected");

  Autopsy autopsy(world_);
  const Step step{commit.step()};
  const size_t copies = autopsy.copies(run, step.value);
  require(copies + machines_of(damaged()).size() >= 2, "step {} is shown with {} durable copies", step.value, copies);
  const auto is_majority = [&](const HostSet& servers) { return has_majority(*view.config, servers); };
  const HostSet witnesses = autopsy.witnesses(run.id(), step, damaged(), is_majority);
  require(is_majority(witnesses), "step {} is shown, but only {} of {} servers have stored its commit", step.value,
          witnesses.size(), view.config->members_size());
  storage_.inspect(autopsy, StorageReferee::Depth::sample);
  if (copies >= 2) forget_repaired();
}

void Referee::inspect_all_steps() {
  if (!judging_ || !promises_apply_) return;
  Autopsy autopsy(world_);
  storage_.inspect(autopsy, StorageReferee::Depth::all);
}

std::string Referee::unrepaired() {
  HostSet members;
  for (const Host& host : world_.hosts) {
    if (host.wanted && is_member(host)) members.insert(host.id);
  }
  return storage_.unrepaired(*disks_without({}), machines_of(members).size());
}

// The disks of the members that will stay, but for these.
std::unique_ptr<Autopsy> Referee::disks_without(HostSet servers) const {
  for (const Host& host : world_.hosts) {
    if (!is_member(host) || !host.wanted) servers.insert(host.id);
  }
  return std::make_unique<Autopsy>(world_, servers);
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

bool Referee::may_damage(const HostSet& servers) {
  if (!vouching_.expired()) return false;
  if (shown() == 0 || std::ranges::any_of(leaving_, [&](const Host* host) { return is_member(*host); })) return false;
  HostSet all = damaged();
  all.insert(servers.begin(), servers.end());

  // Every majority must keep a whole journal.
  HostSet uninformed = all;
  for (const Host& host : world_.hosts) {
    const bool is_cut_early = !host.up() && host.has_lost_power && !has_stored_journal_.contains(host.id);
    if ((is_cut_early || without_journal_.contains(host.id)) && !has_whole_journal(host)) uninformed.insert(host.id);
  }
  for (const HostSet& members : memberships(*config_)) {
    if (2 * overlap(uninformed, members) > members.size()) return false;
  }

  const std::unique_ptr<Autopsy> rest = disks_without(all);
  return std::ranges::all_of(runs_,
                             [&](RunRecord& run) { return can_go_on(run, *rest, machines_of(all).size() == 1); });
}

// The other disks must hold the run's newest step, or else the checkpoints from which it can be computed again.
bool Referee::can_go_on(RunRecord& run, Autopsy& rest, bool one_machine) {
  const pb::Run* listed = find_run(*config_, run.id());
  if (!runs_.is_wanted(run) && (!listed || listed->hidden()) && (run.has_started() || run.given_up)) return true;
  if (!run.has_started()) {
    // Until its first step is shown, each uploaded slice has one copy.
    RunRecord* parent = runs_.find(run.job.run.parent());
    return parent ? one_machine && rest.copies(*parent, run.first()) > 0 : !run.job.uploaded();
  }
  if (one_machine) return rest.copies(run, run.end() - 1) > 0;
  const std::optional<Step> checkpoint = newest_checkpoint(*config_, run.id());
  if (!checkpoint) return false;
  std::set<Step> needed = steps_held_for(*config_, run.id(), {pb::Hold::CHECKPOINT}, Step{run.end()});
  needed.insert(*checkpoint);
  return std::ranges::all_of(needed, [&](Step step) { return rest.copies(run, step.value) > 0; });
}

std::shared_ptr<void> Referee::forbid_damage() {
  std::shared_ptr<void> token = vouching_.expired() ? std::make_shared<bool>() : vouching_.lock();
  vouching_ = token;
  return token;
}

void Referee::note_damage(const HostSet& servers, bool in_secret) {
  promises_apply_ = promises_apply_ && may_damage(servers);
  for (const ServerId id : servers) damaged_[id] = {shown()};
  if (inspect_disks_) storage_.note_damage(disks_without(damaged()), in_secret);
  ever_damaged_ = true;
}

}  // namespace driftwell::sim
