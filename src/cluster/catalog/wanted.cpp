#include "cluster/catalog/wanted.h"

#include <algorithm>

#include "cluster/catalog/holds.h"
#include "cluster/catalog/runs.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

pb::Slots usual_slots(const pb::Run& run) {
  pb::Slots slots;
  slots.set_run(run.id());
  if (!run.has_suspended_at()) return slots;
  const uint64_t end = std::max(run.suspended_at(), run.first_step() + 1);
  slots.set_oldest_recent(end - 1);
  slots.set_newest_recent(end - 1);
  slots.set_reviewed_end(end);
  return slots;
}

void add_holds_in_slots(const pb::Run& run, const pb::Slots& slots, std::vector<Hold>& holds) {
  const auto add = [&](Hold::Reason reason, StepRange range, uint32_t copies) {
    if (slots.has_end() && slots.end() <= range.first.value) return false;
    if (slots.has_end()) range.last = std::min(range.last, Step{slots.end() - 1});
    holds.push_back(hold_on_steps(reason, run.id(), range, copies));
    return true;
  };
  const Step first{run.first_step()};
  if (!slots.lacks_first_step() && add(Hold::INITIAL, {first, first}, copies_of_first_step(run))) {
    holds.back().set_complete(!slots.first_step_awaits_copies());
  }

  StepRange recent{slots.has_oldest_recent() ? Step{slots.oldest_recent()} : first};
  if (slots.has_newest_recent()) recent.last = {slots.newest_recent()};
  add(Hold::RECENT, recent, 0);
  if (slots.has_recovering_from()) add(Hold::RECOVERY, {Step{slots.recovering_from()}}, 0);

  for (const StepRange& range : kept_ranges(run, slots)) {
    if (add(Hold::KEPT, range, copies_of(run))) holds.back().set_stride(range.stride);
  }
}

void add_holds_in_slots(const pb::Retention& retention, const pb::Run& run, std::vector<Hold>& holds) {
  const pb::Slots* slots = find_slots(retention, run.id());
  if (slots) return add_holds_in_slots(run, *slots, holds);
  add_holds_in_slots(run, usual_slots(run), holds);
}

Wanted::Holds listed_holds(const pb::Retention& retention, std::optional<RunId> run) {
  Wanted::Holds holds;
  for (const Hold& hold : retention.holds()) {
    if ((!run || hold.run() == run) && !is_evicted(hold)) holds.emplace_back(hold);
  }
  return holds;
}

constexpr size_t kUsualHoldsOfARun = 3;

}  // namespace

Wanted::Wanted(std::vector<Hold> computed, const Holds& listed)
    : computed_(std::move(computed)), all_(computed_.begin(), computed_.end()) {
  all_.insert(all_.end(), listed.begin(), listed.end());
}

Wanted wanted(const pb::ClusterConfig& config) {
  const pb::Retention& retention = config.retention();
  std::vector<Hold> computed;
  computed.reserve(kUsualHoldsOfARun * config.runs_size());
  for (const pb::Run& run : config.runs()) add_holds_in_slots(retention, run, computed);
  return {std::move(computed), listed_holds(retention, std::nullopt)};
}

Wanted wanted(const pb::ClusterConfig& config, RunId id) {
  if (const pb::Run* run = find_run(config, id)) return wanted(config.retention(), *run);
  return {{}, listed_holds(config.retention(), id)};
}

Wanted wanted(const pb::Retention& retention, const pb::Run& run) {
  return {holds_in_slots(retention, run), listed_holds(retention, run.id())};
}

std::vector<Hold> holds_in_slots(const pb::Retention& retention, const pb::Run& run) {
  std::vector<Hold> holds;
  holds.reserve(kUsualHoldsOfARun);
  add_holds_in_slots(retention, run, holds);
  return holds;
}

bool belongs_in_slots(const Hold& hold) {
  return hold.reason() == Hold::INITIAL || hold.reason() == Hold::RECENT || hold.reason() == Hold::RECOVERY ||
         hold.reason() == Hold::KEPT;
}

const pb::Slots* find_slots(const pb::Retention& retention, RunId run) {
  const auto found = std::ranges::lower_bound(retention.slots(), run, {}, &pb::Slots::run);
  return found != retention.slots().end() && found->run() == run ? &*found : nullptr;
}

pb::Slots& slots_of(pb::Retention& retention, const pb::Run& run) {
  auto& all = *retention.mutable_slots();
  const auto place = static_cast<int>(std::ranges::lower_bound(all, run.id(), {}, &pb::Slots::run) - all.begin());
  if (place == all.size() || all[place].run() != run.id()) {
    all.Add(usual_slots(run));
    std::rotate(all.pointer_begin() + place, all.pointer_end() - 1, all.pointer_end());
  }
  return all[place];
}

void open_slots(pb::ClusterConfig& config, const pb::Run& run, uint64_t particles) {
  pb::Retention& retention = *config.mutable_retention();
  retention.set_lease_ms(retention.lease_ms());
  pb::Slots& slots = slots_of(retention, run);
  slots.Clear();
  slots.set_run(run.id());
  slots.set_particles(particles);
  slots.set_first_step_awaits_copies(true);
  slots.set_oldest_recent(run.first_step());
  slots.set_lacks_recent_steps(true);
}

void wake_run(pb::ClusterConfig& config, pb::Run& run) {
  slots_of(*config.mutable_retention(), run).clear_newest_recent();
  run.clear_suspended_at();
}

bool says_nothing(const pb::Slots& slots, const pb::Run& run) {
  const pb::Slots usual = usual_slots(run);
  pb::Slots rest = slots;
  rest.clear_particles();
  rest.clear_claim();
  rest.clear_allowance();
  rest.clear_dropped_at_end();
  rest.set_reviewed_end(usual.reviewed_end());
  return rest.SerializeAsString() == usual.SerializeAsString();
}

uint32_t copies_of_first_step(const pb::Run& run) {
  return std::max(copies_of(run), run.model().empty() ? kCheckpointCopies : 0);
}

}  // namespace driftwell
