#include "query/answers/snapshot_handover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "cluster/catalog/snapshot_schedule.h"
#include "cluster/consensus/quorum.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Has a line "SERVER HEIR" for each pair.
constexpr const char* kHeirsNote = "snapshot_heirs";
constexpr uint64_t kPieceBytes = 1 << 20;
constexpr auto kTimeForAPiece = 60s;
// The leader's thread writes the snapshots that are due between two batches.
constexpr uint64_t kBatchBytes = 64 << 20;
constexpr int kBatchFiles = 256;
constexpr auto kTimeForABatch = 10min;
constexpr auto kAfterFailure = 2s;
constexpr int kTriesOfAnHeir = 2;
constexpr size_t kMaxHeirsTried = 8;
constexpr int kMaxSilences = 10;
constexpr int kMaxHeirsForSecondCopies = 4;  // Of one giver. It bounds the note.
constexpr auto kRestOfAFailedHeir = 1min;
// An absence that is shorter than this, as for a restart, has no file copied again.
constexpr auto kLongAbsence = 1h;

// Two copies are safe from one outage if their servers have different places.
std::map<ServerId, std::string_view> places_of_members(const pb::ClusterConfig& config) {
  std::set<std::string_view> labs;
  for (const pb::MemberEntry& member : config.members()) {
    if (!member.server().is_guest()) labs.insert(member.server().lab());
  }
  std::map<ServerId, std::string_view> places;
  for (const pb::MemberEntry& member : config.members()) {
    const pb::Server& server = member.server();
    places[server_id(server.name())] = labs.size() > 1 ? server.lab() : server.machine();
  }
  return places;
}

// A server keeps its heir, and otherwise gets one in another lab that has inherited from few.
class HeirChoice {
 public:
  explicit HeirChoice(const PoolView& view) : heirs_(heirs_in(*view.config)), places_(places_of_members(*view.config)) {
    for (const pb::MemberEntry& member : view.config->members()) {
      const ServerId id = server_id(member.server().name());
      if (!member.has_departure() && !member.server().is_guest() && is_working(view, id)) inheritances_[id] = 0;
    }
    for (const auto& [giver, heir] : heirs_) {
      if (inheritances_.contains(heir)) ++inheritances_[heir];
      if (places_.contains(heir)) ++heirs_of_[giver];
    }
  }

  // Both return 0 if no server is left to try. A departure makes do with the same lab.
  ServerId for_departure(ServerId giver, const std::map<ServerId, int>& failures) {
    if (failures.size() >= kMaxHeirsTried) return 0;
    for (int allowed = 0; allowed < kTriesOfAnHeir; ++allowed) {
      const auto may_try = [&](ServerId id) { return !failures.contains(id) || failures.at(id) <= allowed; };
      if (const ServerId heir = choose(giver, may_try)) return heir;
    }
    return 0;
  }

  ServerId for_second_copy(ServerId giver, const std::map<ServerId, Instant>& failed) {
    const bool may_have_more = heirs_of_[giver] < kMaxHeirsForSecondCopies;
    return choose(giver, [&](ServerId id) {
      return !failed.contains(id) && places_[id] != places_[giver] && (may_have_more || heirs_.contains({giver, id}));
    });
  }

 private:
  ServerId choose(ServerId giver, const std::function<bool(ServerId)>& is_fit) {
    if (!places_.contains(giver)) return 0;
    std::vector<std::tuple<bool, bool, int, ServerId>> candidates;
    for (const auto& [id, inheritances] : inheritances_) {
      if (!is_fit(id)) continue;
      candidates.emplace_back(!heirs_.contains({giver, id}), places_[id] == places_[giver], inheritances, id);
    }
    if (candidates.empty()) return 0;
    const ServerId heir = std::get<ServerId>(std::ranges::min(candidates));
    if (heirs_.emplace(giver, heir).second) ++inheritances_[heir];
    return heir;
  }

  Heirs heirs_;
  std::map<ServerId, std::string_view> places_;
  std::map<ServerId, int> inheritances_;  // Of each server that may inherit.
  std::map<ServerId, int> heirs_of_;
};

bool is_full(const pb::SnapshotTask& batch) {
  uint64_t bytes = 0;
  for (const ListedFile& file : batch.inherit()) bytes += file.bytes();
  return bytes >= kBatchBytes || batch.inherit_size() >= kBatchFiles;
}

}  // namespace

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

std::vector<ListedFile> sole_files(std::span<const ListedFile> files, ServerId giver,
                                   const std::set<ServerId>& departing) {
  std::vector<ListedFile> sole;
  for (const ListedFile& file : files) {
    const auto is_lasting_copy = [&](const ListedFile& other) {
      return other.server() != giver && !departing.contains(other.server()) && !other.is_damaged() &&
             other.name() == file.name() && other.receipt().layout() == file.receipt().layout();
    };
    if (file.server() == giver && !file.is_damaged() && std::ranges::none_of(files, is_lasting_copy)) {
      sole.push_back(file);
    }
  }
  return sole;
}

