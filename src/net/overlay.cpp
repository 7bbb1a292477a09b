#include "net/overlay.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace driftwell::net {
namespace {

// The first server of the group that passes the test, looking from this place onward, or 0.
template <class Test>
ServerId first_in(const Group& group, size_t place, Test test) {
  for (size_t i = 0; i < group.size(); ++i) {
    const ServerId server = group[(place + i) % group.size()];
    if (test(server)) return server;
  }
  return 0;
}

bool contains(const std::vector<ServerId>& servers, ServerId server) {
  return std::find(servers.begin(), servers.end(), server) != servers.end();
}

pb::Frame plain_probe() {
  pb::Frame frame;
  frame.mutable_probe();
  return frame;
}

pb::Frame request_to_connect_back() {
  pb::Frame frame;
  frame.set_connect_back(true);
  return frame;
}

// Other probes try out a link or a detour, so they say nothing about the route that their sender uses.
bool takes_usual_route(const pb::Frame& frame) {
  const bool is_forwarded = frame.origin() != 0 || frame.destination() != 0;
  return frame.has_probe() ? is_forwarded && frame.stamp() != 0 : !frame.has_probe_reply();
}

}  // namespace

Overlay::Overlay(Clock& clock, Network& network, OverlayOptions options)
    : clock_(clock),
      network_(network),
      options_(std::move(options)),
      random_(~options_.seed),
      incarnation_(random_() | 1),
      health_(clock, static_cast<uint32_t>(random_())) {
  for (size_t index = 0; index < kLanes; ++index) {
    const auto lane = static_cast<Lane>(index);
    network_.on_packet(lane, [this, lane](ServerId hop, const Packet& packet) { receive(hop, lane, packet); });
  }
  network_.on_hangup([this](ServerId peer) {
    if (is_reached_only_through_others(peer)) return;
    if (const auto link = links_.find(peer); link != links_.end()) link->second.refused = clock_.now();
    health_.take_hangup(peer);
    for (const auto& handler : hangup_handlers_) handler(peer);
  });
  clock_.after({}, lifetime_.guard([this] { tick(); }));
}

void Overlay::event(const char* name) const {
  if (options_.on_event) options_.on_event(name);
}

void Overlay::on_frame(pb::Frame::KindCase kind, std::function<void(const Arrival&)> handler) {
  handlers_[kind] = std::move(handler);
}

void Overlay::on_hangup(std::function<void(ServerId)> handler) { hangup_handlers_.push_back(std::move(handler)); }

// ---- Who is in the pool ----

void Overlay::set_address(ServerId server, const std::string& address) {
  if (server != self() && !address.empty()) network_.set_address(server, address);
}

void Overlay::set_members(const std::vector<Member>& members) {
  Topology topology(members, options_.max_single_group);
  if (topology.groups().size() > 1 && topology.groups() != topology_.groups()) {
    const bool grows_fast =
        !topology_.groups().empty() && topology.size() > topology_.size() + topology_.groups()[0].size();
    groups_settled_ = std::max(groups_settled_, clock_.now() + (grows_fast ? kGrowingGroupsSettleIn : kGroupsSettleIn));
  }
  topology_ = std::move(topology);
  choose_wanted_links();
}

void Overlay::set_active(const std::vector<ServerId>& active, std::vector<ServerId> neighbours) {
  const auto before = std::exchange(active_since_, {});
  for (const ServerId server : active)
    active_since_[server] = before.contains(server) ? before.at(server) : clock_.now();
  neighbours_ = std::move(neighbours);
  choose_wanted_links();
}

bool Overlay::is_active(ServerId server) const {
  return active_since_.empty() ? topology_.position(server).has_value() : active_since_.contains(server);
}

// ---- Sending and receiving ----

