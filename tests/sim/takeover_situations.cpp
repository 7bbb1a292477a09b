#include "tests/sim/takeover_situations.h"

#include <algorithm>

#include "cluster/catalog/guests.h"

namespace driftwell::sim {
namespace {

class Pool : public Actors {
 public:
  explicit Pool(const Actors& actors) : Actors(actors) {}

  void await(const char* what, const std::function<bool()>& is_done, Duration limit = 150s) const {
    require(timeline.run(limit, is_done), "the pool does not {}", what);
  }

  void advance(const RunRecord& run, uint64_t steps) const {
    await(
        "advance", [&, end = run.end() + steps] { return run.end() >= end; }, 150s + 60s * steps);
  }

  uint64_t count(const char* event) const {
    return timeline.counts().contains(event) ? timeline.counts().at(event) : 0;
  }

  // Returns the leader.
  Host& await_everyone() const {
    const auto leads_all = [&](const Host& host) {
      const auto is_in = [&](const Host& other) {
        return !other.up() || (host.view()->plan->parents.contains(other.id) && other.view()->caught_up);
      };
      return host.up() && host.view()->leader == host.id && std::ranges::all_of(world.hosts, is_in);
    };
    await(
        "have all its servers in one epoch", [&] { return std::ranges::any_of(world.hosts, leads_all); }, 600s);
    return *std::ranges::find_if(world.hosts, leads_all);
  }

  // Runs until up to `most` packets with a message have arrived, to or from this server, or with null any.
  void pass_messages(size_t most, const Host* host) const {
    size_t left = chance.between(size_t{1}, most);
    const auto listen = world.fabric.tap;
    world.fabric.tap = [&](ServerId from, ServerId to, Lane lane, Packet& packet) {
      if (listen) listen(from, to, lane, packet);
      if (packet.body && left > 0 && (!host || from == host->id || to == host->id)) --left;
    };
    timeline.run(10s, [&] { return left == 0; });
    world.fabric.tap = listen;
  }

  void stop(Host& host) const {
    referee.note_fault();
    const size_t way = chance.below(3);
    way == 0 ? host.crash() : way == 1 ? host.cut_power() : host.pause();
  }

  static void bring_back(Host& host) { host.up() ? host.resume() : host.start(); }

  void stop_and_await_drop(Host& host) const {
    pass_messages(200, &host);
    const uint64_t drops = count(kDrop);
    const uint64_t epochs = count(kEpoch);
    stop(host);
    await("do without a server", [&] { return count(kDrop) > drops || count(kEpoch) > epochs; });
  }

  void take_over_in_turn(const std::vector<const RunRecord*>& runs) const {
    const auto advance_all = [&] {
      for (const RunRecord* run : runs) advance(*run, 6);
    };
    advance_all();
    const Host& leader = await_everyone();
    advance_all();
    const auto unexplained_epochs = [&] { return count(kEpoch) - count("finished step left to a new epoch"); };
    const uint64_t epochs = unexplained_epochs();
    for (Host& host : world.hosts) {
      if (&host == &leader) continue;
      stop_and_await_drop(host);
      chance.happens(0.5) ? pass_messages(300, nullptr) : advance_all();
      bring_back(host);
      await_everyone();
      advance_all();
      require(unexplained_epochs() == epochs, "the fault of {} has ended the epoch", host.name());
    }
  }

