#include "cli/admin/upload.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <future>
#include <mutex>
#include <set>
#include <thread>

#include "api/admin_routes.h"
#include "api/client.h"
#include "balance/plan.h"
#include "cli/admin/in_parallel.h"
#include "cli/new_run.h"
#include "cluster/catalog/holds.h"
#include "cluster/retention/admission.h"
#include "platform/posix_disk.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMaxInSlice = 2'000'000;  // At most 130 MB, well within what a server accepts.
constexpr size_t kMaxSlicesUnderWay = 16;
constexpr uint64_t kMaxBytesUnderWay = 256 << 20;
constexpr auto kTimeForAProbe = 2s;
constexpr auto kSignOfLife = 5s;

std::map<std::string, std::string> states_of_servers(RemotePool& pool) {
  std::map<std::string, std::string> states;
  const auto status = nlohmann::json::parse(pool.request("GET", "/v1/status").body);
  for (const auto& server : status.at("servers")) {
    states[server.at("name").get<std::string>()] = server.at("state").get<std::string>();
  }
  return states;
}

// Chooses the servers for each slice, and sends it to them.
class Uploader {
 public:
  Uploader(RemotePool& pool, size_t copies) : pool_(pool), copies_(copies) {
    const pb::ClusterConfig config = pool.config_about(0);
    std::map<std::string, std::string> states = states_of_servers(pool);
    for (const pb::MemberEntry& member : config.members()) {
      const std::string& state = states[member.server().name()];
      // A copy on such a server would soon be gone, and would make its removal wait anew.
      if (member.state() == pb::MemberEntry::LEAVING || state == "draining" || member.server().is_guest()) continue;
      targets_.push_back({.server = member.server(), .seems_absent = state == "down"});
    }
    // The particles of a file cannot be made again, so they get a checkpoint's copies, if the pool has the machines.
    std::set<std::string> machines;
    for (const Target& target : targets_) machines.insert(target.server.machine());
    copies_ = std::max(copies_, std::min<size_t>(kCheckpointCopies, machines.size()));
    in_parallel(targets_.size(), [this](size_t i) { probe(targets_[i]); });
    std::ranges::stable_sort(targets_, {},
                             [](const Target& target) { return std::tie(target.seems_absent, target.server.lab()); });
  }

  size_t present_servers() const {
    return std::max<size_t>(1, std::ranges::count(targets_, false, &Target::seems_absent));
  }

  // Any thread. First copies go along the curve lab by lab, so that each server can start with a domain in one piece.
  void place(const SliceRecord& base, size_t slices) {
    const Bytes body = encode_upload(base);
    Placement placement{.first = (base.info.slice - 1) * present_servers() / slices};
    while (placement.machines.size() < copies_) {
      Target& target = choose(placement, body.size());
      if (!give(target, body)) continue;
      placement.machines.insert(target.server.machine());
      placement.labs.insert(target.server.lab());
    }
  }

 private:
  struct Target {
    pb::Server server;
    bool seems_absent = false;  // It is asked only if the others are too few.
    // It gets one slice at a time, since it holds each in memory several times over.
    std::unique_ptr<std::mutex> turn = std::make_unique<std::mutex>();
    uint64_t given = 0;  // These two are guarded by the uploader's mutex.
    bool failed = false;
  };
  struct Placement {
    size_t first = 0;  // The index of the target for the first copy.
    std::set<std::string> machines;
    std::set<std::string> labs;
  };

  // A server that works for the pool may still be hidden from the operator by a firewall.
  void probe(Target& target) const try {
    if (target.seems_absent) return;
    pool_.client(target.server.url()).with_timeout(kTimeForAProbe).get("/v1/runs");
  } catch (const Error& error) {
    spdlog::warn("avoiding {}: {}", target.server.name(), error.what());
    target.seems_absent = true;
  }

  // Further copies go to a lab that has none if they can, and there to the server that has been given least.
  Target& choose(const Placement& placement, uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    const auto unfit = [&](const Target& target) {
      return target.failed || placement.machines.contains(target.server.machine());
    };
    const auto best = std::ranges::min_element(targets_, {}, [&](const Target& target) {
      return std::tuple(unfit(target), target.seems_absent, &target != &targets_[placement.first],
                        placement.labs.contains(target.server.lab()), target.given);
    });
    if (best == targets_.end() || unfit(*best))
      throw Error(
          "fewer than {} machines of the pool can store the particles now; bring absent servers back, or make room "
          "on their disks{}",
          copies_, last_failure_);
    best->given += bytes;
    return *best;
  }

  bool give(Target& target, const Bytes& body) {
    const std::lock_guard turn(*target.turn);
    if (const std::lock_guard lock(mutex_); target.failed) return false;
    try {
      request_patiently(pool_.client(target.server.url()).with_sign_of_life(kSignOfLife), "POST", kSlicePath, body);
      return true;
    } catch (const Error& error) {
      spdlog::warn("passing over {}: {}", target.server.name(), error.what());
      const std::lock_guard lock(mutex_);
      target.failed = true;
      last_failure_ = fmt::format(". The last to fail was {}: {}", target.server.name(), error.what());
      return false;
    }
  }

  const RemotePool& pool_;
  size_t copies_;
  std::vector<Target> targets_;
  std::mutex mutex_;
  std::string last_failure_;
};

void await_turn(const std::function<void()>& announce) {
  for (bool has_told = false;; std::this_thread::sleep_for(1s)) {
    try {
      return announce();
    } catch (const InputError& refusal) {
      if (std::string_view(refusal.what()).find(kOtherUploadsGoFirst) == std::string::npos) throw;
      if (!std::exchange(has_told, true)) spdlog::info("waiting: {}", refusal.what());
    }
  }
}

}  // namespace

Tally upload(RemotePool& pool, const InitialConditions& ic, const pb::Run& run, const std::filesystem::path& scratch) {
  const auto announce = [&] { pool.expect_run(run, ic.count); };
  await_turn(announce);
  Uploader uploader(pool, run.copies());
  const size_t slices = std::max<size_t>(kSlicesPerServer * uploader.present_servers(), ic.count / kMaxInSlice + 1);
  PosixDisk disk(scratch);

  std::deque<std::pair<std::future<void>, uint64_t>> under_way;  // Each with its bytes.
  uint64_t bytes_under_way = 0;
  const auto await_oldest = [&] {
    auto& [placed, bytes] = under_way.front();
    while (placed.wait_for(1s) != std::future_status::ready) announce();
    placed.get();
    bytes_under_way -= bytes;
    under_way.pop_front();
  };
  const Tally total = slice_initial_conditions(ic, run.id(), slices, disk, announce, [&](SliceRecord base) {
    base.info.version.step = {run.first_step()};
    bytes_under_way += base.payload->size();
    under_way.emplace_back(std::async(std::launch::async, [&uploader, base, slices] { uploader.place(base, slices); }),
                           base.payload->size());
    while (under_way.size() >= kMaxSlicesUnderWay || bytes_under_way > kMaxBytesUnderWay) await_oldest();
  });
  while (!under_way.empty()) await_oldest();
  return total;
}

}  // namespace driftwell
