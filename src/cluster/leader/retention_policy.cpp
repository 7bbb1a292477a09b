#include "cluster/leader/retention_policy.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/leader/campaign.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Queries pin each ageing step that they answer about, and a small run has many steps but needs little disk for them.
constexpr uint64_t kMaxPins = 64, kMaxSmallPins = 2048, kMaxPinnedParticles = 100'000'000;
constexpr int kMaxKept = 1000;
constexpr uint32_t kLongestPinSeconds = 24 * 3600;
// Each recount sends the whole cluster configuration to every server, so long pins get few.
constexpr uint32_t kRecountsInATerm = 16, kSoonestRecountSeconds = 5, kLatestRecountSeconds = 600;
// An inventory lists every server's slices of each step that it asks about: about 40,000 in all, with this many pairs.
constexpr size_t kServerStepsPerInventory = 2400, kMinStepsPerInventory = 2, kMaxStepsPerInventory = 128;
// Queries pin the steps that they name for less than this, and those are not worth a copy.
constexpr uint32_t kLongPinSeconds = 120;
// A packed particle takes 27 to 35 bytes. By default kept steps may take about as much room as the logs do.
constexpr uint64_t kBytesPerCopy = 35;
constexpr uint64_t kDefaultKeepBytesPerServer = uint64_t{1} << 30;
// An inventory sends the leader some kilobytes for each server.
constexpr Duration kInventoryRestPerServer = 20ms;

// Those that users asked for, in order.
std::vector<Step> retained_steps(const pb::ClusterConfig& config) {
  std::set<Step> steps;
  for (const uint64_t step : config.kept()) steps.insert({step});
  for (const auto& pin : config.pins()) {
    if (pin.second > kLongPinSeconds) steps.insert({pin.first});
  }
  return {steps.begin(), steps.end()};
}

size_t steps_per_inventory(const pb::ClusterConfig& config) {
  return std::clamp(kServerStepsPerInventory / std::max(config.members_size(), 1), kMinStepsPerInventory,
                    kMaxStepsPerInventory);
}

}  // namespace

RetentionPolicy::RetentionPolicy(Context& context, const MetadataLog& metadata, Polls& polls,
                                 RetentionWindow& retention_window)
    : context_(context), metadata_(metadata), polls_(polls), retention_window_(retention_window) {
  restart();
}

void RetentionPolicy::restart() {
  const History& history = metadata_.history();
  run_ = metadata_.config()->run().id();
  seen_end_ = {};
  floor_ = metadata_.floor().value_or(history.empty() ? Step{} : Step{history.newest().step()});
  pinned_until_.clear();
  reported_lost_.clear();
  next_kept_ = context_.incarnation % kMaxKept;  // Or leaders that do not last would all see to the same few.
  std::chrono::duration<double> age{};
  for (const pb::Commit* commit : history.since({metadata_.config()->checkpoint() + 1}))
    age += 1s * commit->interval_s();
  checkpointed_ = context_.now() - std::chrono::duration_cast<Duration>(age);
}

void RetentionPolicy::begin(LogReplicator& replicator, Epoch epoch) {
  replicator_ = &replicator;
  epoch_ = epoch;
  unreviewed_ = retained_steps(replicator.config()).size();
  next_inventory_ = context_.now() + context_.options.timing.suspicion;
}

void RetentionPolicy::end() {
  replicator_ = nullptr;
  copy_orders_.clear();
  inventory_.reset();
}

Step RetentionPolicy::floor(LogReplicator& replicator) {
  if (run_ != metadata_.config()->run().id()) restart();
  floor_ = std::max(floor_, retention_window_.floor(run_, context_.now()));
  // Some were shown under another leader, or in an epoch that only waited, so `committed` has not seen them.
  keep_every_kth(replicator, metadata_.floor().value_or(floor_), floor_);
  return floor_;
}

std::string RetentionPolicy::pin(LogReplicator& replicator, Step step, uint32_t seconds) {
  const pb::ClusterConfig& config = replicator.config();
  if (step >= metadata_.history().end()) return fmt::format("step {} is not committed yet", step.value);
  if (step < floor_ && !kept_steps(config).contains(step)) return fmt::format("step {} is no longer kept", step.value);
  if (seconds > kLongestPinSeconds) return fmt::format("a pin lasts at most {} s", kLongestPinSeconds);
  const uint64_t particles = std::max<uint64_t>(metadata_.history().newest().tally().count(), 1);
  const uint64_t most = std::clamp(kMaxPinnedParticles / particles, kMaxPins, kMaxSmallPins);
  if (config.pins().size() >= most && !config.pins().contains(step.value)) {
    return fmt::format("{} steps are pinned already, which is the most", most);
  }
  expire_pins(replicator);
  Instant& until = pinned_until_[step];
  until = std::max(until, context_.now() + std::chrono::seconds(seconds));
  (*replicator.amend().mutable_pins())[step.value] = seconds_until(until);
  return "";
}

