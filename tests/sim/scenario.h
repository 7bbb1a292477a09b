// What a seed decides before the simulation starts: the pool, the run, and how hard life will be.
#pragma once

#include <optional>

#include "cluster/node.h"
#include "tests/sim/fabric.h"

namespace driftwell::sim {

// Choices taken away from the seed.
struct Options {
  std::optional<size_t> servers;
  std::optional<size_t> particles;
  uint64_t real_particles_per_server = 2'000'000;  // For which a server of the working day stands.
  std::string only;          // Only the drill's faults, or the attacks, that have this in their names.
  std::string staged;        // The situation of staging.h that takes the place of the storm, if any.
  bool calm = false;         // No faults, and the product's own settings: for counting peers and messages.
  bool drill = false;        // Also calm, but for one fault after another: for timing the recoveries.
  bool day = false;          // Also calm, but set up for the working day (day/day.h).
  bool garbled = false;      // Packets are altered, so no promise holds but that no server crashes.
  bool hostile = false;      // The last member attacks the pool, and is then revoked.
  bool saved_seeds = false;  // Servers choose and save their seeds as real ones do, and guests come and go.
  bool retries = false;      // The operator misses replies, and makes several attempts at each order.
  bool files = false;        // The servers keep snapshots, digests and series.
  bool file_faults = false;  // Those files rot, lack room, and lose writes in a power cut.
  bool small_caps = false;   // The limits of cluster/consensus/caps.h are so low that a storm reaches them.
  bool report = false;       // Print a drill's figures.
  bool log = false;          // Print faults, events and the servers' logs,
  bool trace = false;        // and the packets too.
};

// A run, and what it starts from.
struct Job {
  pb::Run run;
  Physics physics;
  Particles initial;

  // Its particles are put in the servers' stores, and not made by them from a model.
  bool uploaded() const { return run.model().empty() && run.parent() == 0; }
};

struct Scenario {
  enum class Founding {
    with_run,     // Every disk starts with a cluster configuration that names all the servers and the run.
    then_submit,  // The cluster configuration names the servers, and the run is submitted to the live pool.
    one_by_one,   // One server founds the pool, and the others ask to join.
  };

  Scenario(Chance& chance, const Options& options);
  std::string describe() const;

  std::vector<pb::Server> servers;  // Those after the first `members` may join later.
  size_t members;
  Founding founding = Founding::with_run;

  Job job;
  std::vector<Job> later_jobs;  // The operator may submit these, beside another run or in its place.
  size_t branches = 0;          // The most that the operator may make.

  double reach_margin = kReachMargin;  // With 0, many migrants are not foreseen.
  uint64_t particle_weight = 1;        // See NodeOptions.
  Timing timing;
  bool steady_clocks = false;  // They all keep true time, so that what servers promise can be checked closely.
  bool routed = false;         // However few they are, the servers stand in groups and pass packets on.
  Store::Options store;
  std::optional<uint64_t> disk_bytes;       // Of each server, until everything heals.
  std::optional<uint64_t> last_disk_bytes;  // The same, of the last server alone.
  Duration job_time = 40ms;
  bool has_small_pieces = false;  // Of a backlog. A third of all seeds have them anyway.
  Duration between_labs = 1ms;
  Weather weather;
  std::optional<Duration> slowest_first_contact;
  Duration start_up = 500ms;  // The servers start within this time.
  // The first so many start well before the rest, and each is the seed of its own lab.
  size_t pioneers = 0;
  Duration submit_after{};

  Duration storm{};          // How long faults keep coming,
  Duration lull{};           // and the longest wait between two.
  bool slow_repair = false;  // After each order to remove a server, copies crawl until its recent steps have expired.
  bool hostile = false;      // The last member is, so servers check who may give commands.
  bool reckless = false;     // Disks are damaged beyond what the promises cover.
  bool saved_seeds = false;  // These are as in the Options.
  bool retries = false;
  bool files = false;
  bool file_faults = false;
  bool plain_invitations = false;  // They state no number of servers, so no lab may get half of the votes.

 private:
  void choose_servers(Chance& chance, const Options& options);
  void choose_hardships(Chance& chance);
  void prepare_drill(Chance& chance);
  void prepare_day(uint64_t real_particles_per_server);
  void prepare_attack(Chance& chance);
};

}  // namespace driftwell::sim
