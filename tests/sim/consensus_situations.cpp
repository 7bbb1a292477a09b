#include "tests/sim/consensus_situations.h"

#include "proto/cluster.pb.h"
#include "store/wire.h"

namespace driftwell::sim {
namespace {

// While it lives, it shows the listener each message of an epoch just before it arrives.
class MessageTap {
 public:
  using Listener = std::function<void(ServerId from, ServerId to, Epoch, const pb::Message&)>;

  MessageTap(Fabric& fabric, Listener listener) : fabric_(fabric), earlier_(fabric.tap) {
    fabric_.tap = [this, listener = std::move(listener)](ServerId from, ServerId to, Lane lane, Packet& packet) {
      if (earlier_) earlier_(from, to, lane, packet);
      const auto frame = parse<pb::Frame>(packet.head);
      if (!packet.body || !frame.has_channel() || !frame.channel().head().empty()) return;
      listener(from, to, Epoch{frame.channel().channel()}, parse<pb::Message>(*packet.body));
    };
  }
  MessageTap(const MessageTap&) = delete;
  MessageTap& operator=(const MessageTap&) = delete;
  ~MessageTap() { fabric_.tap = std::move(earlier_); }

 private:
  Fabric& fabric_;
  decltype(Fabric::tap) earlier_;
};

void await(World& world, const char* what, const std::function<bool()>& is_done) {
  require(world.timeline.run(150s, is_done), "the pool does not {}", what);
}

void advance(const Actors& actors, uint64_t steps) {
  const uint64_t end = actors.referee.shown() + steps;
  await(actors.world, "advance", [&] { return actors.referee.shown() >= end; });
}

// Waits until all servers work in one epoch. Returns its leader, and then the others in a random order.
std::vector<Host*> await_everyone(World& world) {
  const auto leads_all = [&](const Host& host) {
    return host.up() && host.view()->leader == host.id && host.view()->plan->parents.size() == world.hosts.size();
  };
  const auto has_caught_up = [](const Host& host) { return host.up() && host.view()->caught_up; };
  await(world, "have all its servers in one epoch",
        [&] { return std::ranges::all_of(world.hosts, has_caught_up) && std::ranges::any_of(world.hosts, leads_all); });
  std::vector<Host*> hosts{&*std::ranges::find_if(world.hosts, leads_all)};
  for (Host& host : world.hosts) {
    if (&host == hosts.front()) continue;
    hosts.push_back(&host);
    std::swap(hosts.back(), hosts[world.timeline.chance.between(size_t{1}, hosts.size() - 1)]);
  }
  return hosts;
}

// That ends the epoch under the same leader, which a follower's crash does not.
void make_it_give_up(Host& follower) { follower.set_disk_health(MemoryDisk::Health::failing); }

void restart_with_a_sound_disk(Host& host) {
  host.set_disk_health(MemoryDisk::Health::good);
  host.crash();
  host.start();
}

void cut_off(World& world, const HostSet& inside) {
  HostSet outside;
  for (const Host& host : world.hosts) {
    if (!inside.contains(host.id)) outside.insert(host.id);
  }
  world.fabric.cut({inside, outside});
  world.fabric.cut({outside, inside});
}

}  // namespace

void cut_power_after_a_promise(const Actors& actors) {
  constexpr int kRounds = 3;
  World& world = actors.world;
  for (int round = 0; round < kRounds; ++round) {
    advance(actors, 5);
    const std::vector<Host*> hosts = await_everyone(world);
    Host &voter = *hosts[1], &crashed = *hosts[world.timeline.chance.happens(0.5) ? 0 : 2];
    const Epoch last{hosts[0]->view()->config->epoch()};
    Epoch counted;
    const MessageTap tap(world.fabric, [&](ServerId, ServerId, Epoch epoch, const pb::Message& message) {
      if (std::ranges::count(message.step_plan().contacts(), voter.id, &pb::Contact::server) > 0)
        counted = std::max(counted, epoch);
    });
    const auto is_counted = [&] { return counted > last; };

    voter.set_hang(Queue::metadata, Runtime::Hang::blocked);
    &crashed == hosts[0] ? crashed.crash() : make_it_give_up(crashed);
    if (!world.timeline.run(world.timeline.chance.between(200ms, 2s), is_counted)) {
      voter.set_hang(Queue::metadata, Runtime::Hang::none);
      await(world, "count the promise", is_counted);
    }
    voter.cut_power();
    const std::optional<MetadataRecord> record = read_metadata_record(voter.disk);
    require(record && record->promised >= counted, "{} has forgotten a promise that a leader has counted",
            voter.name());
    voter.start();
    restart_with_a_sound_disk(crashed);
  }
}

void split_during_a_change(const Actors& actors) {
  World& world = actors.world;
  advance(actors, 5);
  const std::vector<Host*> hosts = await_everyone(world);
  const std::vector<Host*> leavers{hosts[1], hosts[2]};
  for (const Host* leaver : leavers) {
    cut_off(world, {leaver->id});
    world.timeline.run(10s);
    advance(actors, 5);
  }

  const bool splits_at_second_append = world.timeline.chance.happens(0.5);
  bool is_pending = false;
  HostSet leaders_side;
  Epoch split_in;
  std::set<bool> sides_that_commit;
  const MessageTap tap(world.fabric, [&](ServerId from, ServerId to, Epoch epoch, const pb::Message& message) {
    if (!leaders_side.empty()) {
      if (epoch > split_in && message.has_committed()) sides_that_commit.insert(leaders_side.contains(to));
      return;
    }
    if (!message.append().has_config()) return;
    const auto leaving =
        std::ranges::count(message.append().config().members(), pb::MemberEntry::LEAVING, &pb::MemberEntry::state);
    is_pending |= std::cmp_equal(leaving, leavers.size());
    if (!is_pending || (splits_at_second_append && leaving > 0)) return;
    // The third server that stays never gets this append, and finds itself with the two that leave.
    leaders_side = {from, to};
    split_in = epoch;
    world.fabric.mend_all();
    cut_off(world, leaders_side);
  });

  // The leader gets both orders at one instant, so that one inventory clears both servers.
  const auto leads = [&](const Host* host) {
    return std::ranges::count(leavers, host) == 0 && host->view()->leader == host->id;
  };
  await(world, "have a leader", [&] { return std::ranges::any_of(hosts, leads); });
  Host& leader = **std::ranges::find_if(hosts, leads);
  for (Host* leaver : leavers) {
    pb::Command removal;
    removal.set_remove(leaver->name());
    leader.command(signed_by_operator(removal, world.timeline), [](const pb::Reply&) {});
  }
  for (Host* leaver : leavers) actors.admin.remove(*leaver);
  await(world, "remove two servers at once", [&] { return !leaders_side.empty(); });

  // The referee hears of these events afterwards, so that a lesser symptom does not end the seed before the fork shows.
  const auto events = std::make_shared<std::vector<std::pair<Host*, std::string>>>();
  const auto judge = std::exchange(
      world.on_event, [events](Host& host, std::string_view event) { events->emplace_back(&host, event); });
  const bool has_forked = world.timeline.run(30s, [&] { return sides_that_commit.size() == 2; });
  world.on_event = judge;
  require(!has_forked, "both sides of a partition commit, each under its own leader");
  for (const auto& [host, event] : *events) judge(*host, event);
}

void join_with_plain_invitations(const Actors& actors) {
  World& world = actors.world;
  Chance& chance = world.timeline.chance;
  world.on_view = [judge = world.on_view](Host& host, const PoolView& view) {
    judge(host, view);
    std::map<std::string, int> votes;
    for (const pb::MemberEntry& member : view.config->members()) ++votes[member.server().lab()];
    for (const auto& [lab, count] : votes)
      require(2 * count < view.config->members_size(), "{} has {} of {} votes", lab, count,
              view.config->members_size());
  };
  advance(actors, 5);
  std::vector<Host*> newcomers;
  for (Host& host : world.hosts) {
    if (!host.wanted) newcomers.push_back(&host);
  }
  while (!newcomers.empty()) {
    Host* host = chance.among(newcomers);
    std::erase(newcomers, host);
    host->wanted = true;
    host->start();
    world.timeline.run(chance.skewed(0s, 3s));
    if (chance.happens(0.5)) actors.faults.strike();
  }
  actors.faults.heal();
  const auto is_out = [&](const Host& host) { return !actors.referee.is_member(host); };
  await(world, "enrol all that may vote", [&] { return std::ranges::count_if(world.hosts, is_out) <= 2; });
  world.timeline.run(10s);
  for (Host& host : world.hosts) {
    host.wanted = !is_out(host);
    if (!host.wanted) host.crash();
  }
}

void crash_during_a_wave_of_joins(const Actors& actors) {
  World& world = actors.world;
  advance(actors, 5);
  ServerId leader = 0;
  std::set<ServerId> newcomers;
  for (Host& host : world.hosts) {
    if (!host.up()) newcomers.insert(host.id);
    host.wanted = true;
    host.start();
  }
  std::set<ServerId> told;
  {
    const MessageTap tap(world.fabric, [&](ServerId, ServerId to, Epoch, const pb::Message& message) {
      if (std::cmp_equal(message.append().config().members_size(), world.hosts.size())) told.insert(to);
    });
    await(world, "list the newcomers", [&] { return std::ranges::includes(told, newcomers); });
  }
  for (const Host& host : world.hosts) {
    if (host.view()->leader == host.id) leader = host.id;
  }
  Host& victim = *std::ranges::find(world.hosts, leader == 0 ? world.hosts.front().id : leader, &Host::id);
  victim.crash();
  advance(actors, 10);
  victim.start();
}

void overtake_an_append(const Actors& actors) {
  World& world = actors.world;
  advance(actors, 5);
  const std::vector<Host*> hosts = await_everyone(world);
  const Host &leader = *hosts[0], &late = *hosts[1], &witness = *hosts[2];
  const Epoch last{leader.view()->config->epoch()};

  std::set<ServerId> appended;
  Epoch appended_in;
  bool has_acknowledged = false;
  const MessageTap tap(world.fabric, [&](ServerId from, ServerId to, Epoch epoch, const pb::Message& message) {
    if (epoch > last && message.has_append() && appended_in == Epoch{}) appended_in = epoch;
    if (epoch == appended_in && message.has_append()) appended.insert(to);
    has_acknowledged |= from == late.id && epoch == appended_in && message.report().has_acked();
  });
  std::vector<Packet> held_back;
  const auto listen = world.fabric.tap;
  world.fabric.tap = [&](ServerId from, ServerId to, Lane lane, Packet& packet) {
    listen(from, to, lane, packet);
    const Epoch epoch{parse<pb::Frame>(packet.head).channel().channel()};
    if (from == leader.id && to == late.id && lane == Lane::step && epoch > last)
      held_back.push_back(std::exchange(packet, {}));
  };
  make_it_give_up(*hosts[3]);
  await(world, "open an epoch", [&] { return appended.contains(late.id) && appended.contains(witness.id); });
  restart_with_a_sound_disk(*hosts[3]);

  cut_off(world, {late.id, witness.id});
  world.timeline.run(20s);
  world.fabric.tap = listen;
  world.fabric.mend_all();
  // Word of a later epoch would end the server's part in this one before it has synced the append.
  for (const Packet& packet : held_back) world.fabric.arrive(leader.id, late.id, Lane::step, packet);
  const uint64_t deafness = world.fabric.cut({{leader.id, witness.id, hosts[3]->id, hosts[4]->id}, {late.id}});
  require(world.timeline.run(5s, [&] { return has_acknowledged; }), "{} does not take the late append", late.name());
  world.fabric.mend(deafness);
}

}  // namespace driftwell::sim
