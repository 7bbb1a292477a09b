#include "cli/admin/step_editor.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <future>
#include <mutex>
#include <numeric>
#include <thread>

#include "api/admin_routes.h"
#include "cli/admin/in_parallel.h"
#include "cli/admin/upload.h"
#include "cluster/catalog/edits.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/wanted.h"
#include "proto/cluster.pb.h"
#include "proto/force_watch.pb.h"
#include "query/answers/parameters.h"
#include "query/json.h"
#include "store/whole_version.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr size_t kLeastMachines = 2;  // As for any branch. Repair makes the further copies.
constexpr auto kTimeToList = 5s;
constexpr auto kSignOfLife = 5s;
constexpr auto kAskAboutTheStepEvery = 5s;  // A step that is not kept stays for 30 s after each query.
// Repair waits for three minutes before it replaces an absent server's copies of such a step.
constexpr auto kLongestWaitForHolders = 4min;
constexpr auto kLongestWaitForRepair = 10min;

uint64_t sum_of(const TypeCounts& counts) { return std::reduce(counts.begin(), counts.end()); }

Tally tally_in(const Json& commit) {
  const auto word = [&](const char* field, size_t place) {
    constexpr size_t kDigits = 16;
    return std::stoull(commit.at(field).get<std::string>().substr(place * kDigits, kDigits), nullptr, 16);
  };
  return {.count = commit.at("n"),
          .state = {.low = word("digest", 1), .high = word("digest", 0)},
          .identity = word("identity", 0)};
}

std::vector<pb::Server> present_servers(RemotePool& pool) {
  std::vector<pb::Server> servers;
  for (const auto& [server, state] : lasting_servers(pool)) {
    if (state != "down") servers.push_back(server);
  }
  return servers;
}

// Has the holders of one version of a step store their edited slices. One thread may use it at a time.
class Copier {
 public:
  // Keeps the references.
  Copier(const RemotePool& pool, RunId parent, Step step, const Tally& whole, const StepEdit& edit, RunId branch)
      : pool_(pool), parent_(parent), step_(step), whole_(whole), edit_(edit), branch_(branch) {}

  // Finds out what these servers hold, and asks for all copies that are not made yet. Returns whether it got any.
  bool ask(const std::vector<pb::Server>& servers) {
    std::vector<std::vector<SliceInfo>> held(servers.size());
    std::atomic<size_t> too_old = 0;
    in_parallel(servers.size(), [&](size_t i) { held[i] = list(servers[i], too_old); });
    if (2 * too_old > servers.size())
      throw InputError("--add and --remove need release 0.8; upgrade the servers first");
    if (slices_.empty()) choose_version(held);
    std::atomic<bool> got_any = false;
    in_parallel(servers.size(), [&](size_t i) {
      for (const SliceInfo& info : held[i]) {
        Slice* slice = awaiting(servers[i], info);
        if (!slice) continue;
        if (!copy(servers[i], *slice)) return;
        got_any = true;
      }
    });
    return got_any;
  }

  // Nothing until every slice has its copies.
  std::optional<Tally> result() const {
    Tally total;
    bool is_complete = !slices_.empty();
    for (const auto& [id, slice] : slices_) {
      std::set<std::string> machines;
      for (const Copy& copy : slice.copies) {
        machines.insert(copy.server.machine());
        if (copy.tally == slice.copies.front().tally) continue;
        throw Error("{} and {} have edited one slice differently, so one of them computes wrongly",
                    slice.copies.front().server.name(), copy.server.name());
      }
      is_complete &= machines.size() >= kLeastMachines;
      if (is_complete) total += slice.copies.front().tally;
    }
    return is_complete ? std::optional(total) : std::nullopt;
  }

  const std::string& last_failure() const { return last_failure_; }

 private:
  struct Copy {
    pb::Server server;
    Tally tally;
  };
  struct Slice {
    SliceInfo source;
    StepEdit edit;             // With its share of the added particles.
    std::vector<Copy> copies;  // Guarded by the mutex.
  };

  void note_failure(const pb::Server& server, const Error& error) {
    const std::lock_guard lock(mutex_);
    last_failure_ = fmt::format(". The last to fail was {}: {}", server.name(), error.what());
  }

