// The working day of docs/concepts/performance.md on a simulated pool: a run is submitted, half the servers slow down,
// and then come the researchers and the faults.
#pragma once

#include "support/pool_model.h"
#include "tests/sim/day/timetable.h"
#include "tests/sim/day/traffic.h"
#include "tests/sim/operator.h"

namespace driftwell::sim {

enum class DeadLinks {
  backups,     // Between one server and its backups.
  scattered,   // Between two quarters of the pool, each with servers of all labs.
  two_labs,    // All between those two.
  fading_lab,  // All that leave one lab. The cut reaches the other servers over 4 s.
};

struct DayOptions {
  uint64_t seed = 1;
  size_t servers = 270;
  uint64_t particles_per_server = 2'000'000;
  int healthy_s = 30;
  int calm_s = 0;
  int slowdown_s = 60;
  int day_s = 300;
  bool slow_from_start = false;  // The servers have their mixed speeds before the run is submitted.
  bool old_scheduler = false;    // See Core.
  bool wander = false;           // Speeds wander as those of virtual machines on shared hosts do.
  bool long_logs = false;        // Loading a slice costs as much early in a run as was measured later in one.
  bool print_steps = false;
  bool no_queries = false;
  bool even_speeds = false;  // No server slows down for good.
  double force_cost = 1;     // Walks cost this many times the usual, which makes the steps long.
  // Without it the faults are those of the real day. With it each stops a server, and with 0 there are none.
  std::optional<double> fault_every_s;
  size_t guests = 0;         // They join before the run is submitted.
  double guest_every_s = 0;  // In the working day, the oldest guests get SIGTERM this often, and as many new ones join.
  size_t guests_at_once = 1;
  double pause_at_s = 0;  // From the submission. This one pause of a full-speed server excuses no epoch.
  double pause_s = 0;
  // That pause strikes the follower whose slices take longest to load, and only as it is about to finish a step.
  // A lab that fades is the leader's.
  bool worst_case = false;
  double dead_links_at_s = 0;  // From the submission. A server then loses its links to those that back up its slices.
  DeadLinks dead_links = DeadLinks::backups;
};

class Day {
 public:
  explicit Day(const DayOptions& options);

  // Prints its figures, and returns how many epochs no fault caused. Throws Violation.
  size_t play();
  double longest_gap_s() const { return timetable_.longest_gap_s(); }
  double delay_by_faults_s() const { return timetable_.delay_by_faults_s(); }
  Instant now() const { return world_.timeline.now(); }

 private:
  // What a server has been told to do.
  struct Duties {
    Epoch epoch;
    size_t plans = 0;  // Since it started. One of the slices that it backs up becomes hot in each step.
    std::set<SliceId> backed_up;
    std::deque<std::pair<Version, std::string>> steps;  // With a description of its work.
  };

  void take_plan(Host& host, const Version& version, const Plan& plan);
  void take_kick(ServerId server);
  double mix_speeds();
  void wander();
  void send_queries(Host& host);
  void give_a_core(Host& host);
  void lend_a_guest();
  void exchange_guests();
  void strike();
  Host& full_speed_follower();
  Host& costliest_follower();
  void pause_once();
  void pause(Host& host);
  Fabric::Cut choose_dead_links();
  void cut_links();
  void print_upkeep(int span_s) const;
  size_t pass(const std::string& name, int span_s, double mean_speed);

  const DayOptions options_;
  const Options simulation_options_;
  World world_;
  Timeline& timeline_ = world_.timeline;
  Chance plan_;  // Speeds and faults have their own, so that a change to the product meets the same day.
  Referee referee_;
  Operator operator_;
  Timetable timetable_;
  Traffic traffic_{timeline_, world_.fabric};
  std::map<ServerId, Duties> duties_;
  std::set<ServerId> struck_;
  std::map<ServerId, Core*> cores_;
  std::deque<Host*> guests_;  // The oldest first.
  ServerId to_pause_ = 0;     // At its next kick.
  std::mt19937_64 wander_random_{options_.seed};
  std::map<ServerId, balance::HostLoad> host_loads_;
};

}  // namespace driftwell::sim
