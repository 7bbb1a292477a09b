#include "cluster/leader/archivist.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/leader/campaign.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Queries pin each ageing step that they answer about, and a small run has many steps but needs little disk for them.
constexpr uint64_t kMostPins = 64, kMostSmallPins = 2048, kMostPinnedParticles = 100'000'000;
constexpr int kMostKept = 1000;
constexpr uint32_t kLongestPinSeconds = 24 * 3600;
// Each recount sends the whole charter to every server, so long pins get few.
constexpr uint32_t kRecountsInATerm = 16, kSoonestRecountSeconds = 5, kLatestRecountSeconds = 600;
// A census lists every server's slices of each step that it asks about: about 40,000 in all, with this many pairs.
constexpr size_t kServerStepsPerCensus = 2400, kLeastStepsPerCensus = 2, kMostStepsPerCensus = 128;
// Queries pin the steps that they name for less than this, and those are not worth a copy.
constexpr uint32_t kLongPinSeconds = 120;
// A packed particle takes 27 to 35 bytes. By default kept steps may take about as much room as the logs do.
constexpr uint64_t kBytesPerCopy = 35;
constexpr uint64_t kDefaultKeepBytesPerServer = uint64_t{1} << 30;
// A census sends the leader some kilobytes for each server.
constexpr Duration kCensusRestPerServer = 20ms;

// Those that users asked for, in order.
std::vector<Step> cherished_steps(const pb::Charter& charter) {
  std::set<Step> steps;
  for (const uint64_t step : charter.kept()) steps.insert({step});
  for (const auto& pin : charter.pins()) {
    if (pin.second > kLongPinSeconds) steps.insert({pin.first});
  }
  return {steps.begin(), steps.end()};
}

size_t steps_per_census(const pb::Charter& charter) {
  return std::clamp(kServerStepsPerCensus / std::max(charter.members_size(), 1), kLeastStepsPerCensus,
                    kMostStepsPerCensus);
}

}  // namespace

Archivist::Archivist(Context& context, const Witness& witness, Polls& polls, Sunset& sunset)
    : context_(context), witness_(witness), polls_(polls), sunset_(sunset) {
  restart();
}

void Archivist::restart() {
  const History& history = witness_.history();
  run_ = witness_.charter()->run().id();
  seen_end_ = {};
  floor_ = witness_.floor().value_or(history.empty() ? Step{} : Step{history.newest().step()});
  pinned_until_.clear();
  reported_lost_.clear();
  next_kept_ = context_.incarnation % kMostKept;  // Or leaders that do not last would all see to the same few.
  std::chrono::duration<double> age{};
  for (const pb::Commit* commit : history.since({witness_.charter()->anchor() + 1})) age += 1s * commit->interval_s();
  anchored_ = context_.now() - std::chrono::duration_cast<Duration>(age);
}

void Archivist::begin(Clerk& clerk, Epoch epoch) {
  clerk_ = &clerk;
  epoch_ = epoch;
  unreviewed_ = cherished_steps(clerk.charter()).size();
  next_census_ = context_.now() + context_.config.timing.suspicion;
}

void Archivist::end() {
  clerk_ = nullptr;
  errands_.clear();
  census_.reset();
}

Step Archivist::floor(Clerk& clerk) {
  if (run_ != witness_.charter()->run().id()) restart();
  floor_ = std::max(floor_, sunset_.floor(run_, context_.now()));
  // Some were shown under another leader, or in an epoch that only waited, so `settled` has not seen them.
  keep_every_kth(clerk, witness_.floor().value_or(floor_), floor_);
  return floor_;
}

std::string Archivist::pin(Clerk& clerk, Step step, uint32_t seconds) {
  const pb::Charter& charter = clerk.charter();
  if (step >= witness_.history().end()) return fmt::format("step {} is not committed yet", step.value);
  if (step < floor_ && !kept_steps(charter).contains(step)) return fmt::format("step {} is no longer kept", step.value);
  if (seconds > kLongestPinSeconds) return fmt::format("a pin lasts at most {} s", kLongestPinSeconds);
  const uint64_t particles = std::max<uint64_t>(witness_.history().newest().tally().count(), 1);
  const uint64_t most = std::clamp(kMostPinnedParticles / particles, kMostPins, kMostSmallPins);
  if (charter.pins().size() >= most && !charter.pins().contains(step.value)) {
    return fmt::format("{} steps are pinned already, which is the most", most);
  }
  expire_pins(clerk);
  Instant& until = pinned_until_[step];
  until = std::max(until, context_.now() + std::chrono::seconds(seconds));
  (*clerk.amend().mutable_pins())[step.value] = seconds_until(until);
  return "";
}

