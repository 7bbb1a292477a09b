#include "cli/admin/upload.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "api/admin_routes.h"
#include "api/client.h"
#include "balance/plan.h"
#include "cli/new_run.h"
#include "cluster/catalog/holds.h"
#include "platform/posix_disk.h"

namespace driftwell {
namespace {

constexpr uint64_t kMaxInSlice = 2'000'000;  // At most 130 MB, well within what a server accepts.

// A copy on such a server would soon be gone, and would make its removal wait anew.
std::set<std::string> draining_servers(RemotePool& pool) {
  std::set<std::string> names;
  const auto status = nlohmann::json::parse(pool.request("GET", "/v1/status").body);
  for (const auto& server : status.at("servers")) {
    if (server.at("state") == "draining") names.insert(server.at("name").get<std::string>());
  }
  return names;
}

class Uploader {
 public:
  Uploader(RemotePool& pool, size_t copies) : pool_(pool), copies_(copies) {
    const pb::ClusterConfig config = pool.config();
    const std::set<std::string> draining = draining_servers(pool);
    for (const pb::MemberEntry& member : config.members()) {
      if (member.state() == pb::MemberEntry::LEAVING || draining.contains(member.server().name())) continue;
      targets_.push_back({member.server()});
    }
    // The particles of a file cannot be made again, so they get a checkpoint's copies, if the pool has the machines.
    std::set<std::string> machines;
    for (const Target& target : targets_) machines.insert(target.server.machine());
    copies_ = std::max(copies_, std::min<size_t>(kCheckpointCopies, machines.size()));
    std::stable_sort(targets_.begin(), targets_.end(),
                     [](const Target& a, const Target& b) { return a.server.lab() < b.server.lab(); });
  }

  size_t servers() const { return targets_.size(); }

  // First copies go along the curve lab by lab, so that each server can start with a domain in one piece. The others go
  // to a lab that has none if they can, and there to the server that has been given least.
  void place(const SliceRecord& base, size_t slices) {
    const Bytes body = encode_upload(base);
    const Target* const first = &targets_[(base.info.slice - 1) * targets_.size() / slices];
    std::set<std::string> machines;
    std::set<std::string> labs;
    const auto unfit = [&](const Target& target) {
      return target.failed || machines.contains(target.server.machine());
    };
    const auto rank = [&](const Target& target) {
      return std::tuple(unfit(target), &target != first, labs.contains(target.server.lab()), target.given);
    };
    while (machines.size() < copies_) {
      Target& best = *std::min_element(targets_.begin(), targets_.end(),
                                       [&](const Target& a, const Target& b) { return rank(a) < rank(b); });
      if (unfit(best))
        throw Error(
            "fewer than {} machines of the pool can store the particles now; bring absent servers back, or make room "
            "on their disks",
            copies_);
      if (!give(best, body)) continue;
      machines.insert(best.server.machine());
      labs.insert(best.server.lab());
    }
  }

 private:
  struct Target {
    pb::Server server;
    uint64_t given = 0;
    bool failed = false;
  };

  bool give(Target& target, const Bytes& body) {
    try {
      request_patiently(pool_.client(target.server.url()), "POST", kSlicePath, body);
      target.given += body.size();
    } catch (const Error& error) {
      spdlog::warn("passing over {}: {}", target.server.name(), error.what());
      target.failed = true;
    }
    return !target.failed;
  }

  RemotePool& pool_;
  size_t copies_;
  std::vector<Target> targets_;
};

}  // namespace

Tally upload(RemotePool& pool, const InitialConditions& ic, const pb::Run& run, const std::filesystem::path& scratch) {
  const auto announce = [&] { pool.expect_run(run, ic.count); };
  announce();
  Uploader uploader(pool, run.copies());
  const size_t slices = std::max<size_t>(kSlicesPerServer * uploader.servers(), ic.count / kMaxInSlice + 1);
  PosixDisk disk(scratch);
  return slice_initial_conditions(ic, run.id(), slices, disk, announce, [&](SliceRecord base) {
    base.info.version.step = {run.first_step()};
    uploader.place(base, slices);
  });
}

}  // namespace driftwell
