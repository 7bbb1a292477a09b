#include "tests/sim/fabric.h"

#include <algorithm>

namespace driftwell::sim {
namespace {

constexpr Duration kSlowBackgroundDelay = 1500ms;

uint64_t link(ServerId from, ServerId to) { return uint64_t{from} << 32 | to; }

}  // namespace

Fabric::Port::Port(Fabric& fabric, ServerId self, Runtime& runtime) : fabric_(fabric), self_(self), runtime_(runtime) {
  fabric_.sites_.at(self_).port = this;
}

Fabric::Port::~Port() { fabric_.sites_.at(self_).port = nullptr; }

void Fabric::Port::set_address(ServerId server, const std::string& address) {
  const auto site = fabric_.sites_.find(server);
  if (site != fabric_.sites_.end() && site->second.address == address) known_[server];
}

void Fabric::Port::on_packet(Lane lane, std::function<void(ServerId, Packet)> handler) {
  handlers_[static_cast<size_t>(lane)] = std::move(handler);
}

void Fabric::Port::send(ServerId to, Lane lane, Packet packet) {
  Timeline& timeline = fabric_.timeline_;
  const Weather& weather = fabric_.weather;
  const size_t size = packet.head.size() + (packet.body ? packet.body->size() : 0);
  bytes_sent_ += size;
  timeline.remember(size + to);
  const auto known = known_.find(to);
  if (known == known_.end()) return timeline.count("network", "(sim) packet for an unknown address");
  Peer& peer = known->second;
  const bool passes = fabric_.passes(self_, to);
  const bool arrives = passes && fabric_.sites_.at(to).port;
  Instant departure = fabric_.contacts ? fabric_.contacts->send(self_, to, arrives) : timeline.now();
  if (fabric_.handling_time) departure += fabric_.handling_time(self_, lane, packet);
  if (lane == Lane::background && departure < fabric_.background_is_slow_until) departure += kSlowBackgroundDelay;
  if (!passes || timeline.chance.happens(weather.lost)) return note_loss(to);

  const auto deliver_after = [&](Duration delay, Packet sent) {
    timeline.after(delay, [&fabric = fabric_, from = self_, to, lane, sent = std::move(sent)]() mutable {
      fabric.arrive(from, to, lane, std::move(sent));
    });
  };
  if (timeline.chance.happens(weather.repeated)) deliver_after(timeline.chance.skewed(1ms, 5s), packet);
  if (timeline.chance.happens(weather.late)) {
    note_loss(to);
    return deliver_after(timeline.chance.skewed(1ms, 3s), std::move(packet));
  }
  Instant& arrival = peer.last_arrival[static_cast<size_t>(lane)];
  arrival = std::max(
      arrival, std::max(departure, fabric_.departure_despite_losses(self_, to, size)) + fabric_.latency(self_, to));
  if (arrival - timeline.now() > kLossNoticedWithin / 2) peer.in_doubt_until = std::max(peer.in_doubt_until, arrival);
  deliver_after(arrival - timeline.now(), std::move(packet));
}

void Fabric::Port::note_loss(ServerId peer) {
  const auto known = known_.find(peer);
  if (known == known_.end()) return;
  known->second.in_doubt_until = std::max(known->second.in_doubt_until, fabric_.timeline_.now() + kLossDoubtedFor);
}

// Its acknowledgements need the way back.
bool Fabric::Port::has_delivered(ServerId peer) const {
  const auto known = known_.find(peer);
  return known != known_.end() && fabric_.timeline_.now() >= known->second.in_doubt_until &&
         fabric_.passes(peer, self_);
}

void Fabric::arrive(ServerId from, ServerId to, Lane lane, Packet packet) {
  const Site& site = sites_.at(to);
  if (const bool is_cut = !passes(from, to); is_cut || !site.port) {
    if (Port* sender = sites_.at(from).port) sender->note_loss(to);
    return !is_cut && site.refusing ? hint_hangup(to, from) : void();
  }
  site.port->known_[from];  // As real links do, which open with the caller's address.
  if (tap) tap(from, to, lane, packet);
  const Duration handling = handling_time ? handling_time(to, lane, packet) : Duration{};
  site.port->runtime_.after(handling, [port = site.port, from, lane, packet = std::move(packet)]() mutable {
    if (const auto& handler = port->handlers_[static_cast<size_t>(lane)]) handler(from, std::move(packet));
  });
}

void Fabric::hint_hangup(ServerId gone, ServerId to) {
  Port* port = sites_.at(to).port;
  if (!port || !port->on_hangup_ || !port->known_.contains(gone) || !passes(gone, to)) return;
  port->runtime_.after(latency(gone, to), [port, gone] { port->on_hangup_(gone); });
}

void Fabric::set_refusing(ServerId server, bool refusing) {
  sites_.at(server).refusing = refusing;
  if (!refusing) return;
  for (const auto& site : sites_) hint_hangup(server, site.first);
}

void Fabric::count_links(const Cut& cut, int change) {
  for (const ServerId from : cut.from) {
    for (const ServerId to : cut.to) {
      if ((cuts_by_link_[link(from, to)] += change) == 0) cuts_by_link_.erase(link(from, to));
    }
  }
}

uint64_t Fabric::cut(Cut cut) {
  count_links(cut, 1);
  cuts_[next_handle_] = std::move(cut);
  return next_handle_++;
}

void Fabric::mend(uint64_t handle) {
  if (const auto cut = cuts_.extract(handle)) count_links(cut.mapped(), -1);
}

void Fabric::mend_all() {
  cuts_.clear();
  cuts_by_link_.clear();
  lossy_links_.clear();
  lags_.clear();
}

void Fabric::set_loss(const std::set<ServerId>& side, const std::set<ServerId>& other_side, double share) {
  for (const ServerId one : side) {
    for (const ServerId other : other_side) {
      for (const uint64_t key : {link(one, other), link(other, one)}) {
        share > 0 ? void(lossy_links_[key].share = share) : void(lossy_links_.erase(key));
      }
    }
  }
  // A connection that is still stalled is replaced, so new packets do not wait behind it.
  for (const auto& [server, site] : sites_) {
    if (!site.port || share != 0) continue;
    for (auto& [id, peer] : site.port->known_) peer.last_arrival = {};
  }
}

// As in Linux, the first retransmission comes after 200 ms and a round trip, and each further one takes twice as long.
// Segments in the middle of a large packet are repaired within a round trip, unless the repair is lost too.
Instant Fabric::departure_despite_losses(ServerId from, ServerId to, size_t bytes) {
  constexpr size_t kSegmentBytes = 1448;
  constexpr Duration kLongestTimeout = 3200ms;  // By then the transport has dialled again.
  const Instant now = timeline_.now();
  const auto found = lossy_links_.find(link(from, to));
  if (found == lossy_links_.end()) return now;
  LossyLink& lossy = found->second;
  const auto retransmissions = [&] {
    Duration stall{};
    for (Duration timeout = 200ms + 2 * between_labs_; timeline_.chance.happens(lossy.share); timeout *= 2) {
      timeout = std::min(timeout, kLongestTimeout);
      stall += timeout;
    }
    return stall;
  };
  if (now >= lossy.stalled_until) {
    lossy.stalled_until = std::max(now, lossy.batch_leaves);
    lossy.batch_leaves = lossy.stalled_until + retransmissions();
  }
  for (size_t segment = 1; segment * kSegmentBytes < bytes; ++segment) {
    if (timeline_.chance.happens(lossy.share)) lossy.batch_leaves += 2 * between_labs_ + retransmissions();
  }
  return lossy.batch_leaves;
}

bool Fabric::passes(ServerId from, ServerId to) const { return !cuts_by_link_.contains(link(from, to)); }

Duration Fabric::latency(ServerId from, ServerId to) {
  const std::string &one = sites_.at(from).lab, &other = sites_.at(to).lab;
  const auto lag_of = [&](const std::string& lab) { return lags_.contains(lab) ? lags_.at(lab) : Duration{}; };
  return timeline_.chance.skewed(50us, 3ms) + (one == other ? Duration{} : between_labs_ + lag_of(one) + lag_of(other));
}

}  // namespace driftwell::sim
