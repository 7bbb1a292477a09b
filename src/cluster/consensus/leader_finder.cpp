#include "cluster/consensus/leader_finder.h"

#include <algorithm>

#include "cluster/consensus/params.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {

LeaderFinder::LeaderFinder(Context& context, const MetadataLog& metadata, std::function<pb::JoinRequest()> join_request)
    : context_(context),
      metadata_(metadata),
      join_request_(std::move(join_request)),
      enquiries_(context.random() % election::kMaxEnquired) {}

void LeaderFinder::send(ServerId to, net::SendOptions how, bool wants_commits) {
  if (to == 0 || to == context_.self) return;
  pb::Datagram datagram;
  *datagram.mutable_join_request() = join_request_();
  datagram.mutable_join_request()->set_wants_commits(wants_commits);
  context_.notify(to, datagram, Lane::control, how);
}

void LeaderFinder::ask_leader(bool wants_commits) {
  const net::PeerHealth& health = context_.net.overlay.health();
  const bool needs_sponsor = sponsor_ != 0 && (!health.is_warm(leader_hint_) || health.is_suspect(leader_hint_));
  send(leader_hint_, {.awaits_answer = !needs_sponsor, .first_hop = needs_sponsor ? sponsor_ : 0}, wants_commits);
}

void LeaderFinder::ask(Duration alone, Duration enquiry_pause) {
  next_request_ = context_.now() + std::max(2 * context_.repeat_every(), context_.suspicion_timeout / 3);
  ask_leader();
  if (context_.now() < next_enquiry_) return;
  postpone_enquiries(enquiry_pause);
  for (const pb::Server* server : whom_to_ask(alone)) {
    if (!context_.net.overlay.topology().position(id_of(*server))) context_.meet(contact_of(*server));
    send(id_of(*server), {.dial = true});
  }
}

void LeaderFinder::postpone_requests(Duration delay) {
  next_request_ = std::max(next_request_, context_.now() + delay);
}

void LeaderFinder::redirected(ServerId informant, const pb::Contact& leader) {
  context_.meet(leader);
  const bool is_news = std::exchange(leader_hint_, leader.server()) != leader.server() || sponsor_ == 0;
  if (informant != leader.server()) {
    sponsor_ = informant;
    if (is_news) ask_leader();
  }
  // There is a way to the leader, so nobody else need be asked for a while.
  const bool is_new = metadata_.config()->members().empty();
  postpone_enquiries(context_.suspicion_timeout * (is_new ? election::kTimeoutsPerSeed : 1));
}

// It asks the same few again and again, or a server that stays cut off would dial the whole pool.
std::vector<const pb::Server*> LeaderFinder::whom_to_ask(Duration alone) {
  const pb::ClusterConfig& config = *metadata_.config();
  const std::vector<pb::Server>& seeds = context_.options.seeds;
  if (config.members().empty()) {
    if (seeds.empty()) return {};
    return {&seeds[alone / (election::kTimeoutsPerSeed * context_.options.timing.suspicion) % seeds.size()]};
  }

  const net::Overlay& overlay = context_.net.overlay;
  std::vector<ServerId> linked = overlay.topology().links_of(context_.self);
  std::erase_if(linked, [&](ServerId server) { return is_guest(config, server); });  // They may all have gone.
  const auto is_connected = [&](ServerId server) { return overlay.is_connected(server); };
  const bool asks_anyone =
      linked.empty() || (alone > election::kTimeoutsBeforeAskingAnyone * context_.suspicion_timeout &&
                         std::none_of(linked.begin(), linked.end(), is_connected));
  std::vector<const pb::Server*> known;
  for (const pb::Server& seed : seeds) {
    if (asks_anyone) context_.meet(contact_of(seed));  // A seed's address may be newer than the configuration's.
    // A seed that is no member suggests that this server's membership is out of date.
    if (asks_anyone || !overlay.topology().position(id_of(seed))) known.push_back(&seed);
  }
  for (const pb::MemberEntry& member : config.members()) {
    if (!has_vote(member)) continue;
    const ServerId id = id_of(member.server());
    if (asks_anyone || std::find(linked.begin(), linked.end(), id) != linked.end()) known.push_back(&member.server());
  }
  // The few are spread over all that are known, so that no lab holds them all.
  const size_t few = std::min(known.size(), election::kMaxEnquired);
  std::vector<const pb::Server*> asked;
  while (asked.size() < std::min(few, election::kAskedAtOnce))
    asked.push_back(known[enquiries_++ % few * known.size() / few]);
  return asked;
}

}  // namespace driftwell
