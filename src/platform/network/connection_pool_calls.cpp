// How the connection pool comes by its links: dialling, answering, and finding out who is at the other end.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "platform/network/connection_pool.h"
#include "platform/network/listen.h"
#include "platform/network/wire_version.h"
#include "platform/strangers.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatientCall = 10s;
constexpr Duration kHastyConnect = 600ms;  // Twice the round trip to the far side of the world.
constexpr Duration kLateAnswer = 2s;       // A peer that has taken a call is most likely only busy.
constexpr Duration kAskAgainAfter = 1s;
constexpr Duration kWarnEvery = 15s;
constexpr Duration kCallOwnAddressEvery = 15s;

// A process that is ending closes its port last, and until then hangs up on those who call again.
constexpr int kHangupsOfTheDying = 5;

// Calls that are not welcome yet. All of a pool's servers may call at once.
constexpr size_t kMaxStrangers = 2048;

constexpr const char* kNameTaken = "another server has that name";

// A greeting need not have an address.
bool differ(const std::string& one, const std::string& other) { return !one.empty() && !other.empty() && one != other; }

}  // namespace

void ConnectionPool::listen() {
  listen_for_servers(acceptor_, config_.listen);
  port_ = acceptor_.local_endpoint().port();
  accept_next();
}

void ConnectionPool::accept_next() {
  accepting_ = true;
  acceptor_.async_accept([this](const boost::system::error_code& error, Link::Socket socket) {
    accepting_ = false;
    if (error) return;  // Probably out of descriptors. The next tick tries again.
    boost::system::error_code gone;
    std::string origin = origin_of(socket.remote_endpoint(gone).address());
    make_room_for_caller();
    Link& link = add_link(std::move(socket));
    link.origin = std::move(origin);
    link.answer();
    accept_next();
  });
}

void ConnectionPool::make_room_for_caller() {
  const size_t limit = std::min(kMaxStrangers, config_.max_strangers);
  if (links_.size() < limit) return;
  std::vector<Stranger<Link>> strangers;
  for (const auto& [link, owned] : links_) {
    if (link->peer == 0) strangers.push_back({link, link->origin, link->last_read()});
  }
  if (strangers.size() >= limit) retire(take_first_to_cut(strangers));
}

std::shared_ptr<Link> ConnectionPool::make_link(Link::Socket socket) {
  return std::make_shared<Link>(static_cast<Link::Owner&>(*this), clock_, std::move(socket),
                                config_.tls ? credentials_.link_context() : nullptr, config_.gauge);
}

Link& ConnectionPool::add_link(Link::Socket socket) {
  const auto link = make_link(std::move(socket));
  return *(links_[link.get()] = link);
}

void ConnectionPool::keep_dialling(Peer& peer) {
  const auto age = [this](const Link* attempt) { return clock_.now() - std::max(attempt->last_read(), awake_since_); };
  if (peer.hasty && age(peer.hasty) > (peer.hasty->connected() ? kPatientCall : kHastyConnect)) retire(*peer.hasty);
  if (peer.patient && age(peer.patient) > kPatientCall) {
    retire(*peer.patient);
    peer.gone = false;
    report(peer, "no answer");
  }
  if (!peer.patient) peer.patient = dial(peer);
  if (!peer.patient || peer.hasty || !peer.was_reached) return;
  if (age(peer.patient) > (peer.patient->connected() ? kLateAnswer : kHastyConnect)) peer.hasty = dial(peer);
}

// Returns null while the peer's address is being looked up.
Link* ConnectionPool::dial(Peer& peer) {
  Endpoints endpoints;
  try {
    endpoints = resolver_.find(Address::parse(addresses_[peer.id]), [this, id = peer.id](bool found) {
      found ? tend(peer_of(id)) : report(peer_of(id), "the name does not resolve");
    });
  } catch (const InputError& error) {
    report(peer, error.what());
  }
  if (endpoints.empty()) return nullptr;
  Link& link = add_link(Link::Socket(acceptor_.get_executor()));
  link.peer = peer.id;
  link.dial(endpoints, greeting_with_references());
  return &link;
}

