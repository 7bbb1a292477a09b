// How a server that has no part in an epoch finds the leader, and asks to be taken in. It asks a few others, which name
// the leader. One of those, its sponsor, then forwards its requests, so that the leader needs no link to every server.
#include <algorithm>

#include "cluster/member.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kMaxEnquired = 32;
constexpr size_t kAskedAtOnce = 2;
// In units of the suspicion timeout. First contact may take seconds, and the later seeds are everyone's.
constexpr int kTimeForASeed = 3;

}  // namespace

Duration Member::turn_to_greet() const {
  return std::min(place_in_line(), int64_t{48}) * context_.suspicion_timeout / 96;
}

void Member::send_join_request(ServerId to, net::SendOptions how) {
  if (to == 0 || to == context_.self) return;
  pb::Datagram datagram;
  *datagram.mutable_join_request()->mutable_node_status() = node_status();
  datagram.mutable_join_request()->set_orphaned(!session_ || session_->closed());
  context_.notify(to, datagram, Lane::control, how);
}

void Member::greet_leader() {
  const net::PeerHealth& health = context_.net.overlay.health();
  const bool needs_sponsor = sponsor_ != 0 && (!health.is_warm(leader_hint_) || health.is_suspect(leader_hint_));
  send_join_request(leader_hint_, {.awaits_answer = !needs_sponsor, .first_hop = needs_sponsor ? sponsor_ : 0});
}

// To the last known leader, and to others in turn, who may know better.
void Member::say_join_request() {
  next_join_request_ = context_.now() + std::max(2 * context_.repeat_every(), context_.suspicion_timeout / 3);
  greet_leader();
  if (context_.now() < next_enquiry_) return;
  // Each enquiry may cost two handshakes, which matters most in a pool that is starting.
  if (far_back()) {
    next_enquiry_ = context_.now() + (session_ ? context_.suspicion_timeout / 2 : 2 * context_.suspicion_timeout);
  }
  for (const pb::Server* server : whom_to_ask()) {
    if (!context_.last_seens.contains(id_of(*server))) context_.meet(contact_of(*server));
    send_join_request(id_of(*server), {.dial = true});
  }
}

// It asks the same few again and again, or a server that stays cut off would dial the whole pool.
std::vector<const pb::Server*> Member::whom_to_ask() {
  const pb::ClusterConfig& config = *metadata_.config();
  const std::vector<pb::Server>& seeds = context_.options.seeds;
  const Duration alone = context_.now() - leaderless_since_.value_or(context_.now());
  if (config.members().empty()) {
    if (seeds.empty()) return {};
    return {&seeds[alone / (kTimeForASeed * context_.options.timing.suspicion) % seeds.size()]};
  }

  const net::Overlay& overlay = context_.net.overlay;
  const std::vector<ServerId> linked = overlay.topology().links_of(context_.self);
  const auto is_connected = [&](ServerId server) { return overlay.is_connected(server); };
  const bool asks_anyone = linked.empty() || (alone > health::kMaxTimeoutUnits * context_.suspicion_timeout &&
                                              std::none_of(linked.begin(), linked.end(), is_connected));
  std::vector<const pb::Server*> known;
  for (const pb::Server& seed : seeds) {
    // A seed that is no member suggests that this server's membership is out of date.
    if (asks_anyone || !overlay.topology().position(id_of(seed))) known.push_back(&seed);
  }
  for (const pb::MemberEntry& member : config.members()) {
    const ServerId id = id_of(member.server());
    if (asks_anyone || std::find(linked.begin(), linked.end(), id) != linked.end()) known.push_back(&member.server());
  }
  // The few are spread over all that are known, so that no lab holds them all.
  const size_t few = std::min(known.size(), kMaxEnquired);
  std::vector<const pb::Server*> asked;
  while (asked.size() < std::min(few, kAskedAtOnce))
    asked.push_back(known[join_requests_++ % few * known.size() / few]);
  return asked;
}

void Member::take(ServerId from, const pb::JoinRequest& join_request) {
  if (from != id_of(join_request.node_status().server())) throw DataError("a join request under another name");
  context_.sight(join_request.node_status());
  if (leader_ && !stepping_down_) return leader_->take(from, join_request);
  if (leader() != 0) redirect(from);
}

void Member::redirect(ServerId to) {
  pb::Datagram datagram;
  *datagram.mutable_redirect()->mutable_leader() = leader_contact_;
  datagram.mutable_redirect()->set_epoch(session_->epoch().value);
  context_.notify(to, datagram);
}

void Member::take(ServerId from, const pb::Redirect& redirect) {
  const ServerId named = redirect.leader().server();
  if (named == context_.self) return;
  const bool is_later = !session_ || Epoch{redirect.epoch()} > session_->epoch();
  if (session_ && session_->open()) {
    if (!is_later) return;
    context_.event("woke in a later epoch");
    step_down();
    session_->close();
  }
  context_.meet(redirect.leader());
  if (redirect.on_probation())
    context_.net.overlay.test_links_for(health::kProbationTimeouts * context_.suspicion_timeout);
  const bool is_news = std::exchange(leader_hint_, named) != named || sponsor_ == 0;
  if (from != named) {
    sponsor_ = from;
    if (is_news) greet_leader();
  }

  // There is a way to the leader, so nobody else need be asked for a while.
  next_enquiry_ =
      context_.now() + context_.suspicion_timeout * (metadata_.config()->members().empty() ? kTimeForASeed : 1);
  // A sponsor in this server's own epoch may just not have noticed yet that the leader is dead.
  const bool left_out = leaderless_since_ && context_.now() - *leaderless_since_ > context_.suspicion_timeout;
  if (from != named && !is_later && !left_out) return;
  next_campaign_ = latest_campaign_ = context_.now() + 2 * context_.suspicion_timeout + turn_to_stand();
  if (leader() == 0) blocked_reason_ = {"this server waits to be taken in by the leader"};
  const bool is_current = config_version(redirect.config()) >= config_version(*metadata_.config());
  if (!unfit_.empty() && redirect.has_config() && is_current) store_worker_.retain(redirect.config(), {});
}

}  // namespace driftwell
