#include "platform/switchboard.h"

#include <spdlog/spdlog.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBeat = 1s;
constexpr Duration kStale = 2s;   // Of silence, before another link is dialled,
constexpr Duration kDead = 15s;   // and before this one is closed.
constexpr Duration kIdle = 5min;  // With nothing but beats.
constexpr Duration kRecent = 1min;
constexpr Duration kWantedFor = 2s;  // After a packet or a broken link, a peer is dialled for this long.

constexpr auto kPatientConnect = 10s;
constexpr auto kHastyConnect = 600ms;       // The handshakes take three round trips.
constexpr Duration kNewChannelEvery = 20s;  // gRPC backs off for minutes when a name does not resolve.

constexpr Duration kKeepForUnreachable = 10s;
constexpr Duration kKeepForGone = 500ms;  // A refusal may be older than the peer's restart.

bool mentions(const std::string& text, const char* words) { return text.find(words) != std::string::npos; }

}  // namespace

Switchboard::Switchboard(const Clock& clock, const Credentials& credentials, const NetworkConfig& config,
                         Listener& listener, Events events, Counters& counters)
    : clock_(clock),
      credentials_(credentials),
      config_(config),
      listener_(listener),
      events_(std::move(events)),
      counters_(counters),
      last_tick_(clock.now()) {
  greeting_.set_name(credentials.identity().name);
  greeting_.set_lab(credentials.identity().lab);
  greeting_.set_address(config.advertised);
  greeting_.set_pool(credentials.pool());
  accept_next();
}

Switchboard::~Switchboard() {
  for (const auto& entry : links_) entry.second->close();
}

void Switchboard::set_address(ServerId server, const std::string& address) {
  if (std::exchange(addresses_[server], address) != address && peers_.contains(server)) stop_dialling(peer_of(server));
}

void Switchboard::enqueue(ServerId to, Lane lane, Packet packet) {
  Peer& peer = peer_of(to);
  peer.wanted_until = clock_.now() + kWantedFor;
  if (!peer.outbox.push(lane, std::move(packet), clock_.now())) ++counters_.packets_dropped;
  unflushed_.insert(to);
}

void Switchboard::flush() {
  for (const ServerId id : std::exchange(unflushed_, {})) {
    Peer& peer = peer_of(id);
    if (!peer.link && !peer.patient.channel) tend(peer);
    pump(peer);
  }
}

void Switchboard::tick() {
  const Instant now = clock_.now();
  const Duration elapsed = now - std::exchange(last_tick_, now);
  if (elapsed > kBeat) awake_since_ = now;
  const auto rate = static_cast<double>(config_.bytes_per_second);
  allowance_bytes_ = std::min(allowance_bytes_ + rate * seconds(elapsed), rate * seconds(2 * kTick));

  for (auto next = links_.begin(); next != links_.end();) tend(*(next++)->second);
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    Peer& peer = entry->second;
    tend(peer);
    const bool unused = !peer.link && peer.outbox.empty() && now > peer.wanted_until + kIdle;
    entry = unused ? peers_.erase(entry) : std::next(entry);
  }
  // Under a limit on bandwidth, peers take turns.
  auto entry = peers_.upper_bound(first_served_);
  for (size_t left = peers_.size(); left > 0; --left, ++entry) {
    if (entry == peers_.end()) entry = peers_.begin();
    if (allowance_bytes_ > 0) first_served_ = entry->first;
    pump(entry->second);
  }
  counters_.open_links = links_.size();
}

Switchboard::Peer& Switchboard::peer_of(ServerId id) {
  Peer& peer = peers_[id];
  peer.id = id;
  return peer;
}

bool Switchboard::fresh(const Link* link) const {
  return link && clock_.now() - std::max(link->last_read(), awake_since_) < kStale;
}

void Switchboard::pump(Peer& peer) {
  if (!fresh(peer.link) || !peer.link->writable()) return;
  const bool held_back = config_.bytes_per_second > 0 && allowance_bytes_ <= 0;
  const Frame frame = peer.outbox.next_frame(held_back ? Lane::control : Lane::chores);
  if (frame.empty()) return;
  peer.link->last_packet = clock_.now();
  const size_t bytes = peer.link->write(frame);
  counters_.bytes_sent += bytes;
  if (config_.bytes_per_second > 0) allowance_bytes_ -= static_cast<double>(bytes);
}