  static constexpr const char* kDrop = "servers dropped inside the epoch";
  static constexpr const char* kEpoch = "epoch opened";
  Timeline& timeline = world.timeline;
  Chance& chance = timeline.chance;
  RunRecord& active = *referee.runs().begin();
};

}  // namespace

void take_over_in_turn(const Actors& actors) {
  const Pool pool(actors);
  pool.take_over_in_turn({&pool.active});
}

void take_over_beside_a_side_run(const Actors& actors) {
  const Pool pool(actors);
  pool.advance(pool.active, 8);
  pool.admin.focus_on(nullptr);
  RunRecord& side = pool.admin.add_branch(pool.active, 0, 1);
  pool.admin.submit(side);
  pool.admin.set_state(pool.active.id(), pool.chance.happens(0.5) ? pb::Run::RUNNING : pb::Run::PAUSED);
  pool.advance(side, 6);
  const Host& leader = pool.await_everyone();
  for (Host& host : pool.world.hosts) {
    if (&host == &leader) continue;
    // A stint that is just beginning cannot be mended, so not every fault stays inside the epoch.
    pool.stop_and_await_drop(host);
    pool.advance(side, 6);
    Pool::bring_back(host);
    pool.await_everyone();
    pool.advance(side, 6);
  }
  require(pool.count("side run mended") > 0, "no side run has outlasted a fault");
}

void fail_during_takeovers(const Actors& actors) {
  constexpr int kRounds = 5;
  const Pool pool(actors);
  for (int round = 0; round < kRounds; ++round) {
    pool.advance(pool.active, 6);
    Host& leader = pool.await_everyone();
    std::vector<Host*> followers = pool.world.responsive_hosts();
    std::erase(followers, &leader);
    Host& first = *pool.chance.among(followers);
    std::erase(followers, &first);
    Host& second = pool.chance.happens(0.3) ? leader : *pool.chance.among(followers);
    pool.stop_and_await_drop(first);
    pool.pass_messages(150, nullptr);
    pool.stop(second);
    pool.timeline.run(pool.chance.between(0s, 6s));
    for (Host* host : {&first, &second}) Pool::bring_back(*host);
  }
}

void let_guests_leave_at_any_time(const Actors& actors, Duration step) {
  constexpr int kWaves = 3;
  const Pool pool(actors);
  World& world = pool.world;
  constexpr int kJobsInAStep = 7;  // At the longest time that one can take.
  const auto slowness = static_cast<int>(step / (kJobsInAStep * world.scenario.job_time));
  pool.await("start", [&] { return std::ranges::all_of(world.hosts, &Host::up); });
  for (Host& host : world.hosts) host.slow_down(Queue::compute, slowness);
  pool.advance(pool.active, 6);
  const uint64_t epochs = pool.count(Pool::kEpoch);
  for (int wave = 0; wave < kWaves; ++wave) {
    std::vector<Host*> guests;
    for (size_t left = pool.chance.between(size_t{1}, size_t{4}); left > 0; --left) {
      pb::Server server = world.scenario.servers.front();
      server.set_name(fmt::format("guest{}", world.hosts.size()));
      server.set_address(server.name() + ":7400");
      server.set_machine(server.name());
      server.set_is_guest(true);
      guests.push_back(&world.hosts.emplace_back(world, server));
      guests.back()->start();
      guests.back()->slow_down(Queue::compute, slowness);
    }
    pool.await_everyone();
    pool.advance(pool.active, pool.chance.between(uint64_t{1}, uint64_t{4}));
    pool.pass_messages(200, nullptr);
    for (Host* guest : guests) guest->leave_within(kLongestHandoverOfAGuest);
    pool.await("lose its guests", [&] { return std::ranges::none_of(guests, &Host::up); });
    pool.advance(pool.active, 2);
    require(pool.count(Pool::kEpoch) == epochs, "a guest's exit has ended the epoch");
  }
  require(pool.count("(sim) exits, out of time") == 0, "a guest was not dismissed in time");
  for (Host& host : world.hosts) host.slow_down(Queue::compute, 1);  // What follows has limits for short steps.
}

void cut_power_for_good(const Actors& actors) {
  constexpr size_t kOldDisks = 9;  // Of the eleven that a commit needs, one may be absent and one must be sound.
  const Pool pool(actors);
  auto& hosts = pool.world.hosts;
  pool.advance(pool.active, 6);
  pool.await_everyone();
  const size_t backup = pool.faults.back_up();
  pool.advance(pool.active, 6);
  pool.pass_messages(500, nullptr);
  for (Host& host : hosts) host.cut_power();
  const size_t first = pool.chance.below(hosts.size());
  const auto host_at = [&](size_t i) -> Host& { return hosts[(first + i) % hosts.size()]; };
  for (size_t i = pool.chance.happens(0.5) ? kOldDisks : 0; i > 0; --i) {
    pool.referee.note_damage({host_at(1 + i).id}, true);
    pool.faults.restore(host_at(1 + i), backup, true);
  }
  for (size_t i = 2; i < hosts.size(); ++i) host_at(i).start();
  const uint64_t epochs = pool.count(Pool::kEpoch);
  pool.timeline.run(90s);
  require(pool.count(Pool::kEpoch) == epochs, "the pool goes on without a tenth of its members");
  host_at(1).start();
  pool.timeline.run(50s);
  require(pool.count(Pool::kEpoch) == epochs, "the pool does not wait for its last member");
  pool.advance(pool.active, 3);
  require(pool.count("cold start without a few members") > 0, "the pool has gone on by another rule");
}

}  // namespace driftwell::sim
