#include "query/answers/snapshot_folder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "env/own_files.h"
#include "formats/destination.h"
#include "query/answers/answers.h"
#include "query/answers/snapshot_handover.h"
#include "query/answers/snapshot_listing.h"
#include "query/answers/snapshot_notes.h"
#include "query/params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr auto kCheckingTime = 500ms;         // A listing reads new and changed files for this long.
constexpr Duration kTimeToLearnOfALoss = 1s;  // From the catalogue, which the leader has committed before it asks.
constexpr int kFilesFetchedAtOnce = 8;        // Each has one piece in memory.
constexpr Duration kRestBetweenScrubs = 30s;
constexpr int kRestOverReading = 9;  // The scrub reads for a tenth of the time.
constexpr uint64_t kDiskShare = 4;   // A file may take one part in so many of the free disk; the run needs the rest.

bool is_being_finished(const pb::SnapshotReceipt& receipt) {
  return receipt.has_file_bytes() && receipt.file_bytes() == 0;
}

// The receipt that a finished file has left, if it has gone.
std::optional<pb::SnapshotReceipt> receipt_left_by(const fs::path& file) {
  std::error_code replaced;
  if (fs::exists(file, replaced)) return std::nullopt;
  const std::optional<pb::SnapshotReceipt> receipt = read_receipt(file);
  return receipt && !is_being_finished(*receipt) ? receipt : std::nullopt;
}

// Two pools may share a folder, and neither must copy the other's files to its labs.
bool is_of_another_pool(const ListedFile& file, const pb::ClusterConfig& config) {
  return file.receipt().pool() != 0 && file.receipt().pool() != config.pool();
}

}  // namespace

SnapshotFolder::SnapshotFolder(const PoolAccess& pool, net::TreeReduce& tree, fs::path folder, fs::path scratch_folder,
                               DiskQuota* quota)
    : pool_(pool), folder_(std::move(folder)), scratch_folder_(std::move(scratch_folder)), quota_(quota) {
  tree.serve(pb::METHOD_SNAPSHOT, appending_service(std::bind_front(&SnapshotFolder::take_task, this)));
}

void SnapshotFolder::notice(const PoolView& view) {
  for (const pb::Run& run : view.config->runs()) {
    if (!has_snapshots(run)) continue;
    const std::lock_guard lock(finished_mutex_);
    const Step limit = first_uncommitted_snapshot(view, run);
    const Step noted{noted_end(*view.config, run)};
    // If the first note that this server sees is false, it cannot tell which snapshots are missing.
    Step& end = finished_end_.try_emplace(run.id(), noted).first->second;
    end = std::min(noted <= limit ? std::max(end, noted) : end, limit);
  }
}

std::optional<Step> SnapshotFolder::finished_end(RunId run) const {
  const std::lock_guard lock(finished_mutex_);
  return finished_end_.contains(run) ? std::optional(finished_end_.at(run)) : std::nullopt;
}

std::vector<RunId> SnapshotFolder::runs_with_folders() const {
  std::vector<RunId> runs;
  for (const fs::path& entry : entries_named(folder_, "run-[0-9a-f]{16}")) {
    runs.push_back(std::stoull(entry.filename().string().substr(std::strlen("run-")), nullptr, 16));
  }
  return runs;
}

void SnapshotFolder::scrub() {
  while (!pool_.watch.stopped()) {
    try {
      pool_.watch.sleep(kRestBetweenScrubs);
      for (const RunId run : runs_with_folders()) {
        remove_old_drafts(run);
        for (const fs::path& path : entries_named(folder_of(run), R"(snapshot_[0-9.]+hdf5)")) {
          const Instant began = pool_.watch.now();
          run_serially([&] { scrub_file(run, path); });
          pool_.watch.sleep(kRestOverReading * (pool_.watch.now() - began));
        }
      }
    } catch (const std::exception& error) {
      spdlog::debug("the scrub of snapshots begins again: {}", error.what());
    }
  }
}

// A process that is killed leaves its drafts. Others may share the folder, but no leader waits this long for a file.
void SnapshotFolder::remove_old_drafts(RunId run) const {
  for (const fs::path& path : entries_named(folder_of(run), R"(\.snapshot_[0-9.]+hdf5\.[0-9]+-[0-9]+\.partial)")) {
    std::error_code gone;
    const fs::file_time_type written = fs::last_write_time(path, gone);
    if (!gone && fs::file_time_type::clock::now() - written > 2 * kLongestStoring) fs::remove(path, gone);
  }
}

