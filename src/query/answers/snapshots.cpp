#include "query/answers/snapshots.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include "cluster/catalog/snapshot_debts.h"
#include "cluster/consensus/quorum.h"
#include "formats/doubt.h"
#include "query/answers/answers.h"
#include "query/answers/files.h"
#include "query/answers/snapshot_listing.h"
#include "query/answers/snapshot_notes.h"
#include "query/json.h"
#include "query/records.h"
#include "store/wire.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxMissingListed = 1000;
constexpr const char* kHdf5 = "application/x-hdf5";
constexpr const char* kNoSuchFile = "no whole snapshot has such a file; /v1/snapshots lists those that exist";

// It is part of a file's URL, so that a client never gets files of two writings under the names of one.
std::string layout_text(const ListedFile& file) { return fmt::format("{:016x}", file.receipt().layout()); }

// A stored file never changes, but a doubt may arise or be settled at any time, and that must travel on with the file.
HttpResponse stream_marked_copy(uint64_t bytes, const std::function<void(const BodySink&)>& read,
                                const std::string& mark, const Room& room) {
  const fs::path path = unused_name(room.scratch_folder());
  std::error_code ignored;
  try {
    DiskQuota::Reservation reservation;
    if (room.disk_quota() != nullptr) reservation = room.disk_quota()->reserve(DiskQuota::Use::scratch, bytes);
    write_from_pieces(path, read);
    mark_snapshot(path, mark);
    auto copy = std::make_shared<const OpenFile>(path);
    fs::remove(path, ignored);
    return stream_file(std::move(copy), kHdf5, std::move(reservation));
  } catch (const Error& error) {
    fs::remove(path, ignored);
    throw HttpError(429, "this file cannot be marked with the present standing of its step just now: {}", error.what());
  }
}

// For a file whose receipt does not say.
bool may_have_a_mark(const fs::path& path) try { return has_mark(path); } catch (const Error&) {
  return true;
}

// Each member writes at most one file of a snapshot.
uint64_t bytes_to_list(const PoolView& view) {
  constexpr uint64_t kBytesPerFile = 2000;  // Two copies with their receipts, and its entry in the answer.
  uint64_t snapshots = 0;
  for (const pb::Run* run : lineage_of(*view.config, view.run())) snapshots += written_steps(view, *run).size();
  return (snapshots + 1) * members_of(view).size() * kBytesPerFile;
}

void require_listed_layout(const HttpRequest& request, const ListedFile& file) {
  const auto layout = request.captures.find("layout");
  if (layout != request.captures.end() && layout->second != layout_text(file)) {
    throw HttpError(410, "this snapshot has been written again; /v1/snapshots lists its new files");
  }
}

}  // namespace

Snapshots::Snapshots(const PoolAccess& pool, net::TreeReduce& tree, const fs::path& folder,
                     const fs::path& scratch_folder, DiskQuota* quota)
    : pool_(pool),
      has_folder_(!folder.empty()),
      own_files_(pool, tree, folder, scratch_folder, quota),
      survey_(pool),
      handover_(pool, survey_),
      leader_(pool, own_files_, survey_, handover_) {}

void Snapshots::start() {
  if (!has_folder_) return;
  leading_ = pool_.watch.threads().start([this] { leader_.lead(); });
  scrubbing_ = pool_.watch.threads().start([this] { own_files_.scrub(); });
}

void Snapshots::join() {
  leading_ = nullptr;
  scrubbing_ = nullptr;
  listing_ = nullptr;
  own_files_.join();
}

void Snapshots::notice(const PoolView& view) {
  own_files_.notice(view);
  handover_.notice(view);
}

Handover Snapshots::handover(const Leaver& leaver) {
  return has_folder_ ? handover_.verdict(leaver) : Handover::safe();
}

void Snapshots::list_for_deletion(RunId run, std::function<void(ListedSnapshots)> done) {
  std::unique_lock lock(mutex_);
  to_list_.emplace_back(run, std::move(done));
  if (std::exchange(is_listing_, true)) return;
  lock.unlock();
  listing_ = pool_.watch.threads().start([this] { take_listings_in_turn(); });
}

void Snapshots::take_listings_in_turn() {
  std::unique_lock lock(mutex_);
  while (!to_list_.empty() && !pool_.watch.stopped()) {
    const auto [run, done] = std::move(to_list_.front());
    to_list_.pop_front();
    lock.unlock();
    try {
      done(has_folder_ ? judge_for_deletion(pool_.watch.view()->for_run(run)) : ListedSnapshots::whole);
    } catch (const std::exception& error) {
      spdlog::debug("the snapshots of run {} cannot be listed: {}", run_id_text(run), error.what());
      if (!pool_.watch.stopped()) done(ListedSnapshots::away);
    }
    lock.lock();
  }
  is_listing_ = false;
}

