#include "cluster/catalog/bars.h"

#include <algorithm>

#include "cluster/catalog/alert_text.h"
#include "cluster/catalog/former_members.h"
#include "cluster/consensus/context.h"
#include "cluster/consensus/quorum.h"
#include "cluster/consensus/revocations.h"

namespace driftwell {
namespace {

constexpr const char* kFaultNote = "last fault";

}  // namespace

bool are_bars_ignored(const pb::ClusterConfig& config) {
  const auto barred = std::ranges::count_if(config.members(), [](auto& member) { return !member.barred().empty(); });
  return barred > 1 && 2 * barred >= config.members_size();
}

bool has_failed_audit(const pb::ClusterConfig& config, ServerId server) {
  const pb::MemberEntry* member = find_member(config, server);
  return member != nullptr && !member->failed_audit().empty();
}

void drop_members(pb::ClusterConfig& config, const std::function<bool(const pb::MemberEntry&)>& is_leaving) {
  const bool were_ignored = are_bars_ignored(config);
  auto& members = *config.mutable_members();
  for (const pb::MemberEntry& member : members) {
    const std::string& why = member.barred().empty() ? member.failed_audit() : member.barred();
    if (!is_leaving(member)) continue;
    note_former_member(config, member.server());
    if (!why.empty() && !were_ignored) (*config.mutable_notes())[kBarNote + member.server().name()] = why;
  }
  members.erase(std::remove_if(members.begin(), members.end(), is_leaving), members.end());
  if (were_ignored) return;
  for (pb::MemberEntry& member : members) {
    if (member.barred().empty() || !are_bars_ignored(config)) continue;
    member.set_failed_audit(member.barred());
    member.clear_barred();
  }
}

void restore_bar(pb::ClusterConfig& config, pb::MemberEntry& member) {
  const auto note = config.mutable_notes()->find(kBarNote + member.server().name());
  if (note == config.mutable_notes()->end()) return;
  // A note may hold any bytes, and a text must be UTF-8.
  const auto is_plain = [](char c) { return c >= ' ' && c <= '~'; };
  const bool is_text = !note->second.empty() && std::ranges::all_of(note->second, is_plain);
  member.set_barred(is_text ? shortened(note->second) : "it was barred when it was removed");
  config.mutable_notes()->erase(note);
  if (!are_bars_ignored(config)) return;
  member.set_failed_audit(member.barred());
  member.clear_barred();
}

std::set<ServerId> barred_servers(const pb::ClusterConfig& config) {
  std::set<ServerId> barred;
  // A newcomer gets work before it is enrolled.
  for (const auto& note : config.notes()) {
    if (!note.first.starts_with(kBarNote)) continue;
    const ServerId id = server_id(note.first.substr(std::string_view(kBarNote).size()));
    if (!find_member(config, id)) barred.insert(id);
  }
  if (are_bars_ignored(config)) return barred;
  for (const pb::MemberEntry& member : config.members()) {
    if (!member.barred().empty()) barred.insert(id_of(member.server()));
  }
  return barred;
}

std::set<ServerId> faulty_servers(const pb::ClusterConfig& config) {
  std::set<ServerId> faulty = barred_servers(config);
  for (const pb::MemberEntry& member : config.members()) {
    if (!member.failed_audit().empty()) faulty.insert(id_of(member.server()));
  }
  return faulty;
}

void note_fault(pb::ClusterConfig& config) {
  (*config.mutable_notes())[kFaultNote] = fmt::format("{} {}", config.epoch(), config.revision());
}

uint64_t distrust_checksum(const pb::ClusterConfig& config) {
  const auto fault = config.notes().find(kFaultNote);
  return revocations_checksum(config) + (fault == config.notes().end() ? 0 : checksum(fault->second));
}

}  // namespace driftwell