  std::vector<SliceInfo> list(const pb::Server& server, std::atomic<size_t>& too_old) try {
    pb::StepReportRequest asked;
    asked.set_run(parent_);
    asked.set_step(step_.value);
    const HttpClient client = pool_.client(server.url()).with_timeout(kTimeToList);
    const HttpResponse response = client.request("POST", kHeldSlicesPath, asked.SerializeAsString());
    if (response.status == 404) ++too_old;
    const auto status = parse<pb::NodeStatus>(expect_success(response).body);
    std::vector<SliceInfo> slices;
    for (const pb::SliceInfo& wire : status.slices()) {
      if (wire.tally().count() > 0) slices.push_back(from_wire(wire));
    }
    return slices;
  } catch (const Error& error) {
    note_failure(server, error);
    return {};
  }

  // Versions are cut differently, so the choice is final. It falls on the whole one whose scarcest slice has the most
  // holders.
  void choose_version(const std::vector<std::vector<SliceInfo>>& held) {
    std::map<Version, std::vector<Listing>> versions;
    for (ServerId holder = 0; holder < held.size(); ++holder) {
      for (const SliceInfo& info : held[holder]) versions[info.version].push_back({holder, info});
    }
    HeldSlices best;
    size_t best_copies = 0;
    for (const auto& [version, listings] : versions) {
      std::optional<HeldSlices> whole = whole_slices(listings, whole_);
      if (!whole) continue;
      size_t copies = SIZE_MAX;
      for (const auto& [id, slice] : *whole) copies = std::min(copies, slice.holders.size());
      if (copies <= best_copies) continue;
      best = std::move(*whole);
      best_copies = copies;
    }
    if (best_copies < kLeastMachines) return;

    std::map<Key, Slice*> by_start;
    for (const auto& [id, slice] : best)
      by_start[slice.info.from] = &(slices_[id] = {slice.info, {edit_.removal, edit_.sample_salt}});
    for (size_t i = 0; i < edit_.added.size(); ++i) {
      const Particle particle = edit_.added.get(i);
      const auto next = by_start.upper_bound(key_of(particle.position, particle.id));
      (next == by_start.begin() ? next : std::prev(next))->second->edit.added.push_back(particle);
    }
  }

  // The slice of which the server has listed a true copy, unless it has edited that already.
  Slice* awaiting(const pb::Server& server, const SliceInfo& listed) {
    const auto found = slices_.find(listed.slice);
    if (found == slices_.end()) return nullptr;
    Slice& slice = found->second;
    if (slice.source.version != listed.version || slice.source.tally != listed.tally) return nullptr;
    const std::lock_guard lock(mutex_);
    const auto is_its = [&](const Copy& copy) { return copy.server.name() == server.name(); };
    return std::ranges::any_of(slice.copies, is_its) ? nullptr : &slice;
  }

  bool copy(const pb::Server& server, Slice& slice) try {
    const HttpClient client = pool_.client(server.url()).with_sign_of_life(kSignOfLife);
    const Bytes body = encode_edit(slice.source, branch_, slice.edit);
    const auto stored = parse<pb::Tally>(expect_success(client.request("POST", kEditPath, body)).body);
    const std::lock_guard lock(mutex_);
    slice.copies.push_back({server, from_wire(stored)});
    return true;
  } catch (const Error& error) {
    note_failure(server, error);
    return false;
  }

  const RemotePool& pool_;
  const RunId parent_;
  const Step step_;
  const Tally whole_;
  const StepEdit& edit_;
  const RunId branch_;
  std::map<SliceId, Slice> slices_;  // Empty until a version is chosen.
  std::mutex mutex_;
  std::string last_failure_;
};

}  // namespace

