#include "query/pool/peers.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <random>
#include <thread>

namespace driftwell {
namespace {

constexpr size_t kMaxServed = 256;
constexpr std::chrono::seconds kSuspicionLasts(10);
// Probes are expensive, so most calls should be over before the first, and a server that has answered one is left in
// peace.
constexpr std::chrono::milliseconds kFirstProbe(150), kProbeAgain(100), kProbeAfterAnswer(400);
// Links close after 40 s without a packet, and a network may forget a pair of hosts after 30 s.
constexpr std::chrono::seconds kRecentFor(40), kWarmFor(20), kGreetAgain(2);
constexpr size_t kHeadBytes = 1 + sizeof(uint64_t);

bool is_since(const std::map<ServerId, Instant>& times, ServerId server, Instant since) {
  const auto found = times.find(server);
  return found != times.end() && found->second > since;
}

}  // namespace

Peers::Peers(Network& network, const ViewWatch& watch, Budget& budget, Handler handler)
    : network_(network),
      watch_(watch),
      budget_(budget),
      handler_(std::move(handler)),
      next_id_(uint64_t{std::random_device()()} << 32) {  // So that no reply to an earlier process can match.
  network_.on_packet(Lane::query, [this](ServerId from, const Packet& packet) { receive(from, packet); });
}

bool Peers::is_suspect(ServerId server) const {
  const std::lock_guard lock(mutex_);
  return is_since(suspected_at_, server, watch_.now() - kSuspicionLasts);
}

void Peers::suspect(ServerId server) {
  const std::lock_guard lock(mutex_);
  suspected_at_[server] = watch_.now();
}

bool Peers::warm_up(ServerId server) {
  const std::lock_guard lock(mutex_);
  if (is_since(heard_at_, server, watch_.now() - kWarmFor)) return true;
  if (!is_since(sent_at_, server, watch_.now() - kGreetAgain)) send(server, Kind::probe, 0);
  return false;
}

bool Peers::make_room_for(ServerId server, size_t most) {
  const std::lock_guard lock(mutex_);
  const Instant now = watch_.now();
  std::erase_if(sent_at_, [&](const auto& sent) { return sent.second + kRecentFor < now; });
  if (sent_at_.size() < most) sent_at_.try_emplace(server, now);
  return sent_at_.contains(server);
}

void Peers::drain() {
  std::unique_lock lock(mutex_);
  draining_ = true;
  served_.wait(lock, [&] { return serving_.empty(); });
}

void Peers::send(ServerId to, Kind kind, uint64_t id, SharedBytes body) {
  ByteWriter head;
  head.put(kind);
  head.put(id);
  budget_.charge_packet(body ? body->size() : 0);
  sent_at_[to] = watch_.now();
  network_.send(to, Lane::query, {head.take(), std::move(body)});
}

void Peers::receive(ServerId from, const Packet& packet) {
  if (packet.head.size() != kHeadBytes) return;
  ByteReader head(packet.head);
  const auto kind = head.get<Kind>();
  const auto id = head.get<uint64_t>();
  const SharedBytes body = packet.body ? packet.body : share({});
  budget_.charge_packet(body->size());

  const std::lock_guard lock(mutex_);
  heard_at_[from] = watch_.now();
  if (kind == Kind::request) return serve(from, id, body);
  if (kind == Kind::probe) return send(from, serving_.contains({from, id}) ? Kind::working : Kind::unknown, id);

  // Only an answer shows that the link works both ways.
  suspected_at_.erase(from);
  for (auto& [other_id, other] : calls_) {
    if (other.server == from) other.unanswered_probes = 0;
  }
  const auto found = calls_.find(id);
  if (found == calls_.end() || found->second.server != from || found->second.over) return;
  Call& call = found->second;
  if (kind == Kind::unknown) send(from, Kind::request, id, call.request);  // The request or the reply was lost.
  if (kind == Kind::working) call.next_probe = watch_.now() + kProbeAfterAnswer;
  if (kind == Kind::reply) call.reply = body;
  call.over = kind == Kind::reply || kind == Kind::refusal;
  if (call.over) call.wake->notify_one();
}

void Peers::serve(ServerId from, uint64_t id, SharedBytes request) {
  if (serving_.contains({from, id})) return;
  if (draining_ || serving_.size() >= kMaxServed) return send(from, Kind::refusal, id);
  const auto work = [this, from, id, request = std::move(request)] {
    pthread_setname_np(pthread_self(), "query");
    SharedBytes reply;
    try {
      reply = share(handler_(*request));
    } catch (const std::exception& error) {
      spdlog::debug("refused a peer's query: {}", error.what());
    }
    const std::lock_guard lock(mutex_);
    send(from, reply ? Kind::reply : Kind::refusal, id, reply);
    serving_.erase({from, id});
    served_.notify_all();
  };
  try {
    std::thread(work).detach();
    serving_.insert({from, id});
  } catch (const std::system_error&) {
    send(from, Kind::refusal, id);
  }
}

Peers::Calls::Calls(Peers& peers, unsigned timeout, Instant deadline)
    : peers_(peers), timeout_(timeout), deadline_(deadline) {}

Peers::Calls::~Calls() {
  const std::lock_guard lock(peers_.mutex_);
  for (const uint64_t id : ids_) peers_.calls_.erase(id);
}

uint64_t Peers::Calls::start(ServerId server, Bytes request) {
  const std::lock_guard lock(peers_.mutex_);
  const uint64_t id = peers_.next_id_++;
  const Call& call = peers_.calls_[id] = {server, share(std::move(request)), &wake_, peers_.watch_.now() + kFirstProbe};
  ids_.insert(id);
  peers_.send(server, Kind::request, id, call.request);
  return id;
}

std::optional<Peers::Calls::Outcome> Peers::Calls::take_finished() {
  const Instant now = peers_.watch_.now();
  for (const uint64_t id : ids_) {
    const Call& call = peers_.calls_.at(id);
    const bool silent = !call.over && call.unanswered_probes > timeout_;
    if (!call.over && !silent && now < deadline_) continue;
    if (silent) peers_.suspected_at_[call.server] = now;
    Outcome outcome{id, call.reply, silent};
    peers_.calls_.erase(id);
    ids_.erase(id);
    return outcome;
  }
  return std::nullopt;
}

// Returns when the next is due.
Instant Peers::Calls::send_probes() {
  const Instant now = peers_.watch_.now();
  Instant due = deadline_;
  for (const uint64_t id : ids_) {
    Call& call = peers_.calls_.at(id);
    if (now >= call.next_probe) {
      call.next_probe = now + kProbeAgain;
      if (++call.unanswered_probes > timeout_) return now;
      peers_.send(call.server, Kind::probe, id);
    }
    due = std::min(due, call.next_probe);
  }
  return due;
}

std::optional<Peers::Calls::Outcome> Peers::Calls::next() {
  std::unique_lock lock(peers_.mutex_);
  while (!ids_.empty()) {
    if (auto outcome = take_finished()) return outcome;
    peers_.watch_.throw_if_stopped();
    wake_.wait_for(lock, send_probes() - peers_.watch_.now());
  }
  return std::nullopt;
}

}  // namespace driftwell