void Archivist::expire_pins(Clerk& clerk) {
  for (const auto& pin : clerk.charter().pins()) {
    pinned_until_.try_emplace({pin.first}, context_.now() + std::chrono::seconds(pin.second));
  }
  std::erase_if(pinned_until_, [&](const auto& pin) {
    // The term runs from when the pin was settled, which is later than when it was asked for.
    if (context_.now() < pin.second + 4 * context_.patience) return false;
    clerk.amend().mutable_pins()->erase(pin.first.value);
    return true;
  });
}

uint32_t Archivist::seconds_until(Instant end) const {
  return std::chrono::ceil<std::chrono::seconds>(std::max<Duration>(end - context_.now(), {})).count();
}

// A new leader takes each pin's term from the charter. If that stayed as it was asked for, a pin that is longer than
// leaders last would never end.
void Archivist::count_pins_down() {
  const auto is_stale = [&](const auto& pin) {
    const uint32_t allowed = std::clamp(pin.second / kRecountsInATerm, kSoonestRecountSeconds, kLatestRecountSeconds);
    return pin.second >= seconds_until(pinned_until_.at({pin.first})) + allowed;
  };
  const auto& pins = clerk_->charter().pins();
  if (std::none_of(pins.begin(), pins.end(), is_stale)) return;
  context_.event("pins counted down");
  for (auto& pin : *clerk_->amend().mutable_pins()) pin.second = seconds_until(pinned_until_.at({pin.first}));
}

void Archivist::settled() {
  const History& history = witness_.history();
  if (!clerk_ || clerk_->charter().run().id() != run_ || history.end() <= seen_end_) return;
  keep_every_kth(*clerk_, std::max(floor_, overlap_before(seen_end_)), history.end());
  seen_end_ = history.end();
}

void Archivist::keep_every_kth(Clerk& clerk, Step from, Step end) {
  const uint64_t every = clerk.charter().run().keep_every();
  if (every == 0) return;
  for (const pb::Commit* commit : witness_.history().since(from)) {
    if (commit->step() < end.value && commit->step() % every == 0) keep(clerk, {commit->step()});
  }
}

void Archivist::keep(Clerk& clerk, Step step) {
  const pb::Charter& charter = clerk.charter();
  if (!charter.kept().empty() && *charter.kept().rbegin() >= step.value) return;
  const pb::Run& run = charter.run();
  const uint64_t budget = run.keep_bytes() > 0 ? run.keep_bytes() : kDefaultKeepBytesPerServer * charter.members_size();
  const uint64_t each = (witness_.history().newest().tally().count() + 1) * kBytesPerCopy * copies_of(run);
  const int most = static_cast<int>(std::clamp<uint64_t>(budget / each, 1, kMostKept));
  auto& kept = *clerk.amend().mutable_kept();
  kept.Add(step.value);
  if (kept.size() > most) kept.erase(kept.begin(), kept.end() - most);
}

void Archivist::tick() {
  if (!clerk_ || clerk_->charter().run().id() != run_ || !clerk_->settled_version()) return;
  expire_pins(*clerk_);
  count_pins_down();
  choose_anchor();
  if (!census_ && context_.now() >= next_census_) take_census();
}

void Archivist::choose_anchor() {
  const pb::Charter& charter = clerk_->charter();
  const Step newest = clerk_->settled_version()->step;
  if (charter.has_next_anchor() || newest + 1 < witness_.history().end() || newest < floor_) return;
  // A model can make step 0 again, so that serves as the first anchor.
  const Timing& timing = context_.config.timing;
  const bool lacking = !charter.has_anchor() && charter.run().model().empty();
  const bool stale = newest.value > charter.anchor() && (context_.now() - anchored_ > timing.anchor_every ||
                                                         newest.value >= charter.anchor() + timing.anchor_every_steps);
  if (!lacking && !stale) return;
  clerk_->amend().set_next_anchor(newest.value);
  anchored_ = context_.now();
  next_census_ = {};
}

