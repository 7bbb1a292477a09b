#include "tests/sim/enrolment_situations.h"

#include <algorithm>

#include "balance/balancer.h"

namespace driftwell::sim {

void prepare_mass_enrolment(Scenario& scenario) {
  constexpr size_t kLabs = 13;
  scenario.servers.resize(scenario.members);
  for (size_t i = 0; i < scenario.servers.size(); ++i) scenario.servers[i].set_lab(fmt::format("lab{}", i % kLabs));
  scenario.members = scenario.pioneers = kLabs;
  scenario.routed = false;
  scenario.steady_clocks = true;
  scenario.timing = {};
  scenario.slowest_first_contact = 200ms;
  scenario.job.run.clear_keep_every();
  scenario.job.run.set_balance_mode(static_cast<uint32_t>(BalanceMode::adaptive));
}

void enrol_during_a_run(const Actors& actors) {
  World& world = actors.world;
  Referee& referee = actors.referee;
  require(world.timeline.run(150s, [&] { return referee.shown() > 2; }), "the pool does not advance");
  // Rebuilding so many disks, now and in the recovery, would take minutes. The drills do that.
  referee.stop_judging();
  referee.waive_promises();
  for (Host& host : world.hosts) {
    host.wanted = true;
    world.timeline.after(world.timeline.chance.between(0s, 6s), [&host] { host.start(); });
  }
  size_t peers = 0;
  for (int second = 0; second < 30 && peers <= kMaxPeers; ++second) {
    world.timeline.run(1s);
    for (const auto& entry : world.fabric.contacts->take_loads()) peers = std::max(peers, entry.second.peers);
  }
  expect(world.timeline, peers <= kMaxPeers, "a server has too many peers");
  for (Host& host : world.hosts) {
    host.wanted = false;
    host.crash();
  }
}

}  // namespace driftwell::sim
