#include "tests/sim/guest_situations.h"

#include <algorithm>

#include "cluster/consensus/quorum.h"
#include "tests/sim/autopsy.h"

namespace driftwell::sim {
namespace {

class Lender {
 public:
  Lender(World& world, Referee& referee) : world_(world), referee_(referee) {}
  explicit Lender(const Actors& actors) : Lender(actors.world, actors.referee) {}

  void await(const char* what, const std::function<bool()>& is_done, Duration limit = 150s) {
    require(world_.timeline.run(limit, is_done), "the pool does not {}", what);
  }

  void advance(uint64_t steps) {
    const uint64_t end = referee_.shown() + steps;
    await("advance", [&] { return referee_.shown() >= end; });
  }

  // Some are in the members' labs, and some even on their machines.
  std::vector<Host*> lend(size_t count) {
    Chance& chance = world_.timeline.chance;
    std::vector<Host*> guests;
    while (guests.size() < count) {
      pb::Server server = world_.scenario.servers[chance.below(world_.scenario.members)];
      server.set_name(fmt::format("guest{}", lent_.size()));
      server.set_address(server.name() + ":7400");
      server.set_is_guest(true);
      if (chance.happens(0.9)) server.set_machine(server.name());
      if (chance.happens(0.3)) server.set_lab("lender");
      Host& guest = world_.hosts.emplace_back(world_, server);
      world_.timeline.after(chance.between(0ms, 300ms), [&guest] { guest.start(); });
      lent_.insert(guest.id);
      guests.push_back(&guest);
    }
    world_.timeline.run(301ms);
    return guests;
  }

  void await_enrolment(const std::vector<Host*>& guests) {
    const auto is_listed = [&](const Host* guest) { return find_member(referee_.config(), guest->id) != nullptr; };
    for (int steps = 0; !std::ranges::all_of(guests, is_listed); ++steps) {
      require(steps < 500, "the pool does not enrol its guests");
      advance(1);
    }
  }

  bool has_work(const std::vector<Host*>& guests) const {
    const auto view = world_.hosts.front().view();
    return std::ranges::any_of(view->plan->slices, [&](const SlicePlan& slice) {
      return std::ranges::count(guests, slice.owner, &Host::id) > 0;
    });
  }

  // As after SIGTERM (app/server.cpp). Only its dismissal ends a server here.
  void ask_to_leave(const std::vector<Host*>& hosts) {
    // Only a guest is promised a time this short. A leader is drained twice, and its steps may take seconds.
    constexpr uint64_t kStepsOfAHandover = 20;
    const uint64_t last_step = hosts.front()->server.is_guest() ? 0 : referee_.shown() + kStepsOfAHandover;
    for (int seconds = 0; std::ranges::any_of(hosts, &Host::up); ++seconds) {
      require(seconds < 18 || (seconds < 120 && referee_.shown() < last_step),
              "a server that asks to leave is not dismissed in time");
      for (Host* host : hosts) {
        pb::Command command;
        command.set_drain(host->name());
        host->command(command, [](const pb::Reply&) {});
      }
      world_.timeline.run(1s, [&] { return std::ranges::none_of(hosts, &Host::up); });
    }
  }

  // The referees want two copies of each recent step, so they may look at the disks until those steps have expired.
  void take_back(const std::vector<Host*>& guests) {
    const bool is_silent = world_.timeline.chance.happens(0.3);
    for (Host* guest : guests) {
      is_silent ? guest->cut_power() : guest->crash();
      gone_.emplace_back(guest, world_.timeline.now());
    }
  }

  void wipe_old_disks() {
    for (; !gone_.empty() && world_.timeline.now() > gone_.front().second + 30s; gone_.pop_front())
      gone_.front().first->removed = true;
  }

  void check_newest_step() {
    RunRecord& run = *referee_.runs().begin();
    require(Autopsy(world_, lent_).copies(run, run.end() - 1) > 0, "only guests have a slice of step {}",
            run.end() - 1);
  }

  // The holds are left out, since they change with every step. So are the labs' accounts, which are opened later.
  size_t config_bytes_without_guests() {
    const auto are_gone = [&] { return std::cmp_equal(referee_.config().members_size(), world_.scenario.members); };
    await("drop its absent guests", are_gone, 60s);
    pb::ClusterConfig config = referee_.config();
    config.clear_retention();
    require(config.usage().given_by_labs().size() <= world_.scenario.members + 1, "there are more accounts than labs");
    config.clear_usage();
    return config.ByteSizeLong();
  }