void Archivist::take_census() {
  const pb::Charter& charter = clerk_->charter();
  std::vector<Step> steps;
  if (charter.has_anchor()) steps.push_back({charter.anchor()});
  if (charter.has_next_anchor()) steps.push_back({charter.next_anchor()});
  const std::vector<Step> cherished = cherished_steps(charter);
  for (size_t i = 0; i < std::min(steps_per_census(charter), cherished.size()); ++i) {
    steps.push_back(cherished[(next_kept_ + i) % cherished.size()]);
  }
  next_census_ = context_.now() + context_.config.timing.census_every;
  if (steps.empty()) return;

  pb::Poll::Question question = question_from(context_, witness_, pb::Poll::CENSUS, epoch_);
  for (const Step step : steps) question.add_steps(step.value);
  question.mutable_errands()->Add(errands_.begin(), errands_.end());
  const Plan& plan = *clerk_->settled_plan();
  PollTargets targets;
  for (const auto& entry : plan.parents) targets[entry.first].contact.set_server(entry.first);
  polls_.ask(question, targets, plan, nullptr,
             census_.emplace().guard([this, steps, size = targets.size()](const pb::Answers& answers) {
               census_.reset();
               // Orders ride with a census, which therefore cannot show their effect yet.
               const bool conclusive =
                   std::exchange(errands_, {}).empty() && std::cmp_equal(answers.servers_size(), size);
               if (conclusive) review(steps, answers);
               if (!errands_.empty() || (conclusive && clerk_->charter().has_next_anchor())) {
                 next_census_ = {};
               } else if (!conclusive || unreviewed_ > 0) {
                 next_census_ = context_.now() + context_.config.timing.suspicion + kCensusRestPerServer * size;
               }
             }));
}

void Archivist::review(const std::vector<Step>& steps, const pb::Answers& answers) {
  const pb::Charter& charter = clerk_->charter();
  Roster roster;
  for (const pb::Standing& standing : answers.servers()) roster[id_of(standing.server())] = standing;
  const std::map<Step, WholeVersion> whole = whole_versions(charter.run(), witness_.history(), roster);

  for (const Step step : std::set(steps.begin(), steps.end())) {
    const bool is_anchor = charter.has_anchor() && step.value == charter.anchor();
    const bool is_next = charter.has_next_anchor() && step.value == charter.next_anchor();
    const auto found = whole.find(step);
    if (found == whole.end()) {
      // Its holders may return, but a new anchor must not wait for that.
      if (is_next) clerk_->amend().clear_next_anchor();
      if (is_anchor || is_next) anchored_ = context_.now() - 2 * context_.config.timing.anchor_every;
      if (std::cmp_equal(roster.size(), charter.members_size())) report_loss(step);
      continue;
    }
    const size_t wanted = std::max(copies_of(charter.run()), is_anchor || is_next ? kAnchorCopies : 0);
    if (order_copies(found->second, wanted, roster) || !is_next) continue;
    context_.event("anchor moved");
    clerk_->amend().set_anchor(step.value);
    clerk_->amend().clear_next_anchor();
  }
  if (!errands_.empty()) return;
  next_kept_ += steps_per_census(charter);
  unreviewed_ -= std::min(unreviewed_, steps_per_census(charter));
}

// The step stays listed and its other slices stay stored, since an operator may yet put a disk back.
void Archivist::report_loss(Step step) {
  const std::vector<Step> cherished = cherished_steps(clerk_->charter());
  if (!std::binary_search(cherished.begin(), cherished.end(), step) || !reported_lost_.insert(step).second) return;
  const std::string text = fmt::format("Kept step {} is lost: no server holds some of its slices", step.value);
  const auto& alerts = clerk_->charter().alerts();
  if (std::find(alerts.begin(), alerts.end(), text) != alerts.end()) return;
  context_.event("kept step lost");
  clerk_->alert(text);
}

bool Archivist::order_copies(const WholeVersion& whole, size_t wanted, const Roster& roster) {
  const size_t before = errands_.size();
  for (const FoundSlice& slice : whole.slices) {
    std::set<std::string> labs;
    std::set<std::string> machines;
    for (const ServerId holder : slice.holders) {
      labs.insert(roster.at(holder).server().lab());
      machines.insert(roster.at(holder).server().machine());
    }
    // The first suitable server after the source, so that each sends to few and each gets about as much.
    const ServerId source = slice.holders[slice.id % slice.holders.size()];
    const auto copy_to_first = [&](auto suits) {
      auto target = roster.find(source);
      for (size_t tried = 1; tried < roster.size(); ++tried) {
        if (++target == roster.end()) target = roster.begin();
        const pb::Server& server = target->second.server();
        if (machines.contains(server.machine()) || !suits(server)) continue;
        pb::Poll::Errand& errand = errands_.emplace_back();
        *errand.mutable_version() = to_wire(whole.version);
        errand.set_slice(slice.id);
        errand.set_from(source);
        errand.set_to(target->first);
        return true;
      }
      return false;
    };
    if (labs.size() < wanted && copy_to_first([&](const pb::Server& server) { return !labs.contains(server.lab()); }))
      continue;
    if (machines.size() < wanted) copy_to_first([](const pb::Server&) { return true; });
  }
  return errands_.size() > before;
}

}  // namespace driftwell
