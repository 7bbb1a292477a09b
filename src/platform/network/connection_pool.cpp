#include "platform/network/connection_pool.h"

#include <spdlog/spdlog.h>

#include "platform/network/wire_version.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// A link is doubted once urgent packets have brought nothing for this long, and is stale after as long again.
constexpr Duration kBeat = 1s;
// Unasked, a link beats only this often. A packet can cost as much as 50 kB (journal/trials/packets-of-a-step.md).
constexpr Duration kQuiet = 10s;
constexpr Duration kStale = 2s;  // Beyond that, before another link is dialled,
constexpr Duration kDead = 20s;  // and of any silence, before this one is closed.
constexpr Duration kIdle = 40s;  // With nothing but beats. Peers change with the plan, and hosts limit connections.
// A link that breaks this soon after a packet is dialled again. One that the other side closes as idle must not be.
constexpr Duration kRecent = 30s;
static_assert(kRecent + kQuiet <= kIdle);
constexpr Duration kWantedFor = 2s;  // After a packet or a broken link, a peer is dialled for this long.

constexpr Duration kLookForRoomEvery = 4ms;

constexpr Duration kKeepForUnreachable = 10s;
constexpr Duration kKeepForGone = 500ms;  // A refusal may be older than the peer's restart.

}  // namespace

ConnectionPool::ConnectionPool(const Clock& clock, const Credentials& credentials, const NetworkConfig& config,
                               const std::shared_ptr<boost::asio::io_context>& context, Events events,
                               Counters& counters)
    : clock_(clock),
      credentials_(credentials),
      config_(config),
      events_(std::move(events)),
      counters_(counters),
      resolver_(clock, context),
      acceptor_(*context),
      room_timer_(*context),
      stripe_dials_(config.max_stripes, stripes::kDialsOfAServerPerSecond),
      last_tick_(clock.now()) {
  greeting_.set_name(credentials.identity().name);
  greeting_.set_lab(credentials.identity().lab);
  greeting_.set_address(config.advertised);
  greeting_.set_pool(credentials.pool());
  greeting_.set_wire_version(kWireVersion);
  listen();
}

ConnectionPool::~ConnectionPool() {
  for (const auto& entry : links_) entry.second->close();
}

void ConnectionPool::set_address(ServerId server, const std::string& address) {
  if (std::exchange(addresses_[server], address) != address && peers_.contains(server)) stop_dialling(peer_of(server));
}

void ConnectionPool::enqueue(ServerId to, Lane lane, Packet packet) {
  Peer& peer = peer_of(to);
  peer.wanted_until = clock_.now() + kWantedFor;
  if (!peer.outbox.push(lane, std::move(packet), clock_.now())) {
    ++counters_.packets_dropped;
    note_loss(peer);
  }
  unflushed_.insert(to);
  // Whoever is kept waiting by a peer probes it on this lane.
  if (lane != Lane::control || !peer.link) return;
  Link& link = *peer.link;
  if (link.first_urgent_packet <= link.last_read()) link.first_urgent_packet = clock_.now();
  if (clock_.now() - link.first_urgent_packet >= kBeat) doubt(link);
}

void ConnectionPool::doubt(Link& link) {
  if (link.doubted > link.last_read()) return;
  link.doubted = clock_.now();
  link.owes_question = true;
}

void ConnectionPool::note_loss(Peer& peer) { peer.may_have_lost_until = clock_.now() + kLossDoubtedFor; }

void ConnectionPool::flush() {
  call_own_address();  // Before the first call to a member, so that a namesake most often exits before it has joined.
  for (const ServerId id : std::exchange(unflushed_, {})) {
    Peer& peer = peer_of(id);
    if (!peer.link && !peer.patient) tend(peer);
    pump(peer);
  }
}

void ConnectionPool::tick() {
  const Instant now = clock_.now();
  const Duration elapsed = now - std::exchange(last_tick_, now);
  if (elapsed > kBeat) awake_since_ = now;
  const auto rate = static_cast<double>(config_.bytes_per_second);
  allowance_bytes_ = std::min(allowance_bytes_ + rate * seconds(elapsed), rate * seconds(2 * kTick));

  for (auto next = links_.begin(); next != links_.end();) tend(*(next++)->second);
  limit_unfinished_packets();
  tend_stripes();
  if (now >= next_review_) {
    next_review_ = now + kBeat;
    for (auto next = links_.begin(); next != links_.end();) review(*(next++)->second);
  }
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
  watch_queues();
  publish_state_of_links();
  if (!accepting_) accept_next();
  call_own_address();
}

