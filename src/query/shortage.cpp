#include "query/shortage.h"

#include <sstream>

#include "cluster/catalog/snapshot_catalogue.h"
#include "cluster/catalog/snapshot_schedule.h"
#include "query/answers/snapshot_listing.h"

namespace driftwell {
namespace {

constexpr const char* kSeriesCountNote = "series_count";
constexpr std::chrono::seconds kTimeToSeeANote(2);

bool is_outdated(uint64_t roll, const PoolView& view) { return roll != 0 && roll != roll_of_servers(view); }

}  // namespace

Shortage shortage_of(const PoolView& view) {
  const pb::Shortfall& steps = view.config->retention().shortfall();
  const SnapshotSummary snapshots = SnapshotSummary::noted_in(*view.config);
  const SeriesCount series = SeriesCount::noted_in(*view.config);
  Shortage shortage{.steps = steps.steps(),
                    .unreadable_steps = steps.unreadable_steps(),
                    .unchecked_steps = steps.unchecked_steps(),
                    .snapshots = snapshots.count.short_of_copies,
                    .series = series.short_of_copies,
                    .bytes = steps.bytes() + snapshots.count.bytes_to_copy + series.bytes_to_copy};
  for (const auto& [run, by_fate] : snapshots.unreadable) {
    for (const auto& [fate, some] : by_fate) shortage.unreadable_snapshots += some.count;
  }
  if (are_snapshots_unchecked(view) || is_outdated(series.servers, view))
    shortage.unchecked_servers = members_of(view).size();
  return shortage;
}

// A process that has started again is taken in by a new epoch.
uint64_t roll_of_servers(const PoolView& view) {
  ByteWriter roll;
  for (const pb::MemberEntry& member : view.config->members()) {
    if (member.server().is_guest()) continue;
    const ServerId id = server_id(member.server().name());
    roll.put(id);
    roll.put<uint64_t>(is_working(view, id) ? 1 + member.taken_in_epoch() : 0);
  }
  return checksum(roll.take()) | 1;
}

bool are_snapshots_unchecked(const PoolView& view) {
  const auto& notes = view.config->notes();
  if (!notes.contains(kSnapshotCatalogueNote)) return notes.contains(kNextSnapshotNote);
  return is_outdated(SnapshotSummary::noted_in(*view.config).count.servers, view);
}

SeriesCount SeriesCount::noted_in(const pb::ClusterConfig& config) {
  SeriesCount count;
  if (const auto note = config.notes().find(kSeriesCountNote); note != config.notes().end())
    std::istringstream(note->second) >> count.servers >> count.short_of_copies >> count.bytes_to_copy;
  return count;
}

void SeriesCount::commit(const PoolAccess& pool) const {
  if (*this != noted_in(*pool.watch.view()->config))
    commit_note(pool, kSeriesCountNote, fmt::format("{} {} {}", servers, short_of_copies, bytes_to_copy));
}

void commit_note(const PoolAccess& pool, const char* key, const std::optional<std::string>& value) {
  pb::Command command;
  command.mutable_note()->set_key(key);
  if (value) command.mutable_note()->set_value(*value);
  const auto is_noted = [&](const PoolView& view) {
    const auto note = view.config->notes().find(key);
    return note == view.config->notes().end() ? !value : note->second == value;
  };
  const pb::Reply reply = pool.commands.send(command);
  if (reply.outcome() == pb::Reply::REFUSED) throw Error("{}", reply.message());
  if (reply.outcome() != pb::Reply::DONE || !is_noted(*pool.watch.wait(kTimeToSeeANote, is_noted)))
    throw Error("the pool has no leader");
}

}  // namespace driftwell