void RetentionPolicy::expire_pins(LogReplicator& replicator) {
  for (const auto& pin : replicator.config().pins()) {
    pinned_until_.try_emplace({pin.first}, context_.now() + std::chrono::seconds(pin.second));
  }
  std::erase_if(pinned_until_, [&](const auto& pin) {
    // The term runs from when the pin was committed, which is later than when it was asked for.
    if (context_.now() < pin.second + 4 * context_.suspicion_timeout) return false;
    replicator.amend().mutable_pins()->erase(pin.first.value);
    return true;
  });
}

uint32_t RetentionPolicy::seconds_until(Instant end) const {
  return std::chrono::ceil<std::chrono::seconds>(std::max<Duration>(end - context_.now(), {})).count();
}

// A new leader takes each pin's term from the cluster configuration. If that stayed as it was asked for, a pin that is
// longer than leaders last would never end.
void RetentionPolicy::count_pins_down() {
  const auto is_stale = [&](const auto& pin) {
    const uint32_t allowed = std::clamp(pin.second / kRecountsInATerm, kSoonestRecountSeconds, kLatestRecountSeconds);
    return pin.second >= seconds_until(pinned_until_.at({pin.first})) + allowed;
  };
  const auto& pins = replicator_->config().pins();
  if (std::none_of(pins.begin(), pins.end(), is_stale)) return;
  context_.event("pins counted down");
  for (auto& pin : *replicator_->amend().mutable_pins()) pin.second = seconds_until(pinned_until_.at({pin.first}));
}

void RetentionPolicy::committed() {
  const History& history = metadata_.history();
  if (!replicator_ || replicator_->config().run().id() != run_ || history.end() <= seen_end_) return;
  keep_every_kth(*replicator_, std::max(floor_, overlap_before(seen_end_)), history.end());
  seen_end_ = history.end();
}

void RetentionPolicy::keep_every_kth(LogReplicator& replicator, Step from, Step end) {
  const uint64_t every = replicator.config().run().keep_every();
  if (every == 0) return;
  for (const pb::Commit* commit : metadata_.history().since(from)) {
    if (commit->step() < end.value && commit->step() % every == 0) keep(replicator, {commit->step()});
  }
}

void RetentionPolicy::keep(LogReplicator& replicator, Step step) {
  const pb::ClusterConfig& config = replicator.config();
  if (!config.kept().empty() && *config.kept().rbegin() >= step.value) return;
  const pb::Run& run = config.run();
  const uint64_t budget = run.keep_bytes() > 0 ? run.keep_bytes() : kDefaultKeepBytesPerServer * config.members_size();
  const uint64_t each = (metadata_.history().newest().tally().count() + 1) * kBytesPerCopy * copies_of(run);
  const int most = static_cast<int>(std::clamp<uint64_t>(budget / each, 1, kMaxKept));
  auto& kept = *replicator.amend().mutable_kept();
  kept.Add(step.value);
  if (kept.size() > most) kept.erase(kept.begin(), kept.end() - most);
}

void RetentionPolicy::tick() {
  if (!replicator_ || replicator_->config().run().id() != run_ || !replicator_->committed_version()) return;
  expire_pins(*replicator_);
  count_pins_down();
  choose_checkpoint();
  if (!inventory_ && context_.now() >= next_inventory_) take_inventory();
}

void RetentionPolicy::choose_checkpoint() {
  const pb::ClusterConfig& config = replicator_->config();
  const Step newest = replicator_->committed_version()->step;
  if (config.has_next_checkpoint() || newest + 1 < metadata_.history().end() || newest < floor_) return;
  // A model can make step 0 again, so that serves as the first checkpoint.
  const Timing& timing = context_.options.timing;
  const bool lacking = !config.has_checkpoint() && config.run().model().empty();
  const bool stale =
      newest.value > config.checkpoint() && (context_.now() - checkpointed_ > timing.checkpoint_every ||
                                             newest.value >= config.checkpoint() + timing.checkpoint_every_steps);
  if (!lacking && !stale) return;
  replicator_->amend().set_next_checkpoint(newest.value);
  checkpointed_ = context_.now();
  next_inventory_ = {};
}

