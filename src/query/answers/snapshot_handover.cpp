#include "query/answers/snapshot_handover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "cluster/catalog/snapshot_schedule.h"
#include "cluster/consensus/quorum.h"
#include "query/answers/snapshot_notes.h"
#include "query/shortage.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Has a line "SERVER HEIR" for each pair.
constexpr const char* kHeirsNote = "snapshot_heirs";
constexpr auto kTimeForAPiece = 60s;
// The leader's thread writes the snapshots that are due between two batches.
constexpr uint64_t kBatchBytes = 64 << 20;
constexpr int kBatchFiles = 256;
constexpr auto kAfterFailure = 2s;
constexpr auto kAfterALack = 10s;
constexpr int kTriesOfAnHeir = 2;
constexpr size_t kMaxHeirsTried = 8;
constexpr int kMaxSilences = 10;
// A failed heir rests for this long, and the longer the more of the leader's time it has taken.
constexpr auto kRestOfAFailedHeir = 1min;
constexpr int kRestOverWaiting = 10;

// Of the servers that stay and are present.
Places places_of_stayers(const PoolView& view) {
  return places_of(*view.config, [&](const pb::MemberEntry& member) {
    return !member.has_departure() && !member.server().is_guest() &&
           is_working(view, server_id(member.server().name()));
  });
}

size_t places_wanted(const Leaver& leaver, const Places& staying) {
  return leaver.is_restart || count_places(staying) < 2 ? 1 : 2;
}

// Whether a copy there would be in a second lab, or else on a second machine.
bool spreads_further(const CopyPlace& place, const Places& copies) {
  if (copies.empty()) return true;
  const CopyPlace& first = copies.begin()->second;
  return count_labs(copies) < 2 ? place.lab != first.lab : place.machine != first.machine;
}

// A server keeps its heir, and otherwise gets one in another lab that has inherited from few.
class HeirChoice {
 public:
  using Resting = std::map<ServerId, Instant>;

  explicit HeirChoice(const PoolView& view)
      : heirs_(heirs_in(*view.config)),
        places_(places_of_members(*view.config)),
        machines_(machines_of_members(*view.config)) {
    for (const pb::MemberEntry& member : view.config->members()) {
      const ServerId id = server_id(member.server().name());
      if (!member.has_departure() && !member.server().is_guest() && is_working(view, id)) inheritances_[id] = 0;
    }
    for (const auto& [giver, heir] : heirs_) {
      if (inheritances_.contains(heir)) ++inheritances_[heir];
    }
  }

  // These return 0 if no server is left to try.
  ServerId for_departure(const WantedCopy& copy, const Places& staying, const std::map<ServerId, int>& failures) {
    if (failures.size() >= kMaxHeirsTried) return 0;
    for (int allowed = 0; allowed < kTriesOfAnHeir; ++allowed) {
      const auto may_try = [&](ServerId id) {
        return staying.contains(id) && spreads_further(staying.at(id), copy.places_that_have_it) &&
               (!failures.contains(id) || failures.at(id) <= allowed);
      };
      if (const ServerId heir = choose(copy.source.server(), may_try)) return heir;
    }
    return 0;
  }

  ServerId apart_from(ServerId giver, const Resting& failed) {
    return choose(giver,
                  [&](ServerId id) { return !failed.contains(id) && places_[id].is_apart_from(places_[giver]); });
  }
  ServerId in_another_lab(ServerId giver, const Resting& failed) {
    return choose(giver, [&](ServerId id) { return !failed.contains(id) && places_[id].lab != places_[giver].lab; });
  }
  ServerId on_another_machine(ServerId giver, const Resting& failed) {
    return choose(giver,
                  [&](ServerId id) { return !failed.contains(id) && machines_[id].is_apart_from(machines_[giver]); });
  }

 private:
  ServerId choose(ServerId giver, const std::function<bool(ServerId)>& is_fit) {
    if (!places_.contains(giver)) return 0;
    std::vector<std::tuple<bool, bool, int, ServerId>> candidates;
    for (const auto& [id, inheritances] : inheritances_) {
      if (!is_fit(id)) continue;
      candidates.emplace_back(!heirs_.contains({giver, id}), !places_[id].is_apart_from(places_[giver]), inheritances,
                              id);
    }
    if (candidates.empty()) return 0;
    const ServerId heir = std::get<ServerId>(std::ranges::min(candidates));
    if (heirs_.emplace(giver, heir).second) ++inheritances_[heir];
    return heir;
  }

