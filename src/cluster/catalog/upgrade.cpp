#include "cluster/catalog/upgrade.h"

#include <algorithm>
#include <map>
#include <set>

#include "cluster/catalog/holds.h"
#include "cluster/catalog/replay_queue.h"

namespace driftwell {
namespace {

// Version 0.1 listed the kept steps one by one, under whatever schedules the run has had. Each evenly spaced series of
// them becomes one hold. The steps from `floor` on are all stored, so the present schedule can begin there.
void hold_legacy_kept_steps(pb::ClusterConfig& config, const pb::Run& run, Step floor) {
  std::set<uint64_t> steps(config.legacy_kept().begin(), config.legacy_kept().end());
  const uint64_t end = steps.empty() ? 0 : *steps.rbegin() + 1;
  if (const uint64_t every = run.keep_every(); every > 0) {
    uint64_t first = (std::max(floor.value, end) + every - 1) / every * every;
    while (first >= every && steps.erase(first - every) > 0) first -= every;
    *config.mutable_retention()->add_holds() =
        hold_on_steps(pb::Hold::KEPT, run.id(), {.first = {first}, .stride = every}, 0);
  }
  while (!steps.empty()) {
    const uint64_t first = steps.extract(steps.begin()).value();
    const bool begins_series = !steps.empty() && first % (*steps.begin() - first) == 0;
    const uint64_t stride = begins_series ? *steps.begin() - first : 1;
    uint64_t last = first;
    while (steps.erase(last + stride) > 0) last += stride;
    *config.mutable_retention()->add_holds() = hold_on_steps(pb::Hold::KEPT, run.id(), {{first}, {last}, stride}, 0);
  }
  // They are on the disks already, so they need no new room.
  for (pb::Hold& hold : *config.mutable_retention()->mutable_holds()) {
    if (hold.reason() == pb::Hold::KEPT) hold.set_legacy_reviewed_end(end);
  }
}

void upgrade_to_holds(pb::ClusterConfig& config, Step floor) {
  if (config.runs().empty() || config.has_retention()) return;
  pb::Run& run = *config.mutable_runs(0);
  if (run.name().empty()) run.set_name("run-1");
  config.set_runs_submitted(1);
  hold_legacy_kept_steps(config, run, floor);
  pb::Retention& retention = *config.mutable_retention();
  *retention.add_holds() = hold_on_steps(pb::Hold::RECENT, run.id(), {floor}, 0);
  if (config.has_legacy_checkpoint()) {
    const Step step{config.legacy_checkpoint()};
    (*retention.add_holds() = hold_on_step(pb::Hold::CHECKPOINT, run.id(), step, kCheckpointCopies)).set_complete(true);
  }
  for (const auto& pin : config.legacy_pins()) {
    pb::Hold& hold = *retention.add_holds() = hold_on_step(pb::Hold::LEASE, run.id(), {pin.first}, copies_of(run));
    hold.set_expires_ms(uint64_t{1000} * pin.second);
  }
  config.clear_legacy_checkpoint();
  config.clear_legacy_kept();
  config.clear_legacy_pins();
}

pb::Slots slots_with(const pb::Run& run, const std::vector<pb::Hold>& holds) {
  pb::Slots slots;
  slots.set_run(run.id());
  slots.set_lacks_first_step(true);
  std::vector<StepRange> kept;
  uint64_t end = 0;
  for (const pb::Hold& hold : holds) {
    end = std::max(end, hold.last() + 1);
    if (hold.reason() == pb::Hold::INITIAL) {
      slots.clear_lacks_first_step();
      slots.set_first_step_awaits_copies(!hold.complete());
      slots.set_particles(hold.particles());
    } else if (hold.reason() == pb::Hold::RECENT) {
      slots.set_oldest_recent(hold.first());
      if (hold.has_last()) slots.set_newest_recent(hold.last());
    } else if (hold.reason() == pb::Hold::RECOVERY) {
      slots.set_recovering_from(hold.first());
    } else {
      kept.push_back(range_of(hold));
      if (hold.legacy_reviewed_end() <= slots.reviewed_end()) continue;
      slots.set_reviewed_end(hold.legacy_reviewed_end());
      *slots.mutable_allowance() = hold.legacy_allowance();
    }
  }
  keep_exactly(slots, run, kept);
  if (run.hidden() && !slots.has_oldest_recent() && std::ranges::all_of(holds, &pb::Hold::has_last)) {
    slots.set_end(end);
    slots.set_oldest_recent(end);
  }
  return slots;
}

// Up to 0.5, the holds that are now computed were in the list.
void upgrade_to_slots(pb::ClusterConfig& config) {
  if (config.runs().empty() || config.retention().has_lease_ms()) return;
  pb::Retention& retention = *config.mutable_retention();
  retention.set_lease_ms(0);
  std::map<RunId, std::vector<pb::Hold>> of_run;
  erase_holds(retention, [&](const pb::Hold& hold) {
    if (belongs_in_slots(hold)) of_run[hold.run()].push_back(hold);
    return belongs_in_slots(hold);
  });
  for (const pb::Run& run : config.runs()) slots_of(retention, run) = slots_with(run, of_run[run.id()]);
}

// The maps say who waits. Later releases wrote the list beside them, which a leader that knew only the maps left stale.
void list_awaited_pins(pb::Replay& replay) {
  if (replay.legacy_seconds_of().empty()) return;
  const auto listed = std::exchange(*replay.mutable_awaited_pins(), {});
  // Every server must get the same result, and the order of a map's entries is not defined.
  for (const auto& [owner, seconds] : std::map(replay.legacy_seconds_of().begin(), replay.legacy_seconds_of().end())) {
    const auto asked = replay.legacy_asked_ms_of().find(owner);
    pb::Replay::AwaitedPin pin;
    pin.set_owner(owner);
    pin.set_asked_ms(asked == replay.legacy_asked_ms_of().end() ? replay.legacy_asked_ms() : asked->second);
    pin.set_seconds(seconds);
    std::vector<pb::Replay::AwaitedPin> pins;
    std::ranges::copy_if(listed, std::back_inserter(pins),
                         [&](const auto& each) { return each.owner() == pin.owner(); });
    if (std::ranges::count(pins, pin.asked_ms(), &pb::Replay::AwaitedPin::asked_ms) == 0) pins = {pin};
    replay.mutable_awaited_pins()->Add(pins.begin(), pins.end());
  }
  replay.clear_legacy_seconds_of();
  replay.clear_legacy_asked_ms_of();
  replay.clear_legacy_asked_ms();
}

// Other unknown fields stay, since they may be those of a later release.
void drop_reserved_fields(google::protobuf::Message& message) {
  google::protobuf::UnknownFieldSet& unknown = *message.GetReflection()->MutableUnknownFields(&message);
  for (int i = unknown.field_count() - 1; i >= 0; --i) {
    if (message.GetDescriptor()->IsReservedNumber(unknown.field(i).number())) unknown.DeleteSubrange(i, 1);
  }
}

// Up to 0.7, leases had three reasons, and the evicted ones had a list of their own.
void upgrade_to_leases(pb::Retention& retention) {
  for (pb::Hold& hold : *retention.mutable_holds()) {
    drop_reserved_fields(hold);
    const bool is_shown = hold.reason() == pb::Hold::RECENT && hold.has_expires_ms();
    if (!is_shown && hold.reason() != pb::Hold::LEGACY_UNPINNED) continue;
    hold.set_reason(pb::Hold::LEASE);
    hold.set_cause(is_shown ? pb::Hold::SHOWN : pb::Hold::LEFT);
  }
  for (const pb::Hold& owed : std::exchange(*retention.mutable_legacy_owed(), {})) {
    pb::Hold& lease = *retention.add_holds() = lease_left_on(owed.run(), range_of(owed), 0, owed.expires_ms());
    lease.set_state(pb::Hold::EVICTED);
    lease.set_may_lack_commits(true);
  }
  for (pb::Slots& slots : *retention.mutable_slots()) drop_reserved_fields(slots);
}

}  // namespace

pb::ClusterConfig upgrade_config(pb::ClusterConfig config, Step legacy_floor) {
  upgrade_to_holds(config, legacy_floor);
  if (config.has_retention()) upgrade_to_leases(*config.mutable_retention());
  upgrade_to_slots(config);
  drop_reserved_fields(config);
  // Only the releases that raised these alerts would withdraw them.
  auto& alerts = *config.mutable_alerts();
  for (const char* key : {"etcd", "room lent"}) {
    if (const auto old = std::ranges::find(alerts, key, &pb::Alert::key); old != alerts.end()) alerts.erase(old);
  }
  if (config.has_succession()) config.mutable_succession()->DiscardUnknownFields();
  for (pb::Run& run : *config.mutable_runs()) {
    if (!run.has_replay()) continue;
    list_awaited_pins(*run.mutable_replay());
    if (!is_side_run(run)) run.set_share(share_of_its_kind(run));  // Up to 0.5, replays took turns as the active run.
  }
  return config;
}

}  // namespace driftwell