void ConnectionPool::watch_queues() {
  constexpr Duration kInUseFor = 3 * kTick;
  constexpr Duration kLossRemembered = 2s;  // A step's bursts overflow the queue, and TCP then pauses.
  constexpr uint64_t kBulkBytesInATick = 16 << 10;
  const uint64_t sent = counters_.bytes_sent;
  if (sent - std::exchange(bytes_sent_by_last_tick_, sent) > kBulkBytesInATick) {
    sending_bulk_until_ = clock_.now() + kInUseFor;
  }
  // TCP may put off the acknowledgement of a lone packet for 40 ms. Busy links that were sound took at most 20.
  const Duration long_queue = clock_.now() < sending_bulk_until_ ? 25ms : 50ms;
  std::vector<LinkQueue> queues;
  for (const auto& [id, peer] : peers_) {
    if (!peer.link) continue;
    Link& link = *peer.link;
    const TcpDelivery& delivery = link.bundle->striper().delivery();
    queues.push_back({.lab = link.identity->lab, .is_full = delivery.queueing_delay() > long_queue});
    if (clock_.now() - link.last_packet > kInUseFor) continue;
    const bool is_timed =
        delivery.is_known() &&
        clock_.now() - std::max(link.bundle->striper().last_acknowledgement(), link.last_read()) <= kInUseFor;
    if (std::exchange(link.retransmissions, delivery.retransmissions) != delivery.retransmissions) {
      link.lossy_until = clock_.now() + kLossRemembered;
    }
    const bool drops_packets = clock_.now() < link.lossy_until;
    queues.back().is_in_use = is_timed || drops_packets;
    queues.back().is_full |= drops_packets;
  }
  counters_.is_held_back = std::exchange(has_held_back_, false);  // The kernel sees nothing of that queue.
  counters_.is_congested = counters_.is_held_back || is_own_end_congested(queues, greeting_.lab());
}

void ConnectionPool::publish_state_of_links() {
  static_assert(2 * kTick <= kLossNoticedWithin);
  const Instant now = clock_.now();
  std::map<ServerId, Duration> stalls;
  std::vector<ServerId> delivered;
  for (const auto& [id, peer] : peers_) {
    if (!peer.link) continue;
    Link& link = *peer.link;
    const Striper& striper = link.bundle->striper();
    const uint64_t due = std::exchange(link.written_by_last_tick, striper.window().written());
    const bool keeps_up = striper.delivery().is_known() && striper.window().acknowledged() >= due &&
                          !peer.outbox.has_older_than(now - kTick);
    if (keeps_up && fresh(&link) && now >= peer.may_have_lost_until) delivered.push_back(id);
    const Duration stall = striper.delivery().expected_stall();
    if (stall > Duration{} && now - link.last_packet <= 2 * kStale) stalls[id] = stall;
  }
  const std::lock_guard lock(counters_.mutex);
  counters_.expected_stalls.swap(stalls);
  counters_.delivered.swap(delivered);
}

ConnectionPool::Peer& ConnectionPool::peer_of(ServerId id) {
  Peer& peer = peers_[id];
  peer.id = id;
  return peer;
}

bool ConnectionPool::fresh(const Link* link) const {
  if (!link) return false;
  const auto since = [&](Instant time) { return clock_.now() - std::max(time, awake_since_); };
  const bool lacks_answer = link->doubted > link->last_read() && since(link->doubted) >= kBeat;
  return !lacks_answer && since(link->last_read()) < kQuiet + kStale;
}

void ConnectionPool::pump(Peer& peer) {
  if (peer.link) pump(*peer.link);
}

void ConnectionPool::pump(Link& link) {
  Peer& peer = peer_of(link.peer);
  Outbox& outbox = peer.link == &link && fresh(&link) ? peer.outbox : no_packets_;
  const bool had_packets = !outbox.empty();
  if (!had_packets && !link.bundle->has_work()) return;

  const bool is_limited = config_.bytes_per_second > 0;
  const bool held_back = is_limited && allowance_bytes_ <= 0;
  const bool was_writable = link.writable();
  const bool asks = was_writable && !outbox.empty(Lane::control) && std::exchange(link.owes_question, false);
  const size_t most_bytes = held_back ? 0 : is_limited ? kFrameBytes : SIZE_MAX;
  const size_t bytes = link.bundle->send(asks ? beat_frame(true) : Frame{}, outbox, most_bytes);
  counters_.bytes_sent += bytes;
  if (is_limited) allowance_bytes_ -= static_cast<double>(bytes);
  if (had_packets && bytes > 0) link.last_packet = clock_.now();
  has_held_back_ |= held_back && !outbox.empty(Lane::store);

  const bool lacks_room = had_packets && bytes == 0 && !held_back && (was_writable || link.bundle->stripes() > 0);
  if (lacks_room || link.bundle->striper().is_watchful()) await_room(link);
}