  Heirs heirs_;
  Places places_;
  Places machines_;
  std::map<ServerId, int> inheritances_;  // Of each server that may inherit.
};

// Why a silent server must not be given up for the sake of this snapshot, or nothing.
std::string doubt_about_last_copies(const PoolView& view, Step step, const SnapshotVerdict& verdict) {
  if (!verdict.may_need_a_silent_server || verdict.can_be_written_again) return "";
  const bool is_living = view.run().id() != 0 && !view.run().hidden();
  return fmt::format("it may have the last copy of a file of the {}run {}'s snapshot of step {}",
                     is_living ? "" : "deleted ", run_id_text(view.selected), step.value);
}

// Until all members have been listed after an upgrade, the catalogue may lack a snapshot of which no file is in sight.
std::string doubt_about_unknown_snapshots(const pb::ClusterConfig& config, const SnapshotSurvey::Findings& all,
                                          uint64_t seen_of_deleted_runs) {
  if (all.found.is_complete) return "";
  const std::optional<uint64_t> counted = counted_before_the_catalogue(config);
  const bool may_be_hidden = counted ? seen_of_deleted_runs < *counted : all.silent.size() > 1;
  return may_be_hidden ? "it may have the last copy of a deleted run's snapshot from before the upgrade" : "";
}

// The number of snapshots of which a file or a receipt is listed.
size_t count_listed_steps(const SnapshotListing& listing) {
  return listing.files.size() + std::ranges::count_if(listing.left_receipts, [&](const auto& entry) {
           return !listing.files.contains(entry.first) && entry.second.size() > 1;
         });
}

bool has_sound_copy(const SnapshotListing& listing, ServerId server, const ListedFile& file) {
  const auto files = listing.files.find(step_of_snapshot(file.name()));
  const auto is_that_copy = [&](const ListedFile& copy) { return copy.server() == server && can_stand_in(copy, file); };
  return files != listing.files.end() && std::ranges::any_of(files->second, is_that_copy);
}

uint64_t bytes_of(const pb::SnapshotTask& batch) {
  uint64_t bytes = 0;
  for (const ListedFile& file : batch.inherit()) bytes += file.bytes();
  return bytes;
}

bool is_full(const pb::SnapshotTask& batch) {
  return bytes_of(batch) >= kBatchBytes || batch.inherit_size() >= kBatchFiles;
}

}  // namespace

Duration time_to_store(uint64_t bytes) {
  constexpr uint64_t kLeastBytesPerSecond = 50'000;
  return std::min<Duration>(45s + std::chrono::seconds(bytes / kLeastBytesPerSecond), kLongestStoring);
}

Heirs heirs_in(const pb::ClusterConfig& config) {
  const auto note = config.notes().find(kHeirsNote);
  std::istringstream lines(note == config.notes().end() ? "" : note->second);
  Heirs heirs;
  for (ServerId giver = 0, heir = 0; lines >> giver >> heir;) heirs.emplace(giver, heir);
  return heirs;
}

std::set<ServerId> with_their_givers(const std::set<ServerId>& servers, const Heirs& heirs,
                                     const std::set<ServerId>& members) {
  std::set<ServerId> all = servers;
  for (size_t known = 0; std::exchange(known, all.size()) != all.size();) {
    for (const auto& [giver, heir] : heirs) {
      if (servers.contains(heir) || (all.contains(heir) && !members.contains(heir))) all.insert(giver);
    }
  }
  return all;
}

std::set<ServerId> departing_members(const pb::ClusterConfig& config) {
  std::set<ServerId> departing;
  for (const pb::MemberEntry& member : config.members()) {
    if (member.has_departure() || member.server().is_guest()) departing.insert(server_id(member.server().name()));
  }
  return departing;
}

std::vector<WantedCopy> wanted_copies(std::span<const ListedFile> files, const std::set<ServerId>& sources,
                                      const Places& staying, size_t wanted) {
  const std::map<std::string, ListedFile> whole = whole_snapshot(files, nullptr);
  std::vector<WantedCopy> copies;
  for (const ListedFile& file : files) {
    if (!sources.contains(file.server()) || file.is_damaged()) continue;
    // In a whole snapshot, any other file is of no use.
    if (!whole.empty() && !(whole.contains(file.name()) && can_stand_in(file, whole.at(file.name())))) continue;
    WantedCopy copy{file};
    for (const ListedFile& other : files) {
      if (staying.contains(other.server()) && can_stand_in(other, file))
        copy.places_that_have_it[other.server()] = staying.at(other.server());
    }
    const auto is_the_same = [&](const WantedCopy& other) { return can_stand_in(other.source, file); };
    if (count_places(copy.places_that_have_it) < wanted && std::ranges::none_of(copies, is_the_same))
      copies.push_back(std::move(copy));
  }
  return copies;
}