void RetentionPolicy::take_inventory() {
  const pb::ClusterConfig& config = replicator_->config();
  std::vector<Step> steps;
  if (config.has_checkpoint()) steps.push_back({config.checkpoint()});
  if (config.has_next_checkpoint()) steps.push_back({config.next_checkpoint()});
  const std::vector<Step> retained = retained_steps(config);
  for (size_t i = 0; i < std::min(steps_per_inventory(config), retained.size()); ++i) {
    steps.push_back(retained[(next_kept_ + i) % retained.size()]);
  }
  next_inventory_ = context_.now() + context_.options.timing.inventory_every;
  if (steps.empty()) return;

  pb::Poll::Question question = question_from(context_, metadata_, pb::Poll::INVENTORY, epoch_);
  for (const Step step : steps) question.add_steps(step.value);
  question.mutable_copy_orders()->Add(copy_orders_.begin(), copy_orders_.end());
  const Plan& plan = *replicator_->committed_plan();
  PollTargets targets;
  for (const auto& entry : plan.parents) targets[entry.first].contact.set_server(entry.first);
  polls_.ask(
      question, targets, inventory_.emplace().guard([this, steps, size = targets.size()](const pb::Answers& answers) {
        inventory_.reset();
        // Orders ride with an inventory, which therefore cannot show their effect yet.
        const bool conclusive = std::exchange(copy_orders_, {}).empty() && std::cmp_equal(answers.servers_size(), size);
        if (conclusive) review(steps, answers);
        if (!copy_orders_.empty() || (conclusive && replicator_->config().has_next_checkpoint())) {
          next_inventory_ = {};
        } else if (!conclusive || unreviewed_ > 0) {
          next_inventory_ = context_.now() + context_.options.timing.suspicion + kInventoryRestPerServer * size;
        }
      }));
}

void RetentionPolicy::review(const std::vector<Step>& steps, const pb::Answers& answers) {
  const pb::ClusterConfig& config = replicator_->config();
  Participants participants;
  for (const pb::NodeStatus& node_status : answers.servers()) participants[id_of(node_status.server())] = node_status;
  const std::map<Step, WholeVersion> whole = whole_versions(config.run(), metadata_.history(), participants);

  for (const Step step : std::set(steps.begin(), steps.end())) {
    const bool is_checkpoint = config.has_checkpoint() && step.value == config.checkpoint();
    const bool is_next = config.has_next_checkpoint() && step.value == config.next_checkpoint();
    const auto found = whole.find(step);
    if (found == whole.end()) {
      // Its holders may return, but a new checkpoint must not wait for that.
      if (is_next) replicator_->amend().clear_next_checkpoint();
      if (is_checkpoint || is_next) checkpointed_ = context_.now() - 2 * context_.options.timing.checkpoint_every;
      if (std::cmp_equal(participants.size(), config.members_size())) report_loss(step);
      continue;
    }
    const size_t wanted = std::max(copies_of(config.run()), is_checkpoint || is_next ? kCheckpointCopies : 0);
    if (order_copies(found->second, wanted, participants) || !is_next) continue;
    context_.event("checkpoint moved");
    replicator_->amend().set_checkpoint(step.value);
    replicator_->amend().clear_next_checkpoint();
  }
  if (!copy_orders_.empty()) return;
  next_kept_ += steps_per_inventory(config);
  unreviewed_ -= std::min(unreviewed_, steps_per_inventory(config));
}

// The step stays listed and its other slices stay stored, since an operator may yet put a disk back.
void RetentionPolicy::report_loss(Step step) {
  const std::vector<Step> retained = retained_steps(replicator_->config());
  if (!std::binary_search(retained.begin(), retained.end(), step) || !reported_lost_.insert(step).second) return;
  const std::string text = fmt::format("Kept step {} is lost: no server holds some of its slices", step.value);
  const auto& alerts = replicator_->config().alerts();
  if (std::find(alerts.begin(), alerts.end(), text) != alerts.end()) return;
  context_.event("kept step lost");
  replicator_->alert(text);
}

bool RetentionPolicy::order_copies(const WholeVersion& whole, size_t wanted, const Participants& participants) {
  const size_t before = copy_orders_.size();
  for (const FoundSlice& slice : whole.slices) {
    std::set<std::string> labs;
    std::set<std::string> machines;
    for (const ServerId holder : slice.holders) {
      labs.insert(participants.at(holder).server().lab());
      machines.insert(participants.at(holder).server().machine());
    }
    // The first suitable server after the source, so that each sends to few and each gets about as much.
    const ServerId source = slice.holders[slice.id % slice.holders.size()];
    const auto copy_to_first = [&](auto suits) {
      auto target = participants.find(source);
      for (size_t tried = 1; tried < participants.size(); ++tried) {
        if (++target == participants.end()) target = participants.begin();
        const pb::Server& server = target->second.server();
        if (machines.contains(server.machine()) || !suits(server)) continue;
        pb::Poll::CopyOrder& copy_order = copy_orders_.emplace_back();
        *copy_order.mutable_version() = to_wire(whole.version);
        copy_order.set_slice(slice.id);
        copy_order.set_from(source);
        copy_order.set_to(target->first);
        return true;
      }
      return false;
    };
    if (labs.size() < wanted && copy_to_first([&](const pb::Server& server) { return !labs.contains(server.lab()); }))
      continue;
    if (machines.size() < wanted) copy_to_first([](const pb::Server&) { return true; });
  }
  return copy_orders_.size() > before;
}

}  // namespace driftwell