// The kernel gives no signal when bytes are acknowledged.
void ConnectionPool::await_room(Link& link) {
  const bool is_first = awaiting_room_.empty();
  awaiting_room_.insert(&link);
  if (!is_first) return;
  room_timer_.expires_after(kLookForRoomEvery);
  room_timer_.async_wait([this](const boost::system::error_code& cancelled) {
    if (cancelled) return;
    for (Link* waiting : std::exchange(awaiting_room_, {})) pump(*waiting);
  });
}

void ConnectionPool::tend(Link& link) {
  const Instant now = clock_.now();
  if (now - std::max(link.last_read(), awake_since_) > kDead) return retire(link);
  if (!link.identity) return;
  if (now - link.last_packet > kIdle) return retire(link);
  if (link.bundle->striper().window().outstanding() > 0) link.bundle->striper().look(now);
  link.bundle->tend(awake_since_);
  if (link.bundle->has_work()) pump(link);
  // A question can be slow to come behind a long packet, which a new link would have to carry again.
  if (link.bundle->unfinished_bytes() == 0) link.between_packets = now;
  const bool is_due = link.owes_question || link.owes_beat || now - link.last_write() >= kQuiet ||
                      now - std::max(link.last_write(), link.between_packets) >= kBeat;
  if (!is_due || !link.writable()) return;
  counters_.bytes_sent += link.write(beat_frame(std::exchange(link.owes_question, false)));
}

void ConnectionPool::review(Link& link) {
  if (!link.identity || !config_.judge) return;
  if (const std::string why = config_.judge(*link.identity); !why.empty()) {
    spdlog::warn("cut off {}: {}", link.identity->name, why);
    retire(link);
  }
}

// A lab can open any number of links, so the limit is on all of them together. Its smallest packets go on.
void ConnectionPool::limit_unfinished_packets() {
  std::multimap<size_t, Link*> by_size;
  for (const auto& [link, owned] : links_) {
    if (link->identity && link->bundle->unfinished_bytes() > 0) by_size.emplace(link->bundle->unfinished_bytes(), link);
  }
  std::map<std::string, size_t> bytes_of_lab;
  for (const auto& [bytes, link] : by_size) {
    if ((bytes_of_lab[link->identity->lab] += bytes) <= config_.max_unfinished_bytes) continue;
    spdlog::warn("cut off {}: the unfinished packets of the lab {} take more than {} bytes", link->identity->name,
                 link->identity->lab, config_.max_unfinished_bytes);
    retire(*link);
  }
}

void ConnectionPool::tend(Peer& peer) {
  const Instant now = clock_.now();
  if (fresh(peer.link)) return stop_dialling(peer);
  counters_.packets_dropped += peer.outbox.drop_older_than(now - (peer.gone ? kKeepForGone : kKeepForUnreachable));
  const bool wanted = now < peer.wanted_until || !peer.outbox.empty();
  if (!wanted) return stop_dialling(peer);
  if (now >= peer.next_dial && addresses_.contains(peer.id)) keep_dialling(peer);
}

void ConnectionPool::on_bytes(Link& link, ByteView bytes) { link.bundle->take(bytes); }

void ConnectionPool::on_packet(Link& link, Lane lane, Packet packet) {
  link.last_packet = clock_.now();
  events_.packet(link.peer, lane, std::move(packet));
}

void ConnectionPool::on_writable(Link& link) {
  if (link.identity) pump(link);
}

void ConnectionPool::on_broken(Link& link, Link::Fault fault, const std::string& why) {
  const ServerId id = link.peer;
  const bool was_open = link.identity.has_value();
  if (was_open && fault == Link::Fault::nonsense) spdlog::warn("cut off {}: {}", link.identity->name, why);
  const bool was_used = clock_.now() - link.last_packet < kRecent;
  retire(link);
  if (id == 0) return;
  Peer& peer = peer_of(id);
  if (!was_open) return dial_failed(peer, fault, why);
  spdlog::debug("the link to {:08x} broke: {}", id, why);
  // Dialling at once tells whether its process is gone, or only the connection.
  if (was_used) peer.wanted_until = clock_.now() + kWantedFor;
  tend(peer);
}

void ConnectionPool::retire(Link& link) {
  link.close();
  awaiting_room_.erase(&link);
  if (own_address_call_ == &link) own_address_call_ = nullptr;
  const auto keep_alive = links_.extract(&link);
  if (link.peer == 0) return;
  Peer& peer = peer_of(link.peer);
  peer.forget_attempt(link);
  if (link.identity) note_loss(peer);
  if (peer.link != &link) return;
  peer.link = nullptr;
  peer.outbox.rewind();
  for (const auto& [other, owned] : links_) {
    if (other->peer == peer.id && other->identity && fresh(other)) peer.link = other;
  }
}

}  // namespace driftwell