void Switchboard::tend(Link& link) {
  const Instant now = clock_.now();
  if (now - std::max(link.last_read(), awake_since_) > kDead) return retire(link);
  if (!link.identity) return;
  if (now - link.last_packet > kIdle) return retire(link);
  if (const std::string why = config_.judge ? config_.judge(*link.identity) : ""; !why.empty()) {
    spdlog::warn("cut off {}: {}", link.identity->name, why);
    return retire(link);
  }
  if (now - link.last_write() >= kBeat && link.writable()) counters_.bytes_sent += link.write({});
}

void Switchboard::tend(Peer& peer) {
  const Instant now = clock_.now();
  if (fresh(peer.link)) return stop_dialling(peer);
  counters_.packets_dropped += peer.outbox.drop_older_than(now - (peer.gone ? kKeepForGone : kKeepForUnreachable));
  const bool wanted = now < peer.wanted_until || !peer.outbox.empty();
  if (!wanted || now - peer.dialling_since > kNewChannelEvery) stop_dialling(peer);
  if (!wanted || now < peer.next_dial || !addresses_.contains(peer.id)) return;

  if (!peer.patient.channel) peer.dialling_since = now;
  dial(peer, peer.patient, kPatientConnect);
  if (peer.was_reached && !peer.gone && now - peer.dialling_since > kHastyConnect) {
    dial(peer, peer.hasty, kHastyConnect);
  }
}

void Switchboard::dial(Peer& peer, Dialler& dialler, std::chrono::milliseconds timeout) {
  if (dialler.attempt) return;
  if (!dialler.channel) {
    dialler.channel = make_channel("dns:///" + addresses_[peer.id], config_.tls ? &credentials_ : nullptr, timeout);
  }
  const auto link = std::make_shared<Link>(static_cast<Link::Owner&>(*this), clock_);
  links_[link.get()] = link;
  link->peer = peer.id;
  dialler.attempt = link.get();
  link->dial(dialler.channel, *listener_.queue, greeting_);
}

void Switchboard::stop_dialling(Peer& peer) {
  for (Dialler* dialler : {&peer.patient, &peer.hasty}) {
    // The peer may already be sending on a call that it has answered, so such a call is left to finish.
    if (dialler->attempt && dialler->channel->GetState(false) != GRPC_CHANNEL_READY) retire(*dialler->attempt);
    *dialler = {};
  }
}

void Switchboard::accept_next() {
  const auto link = std::make_shared<Link>(static_cast<Link::Owner&>(*this), clock_);
  link->accept(listener_.service, *listener_.queue, [this, link] {
    links_[link.get()] = link;
    accept_next();
  });
}

Identity Switchboard::identify(const Link& link, const pb::Greeting& greeting) const {
  if (greeting.pool() != credentials_.pool()) throw DataError("it belongs to another pool");
  if (!config_.tls) return {.name = greeting.name(), .lab = greeting.lab()};
  return verify_chain(credentials_.invitation().pool_certificate(), link.peer_chain());
}

void Switchboard::on_greeting(Link& link, const pb::Greeting& greeting) {
  Identity identity;
  try {
    identity = identify(link, greeting);
    check_name(identity.name);
    if (!greeting.address().empty()) Address::parse(greeting.address());
  } catch (const Error& error) {
    return turn_away(link, "a stranger", error.what());
  }
  const ServerId id = server_id(identity.name);
  if (link.dialled() && id != link.peer) return turn_away(link, identity.name, identity.name + " answers there");
  if (identity.name == greeting_.name()) return turn_away(link, identity.name, "another server has that name");
  if (const std::string why = config_.judge ? config_.judge(identity) : ""; !why.empty()) {
    return turn_away(link, identity.name, why);
  }
  if (link.dialled() && !greeting.refusal().empty()) {
    events_.refused(fmt::format("{} refuses this server: {}", identity.name, greeting.refusal()));
    return turn_away(link, identity.name, "it refuses this server: " + greeting.refusal());
  }

  if (!link.dialled()) link.greet(greeting_);
  if (!greeting.address().empty()) addresses_.try_emplace(id, greeting.address());
  link.peer = id;
  link.identity = std::move(identity);
  link.last_packet = clock_.now();
  adopt(peer_of(id), link);
}