void SnapshotFolder::scrub_file(RunId run, const fs::path& path) try {
  const ViewPtr view = pool_.watch.view();
  const auto is_damaged = [&] {
    return checker_.check(path, OpenFile(path), find_run(*view->config, run), step_of_snapshot(path.filename()))
        .is_damaged();
  };
  if (!is_damaged()) return;
  const std::lock_guard lock(publishing_mutex_);  // The file may have been replaced while it was being read.
  if (is_damaged()) spdlog::info("{} does not match its receipt", path.string());
} catch (const Error& error) {
  spdlog::debug("{} cannot be checked now: {}", path.string(), error.what());
}

void SnapshotFolder::take_task(const net::TreeTask& request, const net::Responder& responder) {
  const auto work = [this, task = parse<pb::SnapshotTask>(*request.question + request.task)] {
    try {
      if (task.list() && task.tidies()) remove_replaced_files(task.version().run(), {task.version().step()});
      pb::SnapshotFiles files;
      run_serially([&] {
        if (task.lists_runs()) {
          for (const RunId run : runs_with_folders()) files.add_runs(run);
        } else if (task.list()) {
          files = list_files(task);
        } else if (!task.piece_of().empty()) {
          files.set_piece(give_piece(task));
        } else if (!task.inherit().empty()) {
          inherit_all(task);
        } else {
          write_file(task);
        }
      });
      return files.SerializeAsString();
    } catch (const std::exception& error) {
      spdlog::info("cannot do its part for a snapshot of step {}: {}", task.version().step(), error.what());
      throw;
    }
  };
  tasks_.answer(responder, work);
}

pb::SnapshotFiles SnapshotFolder::list_files(const pb::SnapshotTask& task) {
  const auto deadline = std::chrono::steady_clock::now() + kCheckingTime;
  const ViewPtr newest = pool_.watch.view();
  pb::SnapshotFiles files;
  for (const RunId run : std::set<RunId>(task.listed_runs().begin(), task.listed_runs().end()))
    list_folder(newest->for_run(run), find_run(*newest->config, run), std::nullopt, deadline, files);
  if (!task.listed_runs().empty()) return files;

  const PoolView view = newest->for_run(task.version().run());
  const auto only_step = task.lists_one_step() ? std::optional(Step{task.version().step()}) : std::nullopt;
  for (const pb::Run* run :
       view.run().id() == 0 ? std::vector<const pb::Run*>{nullptr} : lineage_of(*view.config, view.run()))
    list_folder(view, run, only_step, deadline, files);
  return files;
}

// Adds the files that `writer` has written for the selected run. It is null if that run has been deleted.
void SnapshotFolder::list_folder(const PoolView& view, const pb::Run* writer, std::optional<Step> only_step,
                                 SnapshotChecker::Time deadline, pb::SnapshotFiles& files) {
  const RunId run = writer != nullptr ? writer->id() : view.selected;
  const fs::path folder = folder_of(run);
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, missing)) {
    const std::string described = name_on_receipt(entry.path().filename());
    const std::string name = described.empty() ? entry.path().filename().string() : described;
    if (!is_snapshot_name(name)) continue;
    const Step step = step_of_snapshot(name);
    if (step != only_step.value_or(step) || (writer != nullptr && &writer_of(view, step) != writer)) continue;
    std::optional<ListedFile> file;
    if (described.empty()) {
      file = checker_.glance_at(entry.path(), writer, step, deadline);
      if (!file || (writer == nullptr && is_of_another_pool(*file, *view.config))) continue;
      file->set_has_layout_route(true);
    } else {
      const std::optional<pb::SnapshotReceipt> left = receipt_left_by(folder / name);
      if (!left) continue;
      file.emplace().set_name(entry.path().filename());
      file->mutable_receipt()->set_layout(left->layout());
    }
    file->set_server(view.self);
    file->set_run(run);
    *files.add_files() = std::move(*file);
  }
}

