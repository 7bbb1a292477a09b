// One server's part in answering researchers: it takes their requests, and serves its slices to the other servers.
// It learns of steps from PoolView alone, so it cannot see one that is not committed. docs/reference/api.md describes
// the routes. engine/ reads the pool's steps, holder/ works on this server's slices, and answers/ has a part for each
// route.
#pragma once

#include <ctime>
#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "cluster/catalog/view.h"
#include "cluster/consensus/handover.h"
#include "cluster/consensus/listed_snapshots.h"
#include "env/disk_quota.h"
#include "env/http.h"
#include "env/threads.h"
#include "net/endpoint.h"
#include "query/params.h"
#include "store/store.h"

namespace driftwell {

// Passes a command to the leader, as Node::command does. Called on the loop.
using CommandSender = std::function<void(pb::Command, std::function<void(pb::Reply)>)>;

struct QueryConfig {
  unsigned threads = 1;                   // The server's compute threads,
  double cpu_share = 0.1;                 // and the share of them that queries may take while the step computes.
  uint64_t memory_bytes = 512U << 20;     // For slices and answers that are kept in memory.
  uint64_t limit_bytes = UINT64_MAX;      // Of the whole server's memory.
  uint64_t spare_memory_bytes = 0;        // For more slices, as far as the account of the memory allows.
  std::filesystem::path scratch_folder;   // Large answers are put together here. Made when needed.
  std::filesystem::path snapshot_folder;  // This server's files of scheduled snapshots. Made when needed.
  std::filesystem::path digests_folder;   // Made when needed.
  std::filesystem::path series_folder;    // Made when needed. Without it there are no series.
  DiskQuota* disk_quota = nullptr;        // For the files in both. If it is null, only the file system limits them.
  uint64_t seed = 0;                      // Must differ at every start.
  double small_run_particles_per_server = query_params::kSmallRunParticlesPerServer;
  SliceCopier copy_slice;  // As Node::copy_slice. If it is unset, every slice is rebuilt from the store.
  // The alerts that the operator has signed, for the status. Called on any thread.
  std::function<std::vector<std::string>()> signed_alerts = [] { return std::vector<std::string>(); };
  // The seconds since 1970. Called on any thread.
  std::function<int64_t()> date = [] { return std::time(nullptr); };
  // Takes the name of a token. Called on any thread.
  std::function<bool(const std::string&)> is_revoked_token = [](const std::string&) { return false; };
};

// Make it before the loop runs. All methods but `update` may be called from any thread.
class QueryService {
 public:
  QueryService(net::Endpoint& net, Executor& executor, Threads& threads, Store& store, CommandSender send_command,
               QueryConfig config);
  // Only once the loop and the HTTP server have stopped.
  ~QueryService();

  // To be given every view, on the loop, as from NodeOptions::on_view.
  void update(std::shared_ptr<const PoolView> view);

  // The API under /v1, and the web page.
  std::vector<Route> routes();

  // Blocks until this server knows all that the pool had committed when the call began, or throws a 503. Not on the
  // loop.
  void require_current();

  // Whether the pool has a series of this token. Blocks, and throws a 503 unless a majority answers. Not on the loop.
  bool has_series_of(const std::string& owner);

  // Drops the digests that this server has stored, which it then fetches again.
  void forget_digests();

  // Whether this server has yet to fetch the digests of old steps from the others. Any thread.
  bool lacks_digests() const;
  // For NodeOptions::end_of_digests. Any thread.
  Step end_of_digests(RunId run) const;
  // For NodeOptions::handover.
  Handover handover(const Leaver& leaver) const;
  // For NodeOptions::list_snapshots.
  void list_snapshots(RunId run, std::function<void(ListedSnapshots)> done);

  // Makes every handler return soon, so that the HTTP server can stop.
  void stop();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace driftwell