void fetch_snapshot_file(EngineClient& engine, RunId run, const ListedFile& file, const BodySink& sink) {
  pb::SnapshotTask task;
  task.set_run(run);
  task.set_piece_of(file.name());
  ByteWriter checksums;
  for (uint64_t offset = 0; offset < file.bytes(); offset += kSnapshotPieceBytes) {
    task.set_offset(offset);
    const net::TreeResult result =
        engine.ask(pb::METHOD_SNAPSHOT, task.SerializeAsString(), {{file.server(), {}}}, kTimeForAPiece);
    const auto answer = parse<pb::SnapshotFiles>(result.answer ? *result.answer : Bytes());
    if (answer.piece().size() != std::min(kSnapshotPieceBytes, file.bytes() - offset)) {
      throw Error("{} cannot be fetched", file.name());
    }
    checksums.put(checksum(answer.piece()));
    const bool is_last = offset + kSnapshotPieceBytes >= file.bytes();
    if (is_last && file.receipt().has_file_bytes() && checksum(checksums.take()) != file.receipt().file_checksum()) {
      throw DataError("{} has arrived damaged", file.name());
    }
    sink(answer.piece());
  }
}

void write_from_pieces(const std::filesystem::path& path, const std::function<void(const BodySink&)>& fill) {
  std::ofstream out(path, std::ios::binary);
  fill([&](ByteView piece) { out << piece; });
  out.close();
  if (!out) throw DiskError("cannot write {}", path.string());
}

Bytes read_snapshot_piece(const std::filesystem::path& path, uint64_t offset) {
  const OpenFile file(path);
  if (offset >= file.size()) throw DataError("{} is not that long", path.string());
  return file.read(offset, std::min(kSnapshotPieceBytes, file.size() - offset));
}

void SnapshotHandover::notice(const PoolView& view) {
  const std::lock_guard lock(mutex_);
  std::erase_if(givers_, [&](const auto& entry) {
    const pb::MemberEntry* member = find_member(*view.config, entry.first);
    return view.leader != view.self || !member || !member->has_departure();
  });
}

Handover SnapshotHandover::verdict(const Leaver& leaver) {
  const ViewPtr view = pool_.watch.view();
  const pb::MemberEntry* member = find_member(*view->config, leaver.id);
  if (!member) return Handover::safe();
  // Until its departure is committed, it may get more files.
  if (!member->has_departure() || view->leader != view->self) return Handover::copying();
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Progress>& progress = givers_[leaver.id];
  if (!progress || progress->leaver != leaver) progress = std::make_shared<Progress>(Progress{.leaver = leaver});
  return progress->is_outdated(*view) ? Handover::copying() : progress->verdict;
}

bool SnapshotHandover::Progress::is_outdated(const PoolView& view) const {
  return verdict.is_safe() && roll != roll_of_servers(view);
}

// A lack is judged anew after a while, since servers may have returned or got room.
void SnapshotHandover::finish(Progress& progress, const PoolView& view, Handover verdict) {
  progress.to_copy.clear();
  progress.failures.clear();
  progress.silences = 0;
  progress.next_try = verdict.is_safe() ? Instant() : pool_.watch.now() + kAfterALack;
  const std::lock_guard lock(mutex_);
  progress.verdict = std::move(verdict);
  progress.roll = roll_of_servers(view);
}

void SnapshotHandover::advance() {
  std::unique_lock lock(mutex_);
  const Givers givers = givers_;
  lock.unlock();
  for (const auto& [giver, progress] : givers) {
    const bool is_done = progress->verdict.is_safe() && !progress->is_outdated(*pool_.watch.view());
    if (is_done || pool_.watch.now() < progress->next_try) continue;
    if (progress->to_copy.empty()) take_inventory(*progress);
    if (!progress->to_copy.empty()) copy_batch(*progress);
  }
}