Passage Overlay::send(ServerId to, Lane lane, pb::Frame frame, SharedBytes body, SendOptions how) {
  if (to == self()) {
    frame.set_incarnation(incarnation_);
    clock_.after({}, lifetime_.guard([this, lane, frame = std::move(frame), body = std::move(body)] {
      deliver(self(), lane, frame, body);
    }));
    return {to};
  }
  const auto detour = detours_.find(to);
  const bool has_room = links_.contains(to) || links_.size() < link_limit();
  if (how.dial && has_room && detour == detours_.end()) how.first_hop = dial(to, how.awaits_answer);
  const ServerId hop = how.first_hop != 0 ? how.first_hop : next_hop(to);
  frame.set_detour(detour != detours_.end() && detour->second.hop == hop);
  health_.stamp(to, frame);
  if (how.awaits_answer) health_.await(to);
  if (body) recent_bytes_[to] += static_cast<double>(body->size());
  if (body && frame.has_channel()) usage_.peers.insert(hop);
  const std::chrono::duration<double> transfer(body ? static_cast<double>(body->size()) / kOvertakenBytesPerSecond : 0);
  transmit(hop, to, lane, std::move(frame), std::move(body));
  // A forwarder may change its route unseen.
  return {hop, hop != to, hop != to,
          clock_.now() + std::min(std::chrono::duration_cast<Duration>(transfer), kLongestWaitIfOvertaken)};
}

bool Overlay::may_still_arrive(const Passage& passage) const {
  if (!passage.may_be_overtaken || clock_.now() >= passage.due_if_overtaken) return false;
  if (passage.is_forwarded && !is_active(passage.first_hop)) return false;
  const auto link = links_.find(passage.first_hop);
  return link != links_.end() && link->second.heard != Instant{} && !health_.is_gone(passage.first_hop) &&
         link->second.silence(clock_.now()) < kSilenceOfALostRoute;
}

// Returns the first hop. A peer whose packets come through a forwarder is not silent, so no probe would look for a
// detour, however long its direct link is dead.
ServerId Overlay::dial(ServerId to, bool awaits_answer) {
  if (!awaits_answer) return to;
  const Instant now = clock_.now();
  Link& link = links_[to];
  if (link.heard >= link.dialled_since || now - link.dialled > kKeepProbingFor) link.dialled_since = now;
  link.dialled = now;
  return now - link.dialled_since >= kSuspectAfter && has_return_route(to) ? return_routes_.at(to).hop : to;
}

void Overlay::transmit(ServerId hop, ServerId to, Lane lane, pb::Frame frame, SharedBytes body) {
  if (frame.origin() == 0) {
    frame.set_pool(options_.pool);
    frame.set_founding(founding_);
    frame.set_incarnation(incarnation_);
  }
  frame.set_destination(hop == to ? 0 : to);
  links_[hop].used = clock_.now();
  network_.send(hop, lane, {frame.SerializeAsString(), std::move(body)});
}

bool Overlay::belongs_to_this_pool(const pb::Frame& frame) {
  if (frame.pool() != options_.pool) return false;
  if (frame.founding() == 0 || founding_ == 0 || frame.founding() == founding_) return true;
  event("packet from a second founding");
  if (!std::exchange(other_founding_reported_, true)) {
    spdlog::error(
        "This pool was founded twice with the same keys, and the two ignore each other. Stop the servers of the one "
        "that was founded by mistake, empty their --dir, and start them again");
  }
  return false;
}

// An honest newcomer may be a moment ahead of this server. What it sends too early is sent again, as if it were lost.
bool Overlay::senders_are_allowed(ServerId hop, const pb::Frame& frame) const {
  if (!is_enrolled_) return true;
  if (frame.origin() != 0 && !is_enrolled_(hop)) return false;
  const bool is_request = frame.has_rpc() && frame.rpc().kind() == pb::RpcFrame::REQUEST;
  if (frame.destination() != 0 || !(is_request || frame.has_channel())) return true;
  return is_enrolled_(frame.origin() != 0 ? frame.origin() : hop);
}