void ConnectionPool::stop_dialling(Peer& peer) {
  for (Link* attempt : {std::exchange(peer.patient, nullptr), std::exchange(peer.hasty, nullptr)}) {
    // The peer may already be sending on a call that it has answered, so such a call is left to finish.
    if (attempt && !attempt->greeting_sent()) retire(*attempt);
  }
}

Identity ConnectionPool::identify(const Link& link, const pb::Greeting& greeting) const {
  if (greeting.pool() != credentials_.pool()) throw DataError("it belongs to another pool");
  if (!config_.tls) return {.name = greeting.name(), .lab = greeting.lab()};
  Identity identity = link.certified();
  identity.references = greeting.references().SerializeAsString();
  return identity;
}

pb::Greeting ConnectionPool::greeting_with_references() const {
  pb::Greeting greeting = greeting_;
  *greeting.mutable_references() = credentials_.references();
  greeting.set_last_epoch(yielded_at_epoch_.value_or(config_.last_epoch()));
  return greeting;
}

void ConnectionPool::on_greeting(Link& link, const pb::Greeting& greeting) {
  if (link.ticket()) return take_stripe(link, greeting);
  Identity identity;
  try {
    identity = identify(link, greeting);
    check_name(identity.name);
    if (!greeting.address().empty()) Address::parse(greeting.address());
  } catch (const Error& error) {
    return turn_away(link, "a stranger", error.what());
  }
  const ServerId id = server_id(identity.name);
  if (&link == own_address_call_) return hear_own_address(link, identity, greeting);
  if (link.dialled() && id != link.peer) return turn_away(link, identity.name, identity.name + " answers there");
  if (identity.name == greeting_.name() && greeting.address() == greeting_.address()) {
    // This is most likely the process's own call, and no cause for a warning.
    has_taken_own_call_ = was_reached_at_own_address_ = true;
    if (!link.dialled()) return refuse(link, kNameTaken);
  }
  if (identity.name == greeting_.name()) {
    meet_namesake(link, identity, greeting);
    return turn_away(link, identity.name, kNameTaken);
  }
  if (greeting.wire_version() != kWireVersion) {
    return turn_away(link, identity.name,
                     fmt::format("{} speaks version {} of the servers' protocol and {} version {}: upgrade the older",
                                 identity.name, greeting.wire_version(), greeting_.name(), kWireVersion));
  }
  if (const std::string why = config_.judge ? config_.judge(identity) : ""; !why.empty()) {
    return turn_away(link, identity.name, why);
  }
  if (const std::string other = other_address_of(id, greeting.address()); !link.dialled() && !other.empty()) {
    doubt(*peer_of(id).link);  // If that process has died, the next call is taken.
    return turn_away(link, identity.name, std::string(kNameInUseAt) + other);
  }
  if (link.dialled() && !greeting.refusal().empty()) {
    if (greeting.refusal().starts_with(kNameInUseAt)) call_namesake(greeting.refusal().substr(kNameInUseAt.size()));
    events_.refused(fmt::format("{} refuses this server: {}", identity.name, greeting.refusal()));
    return turn_away(link, identity.name, "it refuses this server: " + greeting.refusal());
  }

  if (!link.dialled()) link.greet(greeting_with_references());
  if (!greeting.address().empty()) addresses_.try_emplace(id, greeting.address());
  link.peer = id;
  link.address = greeting.address();
  link.identity = std::move(identity);
  link.bundle =
      std::make_unique<Bundle>(static_cast<Bundle::Owner&>(*this), clock_, link, config_.stripe_rule, stripe_window_);
  link.last_packet = clock_.now();
  adopt(peer_of(id), link);
}

void ConnectionPool::turn_away(Link& link, const std::string& name, const std::string& why) {
  if (&link == own_address_call_) return retire(link);
  if (link.dialled()) {
    Peer& peer = peer_of(link.peer);
    retire(link);
    return rebuff(peer, why);
  }
  if (clock_.now() >= next_warning_) {
    spdlog::warn("refused {}: {}", name, why);
    next_warning_ = clock_.now() + kWarnEvery;
  }
  refuse(link, why);
}

// The caller hangs up once it has read the reason, or else the link times out.
void ConnectionPool::refuse(Link& link, const std::string& why) {
  pb::Greeting refusal = greeting_with_references();
  refusal.set_refusal(why);
  link.greet(refusal);
}

