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

// A server keeps its heir, and otherwise gets one in another lab that has inherited from few. 0 if none is left to try.
ServerId choose_heir(const PoolView& view, ServerId giver, const std::map<ServerId, int>& failures) {
  const pb::MemberEntry* giving = find_member(*view.config, giver);
  if (!giving || failures.size() >= kMaxHeirsTried) return 0;
  const Heirs heirs = heirs_in(*view.config);
  std::map<ServerId, int> inheritances;
  for (const auto& pair : heirs) ++inheritances[pair.second];
  std::set<std::tuple<int, bool, bool, int, ServerId>> candidates;
  for (const pb::MemberEntry& member : view.config->members()) {
    const ServerId id = server_id(member.server().name());
    const int failed = failures.contains(id) ? failures.at(id) : 0;
    if (member.has_departure() || !is_working(view, id) || failed >= kTriesOfAnHeir) continue;
    candidates.emplace(failed, !heirs.contains({giver, id}), member.server().lab() == giving->server().lab(),
                       inheritances[id], id);
  }
  return candidates.empty() ? 0 : std::get<ServerId>(*candidates.begin());
}

}  // namespace

Heirs heirs_in(const pb::ClusterConfig& config) {
  const auto note = config.notes().find(kHeirsNote);
  std::istringstream lines(note == config.notes().end() ? "" : note->second);
  Heirs heirs;
  for (ServerId giver = 0, heir = 0; lines >> giver >> heir;) heirs.emplace(giver, heir);
  return heirs;
}

std::set<ServerId> with_their_givers(std::set<ServerId> servers, const Heirs& heirs) {
  for (size_t known = 0; std::exchange(known, servers.size()) != servers.size();) {
    for (const auto& [giver, heir] : heirs) {
      if (servers.contains(heir)) servers.insert(giver);
    }
  }
  return servers;
}

std::set<ServerId> departing_members(const pb::ClusterConfig& config) {
  std::set<ServerId> departing;
  for (const pb::MemberEntry& member : config.members()) {
    if (member.has_departure()) departing.insert(server_id(member.server().name()));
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
    if (!member.has_departure() || member.departure().has_ended()) continue;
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
  const ServerId heir = choose_heir(*view, giver, progress.failures);
  if (heir == 0) return finish(progress, "no other server could take its files of snapshots");
  note_heir(giver, heir);

  pb::SnapshotTask task;
  task.set_run(progress.to_copy.begin()->first);
  std::vector<ListedFile>& files = progress.to_copy.begin()->second;
  for (uint64_t bytes = 0; !files.empty() && bytes < kBatchBytes && task.inherit_size() < kBatchFiles;
       files.pop_back()) {
    bytes += files.back().bytes();
    *task.add_inherit() = std::move(files.back());
  }
  if (files.empty()) progress.to_copy.erase(task.run());
  if (pool_.engine.ask(pb::METHOD_SNAPSHOT, task.SerializeAsString(), {{heir, {}}}, kTimeForABatch).answer) return;
  ++progress.failures[heir];
  progress.to_copy.clear();  // Some may have been copied, or have turned out to be damaged.
  progress.next_try = pool_.watch.now() + kAfterFailure;
}

void SnapshotHandover::note_heir(ServerId giver, ServerId heir) {
  Heirs heirs = heirs_in(*pool_.watch.view()->config);
  if (!heirs.emplace(giver, heir).second) return;
  pb::Command command;
  command.mutable_note()->set_key(kHeirsNote);
  for (const auto& pair : heirs)
    *command.mutable_note()->mutable_value() += fmt::format("{} {}\n", pair.first, pair.second);
  const auto is_noted = [&](const PoolView& view) { return heirs_in(*view.config).contains({giver, heir}); };
  if (pool_.commands.send(command).outcome() != pb::Reply::DONE ||
      !is_noted(*pool_.watch.wait(kAfterFailure, is_noted))) {
    throw Error("the pool has no leader");
  }
}

}  // namespace driftwell