void Switchboard::turn_away(Link& link, const std::string& name, const std::string& why) {
  if (link.dialled()) {
    Peer& peer = peer_of(link.peer);
    retire(link);
    return rebuff(peer, why);
  }
  if (clock_.now() >= next_warning_) {
    spdlog::warn("refused {}: {}", name, why);
    next_warning_ = clock_.now() + kDead;
  }
  // The caller hangs up once it has read the reason, or else the link times out.
  pb::Greeting refusal = greeting_;
  refusal.set_refusal(why);
  link.greet(refusal);
}

void Switchboard::adopt(Peer& peer, Link& link) {
  for (Dialler* dialler : {&peer.patient, &peer.hasty}) {
    if (dialler->attempt == &link) *dialler = {};
  }
  peer.was_reached = true;
  peer.gone = false;
  peer.next_hangup = {};
  peer.trouble.clear();
  // A peer that calls again has lost the old link, unless both dialled at once, in which case either will do.
  if (peer.link != &link) peer.outbox.rewind();
  peer.link = &link;
  stop_dialling(peer);
  pump(peer);
}

void Switchboard::on_packet(Link& link, Lane lane, Packet packet) {
  link.last_packet = clock_.now();
  events_.packet(link.peer, lane, std::move(packet));
}

void Switchboard::on_writable(Link& link) {
  if (link.identity) pump(peer_of(link.peer));
}

void Switchboard::on_broken(Link& link, const std::string& why) {
  const ServerId id = link.peer;
  const bool was_open = link.identity.has_value();
  const bool was_used = clock_.now() - link.last_packet < kRecent;
  retire(link);
  if (id == 0) return;
  Peer& peer = peer_of(id);
  if (!was_open) return dial_failed(peer, why);
  spdlog::debug("the link to {:08x} broke: {}", id, why);
  // Dialling at once tells whether its process is gone, or only the connection.
  if (was_used) peer.wanted_until = clock_.now() + kWantedFor;
  tend(peer);
}

// gRPC tells the causes apart only in words.
void Switchboard::dial_failed(Peer& peer, const std::string& why) {
  if (fresh(peer.link)) return;
  peer.gone = mentions(why, "Connection refused");
  if (peer.gone) {
    report(peer, "nothing listens there");
    if (clock_.now() < peer.next_hangup) return;
    peer.next_hangup = clock_.now() + kBeat;
    events_.hangup(peer.id);
  } else if (mentions(why, "Ssl handshake failed")) {
    rebuff(peer, "it belongs to another pool, its certificate has expired, or it does not use TLS");
  } else {
    report(peer, mentions(why, "failed to connect") ? "no answer" : why);
  }
}

void Switchboard::rebuff(Peer& peer, const std::string& why) {
  report(peer, why);
  peer.gone = true;
  peer.next_dial = clock_.now() + kBeat;
  stop_dialling(peer);
}

void Switchboard::report(Peer& peer, const std::string& trouble) {
  if (std::exchange(peer.trouble, trouble) != trouble)
    spdlog::info("cannot reach {}: {}", addresses_[peer.id], trouble);
}

void Switchboard::retire(Link& link) {
  link.close();
  const auto keep_alive = links_.extract(&link);
  if (link.peer == 0) return;
  Peer& peer = peer_of(link.peer);
  for (Dialler* dialler : {&peer.patient, &peer.hasty}) {
    if (dialler->attempt == &link) dialler->attempt = nullptr;
  }
  if (peer.link != &link) return;
  peer.link = nullptr;
  peer.outbox.rewind();
  for (const auto& [other, owned] : links_) {
    if (other->peer == peer.id && other->identity && fresh(other)) peer.link = other;
  }
}

}  // namespace driftwell
