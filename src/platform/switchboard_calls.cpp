// How the switchboard comes by its links: dialling, answering, and finding out who is at the other end.
#include <spdlog/spdlog.h>

#include "platform/switchboard.h"

namespace driftwell {
namespace {

constexpr Duration kAskAgainAfter = std::chrono::seconds(1);
constexpr Duration kWarnEvery = std::chrono::seconds(15);

bool mentions(const std::string& text, const char* words) { return text.find(words) != std::string::npos; }

}  // namespace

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
  peer.slow = false;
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
    next_warning_ = clock_.now() + kWarnEvery;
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

// gRPC tells the causes apart only in words.
void Switchboard::dial_failed(Peer& peer, const std::string& why) {
  if (fresh(peer.link)) return;
  peer.gone = mentions(why, "Connection refused");
  if (peer.gone) {
    report(peer, "nothing listens there");
    if (clock_.now() < peer.next_hangup) return;
    peer.next_hangup = clock_.now() + kAskAgainAfter;
    events_.hangup(peer.id);
  } else if (mentions(why, "Ssl handshake failed")) {
    rebuff(peer, "it belongs to another pool, its certificate has expired, or it does not use TLS");
  } else {
    peer.slow = mentions(why, "Handshake read failed") || mentions(why, "before receiving SETTINGS");
    if (peer.slow && !peer.hasty.attempt) peer.hasty = {};
    report(peer, mentions(why, "failed to connect") ? "no answer" : why);
  }
}

void Switchboard::rebuff(Peer& peer, const std::string& why) {
  report(peer, why);
  peer.gone = true;
  peer.next_dial = clock_.now() + kAskAgainAfter;
  stop_dialling(peer);
}

void Switchboard::report(Peer& peer, const std::string& trouble) {
  if (std::exchange(peer.trouble, trouble) != trouble)
    spdlog::info("cannot reach {}: {}", addresses_[peer.id], trouble);
}

}  // namespace driftwell
