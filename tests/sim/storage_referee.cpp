#include "tests/sim/storage_referee.h"

#include <algorithm>
#include <regex>

#include "cluster/catalog/replays.h"

namespace driftwell::sim {
namespace {

constexpr double kShareOfViewsAsked = 0.05;
constexpr size_t kSampledSteps = 2;
// A server cannot know how long a message took, so the product promises clients 10 s less than it believes. No packet
// is later than 3 s here.
constexpr Duration kLongestDelivery = 4s;
// A server that had no room for a step goes on saying so for a while.
constexpr Duration kTimeToLearnOfRoom = 10s;
constexpr size_t kCopiesOfACheckpoint = 3;
constexpr uint64_t kMostBytesOfAParticle = 41;  // In a base, with its last kick.

std::set<std::string> revocations_in(const pb::ClusterConfig& config) {
  std::set<std::string> records;
  for (const auto& [key, value] : config.notes()) {
    if (key.starts_with("revoked/")) records.insert(value);
  }
  return records;
}

size_t copies_asked_for(const RunRecord& run) { return std::max(run.job.run.copies(), 2U); }

}  // namespace

std::vector<uint64_t> StorageReferee::listed_kept_steps(const RunRecord& run) const {
  std::vector<uint64_t> steps;
  for (const Step step : steps_held_for(*config_, run.id(), {pb::Hold::KEPT}, {run.end()})) steps.push_back(step.value);
  return steps;
}

bool StorageReferee::has_alert(RunId run, std::string_view words) const {
  return std::ranges::any_of(config_->alerts(), [&](const pb::Alert& alert) {
    return alert.run() == run && alert.text().find(words) != std::string::npos;
  });
}

void StorageReferee::note_pin(const std::string& owner, RunId run, uint64_t step, Instant until, Instant asked,
                              const pb::Reply& reply) {
  pins_[owner] = {run, step, until, asked, reply.pin_asked_ms()};
}

uint64_t StorageReferee::steps_of_all_runs() const {
  uint64_t steps = 0;
  for (const RunRecord& run : runs_) steps += run.first_shown.size();
  return steps;
}

void StorageReferee::note_room() {
  if (disks_ != Disks::full) return;
  disks_ = Disks::freed;
  freed_at_ = world_.timeline.now();
  steps_when_freed_ = steps_of_all_runs();
}

void StorageReferee::sample_promise(const Host& host, const PoolView& view) {
  Chance& chance = world_.timeline.chance;
  if (!world_.scenario.steady_clocks || view.config->runs().empty() || !chance.happens(kShareOfViewsAsked)) return;
  const PoolView of_run = view.for_run(chance.among(view.config->runs()).id());
  if (of_run.history().empty() || runs_.is_replay(of_run.selected)) return;
  const uint64_t newest = of_run.history().newest().step();
  const uint64_t step = chance.happens(0.5) ? newest : chance.between(of_run.run().first_step(), newest);
  const Duration promised = of_run.available_for({step}, host.now()) - kLongestDelivery;
  if (promised <= 0s) return;
  world_.timeline.trace("{}: promises step {} of {} for {:.1f} s", host.name(), step, of_run.run().name(),
                        seconds(promised));
  promises_.push_back({of_run.selected, step, world_.timeline.now() + promised});
}

bool StorageReferee::waits_for_room() const {
  return last_wait_ && steps_of_all_runs() <= last_wait_->steps + kStepsInFlight;
}

void StorageReferee::note_wait_for_room(ServerId leader) {
  if (!waits_for_room()) last_wait_ = {world_.timeline.now(), steps_of_all_runs()};
  waiting_since_[leader] = world_.timeline.now();
}

void StorageReferee::note_end_of_wait(ServerId server) {
  const auto wait = waiting_since_.extract(server);
  if (!wait) return;
  const Duration waited = world_.timeline.now() - std::max(wait.mapped(), last_wait_->began);
  last_wait_->longest_unbroken = std::max(last_wait_->longest_unbroken, waited);
}

void StorageReferee::note_ended_uploads(const pb::ClusterConfig& next) {
  const auto least_wait = 2 * world_.scenario.timing.retention / kFastestClock;
  if (!waits_for_room() || !were_disks_filled(last_wait_->began)) return;
  // The wait may have ended between the leader's decision and its commit.
  Duration waited = last_wait_->longest_unbroken;
  for (const auto& [leader, since] : waiting_since_) {
    waited = std::max(waited, world_.timeline.now() - std::max(since, last_wait_->began));
  }
  if (waited < least_wait) return;
  const auto is_upload = [](const pb::Hold& hold) { return hold.reason() == pb::Hold::UPLOAD; };
  if (std::ranges::any_of(next.retention().holds(), is_upload)) return;
  for (const pb::Hold& hold : config_->retention().holds()) {
    if (is_upload(hold)) uploads_ended_for_room_.insert(hold.run());
  }
}

void StorageReferee::check_config(const PoolView& view) {
  note_ended_uploads(*view.config);
  const bool has_new_revocation = revocations_in(*view.config) != revocations_in(*config_);
  config_ = view.config;
  const Instant now = world_.timeline.now();
  if (disks_ == Disks::freed && now > freed_at_ + kTimeToLearnOfRoom &&
      steps_of_all_runs() > steps_when_freed_ + kStepsInFlight) {
    disks_ = Disks::roomy;
    roomy_since_ = now;
    world_.timeline.count("referee", "(referee) expects the pool to know that it has room again");
  }
  std::erase_if(promises_, [&](const Promise& promise) { return promise.until <= now; });
  std::erase_if(pins_, [&](const auto& entry) { return entry.second.until <= now; });
  const auto check_held = [&](const Promise& promise, const char* why) {
    const RunRecord& run = *runs_.find(promise.run);
    require(!runs_.is_wanted(run, promise.step) || is_held(*config_, promise.run, {promise.step}),
            "step {} of {} is let go {:.1f} s before its {} ends", promise.step, run.name(),
            seconds(promise.until - now), why);
  };
  for (const Promise& promise : promises_) check_held(promise, "promised time");
  for (const auto& entry : pins_) check_held(entry.second, "pin");
  for (const RunRecord& run : runs_) {
    if (run.has_started() && run.job.run.keep_every() > 0) check_kept_list(run);
  }
  for (const auto& [run, step] : has_new_revocation ? thinned_out_ : Steps()) {
    if (std::ranges::binary_search(last_listed_[run], step)) kept_again_.emplace(run, step);
  }
  for (const pb::Alert& alert : config_->alerts()) {
    if (checked_alerts_.insert(alert.text()).second) check_loss_alert(alert);
  }
}

void StorageReferee::check_loss_alert(const pb::Alert& alert) {
  static const std::regex kLoss(R"(^(\w+ s|S)tep (\d+) of run \S+ (is lost|cannot be read)(, like steps? ([\d, ]+))?)");
  std::smatch match;
  if (!std::regex_search(alert.text(), match, kLoss)) return;
  const uint64_t first = std::stoull(match[2]);
  RunRecord* run = runs_.find(alert.run());
  const uint64_t every = run ? run->job.run.keep_every() : 0;
  require(match[1] != "Kept s" || (every > 0 && first % every == 0), "this alert's step is not kept: {}", alert.text());
  if (match[3] != "is lost") return;

  world_.timeline.count("referee", "(sim) a step is reported lost");
  std::istringstream numbers(fmt::format("{}, {}", first, match[5].str()));
  for (uint64_t step = 0; numbers >> step; numbers.ignore()) {
    // The referee keeps no record of a replay's copies, nor of those of a run that has not started.
    const bool has_record = run && run->has_started();
    const bool may_be_lost = has_record ? is_excused({run, step}) : !damages_.empty();
    require(may_be_lost, "nothing has destroyed step {}, and yet an alert says: {}", step, alert.text());
  }
}

// Any whole step leads to every other, forward or backward, and a branch's first step is also a step of its parent.
bool StorageReferee::can_be_recomputed(Autopsy& disks, RunRecord& run) {
  const auto is_source = [&](const Owed& owed) { return owed.run == &run && disks.copies(run, owed.step) > 0; };
  if (!run.job.run.model().empty() || std::ranges::any_of(lasting_steps(), is_source)) return true;
  RunRecord* parent = runs_.find(run.job.run.parent());
  return parent && can_be_recomputed(disks, *parent);
}

void StorageReferee::check_kept_list(const RunRecord& run) {
  const uint64_t every = run.job.run.keep_every();
  const std::vector<uint64_t> listed = listed_kept_steps(run);
  const auto is_listed = [&](uint64_t step) { return std::ranges::binary_search(listed, step); };
  // A run that may be deleted at any moment is still thinned like any other for as long as it is running.
  const pb::Run* in_pool = find_run(*config_, run.id());
  const bool is_running = in_pool && !in_pool->hidden() && in_pool->state() == pb::Run::RUNNING;
  if (!runs_.is_wanted(run) && !is_running) {
    for (const uint64_t step : last_listed_[run.id()]) {
      require(is_listed(step) || !runs_.is_wanted(run, step), "kept step {} of {} goes, though its branch shares it",
              step, run.name());
    }
    return;
  }
  const std::vector<uint64_t> listed_before = std::exchange(last_listed_[run.id()], listed);
  for (const uint64_t step : listed_before) {
    if (!is_listed(step)) thinned_out_.emplace(run.id(), step);
  }

  std::vector<uint64_t> asked;
  for (uint64_t step = (run.first() + every - 1) / every * every; step < run.end(); step += every)
    asked.push_back(step);
  const auto dropped = std::ranges::find_if_not(asked, is_listed);
  if (dropped == asked.end()) return;

  const uint64_t step_bytes = (run.job.initial.size() + 1) * kMostBytesOfAParticle * copies_asked_for(run);
  const uint64_t budget = run.job.run.keep_bytes();
  require(has_alert(run.id(), "thinned"), "kept step {} of {} is dropped without an alert", *dropped, run.name());
  if (was_short_of_room(world_.timeline.now())) {
    thinned_for_room_.insert(run.id());
  } else if (!thinned_for_room_.contains(run.id())) {
    require(budget > 0 && asked.size() * step_bytes > budget,
            "step {} of {} is let go, but one in {} is to be kept, and there is room", *dropped, run.name(), every);
    require((listed.size() + 1) * step_bytes > budget, "{} keeps only {} steps, though its budget has room for more",
            run.name(), listed.size());
  } else if (const auto gone = std::ranges::find_if_not(listed_before, is_listed); gone != listed_before.end()) {
    require(budget > 0 && (listed.size() + 1) * step_bytes > budget,
            "step {} of {} is let go, though the disks have room again", *gone, run.name());
  }

  // Evenly: the gaps differ by a factor of two at most, and neither end of the run is bare.
  require(!listed.empty(), "{} has no kept step left", run.name());
  if (listed.size() < 3) return;
  uint64_t narrowest = UINT64_MAX;
  uint64_t widest = std::max(listed.front() - asked.front(), asked.back() - listed.back());
  for (size_t i = 1; i < listed.size(); ++i) {
    narrowest = std::min(narrowest, listed[i] - listed[i - 1]);
    widest = std::max(widest, listed[i] - listed[i - 1]);
  }
  require(widest <= 2 * narrowest, "the kept steps of {} are thinned unevenly: {}", run.name(), fmt::join(listed, " "));
}

std::vector<StorageReferee::Owed> StorageReferee::lasting_steps() {
  std::vector<Owed> owed;
  const auto add = [&](RunRecord& run, uint64_t step, size_t copies, const char* why, bool may_await_repair = false) {
    if (step < run.end() && runs_.is_wanted(run, step)) owed.push_back({&run, step, copies, why, may_await_repair});
  };
  for (RunRecord& run : runs_) {
    if (!run.has_started()) continue;
    const size_t copies = copies_asked_for(run);
    add(run, run.first(), run.job.run.model().empty() ? kCopiesOfACheckpoint : copies, "first");
    add(run, run.end() - 1, copies, "newest");
    for (const uint64_t step : listed_kept_steps(run)) add(run, step, copies, "kept");
    const std::optional<Step> checkpoint = newest_checkpoint(*config_, run.id());
    if (checkpoint > Step{run.first()}) add(run, checkpoint->value, kCopiesOfACheckpoint, "checkpoint");
  }
  for (const auto& [owner, pin] : pins_) {
    RunRecord& run = *runs_.find(pin.run);
    // A server that is removed while it is absent takes its copies of recent steps with it. The client's pin of such a
    // step is not confirmed until repair has made up for that.
    const bool may_await_repair =
        pin.step < end_at_removal_[pin.run] && !is_pin_confirmed(*config_, pin.run, {pin.step}, owner, pin.asked_ms);
    if (world_.timeline.now() < pin.until) add(run, pin.step, copies_asked_for(run), "pinned", may_await_repair);
  }
  return owed;
}

// Repair does not cover these, so they are owed only while none of their copies has been destroyed.
std::vector<StorageReferee::Owed> StorageReferee::recent_steps() {
  const Instant now = world_.timeline.now();
  std::vector<Owed> owed;
  const auto add = [&](RunRecord& run, uint64_t step, const char* why) {
    if (step < run.intact_from) return;
    if (step < run.end() && runs_.is_wanted(run, step)) owed.push_back({&run, step, 1, why});
  };
  const Instant since = now - std::chrono::duration_cast<Duration>(world_.scenario.timing.retention / kFastestClock);
  for (RunRecord& run : runs_) {
    const uint64_t oldest = run.first() + (std::ranges::lower_bound(run.first_shown, since) - run.first_shown.begin());
    // The promises that were made before the disks filled must run out before new ones are made.
    const auto to_run_out = std::chrono::duration_cast<Duration>(world_.scenario.timing.retention / kSlowestClock);
    if (!was_short_of_room(since - to_run_out)) add(run, std::max(oldest, run.intact_from), "recent");
  }
  if (!promises_.empty()) {
    const Promise& promise = world_.timeline.chance.among(promises_);
    if (now < promise.until) add(*runs_.find(promise.run), promise.step, "promised");
  }
  return owed;
}

void StorageReferee::note_damage(std::unique_ptr<Autopsy> rest, bool in_secret) {
  damages_.push_back({std::move(rest)});
  if (in_secret) last_damage_ = Instant::max();  // A server may list a damaged copy until it next reads it.
  extend_damage();
}

void StorageReferee::note_removal() {
  for (const RunRecord& run : runs_) end_at_removal_[run.id()] = run.end();
}

void StorageReferee::extend_damage() {
  last_damage_ = std::max(last_damage_, world_.timeline.now());
  for (RunRecord& run : runs_) {
    run.intact_from = damages_.back().harmed_end[run.id()] = run.end() + kStepsInFlight;
  }
}

bool StorageReferee::is_excused(const Owed& owed) {
  const auto lacked_it = [&](Damage& damage) {
    return owed.step < damage.harmed_end[owed.run->id()] && damage.rest->copies(*owed.run, owed.step) == 0;
  };
  return std::ranges::any_of(damages_, lacked_it);
}

// A revocation lists thinned steps as kept again. They must be back in the end, and no alert may call them lost.
bool StorageReferee::is_yet_to_come_back(const Owed& owed, size_t copies) {
  if (owed.why != std::string_view("kept")) return false;
  const std::pair step(owed.run->id(), owed.step);
  if (copies >= 2) {
    thinned_out_.erase(step);
    kept_again_.erase(step);
  }
  return kept_again_.contains(step);
}

void StorageReferee::check_confirmed_pins(Autopsy& disks) {
  for (const auto& [owner, pin] : pins_) {
    RunRecord& run = *runs_.find(pin.run);
    if (pin.asked <= last_damage_ || pin.until <= world_.timeline.now() || !runs_.is_wanted(run, pin.step)) continue;
    if (!is_pin_confirmed(*config_, pin.run, {pin.step}, owner, pin.asked_ms)) continue;
    require(disks.copies(run, pin.step) >= 2, "the pin of step {} of {} is confirmed, but the step lacks copies",
            pin.step, run.name());
  }
}

void StorageReferee::inspect(Autopsy& disks, Depth depth) {
  check_confirmed_pins(disks);
  for (const Owed& owed : recent_steps()) {
    require(disks.copies(*owed.run, owed.step) > 0, "{} step {} of {} is gone", owed.why, owed.step, owed.run->name());
  }
  std::vector<Owed> lasting = lasting_steps();
  size_t others = 0;
  for (size_t i = 0; i < lasting.size(); ++i) {
    std::swap(lasting[i], lasting[world_.timeline.chance.between(i, lasting.size() - 1)]);
    const Owed& owed = lasting[i];
    if (depth == Depth::sample && owed.why != std::string_view("pinned") && ++others > kSampledSteps) continue;
    const size_t copies = disks.copies(*owed.run, owed.step);
    if (is_yet_to_come_back(owed, copies)) continue;
    require(copies > 0 || is_excused(owed), "{} step {} of {} is gone", owed.why, owed.step, owed.run->name());
    require(copies >= 2 || owed.may_await_repair || owed.step < owed.run->intact_from,
            "{} step {} of {} is down to one copy, with no damage to blame", owed.why, owed.step, owed.run->name());
  }
}

std::string StorageReferee::unrepaired(Autopsy& disks, size_t machines) {
  for (const Owed& owed : lasting_steps()) {
    const size_t copies = disks.copies(*owed.run, owed.step);
    if (copies >= std::min(owed.copies, machines)) continue;
    const std::string what = fmt::format("{} step {} of {}", owed.why, owed.step, owed.run->name());
    if (copies > 0) return fmt::format("{} has {} of {} copies", what, copies, owed.copies);
    require(is_excused(owed) || is_yet_to_come_back(owed, copies), "{} is gone", what);
    if (can_be_recomputed(disks, *owed.run)) return what + " is lost, and has not been recomputed";
    if (!has_alert(owed.run->id(), " is lost")) return what + " is lost, and no alert says so";
  }
  for (const pb::Alert& alert : config_->alerts()) {
    const auto says = [&](const char* words) { return alert.text().find(words) != std::string::npos; };
    RunRecord* run = runs_.find(alert.run());
    const bool may_be_true =
        find_run(*config_, alert.run()) && run &&
        (says("thinned") || (says(" is lost") && !can_be_recomputed(disks, *run) && holds_lost_step(disks, *run)));
    if (!may_be_true) return "this alert is not true: " + alert.text();
  }
  if (std::ranges::any_of(config_->runs(), is_restoring)) return "a replay of lost steps has not ended";
  const pb::Shortfall& shortfall = config_->retention().shortfall();
  if (shortfall.bytes() > 0) return fmt::format("the status says that {} bytes lack copies", shortfall.bytes());
  return "";
}

// This goes by the pool's own list, as a pin that was never confirmed may hold a lost step too.
bool StorageReferee::holds_lost_step(Autopsy& disks, RunRecord& run) {
  std::set<Step> steps = driftwell::lasting_steps(*config_, run.id(), {run.end()});
  steps.insert({run.end() - 1});
  return std::ranges::any_of(steps, [&](Step step) { return disks.copies(run, step.value) == 0; });
}

}  // namespace driftwell::sim