StepEditor::StepEditor(RemotePool& pool, RunId run, Step step, std::string removal, Particles added)
    : pool_(pool),
      run_(run),
      step_(step),
      path_(fmt::format("/v1/runs/{}/steps/{}", run_id_text(run), step.value)),
      before_(tally_in(Json::parse(pool.request("GET", path_).body))),
      edit_{.removal = std::move(removal), .added = std::move(added)},
      counts_after_(count({})) {
  if (!edit_.removal.empty()) {
    const pb::ClusterConfig config = pool.config();
    const pb::Run* parent = find_run(config, run);
    if (!parent) throw InputError("the run to branch from has been deleted");
    edit_.sample_salt = sample_salt(config, run_with_step(config, *parent, step).id(), before_.identity);
    const TypeCounts removed = count(parameters_of_removal(edit_.removal));
    if (sum_of(removed) == 0) throw InputError("--remove selects no particle of step {}", step.value);
    if (removed == counts_after_) throw InputError("--remove selects every particle of step {}", step.value);
    for (int type = 0; type < kTypes; ++type) counts_after_[type] -= removed[type];
  }
  require_new_ids();
  for (const uint8_t type : edit_.added.type) ++counts_after_[type];
}

TypeCounts StepEditor::count(const StringMap& selection) {
  return Json::parse(pool_.request("GET", http_target(path_ + "/sums", selection)).body).at("type_counts");
}

// The pool would refuse only the IDs that stay, and only once the branch has its turn. Those that are removed are
// refused too, so that a track across the branch never joins two particles.
void StepEditor::require_new_ids() {
  const std::span<const uint64_t> ids = edit_.added.id;
  for (size_t first = 0; first < ids.size(); first += kMaxIds) {
    const std::string list =
        fmt::format("{}", fmt::join(ids.subspan(first, std::min(kMaxIds, ids.size() - first)), " "));
    const Json taken =
        Json::parse(pool_.request("POST", path_ + "/particles?fields=ids&format=json", list).body).at("ids");
    if (taken.empty()) continue;
    throw InputError("step {} has a particle with the ID {} already: added particles need new IDs", step_.value,
                     taken.at(0).get<uint64_t>());
  }
}

Tally StepEditor::store_as_first_step_of(const pb::Run& branch) {
  const uint64_t count = sum_of(counts_after_);
  const auto keep_both_steps = [&] {
    announce_upload(pool_, branch, count);
    pool_.request("GET", path_);
  };
  Copier copier(pool_, run_, step_, before_, edit_, branch.id());
  bool has_told = false;
  for (auto last_copy = std::chrono::steady_clock::now(); !copier.result();) {
    const auto waited = std::chrono::steady_clock::now() - last_copy;
    if (waited > kLongestWaitForHolders) {
      throw Error("some slices of step {} are not on two machines that can edit them; bring absent servers back{}",
                  step_.value, copier.last_failure());
    }
    if (waited > kTimeToList && !std::exchange(has_told, true))
      spdlog::info("waiting until two machines have each slice of step {}{}", step_.value, copier.last_failure());
    keep_both_steps();
    auto round = std::async(std::launch::async, [&, servers = present_servers(pool_)] { return copier.ask(servers); });
    while (round.wait_for(kAskAboutTheStepEvery) != std::future_status::ready) keep_both_steps();
    if (round.get()) {
      last_copy = std::chrono::steady_clock::now();
    } else {
      std::this_thread::sleep_for(1s);
    }
  }
  const Tally after = *copier.result();
  if (after.count != count) throw Error("the servers have stored {} particles in place of {}", after.count, count);
  return after;
}

void await_copies_of_first_step(RemotePool& pool, RunId branch) {
  const auto began = std::chrono::steady_clock::now();
  try {
    for (auto pause = 50ms;; std::this_thread::sleep_for(pause = std::min(2 * pause, 2000ms))) {
      const pb::ClusterConfig config = pool.config_about(branch);
      const pb::Run* run = find_run(config, branch);
      const pb::Slots* slots = find_slots(config.retention(), branch);
      if (!run || run->hidden() || run->state() == pb::Run::FAILED || !slots || !slots->first_step_awaits_copies())
        return;
      if (std::chrono::steady_clock::now() - began > kLongestWaitForRepair) throw Error("repair is slow");
    }
  } catch (const Error& error) {
    spdlog::warn("the run is added, but its first step may still be on only two machines: {}", error.what());
  }
}

}  // namespace driftwell