// The address of a server of this name to which there is a live link, unless it is `address`. Two processes under one
// name would take each other's packets, and end every epoch.
std::string ConnectionPool::other_address_of(ServerId id, const std::string& address) const {
  const auto peer = peers_.find(id);
  const bool is_other = peer != peers_.end() && fresh(peer->second.link) && differ(peer->second.link->address, address);
  return is_other ? peer->second.link->address : "";
}

// No other server's word is enough to make this one stop.
void ConnectionPool::call_namesake(const std::string& address) {
  const ServerId self = server_id(greeting_.name());
  addresses_[self] = address;
  peer_of(self).wanted_until = clock_.now() + kPatientCall;
}

// The process that has worked for the pool more lately keeps the name. Both judge by the same order, and neither's rank
// falls, or rises once it has yielded. So they never both yield, however their calls cross.
void ConnectionPool::meet_namesake(const Link& link, const Identity& identity, const pb::Greeting& greeting) {
  // With the same address it may be this very process, to which somebody has passed its own call.
  if (yielded_at_epoch_ || greeting.address() == greeting_.address()) return;
  const uint64_t own_epoch = config_.last_epoch();
  if (std::pair(greeting.last_epoch(), greeting.address()) < std::pair(own_epoch, greeting_.address())) return;
  // Any lab can sign any name, and whoever has this lab's invitation can sign it for this lab. So another key ends only
  // a process that has never taken part, and that a member has sent there.
  const Identity& own = credentials_.identity();
  const bool is_sought = link.dialled() && clock_.now() < peer_of(link.peer).wanted_until;
  const bool is_copy = config_.tls ? identity.fingerprint == own.fingerprint : is_sought;
  if (identity.lab != own.lab || !(is_copy || (is_sought && own_epoch == 0))) return;
  yielded_at_epoch_ = own_epoch;
  events_.namesake(greeting.address());
}

// The members cannot tell two processes with one name and one address from a server that keeps restarting. But the
// address leads to only one of them. A call that fails proves nothing, since not every network lets a host reach
// itself.
void ConnectionPool::call_own_address() {
  if (greeting_.address().empty() || yielded_at_epoch_ || clock_.now() < next_own_address_call_) return;
  Endpoints endpoints;
  try {
    endpoints = resolver_.find(Address::parse(greeting_.address()), [](bool) {});
  } catch (const InputError&) {
    endpoints.clear();
  }
  next_own_address_call_ = clock_.now() + (endpoints.empty() ? kAskAgainAfter : kCallOwnAddressEvery);
  if (endpoints.empty()) return;
  if (own_address_call_) retire(*own_address_call_);
  has_taken_own_call_ = false;
  own_address_call_ = &add_link(Link::Socket(acceptor_.get_executor()));
  own_address_call_->dial(endpoints, greeting_with_references());
}

// A callee reads the call before it answers. So if this process has not taken the call, another one has.
void ConnectionPool::hear_own_address(Link& link, const Identity& identity, const pb::Greeting& greeting) {
  retire(link);
  const Identity& own = credentials_.identity();
  if (has_taken_own_call_ || identity.name != own.name || identity.lab != own.lab) return;
  if (yielded_at_epoch_ || greeting.address() != greeting_.address() || greeting.refusal() != kNameTaken) return;
  // As in meet_namesake, another key must not end an established process. Having taken part is not enough for that
  // here, since the members let a second process with this address join, and that may take less time than this call.
  const uint64_t own_epoch = config_.last_epoch();
  const bool is_established = own_epoch != 0 && was_reached_at_own_address_;
  if (config_.tls && identity.fingerprint != own.fingerprint && is_established) return;
  yielded_at_epoch_ = own_epoch;
  events_.namesake(greeting.address());
}

void ConnectionPool::adopt(Peer& peer, Link& link) {
  // If the process at the former address is only hung, it must call again when it wakes, and so learn of this one.
  for (auto next = links_.begin(); next != links_.end();) {
    Link& other = *(next++)->second;
    if (other.peer == peer.id && other.identity && differ(other.address, link.address)) retire(other);
  }
  peer.forget_attempt(link);
  peer.was_reached = true;
  peer.hangups = 0;
  peer.gone = false;
  peer.next_hangup = {};
  peer.trouble.clear();
  // A peer that calls again has lost the old link, unless both dialled at once. Either will do then, but if both ends
  // take that of the lower ID, only one needs stripes.
  const bool have_crossed = link.dialled() && fresh(peer.link) && !peer.link->dialled();
  if (!have_crossed || server_id(greeting_.name()) < peer.id) {
    peer.outbox.rewind();
    peer.link = &link;
  }
  note_loss(peer);
  stop_dialling(peer);
  pump(peer);
}