ListedSnapshots Snapshots::judge_for_deletion(const PoolView& view) {
  const std::vector<const pb::Run*> writers = writers_that_go_with(*view.config, view.run());
  ListedSnapshots listed = ListedSnapshots::whole;
  for (const auto& [step, verdict] : judge_lineage(view, list_for_client(view))) {
    if (std::ranges::count(writers, &writer_of(view, step)) == 0) continue;
    if (verdict.fate == SnapshotFate::away) return ListedSnapshots::away;
    if (verdict.fate == SnapshotFate::to_be_written) listed = ListedSnapshots::lost;
  }
  // The deletion also waits for the catalogue to agree.
  if (listed == ListedSnapshots::lost || !SnapshotSummary::noted_in(*view.config).unreadable.empty())
    leader_.look_soon();
  return listed;
}

// The servers that are left out of the work are probably down, so they are waited for only if something is lacking.
SnapshotListing Snapshots::list_for_client(const PoolView& view) {
  std::set<ServerId> left_out = members_of(view);
  std::erase_if(left_out, [&](ServerId server) { return is_working(view, server); });
  SnapshotListing listing = ask_for_files(pool_.engine, view, Audience::working, std::nullopt);
  if (left_out.empty()) return listing;
  std::set<Step> whole;
  bool lacks_a_file = false;
  for (const auto& [step, files] : listing.files) {
    if (!whole_files(view, step, files).empty()) whole.insert(step);
    lacks_a_file |= !whole.contains(step) && was_scheduled(view, writer_of(view, step), step);
  }
  if (lacks_a_file || !missing_steps(view, whole).empty()) {
    return ask_for_files(pool_.engine, view, Audience::everyone, std::nullopt, ListingPurpose::look);
  }
  listing.silent.merge(left_out);
  return listing;
}

HttpResponse Snapshots::answer_list(const PoolView& view, const HttpRequest& request) {
  Parameters(request).finish();
  const bool has_run = view.selected != 0;
  if (has_run) request.budget->reserve_answer(bytes_to_list(view), *request.cancellation);
  const SnapshotListing listing = has_run ? list_for_client(view) : SnapshotListing();
  Json whole_list = Json::array(), incomplete_list = Json::array();
  std::set<Step> whole_steps;
  for (const auto& [step, files] : listing.files) {
    std::map<std::string, ListedFile> by_name = whole_files(view, step, files);
    const bool is_whole = !by_name.empty();
    if (is_whole) {
      whole_steps.insert(step);
    } else {
      for (const ListedFile& file : files) by_name[file.name()] = file;
    }
    const pb::Standing standing = standing_of(*view.config, view.run(), step);
    for (const auto& [name, file] : by_name) {
      const std::string url =
          fmt::format("{}/v1/runs/{}/snapshots/{}{}", find_member(*view.config, file.server())->server().url(),
                      run_id_text(view.selected), file.has_layout_route() ? layout_text(file) + "/" : "", name);
      (is_whole ? whole_list : incomplete_list)
          .push_back(marked({{"name", name}, {"bytes", file.bytes()}, {"url", url}}, standing));
    }
  }
  std::set<std::string> silent_names;
  for (const pb::MemberEntry& member : view.config->members()) {
    if (listing.silent.contains(server_id(member.server().name()))) silent_names.insert(member.server().name());
  }
  std::vector<uint64_t> missing = has_run ? missing_steps(view, whole_steps) : std::vector<uint64_t>();
  const Json last_missing = missing.empty() ? Json() : Json(std::ranges::max(missing));
  std::vector<uint64_t> lost = missing;
  const auto verdicts = lost.empty() ? std::map<Step, SnapshotVerdict>() : judge_lineage(view, listing);
  std::erase_if(lost,
                [&](uint64_t step) { return verdicts.contains({step}) && !is_unreadable(verdicts.at({step}).fate); });
  lost.resize(std::min(lost.size(), kMaxMissingListed));
  missing.resize(std::min(missing.size(), kMaxMissingListed));
  return json_response({{"pending", has_run && snapshots_pending(view)},
                        {"silent_servers", listing.silent.size()},
                        {"silent_server_names", silent_names},
                        {"files", std::move(whole_list)},
                        {"incomplete_files", std::move(incomplete_list)},
                        {"missing_steps", missing},
                        {"lost_steps", lost},
                        {"last_missing_step", last_missing}});
}

