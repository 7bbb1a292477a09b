#include "cluster/catalog/former_members.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "cluster/catalog/runs.h"

namespace driftwell {
namespace {

// Guests are too many to remember. The key of this empty note ends in the name of a lab that has had some.
constexpr const char* kGuestsNote = "guests/";

// The key of this empty note ends in the name of a former member whose revocation has been undone.
constexpr const char* kShutOutNote = "shut out/";

// The value of a dropped member's note or of a lab's note about guests, once their steps have been marked.
constexpr const char* kAccountedFor = "marked";

bool is_of_a_dropped_member(const std::string& key) { return key.starts_with(dropped_member_note("")); }

std::string line_of_step_0(RunId run) { return fmt::format("made {}\n", run); }

// A list of thousands of runs asks this of each, so it reads only that run's line.
std::optional<uint64_t> noted_step(std::string_view note, RunId run) {
  const std::string start = fmt::format("\n{} ", run);
  const bool is_first = note.starts_with(std::string_view(start).substr(1));
  const size_t place = is_first ? 0 : note.find(start);
  if (place == std::string_view::npos) return std::nullopt;
  note.remove_prefix(place + start.size() - (is_first ? 1 : 0));
  uint64_t step = 0;
  std::from_chars(note.data(), note.data() + note.size(), step);
  return step;
}

}  // namespace

void note_former_member(pb::ClusterConfig& config, const pb::Server& server) {
  if (server.is_guest()) return (*config.mutable_notes())[kGuestsNote + server.lab()].clear();
  config.mutable_notes()->erase(kShutOutNote + server.name());
  pb::AccessReport::Member member;
  member.set_lab(server.lab());
  member.set_url(server.url());
  member.set_address(server.address());
  const auto earlier = find_former_member(config, server.name());
  member.set_had_other_labs(earlier && (earlier->had_other_labs() || earlier->lab() != server.lab()));
  (*config.mutable_notes())[kFormerMemberNote + server.name()] = member.SerializeAsString();
}

std::optional<pb::AccessReport::Member> find_former_member(const pb::ClusterConfig& config, const std::string& name) {
  const auto note = config.notes().find(kFormerMemberNote + name);
  pb::AccessReport::Member member;
  if (note == config.notes().end() || !member.ParseFromString(note->second) || member.lab().empty()) return {};
  member.set_name(name);
  return member;
}

std::set<std::string> labs_with_former_guests(const pb::ClusterConfig& config) {
  std::set<std::string> labs;
  for (const auto& note : config.notes()) {
    if (note.first.starts_with(kGuestsNote)) labs.insert(note.first.substr(std::string_view(kGuestsNote).size()));
  }
  return labs;
}

bool may_have_been_guest(const pb::ClusterConfig& config, const pb::Server& server) {
  return server.is_guest() || config.notes().contains(kGuestsNote + server.lab());
}

bool may_have_dropped_members(const pb::ClusterConfig& config, const pb::AccessRecord& record) {
  const auto is_unaccounted = [](const auto& note) {
    return is_of_a_dropped_member(note.first) && note.second != kAccountedFor;
  };
  return record.other_members_size() > 0 && std::any_of(config.notes().begin(), config.notes().end(), is_unaccounted);
}

bool may_have_been_member(const pb::ClusterConfig& config, const pb::AccessRecord& record,
                          const AccessRecords& earlier) {
  const bool is_lab = record.kind() == pb::AccessRecord::LAB;
  // A note is not signed, so it counts only beside the signed record that has undone the revocation.
  const auto was_shut_out = [&](pb::AccessRecord::Kind kind, const std::string& name, bool is_noted) {
    return earlier.contains({kind, name}) && (earlier.at({kind, name}).revoked() || is_noted);
  };
  const auto is_enrolled = [&](const pb::MemberEntry& member) {
    return (is_lab ? member.server().lab() : member.server().name()) == record.name();
  };
  const auto was_removed = [&](const auto& removal) {
    const auto former = find_former_member(config, removal.first);
    const bool is_lab_known = former && !former->had_other_labs();
    const bool is_noted = config.notes().contains(kShutOutNote + removal.first);
    if (was_shut_out(pb::AccessRecord::SERVER, removal.first, is_noted)) return false;
    if (is_lab_known && was_shut_out(pb::AccessRecord::LAB, former->lab(), is_noted)) return false;
    return is_lab ? !is_lab_known || former->lab() == record.name() : removal.first == record.name();
  };
  const auto may_have_had_it_as_guest = [&](const std::string& lab) {
    const bool is_noted = config.notes().at(kGuestsNote + lab) == kAccountedFor;
    return (!is_lab || lab == record.name()) && !was_shut_out(pb::AccessRecord::LAB, lab, is_noted);
  };
  return std::ranges::any_of(labs_with_former_guests(config), may_have_had_it_as_guest) ||
         may_have_dropped_members(config, record) || std::ranges::any_of(config.members(), is_enrolled) ||
         std::any_of(config.removals().begin(), config.removals().end(), was_removed);
}

void note_undone_revocation(pb::ClusterConfig& config, const pb::AccessRecord& revocation) {
  const bool is_lab = revocation.kind() == pb::AccessRecord::LAB;
  if (!is_lab && revocation.kind() != pb::AccessRecord::SERVER) return;
  for (const auto& removal : config.removals()) {
    const auto former = find_former_member(config, removal.first);
    if (is_lab ? former && !former->had_other_labs() && former->lab() == revocation.name()
               : removal.first == revocation.name())
      (*config.mutable_notes())[kShutOutNote + removal.first] = "";
  }
  const auto guests = config.mutable_notes()->find(kGuestsNote + revocation.name());
  if (is_lab && guests != config.mutable_notes()->end()) guests->second = kAccountedFor;
}

void note_unconfirmed_steps(pb::ClusterConfig& config, const std::map<uint64_t, uint64_t>& newest_step_by_run) {
  std::string& note = (*config.mutable_notes())[kUnconfirmedNote] = "";
  for (const auto& [run, step] : newest_step_by_run) note += fmt::format("{} {}\n", run, step);
  // Release 0.6 wrote a 0 for a run that had no step at all, and reads no further than the lines above.
  for (const auto& [run, step] : newest_step_by_run) note += step == 0 ? line_of_step_0(run) : "";
  for (auto& other : *config.mutable_notes()) {
    if (is_of_a_dropped_member(other.first)) other.second = kAccountedFor;
  }
  for (pb::Run& run : *config.mutable_runs()) {
    if (!run.has_findings()) continue;
    run.mutable_findings()->clear_confirmed_until();
    run.mutable_findings()->clear_step_0_is_confirmed();
  }
}

bool had_only_step_0(const pb::ClusterConfig& config, const pb::Run& run) {
  const auto note = config.notes().find(kUnconfirmedNote);
  return note != config.notes().end() &&
         std::string_view(note->second).substr(0, kMaxUnconfirmedNoteBytes).find(line_of_step_0(run.id())) !=
             std::string::npos;
}

uint64_t last_unconfirmed_step(const pb::ClusterConfig& config, const pb::Run& run) {
  const auto note = config.notes().find(kUnconfirmedNote);
  if (note == config.notes().end()) return 0;
  const std::string_view lines = std::string_view(note->second).substr(0, kMaxUnconfirmedNoteBytes);
  uint64_t last = 0;
  for (const pb::Run* source : lineage_of(config, run)) {
    last = noted_step(lines, source->id()).value_or(std::min(last, source->first_step()));
  }
  return last;
}

}  // namespace driftwell