void Overlay::receive(ServerId hop, Lane lane, const Packet& packet) {
  pb::Frame frame;
  if (!frame.ParseFromString(packet.head) || frame.origin() == self() || frame.destination() == self()) {
    return event("bad packet");
  }
  if (!belongs_to_this_pool(frame)) return;
  if (!senders_are_allowed(hop, frame)) return event("packet from a server that is not enrolled");
  const Instant now = clock_.now();
  Link& link = links_[hop];
  link.used = link.heard = now;

  const ServerId origin = frame.origin() != 0 ? frame.origin() : hop;
  const bool is_for_this_server = frame.destination() == 0;
  if (takes_usual_route(frame)) {
    return_routes_[origin] = {hop, now + kLearnedRouteLasts, is_for_this_server && frame.detour()};
    if (!is_for_this_server && frame.detour() && hop != origin) {
      ways_back_[{frame.destination(), origin}] = {hop, now + kLearnedRouteLasts, true};
    } else if (!is_for_this_server) {
      ways_back_.erase({frame.destination(), origin});
    }
  }
  is_for_this_server ? deliver(hop, lane, frame, packet.body) : forward(hop, lane, std::move(frame), packet.body);
}

void Overlay::forward(ServerId hop, Lane lane, pb::Frame frame, SharedBytes body) {
  const ServerId to = frame.destination();
  const bool is_first_forwarder = frame.origin() == 0;
  // The reply to a probe that tries out a detour names the way back. This server's own may be dead, or need a new link.
  const bool retraces = links_.contains(frame.first_forwarder());
  const ServerId next = !is_first_forwarder ? to : retraces ? frame.first_forwarder() : onward_hop(hop, to);
  // A detour should need no new link, so a probe that tries one out goes over none.
  if (frame.probe().first_hop() != 0 && !is_connected(next)) return;
  frame.set_first_forwarder(is_first_forwarder ? 0 : hop);
  if (is_first_forwarder) {
    frame.set_origin(hop);
  } else {
    event("packet passed on twice");
  }
  if (body && frame.has_channel()) {
    usage_.peers.insert(next);
    usage_.forwarded_bytes += body->size();
    ++usage_.forwarded_messages;
  }
  transmit(next, to, lane, std::move(frame), std::move(body));
}

void Overlay::deliver(ServerId hop, Lane lane, const pb::Frame& frame, SharedBytes body) {
  const ServerId from = frame.origin() != 0 ? frame.origin() : hop;
  const bool is_answer = from == self() || health_.take(from, from == hop, frame);
  if (from == hop && (frame.has_probe_reply() || health_.last_direct_answer(from) == clock_.now())) {
    links_[from].unanswered_since.reset();
    if (detours_.erase(from) > 0) event("detour ended");
  }

  if (frame.has_probe() && takes_usual_route(frame)) {
    // The answer goes as all others do, or neither end would seem silent while those are lost. It has only stamps,
    // since a reply that came directly would be taken to prove that link both ways.
    send(from, Lane::control, {});
  } else if (frame.has_probe()) {
    pb::Frame reply;
    *reply.mutable_probe_reply() = frame.probe();
    reply.set_first_forwarder(frame.first_forwarder());
    if (frame.stamp() != 0) health_.stamp(from, reply);
    transmit(hop, from, Lane::control, std::move(reply));
  } else if (frame.has_probe_reply()) {
    take_probe_reply(from, frame.probe_reply());
  } else if (frame.has_connect_back()) {
    const bool has_room = links_.contains(from) || links_.size() < link_limit();
    if (has_room && is_active(from)) {
      keep_warm(from);
    } else if (has_room && topology_.position(from)) {
      send(from, Lane::control, plain_probe(), nullptr, {.first_hop = from});  // It tests its links, to return.
    }
  } else if (const auto handler = handlers_.find(frame.kind_case()); handler != handlers_.end()) {
    const Path path = frame.origin() == 0 ? Path{from} : Path{from, frame.first_forwarder(), hop};
    try {
      handler->second({from, lane, frame, std::move(body), is_answer, path});
    } catch (const DataError& error) {
      spdlog::debug("Ignored a packet from server {:x}: {}", from, error.what());
      event("bad packet");
    }
  }
}

// ---- Routes ----

bool Overlay::is_connected(ServerId server) const {
  const auto link = links_.find(server);
  return link != links_.end() && link->second.heard != Instant{} &&
         clock_.now() - link->second.heard < kLearnedRouteLasts;
}

