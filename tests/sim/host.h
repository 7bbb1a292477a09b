// One simulated server: a disk that lasts, and a process, that comes and goes. It runs the product's Node and Store,
// and either its whole QueryService or only the QueryEngine.
#pragma once

#include <deque>
#include <memory>

#include "cluster/catalog/member_notes.h"
#include "env/lockstep_threads.h"
#include "env/memory_disk.h"
#include "query/engine/engine.h"
#include "query/service.h"
#include "tests/sim/file_faults.h"
#include "tests/sim/folders.h"
#include "tests/sim/scenario.h"
#include "tests/sim/stand_in_signatures.h"

namespace driftwell::sim {

constexpr uint64_t kPoolId = 0x51e;
// Within a host's folder.
constexpr const char* kSnapshotFolder = "snapshots";
constexpr const char* kDigestFolder = "digests";
constexpr const char* kSeriesFolder = "series";

class Host;

// Stands in for a signature by the server's own key.
Bytes sign_as_server(const pb::Server& server, ByteView text);

// All that the hosts share.
struct World {
  World(uint64_t seed, const Options& options);
  ~World();

  std::vector<Host*> responsive_hosts();

  Timeline timeline;
  const Scenario scenario;
  Fabric fabric;
  StandInSignatures signatures;
  std::optional<TemporaryFolder> folders;  // If the scenario has files.
  std::deque<Host> hosts;
  QueryEngineOptions query_options;
  bool serves_requests = false;            // Whether the hosts run the whole QueryService. Set it before any starts.
  bool are_digests_being_fetched = false;  // Every server says that it lacks some.

  std::function<void(Host&)> on_start;
  std::function<void(Host&)> on_exit;  // A while after the pool dismissed it.
  std::function<void(Host&, std::string_view event)> on_event;
  std::function<void(Host&, const PoolView&)> on_view;
  std::function<void(Host&, const Version&, const Plan&)> on_plan;  // May be unset.
  std::function<void(const pb::Command&)> on_query_command;         // A QueryService sends this to the leader.
};

class Host {
 public:
  Host(World& world, const pb::Server& description);

  const std::string& name() const { return server.name(); }
  bool up() const { return process_ != nullptr; }
  bool responsive() const { return up() && !process_->runtime.paused(); }
  // By its own clock. It must be up.
  Instant now() const { return process_->runtime.now(); }
  // Null while it is down.
  std::shared_ptr<const PoolView> view() const { return up() ? process_->node->view() : nullptr; }
  const Store* store() const { return up() ? &process_->store : nullptr; }
  // Only while it is responsive. Callbacks are lost if its process ends.
  QueryEngine& queries() { return *process_->queries; }
  // In place of that if the world serves requests. It must be up. `done` runs on its loop, or never if its process
  // ends.
  void request(HttpRequest request, std::function<void(const HttpResponse&)> done);

  // Returns whether the record is now durable here.
  bool upload(const SliceRecord& record);

  // Each of these does nothing if it makes no sense just now.
  void start();
  void crash();
  void restart();
  // As after SIGTERM (app/server.cpp): it asks to be drained every second, and exits once it is dismissed or out of
  // time.
  void leave_within(Duration limit);
  void cut_power();
  // Cuts the power too.
  void empty_disk();
  // It must be down.
  void replace_files(const FolderContents& files);
  // Cuts the power in the middle of some job, once the disk has done this many more operations.
  void cut_power_after(uint64_t operations);
  void pause();
  void resume();
  void slow_down(Queue queue, int factor);
  void charge_side_jobs();
  void set_hang(Queue queue, Runtime::Hang hang);
  void command(const pb::Command& command, std::function<void(pb::Reply)> done);

  // Also calls off a power cut that has not come yet.
  void set_disk_health(MemoryDisk::Health health);

  // What a server keeps with its credentials, apart from its disk: the last cluster configuration in which it saw the
  // members change, and its seeds.
  struct Notes {
    ConfigVersion seen_config;
    std::vector<std::string> seen_members;
    std::vector<pb::Server> seeds;  // They are used only if the scenario has `saved_seeds`.
  };

  const pb::Server server;
  const ServerId id;
  MemoryDisk disk;
  const std::filesystem::path folder;       // The rest of its disk. It is empty unless the scenario has files.
  std::unique_ptr<FileFaults> file_faults;  // Null unless the scenario has them.
  Notes notes;
  std::unique_ptr<Core> core;   // May be null. Set it before the host starts.
  bool wanted = false;          // Its owner starts it again whenever it stops.
  bool has_lost_power = false;  // At any time.
  bool removed = false;         // It is no longer a member, so its disk counts for nothing.

 private:
  struct Process {
    Process(World& world, Host& host);
    ~Process();

    Runtime runtime;
    Fabric::Port port;
    net::Endpoint net;
    Store store;
    MemberNotes member_notes;
    LockstepThreads threads{runtime};
    std::optional<QueryEngine> queries;
    std::optional<QueryService> service;
    std::vector<Route> routes;
    std::unique_ptr<Node> node;
  };

  net::OverlayOptions overlay_options();
  NodeOptions config();
  std::vector<pb::Server> invited_seeds() const;
  std::vector<pb::Server> awaited_seeds() const;
  std::vector<pb::Server> seeds() const;
  void save_seeds(const PoolView& view);
  void note_membership(const pb::ClusterConfig& config);
  void check_fuse();

  World& world_;
  std::unique_ptr<Process> process_;
  uint64_t starts_ = 0;
  bool fuse_lit_ = false;
  ConfigVersion noted_config_;
};

}  // namespace driftwell::sim