// A handover succeeds only by a listing that shows the copies of each file, and not on the word of its heirs.
void SnapshotHandover::take_inventory(Progress& progress) {
  const ViewPtr view = pool_.watch.view();
  const Leaver& leaver = progress.leaver;
  const Places staying = places_of_stayers(*view);
  const bool must_be_sure = leaver.for_good || leaver.is_down;
  std::string lack;
  uint64_t seen_of_deleted_runs = 0;
  std::vector<std::pair<RunId, Step>> counted_on;  // To be written again, if the leaver has their last copies.
  const auto visit = [&](const PoolView& of_run, const SnapshotListing& listing, SnapshotSurvey::Verdicts& verdicts) {
    if (of_run.run().id() == 0) seen_of_deleted_runs += count_listed_steps(listing);
    const bool is_silent = listing.silent.contains(leaver.id);
    if (is_silent && !must_be_sure) return;
    // Nobody knows which files a silent server has, so all get their copies.
    const std::set<ServerId> sources = is_silent ? members_of(*view) : std::set{leaver.id};
    for (const auto& [step, files] : listing.files) {
      for (WantedCopy& copy : wanted_copies(files, sources, staying, places_wanted(leaver, staying))) {
        progress.to_copy.push_back(std::move(copy));
      }
    }
    for (const auto& [step, verdict] : verdicts) {
      if (!is_silent || !verdict.may_need_a_silent_server) continue;
      if (lack.empty()) lack = doubt_about_last_copies(of_run, step, verdict);
      if (verdict.can_be_written_again) counted_on.emplace_back(of_run.selected, step);
    }
  };
  const SnapshotSurvey::Findings all = survey_.take(*view, visit);
  const bool may_have_files =
      !all.found.runs.empty() || !all.found.is_complete || std::ranges::any_of(view->config->runs(), has_snapshots);
  if (may_have_files && all.silent.contains(leaver.id) && !leaver.is_down) {
    progress.to_copy.clear();
    progress.next_try = pool_.watch.now() + kAfterFailure;
    if (++progress.silences == kMaxSilences)
      finish(progress, *view, Handover::lacking("it does not list its files of snapshots"));
    return;
  }
  // The receipts that show what has been taken away go with the leaver, so the catalogue must have that first.
  if (!progress.to_copy.empty() || !survey_.commit(all.noted, all.found)) return;
  // A run may be deleted until the catalogue says what it lacks, so only a later inventory can rely on that.
  const auto was_noted = [&](const std::pair<RunId, Step>& snapshot) {
    const SnapshotRecord* record = all.noted.find(snapshot.first, snapshot.second);
    return record != nullptr && is_unreadable(record->fate);
  };
  if (!std::ranges::all_of(counted_on, was_noted)) return;
  if (lack.empty() && must_be_sure && all.silent.contains(leaver.id))
    lack = doubt_about_unknown_snapshots(*view->config, all, seen_of_deleted_runs);
  finish(progress, *view, lack.empty() ? Handover::safe() : Handover::lacking(lack));
}

void SnapshotHandover::copy_batch(Progress& progress) {
  const ViewPtr view = pool_.watch.view();
  const Places staying = places_of_stayers(*view);
  HeirChoice choice(*view);
  std::vector<WantedCopy>& copies = progress.to_copy;
  std::map<ServerId, pb::SnapshotTask> batches;
  for (; !copies.empty(); copies.pop_back()) {
    const ServerId heir = choice.for_departure(copies.back(), staying, progress.failures);
    if (heir == 0) {
      return finish(progress, *view, Handover::lacking("no other server could take its files of snapshots"));
    }
    if (is_full(batches[heir])) break;
    *batches[heir].add_inherit() = std::move(copies.back().source);
  }
  for (const auto& [heir, fault] : order_copies(batches)) {
    if (fault == Fault::of_the_heir) ++progress.failures[heir];
    progress.to_copy.clear();  // Some may have been copied, or have turned out to be damaged.
    progress.next_try = pool_.watch.now() + kAfterFailure;
  }
}