bool Overlay::has_return_route(ServerId server) const {
  const auto found = return_routes_.find(server);
  return found != return_routes_.end() && clock_.now() < found->second.expires;
}

bool Overlay::is_established(ServerId server) const {
  if (server == self() || is_connected(server) || has_return_route(server)) return true;
  const auto active = active_since_.find(server);
  return active != active_since_.end() && clock_.now() > std::max(active->second, groups_settled_) + kLinksWarmIn &&
         health_.is_warm(next_hop(server));
}

Duration Overlay::Link::silence(Instant now) const {
  const bool is_being_probed = now - probed < 2 * kKeepaliveRetry;
  return unanswered_since && is_being_probed ? now - *unanswered_since : Duration{};
}

void Overlay::Link::note_probe(Instant now) {
  unanswered_since = now - silence(now);
  probed = now;
}

bool Overlay::is_broken(ServerId server) const {
  const auto link = links_.find(server);
  return link != links_.end() && link->second.silence(clock_.now()) > kKeepaliveRetry + health_.expected_stall(server);
}

// A link that has never worked is probably barred by firewalls at both ends, and will stay so.
bool Overlay::is_closed(ServerId server) const { return is_broken(server) && links_.at(server).heard == Instant{}; }

// A firewall may refuse calls just as a machine does on which nothing listens. So a refusal says nothing about a peer
// that is heard although no direct link to it works. If such a peer dies, its silence shows that.
bool Overlay::is_reached_only_through_others(ServerId server) const {
  const auto link = links_.find(server);
  const bool has_worked = link != links_.end() && link->second.heard != Instant{};
  const bool has_outlived_a_refusal =
      has_worked && link->second.refused > link->second.heard && health_.last_answer(server) > link->second.refused;
  return detours_.contains(server) || ((!has_worked || has_outlived_a_refusal) && has_return_route(server));
}

std::vector<ServerId> Overlay::broken_links(Duration silence) const {
  const Instant now = std::min(clock_.now(), last_tick_ + 2 * kTick);
  std::vector<ServerId> broken;
  for (const auto& [server, link] : links_) {
    if (link.silence(now) <= silence + health_.expected_stall(server) || !is_active(server)) continue;
    if (link.heard == Instant{} && detours_.contains(server)) continue;  // It has stalled nothing.
    const Instant active_since = active_since_.empty() ? Instant{} : active_since_.at(server);
    // The peer may just have come back, and a first contact may be slow.
    const Duration allowance = link.heard == Instant{} ? kLinksWarmIn : Duration{};
    if (now > std::max(active_since, groups_settled_) + allowance + silence) broken.push_back(server);
  }
  std::sort(broken.begin(), broken.end());
  return broken;
}

bool Overlay::can_forward(ServerId server) const {
  return health_.is_warm(server) && is_active(server) && !health_.is_suspect(server) && !is_broken(server) &&
         !detours_.contains(server);
}

// The gateway is the server in the same place, so that two servers are each other's gateways. If that one is not
// active, each group picks another stand-in. A group that is mostly absent has no stand-ins, or the first of its
// servers to return would be everyone's gateway. Then the result is 0.
ServerId Overlay::gateway_into(size_t group) const {
  const Topology::Position own = *topology_.position(self());
  if (const ServerId opposite = topology_.at(group, own.place); is_active(opposite)) return opposite;
  const Group& servers = topology_.groups()[group];
  const auto active = [&](ServerId server) { return is_active(server); };
  const size_t present = std::count_if(servers.begin(), servers.end(), active);
  return 4 * present >= 3 * servers.size() ? first_in(servers, own.place + own.group, active) : 0;
}

ServerId Overlay::next_hop(ServerId to) const { return to == self() ? to : route(to, 0); }

// The answers to what came by a detour go back the same way, since this server's own route may be dead unnoticed.
ServerId Overlay::onward_hop(ServerId from, ServerId to) const {
  const auto back = ways_back_.find({from, to});
  return back != ways_back_.end() && can_forward(back->second.hop) ? back->second.hop : route(to, from);
}

