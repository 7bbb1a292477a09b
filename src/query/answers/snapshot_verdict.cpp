#include "query/answers/snapshot_verdict.h"

#include <algorithm>

#include "query/answers/snapshot_listing.h"
#include "query/answers/snapshot_notes.h"

namespace driftwell {
namespace {

using Fate = SnapshotFate;

// More than a pool has servers. A hostile member can list any number.
constexpr uint32_t kMaxFilesOfASnapshot = 4096;

// All that is known of one snapshot.
struct Evidence {
  std::span<const ListedFile> files;
  std::span<const ListedFile> left_receipts;
  const SnapshotListing& listing;
  SnapshotRecord noted;
  bool is_still_written = false;
};

std::span<const ListedFile> of_step(const std::map<Step, std::vector<ListedFile>>& files, Step step) {
  const auto found = files.find(step);
  return found == files.end() ? std::span<const ListedFile>() : found->second;
}

// For each file that has left receipts and is not known to be gone: whether all of its copies were surely moved.
std::map<uint32_t, bool> moved_files(const Evidence& known, std::optional<uint64_t> layout) {
  std::map<uint32_t, std::set<ServerId>> holders;
  for (const ListedFile& left : known.left_receipts) {
    const uint32_t number = number_in_snapshot(left.name());
    if (layout.value_or(left.receipt().layout()) == left.receipt().layout() && !known.noted.gone_files.contains(number))
      holders[number].insert(left.server());
  }
  std::map<uint32_t, bool> moved;
  for (const auto& [number, servers] : holders) moved[number] = servers.size() > 1 || known.listing.silent.empty();
  return moved;
}

bool is_all_taken_away(const SnapshotRecord& record) {
  return record.fate == Fate::taken_away && record.gone_files.empty();
}

// Nothing if the pool no longer answers for it.
std::optional<SnapshotVerdict> judge_without_files(const Evidence& known) {
  const Fate before = known.noted.fate;
  if (is_all_taken_away(known.noted)) return {{{Fate::taken_away}}};
  if (const std::map<uint32_t, bool> moved = moved_files(known, {}); !moved.empty()) {
    if (std::ranges::all_of(moved, [](const auto& entry) { return entry.second; })) return {{{Fate::taken_away}}};
    return {{{Fate::doubtful, known.noted.gone_files}, false, true}};
  }
  const bool is_any_silent = !known.listing.silent.empty();
  if (known.is_still_written) {
    const bool waits = before != Fate::to_be_written && !known.listing.awaited.empty();
    return {{{waits ? Fate::away : Fate::to_be_written}, true, is_any_silent}};
  }
  if (before == Fate::vanished) return {{{Fate::vanished}}};
  if (is_any_silent) return {{{before == Fate::lost ? Fate::lost : Fate::away, known.noted.gone_files}, false, true}};
  if (before == Fate::lost) return std::nullopt;  // The operator has cleared away what was left of it.
  return {{{Fate::vanished}}};
}

// A wrong guess about what silent servers have costs only a replay here. Once it has been found lost, it stays so until
// it is whole, even if a writer falls silent with its new file.
SnapshotVerdict judge_part_that_is_still_written(const Evidence& known) {
  const bool waits = known.noted.fate != Fate::to_be_written && !has_lost_a_file(known.files, known.listing.awaited);
  return {{waits ? Fate::away : Fate::to_be_written}, true, !has_lost_a_file(known.files, known.listing.excused)};
}

// Here nothing is guessed: any silent server may have any file.
SnapshotVerdict judge_part_that_is_final(const Evidence& known) {
  const std::vector<ListedFile> copies = copies_that_count(known.files);
  const ListedFile& sample = copies.empty() ? known.files.front() : copies.front();
  std::set<uint32_t> sound;
  for (const ListedFile& copy : copies) sound.insert(number_in_snapshot(copy.name()));
  const uint32_t count = std::max(sample.receipt().files(), sample.contents().files());
  const std::map<uint32_t, bool> moved = moved_files(known, sample.receipt().layout());

  SnapshotVerdict verdict{{Fate::taken_away}};
  const auto note = [&](Fate fate) { verdict.fate = std::max(verdict.fate, fate); };
  const bool is_any_silent = !known.listing.silent.empty();
  // Damage hides how many files there are, or why they do not add up.
  const uint32_t end = std::min<uint32_t>(std::max<size_t>(count, sound.size() + 1), kMaxFilesOfASnapshot);
  for (uint32_t number = 0; number < end; ++number) {
    if (sound.contains(number)) continue;
    const bool was_gone = known.noted.gone_files.contains(number) || is_all_taken_away(known.noted);
    if (was_gone || (moved.contains(number) && moved.at(number))) {
      verdict.gone_files.insert(number);
    } else if (is_any_silent) {
      verdict.may_need_a_silent_server = true;
      note(moved.contains(number) ? Fate::doubtful : Fate::away);
    } else {
      verdict.gone_files.insert(number);
      note(Fate::lost);
    }
  }
  if (known.noted.fate >= Fate::lost) note(Fate::lost);
  return verdict;
}

bool has_leftovers(const Evidence& known, const std::map<std::string, ListedFile>& whole) {
  const auto is_of_no_use = [&](const ListedFile& file) {
    return is_replaced(file, whole) && (known.is_still_written || !file.is_damaged());
  };
  const auto is_stale = [&](const ListedFile& left) { return is_stale_receipt(left, known.files, whole); };
  return std::ranges::any_of(known.files, is_of_no_use) || std::ranges::any_of(known.left_receipts, is_stale);
}

// Where copies are, and where they could be.
class Spread {
 public:
  Spread(const pb::ClusterConfig& config, const std::set<ServerId>& silent)
      : places_(places_of_members(config)), machines_(machines_of_members(config)) {
    Places answering = places_, permanent = machines_;
    for (const pb::MemberEntry& member : config.members()) {
      const ServerId id = server_id(member.server().name());
      if (member.server().is_guest()) permanent.erase(id);
      if (member.server().is_guest() || silent.contains(id)) answering.erase(id);
    }
    has_second_place_ = count_places(answering) > 1;
    has_second_machine_ = count_places(permanent) > 1;
  }

