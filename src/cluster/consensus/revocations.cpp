#include "cluster/consensus/revocations.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/consensus/config.h"
#include "cluster/consensus/context.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {
namespace {

// Whether the operator has forced the revocation of one of these members, and saw the same ones remain. Otherwise the
// membership may be an old one, while the true pool goes on with a majority.
bool is_forced(const pb::ClusterConfig& config, Signatures& signatures) {
  const std::vector<const pb::MemberEntry*> revoked = revoked_members(config, signatures);
  std::set<ServerId> remaining;
  for (const pb::MemberEntry& member : config.members()) {
    if (has_vote(member)) remaining.insert(id_of(member.server()));
  }
  for (const pb::MemberEntry* member : revoked) remaining.erase(id_of(member->server()));
  return std::any_of(config.notes().begin(), config.notes().end(), [&](const auto& note) {
    const std::optional<pb::AccessRecord> record = signatures.read_note(note.first, note.second);
    if (!record || record->other_members().empty()) return false;
    std::set<ServerId> seen(record->other_members().begin(), record->other_members().end());
    bool names_a_member = false;
    for (const pb::MemberEntry* member : revoked) {
      const pb::Server& server = member->server();
      names_a_member |= record->name() == (record->kind() == pb::AccessRecord::LAB ? server.lab() : server.name());
      seen.erase(id_of(server));
    }
    return names_a_member && seen == remaining;
  });
}

}  // namespace

AccessRecords records_in(const pb::ClusterConfig& config, Signatures& signatures) {
  AccessRecords records;
  for (const auto& note : config.notes()) {
    if (auto record = signatures.read_note(note.first, note.second))
      records[{record->kind(), record->name()}] = *record;
  }
  return records;
}

std::array<AccessRecords::key_type, 2> record_keys_of(const pb::Server& server) {
  return {{{pb::AccessRecord::SERVER, server.name()}, {pb::AccessRecord::LAB, server.lab()}}};
}

std::vector<const pb::MemberEntry*> revoked_members(const pb::ClusterConfig& config, Signatures& signatures) {
  const AccessRecords records = records_in(config, signatures);
  const auto is_revocation = [&](const AccessRecords::key_type& key) {
    return records.contains(key) && records.at(key).revoked();
  };
  std::vector<const pb::MemberEntry*> revoked;
  for (const pb::MemberEntry& member : config.members()) {
    if (std::ranges::any_of(record_keys_of(member.server()), is_revocation)) revoked.push_back(&member);
  }
  return revoked;
}

bool has_revoked_member(pb::ClusterConfig config, Signatures& signatures) {
  if (!revoked_members(config, signatures).empty()) return true;
  for (const pb::Command::Note& note : signatures.notes_missing_from(config))
    (*config.mutable_notes())[note.key()] = note.value();
  return !revoked_members(config, signatures).empty();
}

uint64_t revocations_checksum(const pb::ClusterConfig& config) {
  uint64_t sum = 0;
  for (const auto& note : config.notes()) {
    if (!note.first.starts_with("revoked/")) continue;
    // Only the part that is signed, since a leader can change the other bytes of a note that stays valid.
    pb::SignedRecord signed_record;
    const bool is_signed = signed_record.ParseFromString(note.second) && !signed_record.record().empty();
    sum += checksum(note.first + (is_signed ? signed_record.record() : note.second));
  }
  return sum;
}

std::optional<pb::ClusterConfig> without_revoked_majority(pb::ClusterConfig config, pb::ClusterConfig committed,
                                                          ServerId self, Signatures& signatures) {
  for (const pb::Command::Note& note : signatures.notes_missing_from(config)) {
    // The configuration may have a newer record, which this server has not yet shown to anyone.
    const auto listed = signatures.read_note(note.key(), (*config.mutable_notes())[note.key()]);
    const auto known = signatures.read_note(note.key(), note.value());
    if (!listed || (known && known->serial() > listed->serial())) (*config.mutable_notes())[note.key()] = note.value();
  }
  std::set<ServerId> others;
  for (const pb::MemberEntry& member : config.members()) others.insert(id_of(member.server()));
  for (const pb::MemberEntry* member : revoked_members(config, signatures)) others.erase(id_of(member->server()));
  if (!others.contains(self) || is_majority(config, others)) return std::nullopt;
  // The operator has seen a committed membership, and a hostile leader may have left a change of it unfinished.
  *committed.mutable_notes() = config.notes();
  if (!is_forced(config, signatures) && !is_forced(committed, signatures)) return std::nullopt;

  spdlog::warn("{} of {} members are revoked, and no longer count towards a majority",
               config.members().size() - others.size(), config.members_size());
  auto& members = *config.mutable_members();
  const auto is_revoked = [&](const pb::MemberEntry& member) { return !others.contains(id_of(member.server())); };
  for (const pb::MemberEntry& member : members) {
    if (is_revoked(member)) (*config.mutable_notes())[dropped_member_note(member.server().name())] = "";
  }
  members.erase(std::remove_if(members.begin(), members.end(), is_revoked), members.end());
  drop_unused_certificates(config);
  return config;
}

}  // namespace driftwell