HttpResponse Snapshots::answer_file(const PoolView& view, const Room& room, const HttpRequest& request) {
  const std::string& name = request.captures.at("name");
  if (!is_snapshot_name(name) || view.run().id() == 0) throw HttpError(404, kNoSuchFile);
  const Step step = step_of_snapshot(name);
  const fs::path path = own_files_.folder_of(writer_of(view, step).id()) / name;
  const std::optional<Source> own = own_file(view, request, path);
  const Source source = own ? *own : other_servers_file(view, request);
  const pb::Standing standing = standing_of(*view.config, view.run(), step);
  require_exportable(standing, Parameters(request).choice("allow_wrong", {"false", "true"}) == "true");
  if (is_sound(standing) && !source.is_marked)
    return {.content_type = kHdf5, .stream = source.read, .stream_bytes = source.bytes};
  HttpResponse response = stream_marked_copy(source.bytes, source.read, snapshot_mark(standing), room);
  mark(response, standing);
  return response;
}

Snapshots::Source Snapshots::other_servers_file(const PoolView& view, const HttpRequest& request) {
  const std::string& name = request.captures.at("name");
  const Step step = step_of_snapshot(name);
  SnapshotListing listing;
  std::map<std::string, ListedFile> whole;
  bool has_own_copy = false;
  for (const auto& [audience, purpose] :
       {std::pair(Audience::working, ListingPurpose::answer), {Audience::everyone, ListingPurpose::look}}) {
    listing = ask_for_files(pool_.engine, view, audience, step, purpose);
    // A failing disk may still list the file.
    has_own_copy |= std::erase_if(listing.files[step], [&](const ListedFile& file) {
                      return file.server() == view.self && file.name() == name;
                    }) > 0;
    whole = whole_files(view, step, listing.files[step]);
    if (!whole.empty()) break;
  }
  if (whole.empty() && has_own_copy) throw HttpError(503, "this server cannot read its copy of this file just now");
  if (whole.empty() && !listing.silent.empty() && was_scheduled(view, writer_of(view, step), step)) {
    throw HttpError(503, "servers that may have files of this snapshot do not answer");
  }
  if (!whole.contains(name)) throw HttpError(404, kNoSuchFile);
  const ListedFile& file = whole.at(name);
  if (!file.has_receipt()) throw HttpError(503, "this file has no receipt, so only the server in its URL can check it");
  require_listed_layout(request, file);
  return {file.bytes(),
          [this, run = writer_of(view, step).id(), file](const BodySink& sink) {
            fetch_snapshot_file(pool_.engine, run, file, sink);
          },
          !file.receipt().has_is_marked() || file.receipt().is_marked()};
}

// Nothing if this server has no copy that it can open.
std::optional<Snapshots::Source> Snapshots::own_file(const PoolView& view, const HttpRequest& request,
                                                     const fs::path& path) {
  const std::string name = path.filename();
  const Step step = step_of_snapshot(name);
  std::shared_ptr<const OpenFile> opened;
  try {
    if (std::error_code failed; !fs::is_regular_file(path, failed)) return std::nullopt;
    opened = std::make_shared<const OpenFile>(path);
  } catch (const DiskError&) {
    return std::nullopt;
  }
  ListedFile file;
  run_serially([&] { file = own_files_.checker().check(path, *opened, &writer_of(view, step), step); });
  if (file.is_damaged()) {
    throw HttpError(503,
                    "this file is damaged or unfinished; /v1/snapshots lists its step once it has been written again");
  }
  require_listed_layout(request, file);
  if (!file.has_receipt()) {
    const std::map<std::string, ListedFile> whole =
        whole_files(view, step, ask_for_files(pool_.engine, view, Audience::everyone, step).files[step]);
    const auto was_read = [](const auto& entry) { return entry.second.has_contents(); };
    if (!whole.contains(name) || !std::ranges::all_of(whole, was_read) ||
        from_wire(whole.at(name).contents().tally()) != from_wire(file.contents().tally())) {
      throw HttpError(503, "this file has no receipt, and cannot be checked until all files of its step add up");
    }
  }
  const bool is_marked = file.receipt().has_is_marked() ? file.receipt().is_marked() : may_have_a_mark(path);
  return Source{file.bytes(), stream_file(std::move(opened), kHdf5).stream, is_marked};
}

}  // namespace driftwell
