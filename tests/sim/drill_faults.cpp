// Whom each of the drill's faults strikes, and how.
#include <algorithm>

#include "cluster/catalog/view.h"
#include "cluster/consensus/succession.h"
#include "proto/cluster.pb.h"
#include "store/wire.h"
#include "tests/sim/drill.h"

namespace driftwell::sim {
namespace {

bool relays(const Plan& plan, ServerId server) {
  return std::any_of(plan.parents.begin(), plan.parents.end(), [&](auto& entry) { return entry.second == server; });
}

// The call's number, if the packet is the request of a prepare round.
std::optional<uint64_t> prepare_call_in(const Packet& packet) {
  const pb::RpcFrame rpc = parse<pb::Frame>(packet.head).rpc();
  if (rpc.kind() != pb::RpcFrame::REQUEST || rpc.method() != pb::METHOD_POLL) return {};
  const auto question = parse<pb::Poll::Question>(parse<pb::TreeRequest>(*packet.body).question());
  return question.kind() == pb::Poll::PREPARE ? std::optional(rpc.call()) : std::nullopt;
}

bool is_last_leg(const Packet& packet) { return parse<pb::Frame>(packet.head).destination() == 0; }

}  // namespace

// Not the leader. One that has not been struck yet, and that suits, if there is one.
Host& Drill::choose(const std::function<bool(const Plan&, ServerId)>& suits) {
  const std::shared_ptr<const PoolView> view = leaders_view();
  std::map<int, std::vector<ServerId>> by_merit;
  for (const auto& [server, parent] : view->plan->parents) {
    if (parent != 0) by_merit[2 * !struck_.contains(server) + suits(*view->plan, server)].push_back(server);
  }
  return host(*struck_.insert(timeline_.chance.among(by_merit.rbegin()->second)).first);
}

Host& Drill::worker() {
  return choose([](const Plan& plan, ServerId server) {
    return std::any_of(plan.slices.begin(), plan.slices.end(), [&](auto& slice) { return slice.owner == server; });
  });
}

Host& Drill::relay() {
  return choose([root = leader().id](const Plan& plan, ServerId server) {
    return plan.parents.at(server) == root && relays(plan, server);
  });
}

void Drill::pause(Host& victim) {
  timeline_.trace("{}: is paused", victim.name());
  victim.pause();
  timeline_.after(absence_, [&victim] { victim.resume(); });
}

void Drill::restart_later(Host& victim) {
  timeline_.after(absence_, [&victim] { victim.start(); });
}

Fabric::Cut Drill::outward_links(const std::string& lab) {
  Fabric::Cut cut;
  for (const Host& each : world_.hosts) (each.server.lab() == lab ? cut.from : cut.to).insert(each.id);
  struck_.insert(cut.from.begin(), cut.from.end());
  return cut;
}

std::string Drill::other_lab() {
  const auto is_elsewhere = [&, lab = leader().server.lab()](const Plan&, ServerId server) {
    return host(server).server.lab() != lab;
  };
  return choose(is_elsewhere).server.lab();
}

void Drill::cut_off_lab(const std::string& lab) {
  timeline_.trace("{} is cut off", lab);
  const Fabric::Cut cut = outward_links(lab);
  cut_for_a_while(cut, {}, absence_);
  cut_for_a_while({cut.to, cut.from}, {}, absence_);
}

void Drill::mute_lab() { cut_for_a_while(outward_links(other_lab()), {}, absence_); }

void Drill::deafen_lab() {
  const Fabric::Cut cut = outward_links(other_lab());
  cut_for_a_while({cut.to, cut.from}, {}, absence_);
}

void Drill::make_lossy(const std::string& lab) {
  const double share = timeline_.chance.among({0.1, 0.2, 0.3, 0.5});
  detail_ = fmt::format(", {:.0f}% loss", 100 * share);
  timeline_.trace("{}{}", lab, detail_);
  const Fabric::Cut cut = outward_links(lab);
  absence_ = 40s;
  world_.fabric.set_loss(cut.from, cut.to, share);
  timeline_.after(absence_, [this, cut] { world_.fabric.set_loss(cut.from, cut.to, 0); });
}

void Drill::make_lab_lossy() { make_lossy(other_lab()); }

void Drill::make_leaders_lab_lossy() { make_lossy(leader().server.lab()); }

void Drill::cut_for_a_while(const Fabric::Cut& cut, Duration from, Duration until) {
  timeline_.after(from, [this, cut, lasting = until - from] {
    timeline_.after(lasting, [this, handle = world_.fabric.cut(cut)] { world_.fabric.mend(handle); });
  });
}

void Drill::pause_worker() { pause(worker()); }

void Drill::crash_worker() {
  Host& victim = worker();
  victim.crash();
  restart_later(victim);
}

void Drill::cut_relays_power() {
  Host& victim = relay();
  victim.cut_power();
  restart_later(victim);
}

void Drill::cut_leaders_power() {
  Host& victim = leader();
  victim.cut_power();
  restart_later(victim);
}

void Drill::crash_leader() {
  Host& victim = leader();
  victim.crash();
  restart_later(victim);
}

void Drill::cut_off_relays_lab() { cut_off_lab(relay().server.lab()); }

void Drill::cut_off_leaders_lab() { cut_off_lab(leader().server.lab()); }

// Each machine of either side learns of the cut at a moment of its own, and likewise of its end. It stops sending to
// the other side first, and hearing it a little later. Among 600 virtual machines that took up to half a minute.
void Drill::cut_off_gradually(const std::string& lab) {
  const Duration spread = std::min<Duration>(30s, 100ms * static_cast<int64_t>(world_.hosts.size()));
  timeline_.trace("{} is cut off within {:.0f} s", lab, seconds(spread));
  std::array<std::set<ServerId>, 2> sides;
  for (const Host& each : world_.hosts) sides[each.server.lab() == lab].insert(each.id);
  struck_.insert(sides[1].begin(), sides[1].end());
  for (const Host& each : world_.hosts) {
    const std::set<ServerId>& others = sides[each.server.lab() != lab];
    const Duration from = timeline_.chance.between(0s, spread);
    const Duration until = spread + absence_ + timeline_.chance.between(0s, spread);
    cut_for_a_while({{each.id}, others}, from, until);
    cut_for_a_while({others, {each.id}}, from + timeline_.chance.between(0s, 1s), until);
  }
  absence_ += 2 * spread;
}

void Drill::cut_off_other_lab_gradually() { cut_off_gradually(other_lab()); }

void Drill::cut_off_leaders_lab_gradually() { cut_off_gradually(leader().server.lab()); }

void Drill::split_three_ways() {
  std::set<std::string> labs;
  for (const Host& each : world_.hosts) labs.insert(each.server.lab());
  std::array<Fabric::Cut, 3> cuts;
  for (const Host& each : world_.hosts) {
    const size_t side = std::distance(labs.begin(), labs.find(each.server.lab())) % cuts.size();
    for (size_t i = 0; i < cuts.size(); ++i) (i == side ? cuts[i].from : cuts[i].to).insert(each.id);
  }
  for (const Fabric::Cut& cut : cuts) cut_for_a_while(cut, {}, absence_);
}

void Drill::cut_link_to_voter() {
  const auto is_successor = [&](const Host& host) {
    return host.id != leader().id && is_voter(*leaders_view()->config, host.id);
  };
  const auto successor = std::ranges::find_if(world_.hosts, is_successor);
  require(successor != world_.hosts.end(), "the leader has named no successor");
  const ServerId voter = successor->id;
  struck_.insert(voter);
  cut_for_a_while({{leader().id}, {voter}}, {}, absence_);
  cut_for_a_while({{voter}, {leader().id}}, {}, absence_);
}

// The two must take a detour, and give it up soon after the link is sound again.
void Drill::cut_link_to_relay() {
  constexpr Duration kShortestCut = 3s, kTimeToNotice = 2s, kWatched = 3s;
  const std::set<ServerId> ends{leader().id, relay().id};
  const Duration lasting = std::max(absence_, kShortestCut);
  cut_for_a_while({{*ends.begin()}, {*ends.rbegin()}}, {}, lasting);
  cut_for_a_while({{*ends.rbegin()}, {*ends.begin()}}, {}, lasting);
  absence_ = lasting + kTimeToNotice + kWatched;
  yet_to_strike_ = true;
  eavesdrop([this, ends, end = timeline_.now() + absence_, kWatched](ServerId, ServerId to, const Packet& packet) {
    const auto frame = parse<pb::Frame>(packet.head);
    if (timeline_.now() > end || !frame.detour() || std::set{frame.origin(), to} != ends) return;
    yet_to_strike_ = false;
    require(timeline_.now() < end - kWatched, "a packet for {} still takes a detour", host(to).name());
  });
}

void Drill::eavesdrop(const std::function<void(ServerId from, ServerId to, const Packet&)>& listener) {
  world_.fabric.tap = [listener, before = world_.fabric.tap](ServerId from, ServerId to, Lane lane, Packet& packet) {
    if (before) before(from, to, lane, packet);
    listener(from, to, packet);
  };
}

void Drill::after_prepare_of(Host& victim, std::function<void(ServerId, const Packet&)> task) {
  yet_to_strike_ = true;
  eavesdrop([this, id = victim.id, task, asked = std::optional<Packet>()](ServerId from, ServerId to,
                                                                          const Packet& packet) mutable {
    if (task && to == id && is_last_leg(packet) && prepare_call_in(packet)) asked = packet;
    if (!task || from != id || !asked) return;
    const pb::RpcFrame rpc = parse<pb::Frame>(packet.head).rpc();
    if (rpc.kind() != pb::RpcFrame::RESPONSE || rpc.call() != prepare_call_in(*asked)) return;
    yet_to_strike_ = false;
    timeline_.after({}, [task = std::exchange(task, {}), to, poll = *asked] { task(to, poll); });
  });
}

// A mere restart is mended inside the epoch. So the server first gives up for its disk, and restarts in the prepare
// round.
void Drill::end_the_epoch(Host& bystander) {
  bystander.set_disk_health(MemoryDisk::Health::failing);
  eavesdrop([this, &bystander, is_done = false](ServerId, ServerId, const Packet& packet) mutable {
    if (is_done || !prepare_call_in(packet)) return;
    is_done = true;
    timeline_.after({}, [&bystander] {
      bystander.set_disk_health(MemoryDisk::Health::good);
      bystander.restart();
    });
  });
}

// The epoch opens because of a server that holds nothing in common with the victim.
void Drill::hang_as_epoch_opens() {
  Host& victim = worker();
  after_prepare_of(victim, [this, &victim](ServerId, const Packet&) { pause(victim); });
  end_the_epoch(choose([&](const Plan& plan, ServerId server) {
    const auto is_shared = [&](const SlicePlan& slice) { return holds(slice, server) && holds(slice, victim.id); };
    return std::none_of(plan.slices.begin(), plan.slices.end(), is_shared);
  }));
}

// From now until it gets a prepare round of its own, the victim must follow no plan.
void Drill::expect_idle_until_called(const Host& victim) {
  eavesdrop([&victim, called = false](ServerId from, ServerId to, const Packet& packet) mutable {
    called = called || (to == victim.id && is_last_leg(packet) && prepare_call_in(packet));
    require(called || (from != victim.id && to != victim.id) || !victim.up() || victim.view()->plan->parents.empty(),
            "{} follows a plan that was made for its earlier self", victim.name());
  });
}

// It forgets its promise and hears the same question again, so the plan that it gets was made for its earlier self.
void Drill::lose_disk_in_prepare() {
  Host& victim = worker();
  referee_.note_damage({victim.id}, false);
  after_prepare_of(victim, [this, &victim](ServerId asker, const Packet& poll) {
    victim.cut_power();
    victim.disk = MemoryDisk();
    victim.start();
    Fabric::Cut mute{{victim.id}, {}};  // Or its join request would end the epoch first.
    for (const Host& each : world_.hosts) mute.to.insert(each.id);
    timeline_.after(500ms, [this, handle = world_.fabric.cut(mute)] { world_.fabric.mend(handle); });
    world_.fabric.arrive(asker, victim.id, Lane::control, poll);
    expect_idle_until_called(victim);
  });
  end_the_epoch(choose([](const Plan& plan, ServerId server) { return !relays(plan, server); }));
}

}  // namespace driftwell::sim