ServerId Overlay::route(ServerId to, ServerId forwarded_from) const {
  const auto detour = detours_.find(to);
  if (detour != detours_.end() && detour->second.hop != forwarded_from) return detour->second.hop;
  return usual_hop(to, forwarded_from);
}

// `forwarded_from` is 0 for this server's own packets.
ServerId Overlay::usual_hop(ServerId to, ServerId forwarded_from) const {
  const LearnedRoute* back = has_return_route(to) ? &return_routes_.at(to) : nullptr;
  if (back && back->hop == forwarded_from) back = nullptr;
  if (back && back->is_detour) return back->hop;
  if ((health_.is_warm(to) || is_connected(to)) && !is_broken(to)) return to;

  const auto own = topology_.position(self());
  const auto target = topology_.position(to);
  if (!own || !target || !is_active(to)) return back ? back->hop : to;

  // Any server of the target's group has a warm link to the target. The searches start at places that spread the load.
  const auto suits = [&](ServerId server) { return server != forwarded_from && can_forward(server); };
  const Group& target_group = topology_.groups()[target->group];
  const ServerId gateway = target->group == own->group ? to : gateway_into(target->group);
  if (suits(gateway)) return gateway;
  if (const ServerId other = first_in(target_group, to + own->place, suits)) return other;
  if (forwarded_from == 0) {
    if (is_closed(gateway) && detours_.contains(gateway)) return detours_.at(gateway).hop;
    // The rest of its own group may have lost their links too.
    if (back && suits(back->hop)) return back->hop;
    if (const ServerId peer = first_in(topology_.groups()[own->group], to + own->place, suits)) return peer;
  }
  if (back) return back->hop;
  // A new link is needed. It goes to the gateway, or all who lack one would dial the same server, such as the leader.
  const auto active = [&](ServerId server) { return is_active(server); };
  const ServerId entrance = gateway != 0 ? gateway : first_in(target_group, own->place + own->group, active);
  return entrance != forwarded_from ? entrance : to;
}

// ---- Probes of silent peers ----

void Overlay::tick() {
  clock_.after(kTick, lifetime_.guard([this] { tick(); }));
  // If this server has stood still, the answers to its probes may be waiting in its own queue.
  if (clock_.now() - std::exchange(last_tick_, clock_.now()) > 2 * kTick + kProbeEvery) {
    for (auto& [server, link] : links_) {
      if (link.unanswered_since) link.unanswered_since = clock_.now();
    }
  }
  health_.expect_stalls(network_.expected_stalls());
  for (const ServerId server : health_.tick()) probe(server);
  std::erase_if(ways_back_, [&](const auto& entry) { return clock_.now() >= entry.second.expires; });
  // The link that such a detour replaces is still being probed, and its first answer ends the detour.
  for (auto& [server, detour] : detours_) {
    if (is_broken(server) && can_forward(detour.hop) && !slow_servers_.contains(detour.hop))
      detour.expires = std::max(detour.expires, health_.last_answer(server) + kLearnedRouteLasts);
  }
  std::erase_if(detours_, [&](const auto& entry) { return clock_.now() >= entry.second.expires; });
  for (const auto& [server, detour] : detours_) {
    if (links_.contains(server)) keep_warm(server, is_closed(server) ? kKeepaliveRetry : kProbeEvery);
  }
  if (clock_.now() >= links_due_) tend_links();
  if (clock_.now() < testing_until_) test_links();
}