// Any member may ask for this, so this server sees for itself that the snapshot is whole without those files. A listing
// can be forged, so the files of a snapshot that will never be written again are only set aside.
void SnapshotFolder::remove_replaced_files(RunId run, Step step) {
  const PoolView view = pool_.watch.view()->for_run(run);
  if (view.run().id() != 0 && writer_of(view, step).id() != run) return;
  const bool is_final = !is_still_written(view, step);
  SnapshotListing listing = ask_for_files(pool_.engine, view, Audience::everyone, step, ListingPurpose::look);
  const std::map<std::string, ListedFile> whole = whole_files(view, step, listing.files[step]);
  // Two servers that miss different ones could each keep the other's writing.
  if (whole.empty() || (is_final && !listing.silent.empty())) return;
  const uint64_t layout = whole.begin()->second.receipt().layout();
  const std::lock_guard lock(publishing_mutex_);
  for (const ListedFile& file : listing.files[step]) {
    if (file.server() != view.self || !is_replaced(file, whole)) continue;
    const fs::path path = folder_of(run) / file.name();
    // The listing came through other servers, and may be old.
    const std::optional<ListedFile> now = checker_.glance_at(path, find_run(*view.config, run), step, {});
    if (!now || !is_replaced(*now, whole)) continue;
    if (now->receipt().layout() == layout && is_being_finished(now->receipt())) continue;
    if (!is_final) remove_with_receipt(path);
    if (is_final && !now->is_damaged()) set_aside_with_receipt(path, now->receipt().layout());
  }
  for (const ListedFile& left : listing.left_receipts[step]) {
    const fs::path path = folder_of(run) / left.name();
    if (left.server() == view.self && is_stale_receipt(left, listing.files[step], whole) && receipt_left_by(path))
      remove_with_receipt(path);
  }
}

// And for this. A writing that was interrupted leaves files that have the names of the next one's.
bool SnapshotFolder::is_left_over(const PoolView& view, const ListedFile& own, const ListedFile& offered) {
  if (view.run().id() == 0) return false;
  const Step step = step_of_snapshot(own.name());
  SnapshotListing listing = ask_for_files(pool_.engine, view, Audience::everyone, step, ListingPurpose::look);
  const std::map<std::string, ListedFile> whole = whole_files(view, step, listing.files[step]);
  return is_replaced(own, whole) && whole.contains(own.name()) && can_stand_in(offered, whole.at(own.name()));
}

// The same goes for this. A finished file is replaced only if its snapshot has lost another.
bool SnapshotFolder::is_to_be_mended(RunId run, Step step) {
  const auto knows_of_a_loss = [&](const PoolView& now) {
    const SnapshotSummary summary = SnapshotSummary::noted_in(*now.config);
    return summary.is_mending(run) || summary.obstacles.contains(run);
  };
  const PoolView view = pool_.watch.wait(kTimeToLearnOfALoss, knows_of_a_loss)->for_run(run);
  if (view.run().id() == 0 || !was_scheduled(view, view.run(), step)) throw DataError("that snapshot is not finished");
  const auto verdicts = judge_snapshots(view, ask_for_files(pool_.engine, view, Audience::everyone, step),
                                        SnapshotCatalogue::noted_in(*view.config), step);
  return verdicts.contains(step) && verdicts.at(step).fate == SnapshotFate::to_be_written;
}

// Any member may lead, and a leader can turn the note back. So this server also goes by what it has seen of the note
// before, and by its own later files.
bool SnapshotFolder::is_finished(RunId run, Step step) const {
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_of(run), missing)) {
    const std::string name = entry.path().filename();
    if (is_snapshot_name(name) && step_of_snapshot(name) > step) return true;
  }
  return step < finished_end(run).value_or(Step{});
}

// A snapshot that was interrupted is written again. One that is finished never is, and none is written before its turn.
bool SnapshotFolder::is_to_be_written(RunId id, Step step) const {
  const auto has_come_to_it = [&](const PoolView& view) {
    const pb::Run* run = find_run(*view.config, id);
    return run && has_snapshots(*run) && step <= next_due(*view.config, *run);
  };
  const ViewPtr view = pool_.watch.wait(kListingTime, has_come_to_it);
  if (!has_come_to_it(*view)) throw DataError("that snapshot is not due");
  return step == next_due(*view->config, *find_run(*view->config, id)) && !is_finished(id, step);
}

