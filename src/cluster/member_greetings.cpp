// How a server that has no part in an epoch finds the leader, and asks to be taken in. In a small pool it greets the
// leader. In a large one the leader would come to meet everyone, so it greets a sponsor, which passes the join request
// on.
#include <algorithm>

#include "cluster/member.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kMaxEnquired = 32;
constexpr size_t kAskedAtOnce = 2;
// In units of the suspicion timeout. First contact may take seconds, and the later seeds are everyone's.
constexpr int kTimeForASeed = 3;

// The servers that stand in this one's place in every group.
std::vector<const pb::Server*> gateways_of(const pb::ClusterConfig& config, ServerId self) {
  const std::vector<std::vector<ServerId>> groups = groups_of(config);
  const std::vector<ServerId> own = group_with(groups, self);
  const size_t place = own.empty() ? self : std::find(own.begin(), own.end(), self) - own.begin();
  std::set<ServerId> gateways;
  for (const std::vector<ServerId>& group : groups) gateways.insert(group[place % group.size()]);
  std::vector<const pb::Server*> servers;
  for (const pb::MemberEntry& member : config.members()) {
    if (gateways.contains(id_of(member.server()))) servers.push_back(&member.server());
  }
  return servers;
}

}  // namespace

// A server with an empty disk cannot tell how large the pool is.
bool Member::greets_leader() const {
  const size_t members = metadata_.config()->members().size();
  return members > 0 && !context_.is_large(members);
}

Duration Member::turn_to_greet() const {
  return std::min(place_in_line(), int64_t{48}) * context_.suspicion_timeout / 96;
}

// To whoever helped last time, and to others in turn, who may know better.
void Member::say_join_request() {
  next_join_request_ = context_.now() + std::max(2 * context_.repeat_every(), context_.suspicion_timeout / 3);
  pb::Datagram datagram;
  *datagram.mutable_join_request()->mutable_node_status() = node_status();
  datagram.mutable_join_request()->set_orphaned(!session_ || session_->closed());
  datagram.mutable_join_request()->set_pass_on(!greets_leader());
  const ServerId helper = greets_leader() ? leader_hint_ : sponsor_;
  if (helper != 0 && helper != context_.self) context_.notify(helper, datagram);
  if ((greets_leader() && leader() != 0) || context_.now() < next_enquiry_) return;
  // Each may cost two handshakes, and most of all in a pool that is starting.
  if (far_back())
    next_enquiry_ = context_.now() + (session_ ? context_.suspicion_timeout / 2 : 2 * context_.suspicion_timeout);

  for (const pb::Server* server : whom_to_ask()) {
    if (id_of(*server) == context_.self || id_of(*server) == helper) continue;
    if (!context_.last_seens.contains(id_of(*server))) context_.meet(contact_of(*server));
    context_.notify(id_of(*server), datagram);
  }
}

// The same few again and again, or a server that stays cut off would dial the whole pool.
std::vector<const pb::Server*> Member::whom_to_ask() {
  const pb::ClusterConfig& config = *metadata_.config();
  const std::vector<pb::Server>& seeds = context_.options.seeds;
  const Duration alone = context_.now() - leaderless_since_.value_or(context_.now());
  if (config.members().empty()) {
    if (seeds.empty()) return {};
    return {&seeds[alone / (kTimeForASeed * context_.options.timing.suspicion) % seeds.size()]};
  }

  std::vector<const pb::Server*> known;
  const bool large = context_.is_large(config.members().size());
  if (large) known = gateways_of(config, context_.self);
  const auto is_in_touch = [&](const pb::Server* server) { return context_.in_touch(id_of(*server)); };
  if (!large || (alone > kMaxSuspicionTimeout * context_.suspicion_timeout &&
                 std::none_of(known.begin(), known.end(), is_in_touch))) {
    known.clear();
    for (const pb::Server& seed : seeds) known.push_back(&seed);
    for (const pb::MemberEntry& member : config.members()) known.push_back(&member.server());
  }
  // They are spread over all that are known, so that no lab holds them all.
  const size_t few = std::min(known.size(), kMaxEnquired);
  std::vector<const pb::Server*> asked;
  while (asked.size() < std::min(few, kAskedAtOnce))
    asked.push_back(known[join_requests_++ % few * known.size() / few]);
  return asked;
}

void Member::take(ServerId from, pb::JoinRequest join_request) {
  const ServerId greeter = id_of(join_request.node_status().server());
  if (from != (join_request.sponsor() != 0 ? join_request.sponsor() : greeter))
    throw DataError("a join request under another name");
  context_.sight(join_request.node_status());
  context_.last_seens.at(greeter).sponsor = join_request.sponsor() != 0 ? join_request.sponsor() : context_.self;
  if (leader_ && !stepping_down_) return leader_->take(greeter, join_request);
  if (join_request.sponsor() != 0 || leader() == 0) return;

  redirect(greeter);
  if (!join_request.pass_on() || draft_view_.plan->parents.empty()) return;  // Routes come with the first plan.
  pb::Datagram datagram;
  *datagram.mutable_join_request() = std::move(join_request);
  datagram.mutable_join_request()->set_sponsor(context_.self);
  context_.event("join request passed on");
  context_.notify_by_route(session_->leader(), datagram);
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
  const bool is_news = std::exchange(leader_hint_, named) != named || !leaderless_since_;
  sponsor_ = from;
  if (from != named && greets_leader()) return is_news ? say_join_request() : void();

  // The leader hears it, so nobody else need be asked.
  next_enquiry_ =
      context_.now() + context_.suspicion_timeout * (metadata_.config()->members().empty() ? kTimeForASeed : 1);
  // A sponsor in this server's own epoch may just not have noticed yet that the leader is dead.
  const bool left_out = leaderless_since_ && context_.now() - *leaderless_since_ > context_.suspicion_timeout;
  if (from != named && !is_later && !left_out) return;
  next_campaign_ = latest_campaign_ = context_.now() + 2 * context_.suspicion_timeout + turn_to_stand();
  if (leader() == 0) blocked_reason_ = {"this server waits to be taken in by the leader"};
  const pb::Run& run = metadata_.config()->run();
  if (!unfit_.empty() && redirect.has_retention() && redirect.retention().committed().run() == run.id()) {
    store_worker_.retain(from_wire(run.physics()), from_wire(redirect.retention()));
  }
}

}  // namespace driftwell