void Overlay::probe(ServerId server) {
  const ServerId hop = next_hop(server);
  send(server, Lane::control, plain_probe());
  if (hop == server) links_[server].note_probe(clock_.now());
  // The fault may be the forwarder's. If so, all that passes through it should move.
  if (hop != server && health_.silence(hop) == Duration{}) {
    send(hop, Lane::control, plain_probe(), nullptr, {.awaits_answer = true});
  }
  if (!health_.is_suspect(server)) return;

  // A peer is never dialled just because it is silent: a leader that is only slow would be dialled by everyone.
  if (hop != server && links_.contains(server)) try_route(server, server);
  const auto could = [&](ServerId other) { return other != server && other != hop && can_forward(other); };
  const auto is_quick = [&](ServerId other) { return could(other) && !slow_servers_.contains(other); };
  const bool can_choose =
      health_.silence(server) < kSilenceOfALostRoute / 2 && std::ranges::any_of(group_and_gateways_, is_quick);
  const auto suits = [&](ServerId other) { return can_choose ? is_quick(other) : could(other); };
  const uint64_t draw = random_();
  const Group& candidates = draw % 3 == 0 ? group_and_gateways_ : topology_.group_of(draw % 3 == 1 ? server : self());
  ServerId forwarder = first_in(candidates, random_() % (candidates.size() + 1), suits);
  if (forwarder == 0) forwarder = first_in(group_and_gateways_, random_() % (group_and_gateways_.size() + 1), suits);
  if (forwarder != 0) try_route(server, forwarder);

  // If all links between two labs are dead, only a third can help, and in a large pool few links lead there.
  const auto is_in_a_third_lab = [&](ServerId other) {
    return suits(other) && !topology_.same_lab(other, self()) && !topology_.same_lab(other, server);
  };
  if (topology_.size() <= kMaxSingleGroup || is_in_a_third_lab(forwarder)) return;
  if (const ServerId third = first_in(group_and_gateways_, draw / 3, is_in_a_third_lab)) try_route(server, third);
}

// The probe has no stamp. Otherwise the peer's other packets would echo it, and the broken route would seem sound.
void Overlay::try_route(ServerId server, ServerId hop) {
  pb::Frame frame;
  frame.mutable_probe()->set_first_hop(hop);
  frame.mutable_probe()->set_sent_us(clock_.now().count());
  transmit(hop, server, Lane::control, std::move(frame));
}

void Overlay::take_probe_reply(ServerId from, const pb::Probe& probe) {
  const bool was_fastest = health_.last_answer(from) < Instant(static_cast<int64_t>(probe.sent_us()));
  if (probe.first_hop() == 0 || !links_.contains(probe.first_hop())) return;
  const auto known = detours_.find(from);
  const bool is_rival = known != detours_.end() && known->second.hop != probe.first_hop();
  if (!was_fastest && (!is_closed(from) || is_rival)) return;
  if (was_fastest) health_.restart_silence(from);
  if (probe.first_hop() == from) return void(return_routes_.erase(from));
  if (was_fastest || known == detours_.end()) event("detour taken");
  detours_[from] = {probe.first_hop(), clock_.now() + kLearnedRouteLasts, true};
}

// ---- Warm links ----

size_t Overlay::link_limit() const { return std::max(kMaxLinks, group_and_gateways_.size() + kMinSpareLinks); }

void Overlay::choose_wanted_links() {
  links_due_ = {};
  group_and_gateways_.clear();
  const auto own = topology_.position(self());
  if (!own) return;
  group_and_gateways_ = topology_.groups()[own->group];
  for (size_t group = 0; group < topology_.groups().size(); ++group) {
    if (group != own->group) group_and_gateways_.push_back(gateway_into(group));
  }
  std::erase_if(group_and_gateways_, [&](ServerId server) { return server == self() || !is_active(server); });
}

void Overlay::expect_bulk(const std::vector<ServerId>& peers) {
  for (const ServerId server : peers) recent_bytes_[server] += options_.min_bulk_bytes;
  choose_bulk_peers();
}

void Overlay::choose_bulk_peers() {
  bulk_peers_chosen_ = clock_.now();
  std::vector<std::pair<double, ServerId>> ranked;
  for (auto& [server, bytes] : recent_bytes_) {
    if (bytes >= options_.min_bulk_bytes && is_active(server) && !contains(group_and_gateways_, server)) {
      ranked.emplace_back(bytes, server);
    }
    bytes /= 2;
  }
  std::erase_if(recent_bytes_, [](const auto& entry) { return entry.second < 1; });
  std::sort(ranked.rbegin(), ranked.rend());
  ranked.resize(std::min(ranked.size(), kMaxBulkPeers));

  bulk_peers_.clear();
  size_t links = links_.size();
  for (const auto& [bytes, server] : ranked) {
    bulk_peers_.push_back(server);
    if (links_.contains(server) || links++ >= link_limit()) continue;
    // Even a call that is declined costs the callee a link. So the peer is asked to call, if it has room.
    send(server, Lane::control, request_to_connect_back());
  }
}

