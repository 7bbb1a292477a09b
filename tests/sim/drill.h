// One fault after another, on the product's own settings. After each, the next commit must come within two steps and
// 5 s, whoever was away must soon be back, and no server may have had more than 128 peers.
#pragma once

#include <set>

#include "tests/sim/referee.h"

namespace driftwell::sim {

class Drill {
 public:
  // `report`: print a line for each fault.
  Drill(World& world, Referee& referee, bool report);

  // Strikes with the faults that have `only` in their names. The pool must have been founded. Throws Violation.
  void run(const std::string& only);

 private:
  struct Fault {
    const char* name;
    void (Drill::*strike)();
    Duration longest_delay = 5s;  // Beyond two steps.
    bool stops_the_pool = false;  // Its gap counts from its end.
  };
  struct Peak {
    size_t value = 0;
    std::string server;
  };

  void pause_worker();
  void crash_worker();
  void cut_relays_power();
  void cut_leaders_power();
  void crash_leader();
  void cut_off_relays_lab();
  void cut_off_leaders_lab();
  void cut_off_other_lab_gradually();
  void cut_off_leaders_lab_gradually();
  void mute_lab();
  void deafen_lab();
  void make_lab_lossy();
  void make_leaders_lab_lossy();
  void cut_link_to_voter();
  void cut_link_to_relay();
  void split_three_ways();
  void hang_as_epoch_opens();
  void lose_disk_in_prepare();

  void start_up();
  void suffer(const Fault& fault);
  void conclude(const std::string& name, const std::string& figures);
  void await(const std::string& what, Duration limit, const std::function<bool()>& done);
  void sample_loads();

  Host& host(ServerId id) const;
  std::shared_ptr<const PoolView> leaders_view() const;
  bool all_at_work() const;
  Host& choose(const std::function<bool(const Plan&, ServerId)>& suits);
  Host& worker();
  Host& relay();
  Host& leader() const { return host(leaders_view()->leader); }
  void cut_off_lab(const std::string& lab);
  std::string other_lab();
  Fabric::Cut outward_links(const std::string& lab);
  void make_lossy(const std::string& lab);
  void cut_off_gradually(const std::string& lab);
  void cut_for_a_while(const Fabric::Cut& cut, Duration from, Duration until);
  void pause(Host& victim);
  void restart_later(Host& victim);
  void eavesdrop(const std::function<void(ServerId from, ServerId to, const Packet&)>& listener);
  void end_the_epoch(Host& bystander);
  void expect_idle_until_called(const Host& victim);
  // Runs `task` once, when the victim's answer to a prepare round arrives, with the poll that it answers.
  void after_prepare_of(Host& victim, std::function<void(ServerId asker, const Packet& poll)> task);

  World& world_;
  Timeline& timeline_;
  Referee& referee_;
  const bool report_;
  Duration step_{};
  Duration absence_{};          // Of the present fault's victims.
  std::set<ServerId> struck_;   // A server that fails twice is rightly left out for a while.
  bool yet_to_strike_ = false;  // The present fault is staged, and has yet to strike.
  Peak peers_;
  Peak packets_;
  size_t leaders_peers_ = 0;
  uint64_t epochs_before_ = 0;
  std::string detail_;  // Of the present fault, for the report.
  std::string misses_;
};

}  // namespace driftwell::sim