 private:
  World& world_;
  Referee& referee_;
  HostSet lent_;
  std::deque<std::pair<Host*, Instant>> gone_;
};

}  // namespace

void let_guests_come_and_go(const Actors& actors, size_t count) {
  constexpr size_t kWave = 10;
  constexpr size_t kAllowedGrowthBytes = 200;  // For a note about each lab, and for numbers that get longer.
  Timeline& timeline = actors.world.timeline;
  Lender lender(actors);
  lender.advance(5);
  const size_t first_bytes = lender.config_bytes_without_guests();
  size_t working_waves = 0;
  for (size_t wave = 0; wave < count / kWave; ++wave) {
    const std::vector<Host*> guests = lender.lend(kWave);
    lender.await_enrolment(guests);
    for (int steps = 0; steps < 10 && !lender.has_work(guests); ++steps) lender.advance(1);
    working_waves += lender.has_work(guests) ? 1 : 0;
    for (int steps = 0; steps < 3; ++steps) {
      lender.advance(1);
      lender.check_newest_step();
    }
    if (timeline.chance.happens(0.5)) lender.ask_to_leave(guests);
    lender.take_back(guests);
    lender.advance(1);
    lender.wipe_old_disks();
  }
  require(2 * working_waves > count / kWave, "only {} waves of guests got work", working_waves);
  const size_t last_bytes = lender.config_bytes_without_guests();
  require(last_bytes <= first_bytes + kAllowedGrowthBytes, "the configuration grew from {} to {} bytes", first_bytes,
          last_bytes);
  timeline.trace("the configuration had {} bytes, and now has {}", first_bytes, last_bytes);
  lender.wipe_old_disks();
  actors.referee.inspect_all_steps();
  for (const char* event : {"committed step recomputed", "lasting step cannot be read", "waited for a slice"})
    require(!timeline.counts().contains(event), "'{}' has happened, though no member failed", event);
}

void receive_guests_in_a_storm(const Actors& actors) {
  Timeline& timeline = actors.world.timeline;
  Lender lender(actors);
  lender.advance(5);
  for (int wave = 0; wave < 4; ++wave) {
    const std::vector<Host*> guests = lender.lend(timeline.chance.between(size_t{1}, size_t{8}));
    for (int fault = 0; fault < 3; ++fault) {
      timeline.run(timeline.chance.between(0s, 4s));
      actors.faults.strike();
    }
    timeline.run(timeline.chance.between(0s, 2s));
    lender.take_back(guests);
  }
}

void let_guests_visit(World& world, Referee& referee) {
  Chance& chance = world.timeline.chance;
  Lender lender(world, referee);
  const std::vector<Host*> guests = lender.lend(chance.between(size_t{1}, size_t{3}));
  lender.await_enrolment(guests);
  // A server chooses its seeds when it has started, and only once a minute after that.
  for (Host& host : world.hosts) {
    if (host.wanted && chance.happens(0.3)) host.restart();
  }
  lender.advance(chance.between(size_t{1}, size_t{8}));
  lender.take_back(guests);
  if (chance.happens(0.3)) return;
  const auto is_listed = [&](const Host* guest) { return find_member(referee.config(), guest->id) != nullptr; };
  lender.await("drop its absent guests", [&] { return std::ranges::none_of(guests, is_listed); });
}

void outnumber_the_members(const Actors& actors) {
  World& world = actors.world;
  Lender lender(actors);
  lender.advance(5);
  const std::vector<Host*> guests = lender.lend(10);
  lender.await_enrolment(guests);
  lender.advance(5);

  const ServerId leader = world.hosts.front().view()->leader;
  HostSet many{leader};
  HostSet few;
  for (const Host& host : world.hosts) {
    if (host.id != leader) (host.server.is_guest() || few.size() == 3 ? many : few).insert(host.id);
  }
  const auto end_among = [&](const HostSet& side) {
    Step end;
    for (const Host& host : world.hosts) {
      if (side.contains(host.id)) end = std::max(end, host.view()->history().end());
    }
    return end;
  };
  world.fabric.cut({many, few});
  world.fabric.cut({few, many});
  world.timeline.run(2s);
  const Step stuck_at = end_among(many);
  lender.advance(10);
  require(end_among(many) == stuck_at && end_among(few) > stuck_at, "the guests have made a majority");
  world.fabric.mend_all();
  lender.await_enrolment(guests);
  lender.advance(5);

  lender.take_back(guests);
  for (Host& host : world.hosts) host.restart();
  const uint64_t end = actors.referee.shown() + 2;
  lender.await("go on without its guests", [&] { return actors.referee.shown() >= end; });
}

void restart_in_turn(const Actors& actors) {
  World& world = actors.world;
  Lender lender(actors);
  const auto copied = [&] {
    return world.timeline.counts().contains("old step copied") ? world.timeline.counts().at("old step copied") : 0;
  };
  const auto lacks_nothing = [&] { return actors.referee.config().retention().shortfall().ByteSizeLong() == 0; };
  const auto restart = [&](Host& host) {
    world.timeline.chance.happens(0.5) ? lender.ask_to_leave({&host}) : host.crash();
    world.timeline.run(world.timeline.chance.between(1s, 6s));
    host.start();
    lender.await("take a server back", [&] { return host.view()->caught_up; });
  };
  lender.advance(20);
  for (Host& host : world.hosts) {
    world.timeline.run(4s);
    lender.await("count its copies", lacks_nothing);
    const uint64_t before = copied();
    restart(host);
    require(copied() == before, "the restart of {} has had {} slices copied", host.name(), copied() - before);
  }

  const uint64_t before = copied();
  world.hosts.front().crash();
  for (const Instant deadline = world.timeline.now() + 60s; copied() == before;) {
    require(world.timeline.now() < deadline, "restarts put off the repair of a loss");
    restart(world.hosts[world.timeline.chance.between(size_t{1}, world.hosts.size() - 1)]);
  }
}

}  // namespace driftwell::sim