std::vector<ListedFile> files_in_one_lab(std::span<const ListedFile> files, const pb::ClusterConfig& config) {
  const std::map<std::string, ListedFile> whole = whole_snapshot(files, nullptr);
  std::map<ServerId, std::string_view> places = places_of_members(config);
  std::map<std::string, std::set<std::string_view>> places_of_file;
  for (const ListedFile& file : files) {
    if (!file.is_damaged() && !is_replaced(file, whole)) places_of_file[file.name()].insert(places[file.server()]);
  }
  std::vector<ListedFile> found;
  for (const auto& [name, file] : whole) {
    if (places_of_file[name].size() < 2) found.push_back(file);
  }
  return found;
}

void fetch_snapshot_file(EngineClient& engine, RunId run, const ListedFile& file, const std::filesystem::path& draft) {
  pb::SnapshotTask task;
  task.set_run(run);
  task.set_piece_of(file.name());
  std::ofstream out(draft, std::ios::binary);
  for (uint64_t offset = 0; offset < file.bytes(); offset += kPieceBytes) {
    task.set_offset(offset);
    const net::TreeResult result =
        engine.ask(pb::METHOD_SNAPSHOT, task.SerializeAsString(), {{file.server(), {}}}, kTimeForAPiece);
    const auto answer = parse<pb::SnapshotFiles>(result.answer ? *result.answer : Bytes());
    if (answer.piece().size() != std::min(kPieceBytes, file.bytes() - offset)) {
      throw Error("{} cannot be fetched", file.name());
    }
    out.write(answer.piece().data(), std::ssize(answer.piece()));
  }
  out.close();
  if (!out) throw DiskError("cannot write {}", draft.string());
  if (!has_checksum_of(OpenFile(draft), file.receipt())) throw DataError("{} has arrived damaged", file.name());
}

Bytes read_snapshot_piece(const std::filesystem::path& path, uint64_t offset) {
  const OpenFile file(path);
  if (offset >= file.size()) throw DataError("{} is not that long", path.string());
  return file.read(offset, std::min(kPieceBytes, file.size() - offset));
}

void SnapshotHandover::notice(const PoolView& view) {
  const std::lock_guard lock(mutex_);
  Givers known = std::exchange(givers_, {});
  if (view.leader != view.self) return;
  for (const pb::MemberEntry& member : view.config->members()) {
    if (!member.has_departure() || member.departure().has_ended() || member.server().is_guest()) continue;
    const ServerId id = server_id(member.server().name());
    givers_[id] = known.contains(id) ? known.at(id) : std::make_shared<Progress>();
  }
}

std::optional<std::string> SnapshotHandover::outcome(ServerId server) const {
  const std::lock_guard lock(mutex_);
  return givers_.contains(server) ? givers_.at(server)->outcome : std::nullopt;
}

void SnapshotHandover::finish(Progress& progress, std::string failure) {
  const std::lock_guard lock(mutex_);
  progress.outcome = std::move(failure);
}

void SnapshotHandover::advance() {
  std::unique_lock lock(mutex_);
  Givers givers = givers_;
  lock.unlock();
  const Instant now = pool_.watch.now();
  std::erase_if(givers, [&](const auto& entry) { return entry.second->outcome || now < entry.second->next_try; });
  for (const auto& [giver, progress] : givers) {
    if (!progress->to_copy.empty()) copy_batch(giver, *progress);
  }
  std::erase_if(givers, [](const auto& entry) { return !entry.second->to_copy.empty(); });
  take_inventory(std::move(givers));
}

// A handover succeeds only by a listing that shows a copy of each file, and not on the word of its heir.
void SnapshotHandover::take_inventory(Givers givers) {
  const ViewPtr view = pool_.watch.view();
  for (const pb::Run& run : view->config->runs()) {
    if (givers.empty() || snapshot_period(run) == 0) continue;
    const SnapshotListing listing = list_(view->for_run(run.id()));
    const std::set<ServerId> departing = departing_members(*pool_.watch.view()->config);
    for (const auto& [giver, progress] : Givers(givers)) {
      if (listing.silent.contains(giver)) {
        progress->next_try = pool_.watch.now() + kAfterFailure;
        if (++progress->silences == kMaxSilences) finish(*progress, "it does not list its files of snapshots");
        givers.erase(giver);
      }
      for (const auto& [step, files] : listing.files) {
        if (writer_of(*view->config, run, step).id() != run.id()) continue;
        for (ListedFile& file : sole_files(files, giver, departing)) {
          if (!is_replaced(file, whole_snapshot(files, nullptr)))
            progress->to_copy[run.id()].push_back(std::move(file));
        }
      }
    }
  }
  for (const auto& [giver, progress] : givers) {
    if (progress->to_copy.empty()) finish(*progress, "");
  }
}