void SnapshotFolder::write_file(const pb::SnapshotTask& task) {
  const auto number = task.file_of_server().find(pool_.watch.view()->self);
  if (number == task.file_of_server().end() || number->second >= static_cast<uint32_t>(task.shares_size()))
    throw DataError("a bad snapshot task");
  const RunId run = task.run() != 0 ? task.run() : task.version().run();
  const Step step{task.version().step()};
  if (task.is_mending() ? !is_to_be_mended(run, step) : !is_to_be_written(run, step)) return;
  const ViewPtr view = pool_.watch.view();
  const pb::Run* stored_in = find_run(*view->config, task.version().run());
  const bool is_frame = stored_in && stored_in->replay().has_first_frame() && stored_in->last_step() != step.value;
  StepReader reader(pool_, run, std::to_string(step.value), {kSnapshotUser},
                    is_frame ? StepReader::Purpose::passing : StepReader::Purpose::reading);
  reader.set_urgency(pb::QueryTask::BULK);
  reader.restrict_to(task.version(), task.shares(static_cast<int>(number->second)));
  check_snapshot_task(task, reader.map());
  pb::SnapshotReceipt receipt = begin_receipt(task, number->second, reader.commit().tally());
  receipt.set_pool(pool_.watch.view()->config->pool());
  SnapshotOptions options = snapshot_options(reader);
  receipt.set_is_marked(!options.doubt.empty());
  options.whole = {.files = task.files(), .digest = from_wire(reader.commit().tally()).state};
  std::copy(task.type_counts().begin(), task.type_counts().end(), options.whole->totals.begin());
  for (const pb::StepMap::Slice& slice : reader.map().slices()) {
    for (int at = 0; at + 2 < slice.box_size(); at += 3)
      options.whole->corners.push_back({slice.box(at), slice.box(at + 1), slice.box(at + 2)});
  }

  const fs::path folder = make_folder_of(run);
  const fs::path path = folder / snapshot_name(reader.step(), number->second);
  Draft draft(path);
  std::optional<Draft> staged;
  std::optional<SnapshotWriter> writer;
  DiskQuota::Reservation reservation;
  std::optional<DiskQuota::Reservation> scratch;
  options.durable = false;
  const auto check_room = [&](uint64_t count) {
    reservation = reserve_room(folder, count * kSnapshotBytesPerParticle);
    scratch = reserve_scratch(count * kSnapshotBytesPerParticle);
    if (scratch) staged.emplace(unused_name(scratch_folder_));
    writer.emplace(staged ? staged->path() : draft.path(), options);
  };
  pb::Pick pick;
  pick.set_max_per_part(reader.share_of_first_scan({}, pool_.particles_in_later_scan));
  reader.pick({}, pick, check_room, [&](std::span<const Bytes> batch) {
    reader.compute(query_params::kParticlesInLaterScan, [&] {
      for (const Bytes& packed : batch) {
        const Particles particles = unpack(packed);
        writer->append(particles);
        add_to_receipt(particles, receipt);
      }
    });
  });
  writer->finish();
  if (staged) fs::copy_file(staged->path(), draft.path());
  draft.sync();
  const std::lock_guard lock(publishing_mutex_);
  // Another member's task may have been slow on purpose, and must not replace a finished file.
  if (task.is_mending() ? !is_to_be_mended(run, step) : is_finished(run, step)) return;
  write_receipt(path, receipt);
  draft.publish();
  draft.sync_folder();
  seal_receipt(path, std::move(receipt));
}

// A new folder's name is durable only once its parent has been synced. An earlier process may have ended before that.
fs::path SnapshotFolder::make_folder_of(RunId run) const {
  std::vector<fs::path> parents{fs::absolute(folder_)};
  while (!fs::exists(parents.back())) parents.push_back(parents.back().parent_path());
  fs::create_directories(folder_of(run));
  for (const fs::path& parent : parents) sync_path(parent);
  return folder_of(run);
}

// The HDF5 library has one lock, so a write that hangs in it would hold up all answers in that format. A folder outside
// the server's own may be a network's, so its files are made in the scratch folder, if that has room.
std::optional<DiskQuota::Reservation> SnapshotFolder::reserve_scratch(uint64_t bytes) try {
  if (quota_ == nullptr || folder_.parent_path() == scratch_folder_.parent_path()) return std::nullopt;
  return quota_->reserve(DiskQuota::Use::scratch, bytes);
} catch (const DiskFullError&) {
  return std::nullopt;
}

DiskQuota::Reservation SnapshotFolder::reserve_room(const fs::path& folder, uint64_t bytes) {
  const uint64_t cached = quota_ != nullptr ? quota_->cached_bytes(DiskQuota::Use::snapshot) : 0;
  if (bytes > (fs::space(folder).available + cached) / kDiskShare) throw DiskError("{} is too full", folder.string());
  return quota_ != nullptr ? quota_->reserve(DiskQuota::Use::snapshot, bytes) : nullptr;
}