  void count_copies(std::span<const ListedFile> files, SnapshotVerdict& verdict) const {
    verdict.files_to_copy = files_in_one_place(files, places_);
    verdict.is_short_of_copies =
        !verdict.files_to_copy.empty() &&
        (has_second_place_ || (has_second_machine_ && !files_in_one_place(files, machines_).empty()));
  }

 private:
  const Places places_;
  const Places machines_;
  bool has_second_place_ = false;
  bool has_second_machine_ = false;
};

}  // namespace

bool is_stale_receipt(const ListedFile& left, std::span<const ListedFile> files,
                      const std::map<std::string, ListedFile>& whole) {
  const auto file = whole.find(left.name());
  if (file == whole.end() || file->second.receipt().layout() != left.receipt().layout()) return true;
  return std::ranges::count_if(files, [&](const ListedFile& copy) { return can_stand_in(copy, file->second); }) > 1;
}

bool is_still_written(const PoolView& view, Step step) {
  const pb::Run& run = view.run();
  return run.id() != 0 &&
         (was_scheduled(view, run, step) || (is_pending(view, run) && step == next_due(*view.config, run)));
}

std::map<Step, SnapshotVerdict> judge_snapshots(const PoolView& view, const SnapshotListing& listing,
                                                const SnapshotCatalogue& noted, std::optional<Step> only_step) {
  const pb::Run& run = view.run();
  const bool exists = run.id() != 0;
  std::set<Step> confirmed;
  if (noted.runs.contains(view.selected)) {
    for (const auto& entry : noted.runs.at(view.selected)) confirmed.insert(entry.first);
  }
  if (exists && !is_note_false(view, run)) {
    // After an upgrade, only its schedule says which snapshots of a hidden run the silent servers may have.
    const bool may_be_unseen = !noted.is_complete && !listing.silent.empty();
    const Step limit = may_be_unseen ? history_of(view.histories, run.id()).end() : end_of_snapshots(view, run);
    for (const Step step : written_steps(view, run, limit)) confirmed.insert(step);
  }
  std::set<Step> steps = confirmed;
  for (const auto& entry : listing.files) steps.insert(entry.first);

  const Spread spread(*view.config, listing.silent);
  const bool has_obstacle = noted.obstacles.contains(view.selected) || is_blocked(*view.config, view.selected);
  const Step due = exists ? next_due(*view.config, run) : Step{};
  const Step end = exists ? end_of_snapshots(view, run) : Step{};
  std::map<Step, SnapshotVerdict> verdicts;
  for (const Step step : only_step ? std::set{*only_step} : steps) {
    if (exists && writer_of(view, step).id() != run.id()) continue;
    const SnapshotRecord* record = noted.find(view.selected, step);
    Evidence known{of_step(listing.files, step), of_step(listing.left_receipts, step), listing,
                   record != nullptr ? *record : SnapshotRecord(),
                   exists && is_scheduled_before(run, step, std::min(due, end))};
    if (record == nullptr && listing.taken_away.contains(step)) known.noted.fate = Fate::taken_away;
    // It is yet to be written, and what is there will be replaced.
    if (exists && !known.is_still_written && (!run.hidden() || (step >= due && step < end))) continue;

    const std::map<std::string, ListedFile> whole = whole_files(view, step, known.files);
    // Versions up to 0.6 did not note earlier periods, and those up to 0.8 kept no catalogue.
    const bool may_be_unnoted = known.is_still_written ? step.value < start_of_period(run) : !noted.is_complete;
    if (whole.empty() && !confirmed.contains(step) && (!may_be_unnoted || known.files.empty())) continue;

    std::optional<SnapshotVerdict> verdict;
    if (!whole.empty()) {
      verdict = {{Fate::whole}, known.is_still_written, false, has_leftovers(known, whole)};
    } else if (known.files.empty()) {
      verdict = judge_without_files(known);
    } else {
      verdict = known.is_still_written ? judge_part_that_is_still_written(known) : judge_part_that_is_final(known);
    }
    if (!verdict) continue;
    verdict->can_be_written_again &= !has_obstacle;
    if (verdict->fate != Fate::to_be_written) spread.count_copies(known.files, *verdict);
    verdict->is_short_of_copies |= verdict->fate == Fate::doubtful;
    verdicts.emplace(step, std::move(*verdict));
  }
  return verdicts;
}

SnapshotVerdict judge_new_snapshot(const PoolView& view, const SnapshotListing& listing, Step step) {
  const Evidence known{of_step(listing.files, step), of_step(listing.left_receipts, step), listing, {}, true};
  const std::map<std::string, ListedFile> whole = whole_files(view, step, known.files);
  if (whole.empty()) return {{Fate::to_be_written}, true};
  SnapshotVerdict verdict{{Fate::whole}, true, false, has_leftovers(known, whole)};
  Spread(*view.config, listing.silent).count_copies(known.files, verdict);
  return verdict;
}

std::map<Step, SnapshotVerdict> judge_lineage(const PoolView& view, const SnapshotListing& listing) {
  const SnapshotCatalogue noted = SnapshotCatalogue::noted_in(*view.config);
  std::map<Step, SnapshotVerdict> verdicts;
  for (const pb::Run* writer : lineage_of(*view.config, view.run())) {
    for (auto& [step, verdict] : judge_snapshots(view.for_run(writer->id()), listing, noted)) {
      if (&writer_of(view, step) == writer) verdicts.emplace(step, std::move(verdict));
    }
  }
  return verdicts;
}

Places places_of(const pb::ClusterConfig& config, const std::function<bool(const pb::MemberEntry&)>& counts) {
  std::set<std::string_view> labs, machines;
  for (const pb::MemberEntry& member : config.members()) {
    if (member.server().is_guest() || !counts(member)) continue;
    labs.insert(member.server().lab());
    machines.insert(member.server().machine());
  }
  Places places;
  for (const pb::MemberEntry& member : config.members()) {
    const pb::Server& server = member.server();
    if (!counts(member)) continue;
    const std::string& lab = labs.size() > 1 ? server.lab() : server.machine();
    places[server_id(server.name())] = {lab, machines.size() > 1 ? server.machine() : lab};
  }
  return places;
}

Places places_of_members(const pb::ClusterConfig& config) {
  return places_of(config, [](const pb::MemberEntry&) { return true; });
}

Places machines_of_members(const pb::ClusterConfig& config) {
  Places machines;
  for (const pb::MemberEntry& member : config.members())
    machines[server_id(member.server().name())] = {member.server().machine(), member.server().machine()};
  return machines;
}

size_t count_labs(const Places& places) {
  std::set<std::string_view> labs;
  for (const auto& [server, place] : places) labs.insert(place.lab);
  return labs.size();
}

size_t count_places(const Places& places) {
  std::set<std::string_view> machines;
  for (const auto& [server, place] : places) machines.insert(place.machine);
  return std::min(count_labs(places), machines.size());
}

std::vector<ListedFile> files_in_one_place(std::span<const ListedFile> files, const Places& places) {
  const std::vector<ListedFile> copies = copies_that_count(files);
  std::map<std::string, std::pair<const ListedFile*, Places>> by_name;
  for (const ListedFile& copy : copies) {
    auto& [last, its_places] = by_name[copy.name()];
    last = &copy;
    its_places[copy.server()] = places.contains(copy.server()) ? places.at(copy.server()) : CopyPlace();
  }
  std::vector<ListedFile> found;
  for (const auto& [name, file] : by_name) {
    if (count_places(file.second) < 2) found.push_back(*file.first);
  }
  return found;
}

}  // namespace driftwell
