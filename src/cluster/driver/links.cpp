#include "cluster/driver/links.h"

#include <algorithm>

#include "cluster/health/params.h"
#include "store/wire.h"

namespace driftwell {

Links::Links(Context& context, Epoch epoch, Handler handler, Grace grace)
    : context_(context),
      handler_(std::move(handler)),
      grace_(std::move(grace)),
      channel_(context.net.overlay, epoch.value, std::bind_front(&Links::deliver, this)) {
  context_.net.overlay.take_usage();
  known_as_broken_ = context_.net.overlay.broken_links(health::kUnwatchedSilence * context_.suspicion_timeout);
}

void Links::send(std::span<const ServerId> to, Lane lane, const pb::Message& message, SharedBytes payload) {
  if (to.empty()) return;
  Bytes bytes = message.SerializeAsString();
  const net::Channel::Message packed = payload ? net::Channel::Message{std::move(bytes), std::move(payload)}
                                               : net::Channel::Message{{}, share(std::move(bytes))};
  const size_t size = packed.head.size() + packed.body->size();
  for (const ServerId server : to) {
    channel_.send(server, lane, packed);
    traffic_.bytes[message.kind_case()] += size;
    if (!context_.net.overlay.topology().same_lab(context_.self, server)) traffic_.bytes_to_other_labs += size;
    ++traffic_.messages;
  }
}

void Links::deliver(ServerId from, const net::Channel::Message& message) {
  ++traffic_.messages;
  const bool has_payload = !message.head.empty();
  handler_(from, parse<pb::Message>(has_payload ? message.head : *message.body), has_payload ? message.body : nullptr);
}

Links::Traffic Links::take_traffic() {
  net::Overlay::Usage usage = context_.net.overlay.take_usage();
  traffic_.peers = std::move(usage.peers);
  traffic_.forwarded_bytes = usage.forwarded_bytes;
  traffic_.messages += 2 * usage.forwarded_messages;
  return std::exchange(traffic_, {});
}

pb::Delays Links::tick(bool was_paused, bool steps_are_late) {
  if (was_paused) channel_.restart_silences();
  net::Overlay& overlay = context_.net.overlay;
  // The server then reports its own link as slow, and accuses nobody (health/slow_links.h).
  if (overlay.is_held_back()) channel_.restart_delays();
  const Duration timeout = context_.suspicion_timeout;
  const Duration noticeable = times(health::kReportDelayAfter, timeout);
  pb::Delays delays;
  const auto add_silent = [&](ServerId server, bool watched) {
    pb::Delays::Silent& silent = *delays.add_silent();
    silent.set_server(server);
    silent.set_watched(watched);
  };
  for (const ServerId server : gone_) add_silent(server, true);

  std::set<ServerId> slow;
  channel_.set_ack_delay(steps_are_late ? net::kProbeEvery : std::max(net::kMaxAckDelay, timeout));
  for (net::Channel::Wait& wait : channel_.tick()) {
    const int limit = !wait.established ? health::kFirstContactSilence
                      : wait.watched    ? health::kWatchedSilence
                                        : health::kUnwatchedSilence;
    if (wait.silence > noticeable) wait.silence -= grace_(wait.peer, limit * timeout - wait.silence);
    if (wait.silence > limit * timeout) {
      add_silent(wait.peer, limit == health::kWatchedSilence);
    } else if (wait.established && std::max(wait.overdue, wait.watched ? wait.silence : Duration{}) > noticeable) {
      // A delay on a longer route could be anybody's fault, unless the first link is seen to stall.
      const ServerId hop = overlay.next_hop(wait.peer);
      if (hop == wait.peer || overlay.health().is_suspect(hop)) slow.insert(hop);
    }
  }

  // This server forwards packets into its group, and those for a peer that it cannot reach by any way are lost.
  const net::Topology& topology = overlay.topology();
  for (const ServerId peer : overlay.broken_links(health::kUnwatchedSilence * timeout)) {
    const bool same_group = &topology.group_of(peer) == &topology.group_of(context_.self);
    if (!same_group || topology.groups().size() == 1 || std::ranges::count(known_as_broken_, peer) > 0) continue;
    if (context_.now() - overlay.health().last_answer(peer) <= health::kUnwatchedSilence * timeout) continue;
    if (std::ranges::count(overlay.broken_links(health::kUnwatchedSilence * timeout + grace_(peer, {})), peer) > 0)
      add_silent(peer, false);
  }
  // The state of this server's other links helps the leader to see what the delays have in common. One broken link by
  // itself is gone around at no cost, but several in a late step are the start of a cut.
  const bool is_kept_waiting = !slow.empty() || !delays.silent().empty();
  if (is_kept_waiting || steps_are_late) {
    const std::vector<ServerId> broken = overlay.broken_links(noticeable);
    if (is_kept_waiting || broken.size() > 1) slow.insert(broken.begin(), broken.end());
  }
  if (!slow.empty() || !delays.silent().empty()) overlay.test_links_for(noticeable);
  for (const pb::Delays::Silent& silent : delays.silent()) slow.erase(silent.server());
  delays.mutable_slow()->Add(slow.begin(), slow.end());
  return delays;
}

bool Links::hangup(ServerId server) { return channel_.is_watched_and_heard(server) && gone_.insert(server).second; }

}  // namespace driftwell
