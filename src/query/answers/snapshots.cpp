#include "query/answers/snapshots.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "cluster/common/quorum.h"
#include "query/answers/answers.h"
#include "query/answers/files.h"
#include "query/engine/step_map.h"
#include "query/json.h"
#include "query/params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr const char* kUser = "scheduled snapshots";
constexpr const char* kNextNote = "snapshot_next";  // "RUN STEP": all before that step have been dealt with.
constexpr std::string_view kPrefix = "snapshot_", kSuffix = ".hdf5";
constexpr auto kWritingTime = 10min;
constexpr auto kListingTime = 5s;
constexpr auto kAfterFailure = 2s;
constexpr int kRounds = 4;
constexpr uint64_t kMaxPinnedAhead = 16;
constexpr uint64_t kBytesPerParticle = 80;
constexpr uint64_t kDiskShare = 4;  // A file may take one part in so many of the free disk; the run needs the rest.

uint64_t every(const pb::Run& run) {
  const auto label = run.labels().find(kSnapshotEveryLabel);
  return label == run.labels().end() ? 0 : std::strtoull(label->second.c_str(), nullptr, 10);
}

std::string note_prefix(const pb::Run& run) { return fmt::format("{:016x} ", run.id()); }

Step next_due(const PoolView& view) {
  const pb::ClusterConfig& config = *view.config;
  const auto note = config.notes().find(kNextNote);
  const std::string prefix = note_prefix(view.run());
  const bool has_begun = note != config.notes().end() && note->second.starts_with(prefix);
  const uint64_t next =
      has_begun ? std::strtoull(note->second.c_str() + prefix.size(), nullptr, 10) : view.run().first_step();
  const uint64_t period = std::max<uint64_t>(every(view.run()), 1);
  return Step{(next + period - 1) / period * period};
}

bool is_own_duty(const PoolView& view) { return view.leader == view.self && snapshots_pending(view); }

bool is_snapshot_name(const std::string& name) {
  return name.starts_with(kPrefix) && name.ends_with(kSuffix) && name.find('/') == std::string::npos;
}

}  // namespace

bool snapshots_pending(const PoolView& view) {
  return every(view.run()) > 0 && !view.history().empty() && next_due(view).value <= view.history().newest().step();
}

Snapshots::Snapshots(const PoolAccess& pool, net::TreeReduce& tree, fs::path folder)
    : pool_(pool), folder_(std::move(folder)) {
  tree.serve(pb::METHOD_SNAPSHOT, appending_service(std::bind_front(&Snapshots::take_task, this)));
}

void Snapshots::join() {
  const std::lock_guard lock(mutex_);
  if (leading_.joinable()) leading_.join();
  tasks_.clear();
}

void Snapshots::notice(const PoolView& view) {
  if (!is_own_duty(view)) return;
  const std::lock_guard lock(mutex_);
  if (!leading_.joinable()) leading_ = std::thread([this] { lead(); });
}

void Snapshots::lead() {
  for (Duration pause{}; !pool_.watch.stopped();) {
    try {
      pool_.watch.sleep(std::exchange(pause, {}));
      const ViewPtr view = pool_.watch.wait(1h, is_own_duty);
      if (is_own_duty(*view)) write_due(*view);
    } catch (const std::exception& error) {
      if (!pool_.watch.stopped()) spdlog::warn("a scheduled snapshot will be tried again: {}", error.what());
      pause = kAfterFailure;
    }
  }
}

void Snapshots::write_due(const PoolView& view) {
  const Step due = next_due(view);
  const uint64_t period = every(view.run());
  try {
    // Those that came due while the last was being written must not expire while this one is.
    for (uint64_t ahead = 1; ahead <= kMaxPinnedAhead && due.value + ahead * period <= view.history().newest().step();
         ++ahead) {
      const Step later = due + ahead * period;
      if (!steps_held_for(*view.config, view.selected, {pb::Hold::PIN}, later + 1).contains(later))
        pool_.commands.pin({view.selected, later}, kWritingTime);
    }
    write_step({view.selected, due});
    spdlog::info("wrote the snapshot of step {}", due.value);
  } catch (const HttpError& error) {
    if (error.status != 410 && error.status != 507) throw;
    spdlog::error("the snapshot of step {} is skipped: {}", due.value, error.what());
  }
  failures_in_a_row_ = 0;
  pb::Command command;
  command.mutable_note()->set_key(kNextNote);
  command.mutable_note()->set_value(note_prefix(view.run()) + std::to_string(due.value + 1));
  if (pool_.commands.send(command).outcome() != pb::Reply::DONE) throw Error("the pool has no leader");
  pool_.watch.wait(kAfterFailure, [&](const PoolView& now) { return !is_own_duty(now) || next_due(now) != due; });
}

