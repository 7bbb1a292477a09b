#include "query/answers/snapshot_census.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cluster/catalog/snapshot_debts.h"
#include "query/answers/snapshot_listing.h"
#include "query/answers/snapshot_notes.h"

namespace driftwell {
namespace {

using Holders = std::map<std::string, std::set<ServerId>>;  // By the files' names.

Holders sound_holders(const SnapshotListing& listing) {
  Holders holders;
  for (const auto& [step, files] : listing.files) {
    for (const ListedFile& file : files) {
      if (!file.is_damaged()) holders[file.name()].insert(file.server());
    }
  }
  return holders;
}

uint64_t mark_of(RunId run, const std::string& name) { return checksum(fmt::format("{} {}", run, name)); }

// A third copy would not cancel out.
void add_marks(RunId run, const Holders& holders, Marks& marks) {
  for (const auto& [name, servers] : holders) {
    if (servers.size() > 2) continue;
    for (const ServerId server : servers) marks[server] ^= mark_of(run, name);
  }
}

// These two give the mark of the files that just one of the servers has.
uint64_t joint_mark(const Marks& marks) {
  uint64_t joint = 0;
  for (const auto& [server, mark] : marks) joint ^= mark;
  return joint;
}

uint64_t joint_mark(const Marks& marks, const std::set<ServerId>& servers) {
  uint64_t joint = 0;
  for (const auto& [server, mark] : marks) joint ^= servers.contains(server) ? mark : 0;
  return joint;
}

// The holders of the receipts that make up for all files that the step's snapshot lacks. Empty if there are too few.
Holders receipts_for_the_rest(const SnapshotListing& listing, Step step) {
  Holders all;
  std::map<uint64_t, Holders> by_layout;
  for (const ListedFile& left : listing.left_receipts.at(step)) {
    all[left.name()].insert(left.server());
    by_layout[left.receipt().layout()][left.name()].insert(left.server());
  }
  if (listing.taken_away.contains(step)) return all;
  if (!listing.files.contains(step)) return {};
  const pb::SnapshotReceipt& first = listing.files.at(step).front().receipt();
  Holders& rest = by_layout[first.layout()];
  std::set<std::string> sound;
  for (const ListedFile& file : listing.files.at(step)) {
    if (file.is_damaged() || file.receipt().layout() != first.layout()) return {};
    sound.insert(file.name());
    rest.erase(file.name());
  }
  return sound.size() + rest.size() == first.files() ? rest : Holders();
}

void write_marks(const Marks& marks, std::string& note) {
  note += fmt::format("{}\n", marks.size());
  for (const auto& entry : marks) note += fmt::format("{} {}\n", entry.first, entry.second);
}

Marks read_marks(std::istream& lines) {
  Marks marks;
  size_t left = 0;
  lines >> left;
  for (ServerId server = 0; left > 0 && lines >> server; --left) lines >> marks[server];
  return marks;
}

}  // namespace

SnapshotCensus SnapshotCensus::noted_in(const pb::ClusterConfig& config) {
  const auto note = config.notes().find(kSnapshotCensusNote);
  SnapshotCensus census;
  if (note == config.notes().end()) return census;
  std::istringstream lines(note->second);
  lines >> census.taken_away >> census.is_complete;
  census.files = read_marks(lines);
  census.receipts = read_marks(lines);
  for (uint64_t run = 0, count = 0; lines >> run >> count;) census.snapshots[find_run(config, run) ? run : 0] += count;
  return census;
}

std::string SnapshotCensus::note() const {
  std::string note = fmt::format("{} {:d}\n", taken_away, is_complete);
  write_marks(files, note);
  write_marks(receipts, note);
  for (const auto& entry : snapshots) note += fmt::format("{} {}\n", entry.first, entry.second);
  return note;
}

void SnapshotCensus::add_files(RunId run, const SnapshotListing& listing) {
  add_marks(run, sound_holders(listing), files);
}

bool SnapshotCensus::add_those_missed(const SnapshotCensus& earlier) {
  bool has_missed = false;
  for (const auto& [run, count] : earlier.snapshots) {
    has_missed |= snapshots[run] < count;
    snapshots[run] = std::max(snapshots[run], count);
  }
  return has_missed;
}

bool needs_no_listing_to_count(const PoolView& view) { return view.config->deletions().empty(); }

void SnapshotLook::add(const PoolView& view, const SnapshotListing& listing) {
  const bool is_deleted = view.run().id() == 0;
  std::set<Step> steps;
  for (const auto& [step, files] : listing.files) {
    if (!whole_files(view, step, files).empty()) steps.insert(step);
  }
  for (const auto& [step, left] : listing.left_receipts) {
    // A branch lists its ancestors' receipts too, which would cancel out.
    if (steps.contains(step) || (!is_deleted && writer_of(view, step).id() != view.selected)) continue;
    const Holders receipts = receipts_for_the_rest(listing, step);
    const bool is_final = is_deleted || listing.taken_away.contains(step);
    if (!receipts.empty() && is_final) steps.insert(step);
    add_marks(view.selected, receipts, seen_.receipts);
    for (const auto& [name, servers] : receipts) {
      seen_.taken_away ^= mark_of(view.selected, name);
      has_lone_receipt_ |= servers.size() == 1;
      if (servers.size() == 1 && is_final) lone_receipt_ = {view.selected, step};
    }
  }
  if (is_deleted) {
    for (const auto& [step, files] : listing.files) {
      if (steps.contains(step)) continue;
      has_remains_ = true;
      if (has_lost_a_file(files, listing.excused)) hopeless_remains_ = {view.selected, step};
    }
  } else {
    // One that is still being written is counted when it is done.
    if (is_pending(view, view.run())) steps.erase(next_due(*view.config, view.run()));
    for (const Step step : written_steps(view, view.run())) steps.insert(step);
  }
  if (!steps.empty()) seen_.snapshots[view.run().id()] += steps.size();
  seen_.add_files(view.selected, listing);
  seen_.is_complete = true;  // Until then there is nothing to note.
  silent_ = listing.silent;
}

bool SnapshotLook::has_missed_a_snapshot() const { return SnapshotCensus(seen_).add_those_missed(noted_); }

std::optional<std::pair<RunId, Step>> SnapshotLook::new_final_loss() const {
  const auto of_deleted_runs = [](const SnapshotCensus& census) {
    return census.snapshots.contains(0) ? census.snapshots.at(0) : 0;
  };
  return of_deleted_runs(seen_) < of_deleted_runs(noted_) ? hopeless_remains_ : std::nullopt;
}

bool SnapshotLook::are_other_copies_on(const std::set<ServerId>& absent) const {
  return joint_mark(seen_.files) == joint_mark(noted_.files, absent);
}

std::optional<std::pair<RunId, Step>> SnapshotLook::doubted_receipt() const {
  const uint64_t expected_alone = joint_mark(noted_.receipts) ^ joint_mark(noted_.receipts, silent_);
  const bool are_known = seen_.taken_away == noted_.taken_away || joint_mark(seen_.receipts) == expected_alone;
  return are_known ? std::nullopt : lone_receipt_;
}

SnapshotCensus SnapshotLook::census(const PoolView& view, const std::set<ServerId>& unlisted) const {
  SnapshotCensus census = seen_;
  if (unlisted.empty()) return census;
  census.add_those_missed(noted_);
  census.is_complete = noted_.is_complete || (seen_.is_complete && needs_no_listing_to_count(view));
  for (const auto& [server, mark] : noted_.files) {
    if (unlisted.contains(server)) census.files.try_emplace(server, mark);
  }
  if (has_lone_receipt_) {
    census.taken_away = noted_.taken_away;
    census.receipts = noted_.receipts;
  }
  return census;
}

void LastSeenCopies::keep_only_lost(const SnapshotListing& listing, const std::set<ServerId>& expected,
                                    std::vector<ListedFile>& short_of_a_copy) {
  Holders holders = sound_holders(listing);
  std::erase_if(short_of_a_copy, [&](const ListedFile& file) {
    const std::set<ServerId>& before = holders_[file.name()];
    std::set<ServerId>& now = holders[file.name()];
    const auto is_expected = [&](ServerId server) { return expected.contains(server); };
    const auto may_have_it = [&](ServerId server) { return is_expected(server) || now.contains(server); };
    const bool is_away = std::ranges::any_of(before, is_expected) && std::ranges::all_of(before, may_have_it);
    now = is_away ? before : std::set<ServerId>();
    return is_away;
  });
  holders_ = std::move(holders);
}

void LastSeenCopies::excuse_lone_copies(const SnapshotListing& listing, const std::set<ServerId>& expected,
                                        std::vector<ListedFile>& short_of_a_copy) {
  Holders holders = sound_holders(listing);
  std::erase_if(short_of_a_copy, [&](const ListedFile& file) {
    if (holders[file.name()].size() != 1) return false;
    (holders_[file.name()] = expected).insert(file.server());
    return true;
  });
}

}  // namespace driftwell