void Overlay::keep_warm(ServerId server, Duration retry) {
  const Instant now = clock_.now();
  if (!is_active(server)) return;
  Link& link = links_[server];
  const bool is_in_doubt = !health_.is_warm(server) || link.unanswered_since || detours_.contains(server);
  const Instant due = is_in_doubt ? link.probed + retry : health_.last_direct_answer(server) + kKeepaliveEvery;
  if (link.probed != Instant{} && now < due) return;
  link.note_probe(now);
  send(server, Lane::control, plain_probe(), nullptr, {.first_hop = server});
}

// The detour round a closed link is found before it is needed, and renewed before it expires.
void Overlay::keep_detour(ServerId server) {
  if (!is_closed(server) || !is_active(server)) return;
  if (const auto detour = detours_.find(server); detour != detours_.end() && can_forward(detour->second.hop)) {
    if (detour->second.expires - clock_.now() < kLearnedRouteLasts / 2) try_route(server, detour->second.hop);
    return;
  }
  detours_.erase(server);
  // The servers of its own lab are behind the same firewall.
  const auto suits = [&](ServerId other) { return can_forward(other) && !topology_.same_lab(self(), other); };
  const ServerId forwarder = first_in(group_and_gateways_, random_() % (group_and_gateways_.size() + 1), suits);
  if (forwarder != 0) try_route(server, forwarder);
}

void Overlay::test_links() {
  for (const ServerId server : group_and_gateways_) {
    const auto link = links_.find(server);
    if (link == links_.end() || clock_.now() - link->second.probed < kProbeEvery) continue;
    const bool is_stalled = link->second.silence(clock_.now()) >= kSuspectAfter;
    link->second.note_probe(clock_.now());
    send(server, Lane::control, plain_probe(), nullptr, {.first_hop = server});
    if (!is_stalled) continue;
    // A firewall may let only the peer open this link, and nobody keeps up a link to a server that is not active.
    const auto suits = [&](ServerId other) { return other != server && can_forward(other); };
    const ServerId forwarder = first_in(group_and_gateways_, random_() % group_and_gateways_.size(), suits);
    if (forwarder != 0) send(server, Lane::control, request_to_connect_back(), nullptr, {.first_hop = forwarder});
  }
}

void Overlay::tend_links() {
  const Instant now = clock_.now();
  if (now - bulk_peers_chosen_ >= kChooseBulkPeersEvery) choose_bulk_peers();
  absl::erase_if(links_, [&](const auto& entry) { return now - entry.second.used > kLinkKeptFor; });

  for (const ServerId server : neighbours_) keep_warm(server);
  for (const ServerId server : bulk_peers_) {
    if (links_.contains(server)) keep_warm(server);
  }
  // One new link is opened at each tick, so that the handshakes of a whole pool do not come at once.
  const size_t known_links = links_.size();
  const size_t max_links = known_links + (now < groups_settled_ ? 0 : 1);
  for (const ServerId server : group_and_gateways_) {
    if (links_.contains(server) || links_.size() < max_links) keep_warm(server);
  }
  if (links_.size() != known_links) return;
  links_due_ = now + kKeepaliveRetry / 2;
  for (const ServerId server : group_and_gateways_) keep_detour(server);
  if (topology_.groups().size() > 1) {
    // Others' packets enter the group here, so it must be known whether a peer behind a broken link answers at all.
    for (const ServerId server : topology_.group_of(self())) {
      if (is_active(server) && is_broken(server) && now - health_.last_answer(server) >= kKeepaliveRetry)
        send(server, Lane::control, plain_probe(), nullptr, {.awaits_answer = true});
    }
  }
  for (const ServerId server : neighbours_) {
    if (!contains(group_and_gateways_, server)) keep_detour(server);
  }
}

}  // namespace driftwell::net