// A file whose writer fails goes to any other server, which fetches the slices from whoever holds them.
void Snapshots::write_step(const StepKey& step) {
  StepReader reader(pool_, step.run, std::to_string(step.step.value), {kUser});
  reader.set_urgency(pb::QueryTask::BULK);
  const std::array<uint64_t, kTypes> type_counts = reader.count_types();
  std::vector<pb::Share> files;
  std::map<ServerId, uint32_t> writers;
  for (const auto& [server, share] : first_holders(reader.map())) {
    writers[server] = files.size();
    files.push_back(share);
  }

  std::set<ServerId> failed;
  for (int round = 0; round < kRounds; ++round) {
    pb::SnapshotTask task;
    *task.mutable_version() = reader.map().version();
    task.mutable_type_counts()->Assign(type_counts.begin(), type_counts.end());
    task.set_files(files.size());
    task.mutable_file_of_server()->insert(writers.begin(), writers.end());
    net::TreeTargets targets;
    for (const auto& [server, file] : writers) targets[server].task = files[file].SerializeAsString();

    const net::TreeResult result =
        pool_.engine.ask(pb::METHOD_SNAPSHOT, task.SerializeAsString(), targets, kWritingTime);
    std::vector<uint32_t> unwritten;
    for (const ServerId server : result.failed) unwritten.push_back(writers.at(server));
    for (const ServerId server : result.unasked) unwritten.push_back(writers.at(server));
    if (unwritten.empty()) return;
    failed.insert(result.failed.begin(), result.failed.end());
    writers.clear();
    const ViewPtr view = pool_.watch.view();
    for (const auto& [server, parent] : view->plan->parents) {
      if (writers.size() < unwritten.size() && !failed.contains(server))
        writers.emplace(server, unwritten[writers.size()]);
    }
    if (writers.size() < unwritten.size()) break;
  }
  if (++failures_in_a_row_ == kRounds) throw HttpError(507, "its files cannot be written; see the servers' logs");
  throw Error("some files of step {} could not be written", step.step.value);
}

void Snapshots::take_task(const net::TreeTask& request, const net::Responder& responder) {
  tasks_.remove_if([](const std::future<void>& task) { return task.wait_for(0s) == std::future_status::ready; });
  const auto work = [this, task = parse<pb::SnapshotTask>(*request.question), slices = parse<pb::Share>(request.task),
                     responder] {
    try {
      if (!task.list()) run_serially([&] { write_file(task, slices); });
      responder.respond(share(task.list() ? list_files(task.version().run()).SerializeAsString() : Bytes()));
    } catch (const std::exception& error) {
      spdlog::info("cannot do its part for a snapshot of step {}: {}", task.version().step(), error.what());
      responder.refuse(error.what());
    }
  };
  tasks_.push_back(std::async(std::launch::async, work));
}

pb::SnapshotFiles Snapshots::list_files(RunId run) const {
  pb::SnapshotFiles files;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_of(run), missing)) {
    if (!is_snapshot_name(entry.path().filename())) continue;
    pb::SnapshotFiles::File& file = *files.add_files();
    file.set_server(pool_.watch.view()->self);
    file.set_name(entry.path().filename());
    file.set_bytes(entry.file_size());
  }
  return files;
}

void Snapshots::write_file(const pb::SnapshotTask& task, const pb::Share& share) {
  const auto number = task.file_of_server().find(pool_.watch.view()->self);
  if (number == task.file_of_server().end() || task.type_counts_size() != kTypes)
    throw DataError("a bad snapshot task");
  const fs::path folder = folder_of(task.version().run());
  StepReader reader(pool_, task.version().run(), std::to_string(task.version().step()), {kUser});
  reader.set_urgency(pb::QueryTask::BULK);
  reader.restrict_to(task.version(), share);
  SnapshotOptions options = snapshot_options(reader);
  options.whole = {.files = task.files(), .digest = from_wire(reader.commit().tally()).state};
  std::copy(task.type_counts().begin(), task.type_counts().end(), options.whole->totals.begin());

  fs::create_directories(folder);
  SnapshotWriter writer(folder / fmt::format("{}{:06}.{}{}", kPrefix, reader.step().value, number->second, kSuffix),
                        options);
  const auto check_room = [&](uint64_t count) {
    if (count * kBytesPerParticle > fs::space(folder).available / kDiskShare)
      throw DiskError("{} is too full", folder.string());
  };
  reader.pick({}, {}, check_room, [&](std::span<const Bytes> batch) {
    reader.compute(query_params::kParticlesInLaterScan, [&] {
      for (const Bytes& packed : batch) writer.append(unpack(packed));
    });
  });
  writer.finish();
}

fs::path Snapshots::folder_of(RunId run) const { return folder_ / fmt::format("run-{:016x}", run); }

HttpResponse Snapshots::answer_list(const HttpRequest& request) {
  Parameters(request).finish();
  const ViewPtr view = pool_.watch.trusted_view();
  pb::SnapshotTask task;
  task.mutable_version()->set_run(run_of(pool_, request));
  task.set_list(true);
  const net::TreeResult result = pool_.engine.ask(pb::METHOD_SNAPSHOT, task.SerializeAsString(),
                                                  targets_of(*view, Audience::everyone), kListingTime);
  const auto listed = parse<pb::SnapshotFiles>(result.answer ? *result.answer : Bytes());

  std::map<std::string, Json> files;  // Servers that share a folder all list the same.
  for (const pb::SnapshotFiles::File& file : listed.files()) {
    const pb::MemberEntry* member = find_member(*view->config, file.server());
    if (member == nullptr) continue;
    files[file.name()] = {{"name", file.name()},
                          {"bytes", file.bytes()},
                          {"url", member->server().url() + "/v1/snapshots/" + file.name()}};
  }
  Json json{{"pending", snapshots_pending(*view)},
            {"silent_servers", result.failed.size() + result.unasked.size()},
            {"files", Json::array()}};
  for (auto& [name, file] : files) json["files"].push_back(std::move(file));
  return json_response(json);
}

HttpResponse Snapshots::answer_file(const HttpRequest& request) const {
  const std::string& name = request.captures.at("name");
  const fs::path path = folder_of(run_of(pool_, request)) / name;
  if (!is_snapshot_name(name) || !fs::is_regular_file(path)) {
    throw HttpError(404, "this server has no such file; /v1/snapshots says where each is");
  }
  return stream_file(std::make_shared<const OpenFile>(path), "application/x-hdf5");
}

}  // namespace driftwell