// A small file takes a round trip and a few syncs, so several are fetched at a time. Stops at the first failure.
void SnapshotFolder::inherit_all(const pb::SnapshotTask& task) {
  struct Work {
    const pb::SnapshotTask task;
    Latch has_ended;
    std::mutex mutex;
    int next = 0;
    int fetchers = std::min(kFilesFetchedAtOnce, task.inherit_size());
    std::exception_ptr failure;
  };
  const std::shared_ptr<Work> work(new Work{task, Latch(pool_.watch.threads())});
  const auto fetch = [this, work] {
    std::unique_lock lock(work->mutex);
    while (!work->failure && work->next < work->task.inherit_size()) {
      const ListedFile& file = work->task.inherit(work->next++);
      lock.unlock();
      try {
        run_serially([&] { inherit(file.run(), file); });
        lock.lock();
      } catch (const std::exception&) {
        lock.lock();
        work->failure = std::current_exception();
      }
    }
    if (--work->fetchers == 0) work->has_ended.open();
  };
  std::vector<Threads::Handle> helpers(work->fetchers - 1);
  for (Threads::Handle& helper : helpers) helper = pool_.watch.threads().start(fetch);
  fetch();
  while (!work->has_ended.wait_for(kLongestStoring)) continue;
  if (work->failure) std::rethrow_exception(work->failure);
}

// Any member may ask for this. So it takes only files of servers whose heir it is, and replaces no file in use.
void SnapshotFolder::inherit(RunId run, const ListedFile& file) {
  const auto is_heir = [&](const PoolView& view) {
    return heirs_in(*view.config).contains({file.server(), view.self});
  };
  const PoolView view = pool_.watch.wait(kListingTime, is_heir)->for_run(run);
  if (!is_heir(view) || !is_snapshot_name(file.name())) {
    throw DataError("this server is no heir to that file");
  }
  const fs::path path = folder_of(run) / file.name();
  const pb::Run* writer = find_run(*view.config, run);
  // A sound file of that name, if there is one. It may be another.
  const auto find_own = [&]() -> std::optional<ListedFile> {
    const Step step = step_of_snapshot(file.name());
    std::optional<ListedFile> own = checker_.glance_at(path, writer, step, {});
    const bool lacks_its_receipt = own && !own->has_receipt() && file.has_receipt();
    if (lacks_its_receipt) own = checker_.check(path, OpenFile(path), writer, step);
    if (!own || own->is_damaged()) return std::nullopt;
    if (!lacks_its_receipt) return own;
    restore_receipt(path, *own, file.receipt());
    return file;
  };
  std::unique_lock lock(publishing_mutex_);
  const std::optional<ListedFile> before = find_own();
  lock.unlock();
  if (before && can_stand_in(*before, file)) return;
  if (before && !is_left_over(view, *before, file)) throw DataError("it has another {}", file.name());
  const DiskQuota::Reservation reservation = reserve_room(make_folder_of(run), file.bytes());
  Draft draft(path);
  write_from_pieces(draft.path(), [&](const BodySink& sink) { fetch_snapshot_file(pool_.engine, run, file, sink); });
  draft.sync();
  lock.lock();
  const std::optional<ListedFile> now = find_own();
  if (now && can_stand_in(*now, file)) return;
  if (now && !(before && can_stand_in(*now, *before))) throw DataError("it has another {}", file.name());
  file.has_receipt() ? write_receipt(path, file.receipt()) : remove_with_receipt(path);
  draft.publish();
  draft.sync_folder();
  if (file.has_receipt()) store_receipt(path, file.receipt());
}

Bytes SnapshotFolder::give_piece(const pb::SnapshotTask& task) {
  const ViewPtr view = pool_.watch.view();
  const pb::Run* run = find_run(*view->config, task.run());
  if (!is_snapshot_name(task.piece_of())) throw DataError("this server has no such file");
  const fs::path path = folder_of(task.run()) / task.piece_of();
  // The next listing then shows the damage, and the handover goes on without this file.
  if (task.offset() == 0 && checker_.check(path, OpenFile(path), run, step_of_snapshot(task.piece_of())).is_damaged()) {
    throw DataError("{} is damaged", path.string());
  }
  return read_snapshot_piece(path, task.offset());
}

fs::path SnapshotFolder::folder_of(RunId run) const { return folder_ / fmt::format("run-{:016x}", run); }

}  // namespace driftwell