void SnapshotHandover::copy_batch(ServerId giver, Progress& progress) {
  const ViewPtr view = pool_.watch.view();
  const ServerId heir = HeirChoice(*view).for_departure(giver, progress.failures);
  if (heir == 0) return finish(progress, "no other server could take its files of snapshots");

  const RunId run = progress.to_copy.begin()->first;
  std::vector<ListedFile>& files = progress.to_copy.begin()->second;
  pb::SnapshotTask batch;
  for (; !files.empty() && !is_full(batch); files.pop_back()) *batch.add_inherit() = std::move(files.back());
  if (files.empty()) progress.to_copy.erase(run);
  if (order_copies(run, {{heir, batch}}).empty()) return;
  ++progress.failures[heir];
  progress.to_copy.clear();  // Some may have been copied, or have turned out to be damaged.
  progress.next_try = pool_.watch.now() + kAfterFailure;
}

bool SnapshotHandover::add_copies(RunId run, std::span<const ListedFile> files) {
  if (files.empty()) return false;
  std::erase_if(failed_at_, [&](const auto& entry) { return pool_.watch.now() - entry.second > kRestOfAFailedHeir; });
  const ViewPtr view = pool_.watch.view();
  HeirChoice choice(*view);
  std::map<ServerId, ServerId> heir_of;
  std::map<ServerId, pb::SnapshotTask> batches;
  bool has_more = false;
  for (const ListedFile& file : files) {
    if (!heir_of.contains(file.server())) heir_of[file.server()] = choice.for_second_copy(file.server(), failed_at_);
    const ServerId heir = heir_of.at(file.server());
    if (heir == 0) continue;
    if (is_full(batches[heir])) {
      has_more = true;
    } else {
      *batches[heir].add_inherit() = file;
    }
  }
  if (batches.empty()) return false;
  const std::vector<ServerId> failed = order_copies(run, batches);
  for (const ServerId heir : failed) failed_at_[heir] = pool_.watch.now();
  return has_more || !failed.empty();
}

std::set<ServerId> SnapshotHandover::partners_of_absent(const std::set<ServerId>& silent) {
  const Instant now = pool_.watch.now();
  std::erase_if(silent_since_, [&](const auto& entry) { return !silent.contains(entry.first); });
  for (const ServerId server : silent) silent_since_.try_emplace(server, now);
  const auto is_expected = [&](ServerId id) {
    return silent.contains(id) && now - silent_since_.at(id) < kLongAbsence;
  };
  std::set<ServerId> partners;
  for (const auto& [giver, heir] : heirs_in(*pool_.watch.view()->config)) {
    if (is_expected(giver)) partners.insert(heir);
    if (is_expected(heir)) partners.insert(giver);
  }
  return partners;
}

std::vector<ServerId> SnapshotHandover::order_copies(RunId run, const std::map<ServerId, pb::SnapshotTask>& batches) {
  Heirs heirs;
  net::TreeTargets targets;
  for (const auto& [heir, batch] : batches) {
    targets[heir].task = batch.SerializeAsString();
    for (const ListedFile& file : batch.inherit()) heirs.emplace(file.server(), heir);
  }
  note_heirs(heirs);
  pb::SnapshotTask common;
  common.set_run(run);
  net::TreeResult result = pool_.engine.ask(pb::METHOD_SNAPSHOT, common.SerializeAsString(), targets, kTimeForABatch);
  result.failed.insert(result.failed.end(), result.unasked.begin(), result.unasked.end());
  return std::move(result.failed);
}

void SnapshotHandover::note_heirs(const Heirs& added) {
  Heirs heirs = heirs_in(*pool_.watch.view()->config);
  if (std::ranges::includes(heirs, added)) return;
  heirs.insert(added.begin(), added.end());
  pb::Command command;
  command.mutable_note()->set_key(kHeirsNote);
  for (const auto& pair : heirs)
    *command.mutable_note()->mutable_value() += fmt::format("{} {}\n", pair.first, pair.second);
  const auto is_noted = [&](const PoolView& view) { return std::ranges::includes(heirs_in(*view.config), added); };
  if (pool_.commands.send(command).outcome() != pb::Reply::DONE ||
      !is_noted(*pool_.watch.wait(kAfterFailure, is_noted))) {
    throw Error("the pool has no leader");
  }
}

}  // namespace driftwell
