#include "forwarder/network.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/errors.h"

namespace driftwell::forwarder {

Network::Network(const std::vector<HostSettings>& hosts, uint64_t seed) : hosts_(hosts.size()) {
  std::mt19937_64 seeds(seed);
  for (size_t from = 0; from < hosts.size(); ++from) {
    Host& host = hosts_[from];
    host.settings = hosts[from];
    host.random.seed(seeds());
    DW_CHECK(host.settings.routes.size() == hosts.size());
    for (size_t to = 0; to < hosts.size(); ++to) {
      const RouteSettings& route = host.settings.routes[to];
      host.routes[hosts[to].address] = {&hosts_[to], {route, draw_until_loss(host, route.loss)}};
    }
  }
}

int64_t Network::draw_until_loss(Host& host, double loss) {
  DW_CHECK(loss >= 0 && loss < 1);
  return loss > 0 ? std::geometric_distribution<int64_t>(loss)(host.random) : std::numeric_limits<int64_t>::max();
}

// Keeps the segments for which the queue has room, and moves `due` to when the last has left. False if none is kept.
bool Network::pass_link(Host& host, Moment& link_free, Transit& transit) const {
  if (host.settings.bits_per_s == 0 || is_lifted_) return true;
  const Moment start = std::max(transit.due, link_free);
  const auto end_of = [&](int count) {
    return start +
           Span(std::llround(8e9 * static_cast<double>(transit.packet.wire_bytes(count)) / host.settings.bits_per_s));
  };
  const int offered = transit.packet.segments();
  int kept = offered;
  while (kept > 0 && end_of(kept) > transit.due + host.settings.queue) --kept;
  if (kept < offered) host.counts.dropped += offered - kept;
  if (kept == 0) return false;

  transit.due = link_free = end_of(kept);
  if (kept < offered) transit.packet = transit.packet.part(0, kept);
  return true;
}

void Network::travel(Host& receiver, Transit transit) {
  const std::lock_guard lock(receiver.mutex);
  receiver.arriving.emplace(transit.due, std::move(transit));
}

void Network::send(size_t host, Packet packet, Moment now, Span unseen) {
  Host& sender = hosts_[host];
  const auto found = sender.routes.find(packet.destination());
  if (found == sender.routes.end()) return;
  auto& [receiver, route] = found->second;
  sender.counts.sent += packet.segments();
  sender.counts.sent_bytes += packet.wire_bytes(packet.segments());

  Transit transit{std::move(packet), now, unseen};
  if (is_lifted_) return travel(*receiver, std::move(transit));
  if (!pass_link(sender, sender.uplink_free, transit)) return;
  transit.due += route.settings.delay;

  const int segments = transit.packet.segments();
  int first = 0;  // The segments before it have been sent on, or lost.
  while (route.until_loss < segments - first) {
    const int passing = static_cast<int>(route.until_loss);
    if (passing > 0) travel(*receiver, {transit.packet.part(first, passing), transit.due, unseen});
    first += passing + 1;
    ++sender.counts.lost;
    route.until_loss = draw_until_loss(sender, route.settings.loss);
  }
  if (first == segments) return;
  route.until_loss -= segments - first;
  if (first > 0) transit.packet = transit.packet.part(first, segments - first);
  travel(*receiver, std::move(transit));
}

std::optional<Transit> Network::receive(size_t host, Moment now) {
  Host& receiver = hosts_[host];
  const auto has_due = [&] { return !receiver.in_downlink.empty() && receiver.in_downlink.front().due <= now; };
  if (!has_due()) {
    const std::lock_guard lock(receiver.mutex);
    while (!receiver.arriving.empty() && receiver.arriving.begin()->first <= now) {
      Transit transit = std::move(receiver.arriving.extract(receiver.arriving.begin()).mapped());
      if (pass_link(receiver, receiver.downlink_free, transit)) receiver.in_downlink.push_back(std::move(transit));
    }
  }
  if (!has_due()) return std::nullopt;
  Transit transit = std::move(receiver.in_downlink.front());
  receiver.in_downlink.pop_front();
  return transit;
}

}  // namespace driftwell::forwarder
