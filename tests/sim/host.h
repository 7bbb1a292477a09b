// One simulated server: a disk that lasts, and a process, running the product's Node, Store and QueryEngine, that comes
// and goes.
#pragma once

#include <deque>
#include <memory>

#include "env/memory_disk.h"
#include "query/engine/engine.h"
#include "tests/sim/etcd_clusters.h"
#include "tests/sim/scenario.h"

namespace driftwell::sim {

constexpr uint64_t kPoolId = 0x51e;

class Host;

// All that the hosts share.
struct World {
  World(uint64_t seed, const Options& options);
  ~World();

  Timeline timeline;
  const Scenario scenario;
  Fabric fabric;
  EtcdClusters etcd_clusters;
  std::deque<Host> hosts;
  QueryEngineOptions query_options;

  std::function<void(Host&)> on_start;
  std::function<void(Host&)> on_exit;  // A while after the pool dismissed it.
  std::function<void(Host&, std::string_view event)> on_event;
  std::function<void(Host&, const PoolView&)> on_view;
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
  // Only while it is responsive. Callbacks are lost if its process ends.
  QueryEngine& queries() { return process_->queries; }

  // Returns whether the record is now durable here.
  bool upload(const SliceRecord& record);

  // Each of these does nothing if it makes no sense just now.
  void start();
  void crash();
  void restart();
  void cut_power();
  // Cuts the power in the middle of some job, once the disk has done this many more operations.
  void cut_power_after(uint64_t operations);
  void pause();
  void resume();
  void slow_down(Queue queue, int factor);
  void kill_voters();
  void command(const pb::Command& command, std::function<void(pb::Reply)> done);

  // Also calls off a power cut that has not come yet.
  void set_disk_health(MemoryDisk::Health health);

  const pb::Server server;
  const ServerId id;
  MemoryDisk disk;
  bool wanted = false;   // Its owner starts it again whenever it stops.
  bool removed = false;  // It is no longer a member, so its disk counts for nothing.

 private:
  struct Process {
    Process(World& world, Host& host);
    ~Process() { runtime.halt(); }

    Runtime runtime;
    Fabric::Port port;
    net::Endpoint net;
    EtcdClusters::Seat seat;
    Store store;
    QueryEngine queries;
    std::unique_ptr<Node> node;
  };

  net::OverlayOptions overlay_options();
  NodeOptions config();
  void note_membership(const pb::ClusterConfig& config);
  void check_fuse();

  World& world_;
  std::unique_ptr<Process> process_;
  uint64_t starts_ = 0;
  bool fuse_lit_ = false;
  // Kept with a server's credentials, apart from its disk: the last cluster configuration in which it saw the members
  // change.
  ConfigVersion seen_config_;
  std::vector<std::string> seen_members_;
  ConfigVersion noted_config_;
};

}  // namespace driftwell::sim