SnapshotHandover::Copying SnapshotHandover::add_copies(const std::map<RunId, SnapshotListing>& listings,
                                                       std::span<const ListedFile> files) {
  if (files.empty()) return {};
  std::erase_if(resting_until_, [&](const auto& entry) { return pool_.watch.now() > entry.second; });
  const ViewPtr view = pool_.watch.view();
  HeirChoice choice(*view);
  std::map<ServerId, ServerId> heir_of, on_another_machine, in_another_lab;
  std::map<std::pair<RunId, Step>, std::set<std::string>> on_one_machine;
  const auto is_on_one_machine = [&](const ListedFile& file) {
    const auto [names, is_new] = on_one_machine.try_emplace({file.run(), step_of_snapshot(file.name())});
    if (is_new) {
      for (const ListedFile& each : files_in_one_place(listings.at(file.run()).files.at(names->first.second),
                                                       machines_of_members(*view->config)))
        names->second.insert(each.name());
    }
    return names->second.contains(file.name());
  };
  std::map<ServerId, pb::SnapshotTask> batches;
  bool has_more = false;
  for (const ListedFile& file : files) {
    const ServerId giver = file.server();
    if (!heir_of.contains(giver)) {
      heir_of[giver] = choice.apart_from(giver, resting_until_);
      if (heir_of[giver] == 0) {
        on_another_machine[giver] = choice.on_another_machine(giver, resting_until_);
        in_another_lab[giver] = choice.in_another_lab(giver, resting_until_);
      }
    }
    ServerId heir = heir_of[giver];
    has_refused_files_ |= heir == 0 && !resting_until_.empty();
    if (heir == 0) heir = is_on_one_machine(file) ? on_another_machine[giver] : in_another_lab[giver];
    if (heir == 0) continue;
    if (is_full(batches[heir])) {
      has_more = true;
    } else {
      *batches[heir].add_inherit() = file;
    }
  }
  if (batches.empty()) return {};
  const Instant began = pool_.watch.now();
  const std::map<ServerId, Fault> failed = order_copies(batches);
  const Instant now = pool_.watch.now();
  for (const auto& [heir, fault] : failed) {
    if (fault == Fault::of_the_heir) resting_until_[heir] = now + kRestOfAFailedHeir + kRestOverWaiting * (now - began);
  }
  return {failed.size() < batches.size(), has_more || !failed.empty()};
}

std::map<ServerId, SnapshotHandover::Fault> SnapshotHandover::order_copies(
    const std::map<ServerId, pb::SnapshotTask>& batches) {
  const Heirs before = heirs_in(*pool_.watch.view()->config);
  Heirs heirs = before;
  net::TreeTargets targets;
  uint64_t most_bytes = 0;
  for (const auto& [heir, batch] : batches) {
    targets[heir].task = batch.SerializeAsString();
    most_bytes = std::max(most_bytes, bytes_of(batch));
    for (const ListedFile& file : batch.inherit()) heirs.emplace(file.server(), heir);
  }
  note_heirs(heirs);
  net::TreeResult result = pool_.engine.ask(pb::METHOD_SNAPSHOT, {}, targets, time_to_store(most_bytes));
  result.failed.insert(result.failed.end(), result.unasked.begin(), result.unasked.end());
  if (result.failed.empty()) return {};

  std::set<RunId> runs;
  for (const ServerId heir : result.failed) {
    for (const ListedFile& file : batches.at(heir).inherit()) runs.insert(file.run());
  }
  std::set<ServerId> silent;
  const std::map<RunId, SnapshotListing> listings =
      ask_for_files_of_runs(pool_.engine, *pool_.watch.view(), runs, silent);
  std::map<ServerId, Fault> faults;
  for (const ServerId heir : result.failed) {
    const auto& files = batches.at(heir).inherit();
    const auto is_on_offer = [&](const ListedFile& file) {
      return has_sound_copy(listings.at(file.run()), file.server(), file);
    };
    const auto has_taken = [&](const ListedFile& file) { return has_sound_copy(listings.at(file.run()), heir, file); };
    const bool is_silent = silent.contains(heir);
    faults[heir] = is_silent || std::ranges::all_of(files, is_on_offer) ? Fault::of_the_heir : Fault::of_a_source;
    // A new heir that has taken nothing is none, or the note would grow with each try in a full pool.
    if (is_silent || std::ranges::any_of(files, has_taken)) continue;
    std::erase_if(heirs, [&](const auto& pair) { return pair.second == heir && !before.contains(pair); });
  }
  note_heirs(heirs);
  return faults;
}

void SnapshotHandover::note_heirs(const Heirs& heirs) {
  if (heirs == heirs_in(*pool_.watch.view()->config)) return;
  std::string note;
  for (const auto& pair : heirs) note += fmt::format("{} {}\n", pair.first, pair.second);
  commit_note(pool_, kHeirsNote, note);
}

}  // namespace driftwell