// Grants each link its share of the stripes, and dials for those that lack the most.
void ConnectionPool::tend_stripes() {
  std::vector<Bundle*> bundles;
  std::vector<size_t> demands;
  size_t open = 0;
  for (const auto& [link, owned] : links_) {
    if (!link->bundle) continue;
    bundles.push_back(link->bundle.get());
    demands.push_back(link->bundle->demand());
    open += link->bundle->stripes();
  }
  counters_.open_stripes = open;
  const std::vector<size_t> grants = share_stripes(demands, stripe_window_.is_open() ? config_.max_stripes : 0);
  for (size_t i = 0; i < bundles.size(); ++i) bundles[i]->set_grant(grants[i]);

  for (size_t dials = 0; dials < stripes::kMaxDialsATick && stripe_dials_.has_one(clock_.now()); ++dials) {
    const auto neediest = std::ranges::max_element(bundles, {}, &Bundle::missing);
    if (neediest == bundles.end() || (*neediest)->missing() == 0) return;
    stripe_dials_.take(clock_.now());
    (*neediest)->dial(make_link(Link::Socket(acceptor_.get_executor())), greeting_with_references());
  }
}

void ConnectionPool::take_stripe(Link& stripe, const pb::Greeting& greeting) {
  const auto is_meant = [&](const auto& entry) {
    return entry.first->bundle && entry.first->bundle->ticket() == stripe.ticket();
  };
  const auto meant = std::ranges::find_if(links_, is_meant);
  if (meant == links_.end() || !meant->first->bundle->admit(links_.at(&stripe), greeting, greeting_with_references())) {
    return retire(stripe);
  }
  links_.erase(&stripe);
}

std::optional<Identity> ConnectionPool::identify_stripe(const Link& link, const Link& stripe,
                                                        const pb::Greeting& greeting) try {
  Identity identity = identify(stripe, greeting);
  const Identity& peer = *link.identity;
  const bool is_same = identity.name == peer.name && identity.lab == peer.lab &&
                       identity.fingerprint == peer.fingerprint && greeting.address() == link.address;
  if (!is_same || !greeting.refusal().empty() || (config_.judge && !config_.judge(identity).empty())) return {};
  identity.references.clear();  // Only the link is judged again, and the stripe ends with it.
  identity.references.shrink_to_fit();
  return identity;
} catch (const Error&) {
  return {};
}

void ConnectionPool::dial_failed(Peer& peer, Link::Fault fault, const std::string& why) {
  if (fresh(peer.link)) return;
  if (fault == Link::Fault::nonsense) return rebuff(peer, why);
  peer.hangups = fault == Link::Fault::hung_up ? peer.hangups + 1 : 0;
  if (peer.hangups > kHangupsOfTheDying) {
    return rebuff(peer, "it hangs up without a greeting, as when only one of the two uses TLS");
  }
  peer.gone = fault == Link::Fault::nobody_listens;
  peer.next_dial = clock_.now() + kTick / 2;  // At the next tick, however many packets are sent meanwhile.
  report(peer, peer.gone ? "nothing listens there" : why);
  if (!peer.gone || clock_.now() < peer.next_hangup) return;
  peer.next_hangup = clock_.now() + kAskAgainAfter;
  events_.hangup(peer.id);
}

void ConnectionPool::rebuff(Peer& peer, const std::string& why) {
  report(peer, why);
  peer.gone = true;
  peer.next_dial = clock_.now() + kAskAgainAfter;
  stop_dialling(peer);
}

void ConnectionPool::report(Peer& peer, const std::string& trouble) {
  if (std::exchange(peer.trouble, trouble) != trouble)
    spdlog::info("cannot reach {}: {}", addresses_[peer.id], trouble);
}

}  // namespace driftwell
