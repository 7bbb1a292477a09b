#include "cluster/health/patience.h"

#include <algorithm>

#include "cluster/catalog/runs.h"
#include "cluster/health/grace.h"

namespace driftwell {

Duration Patience::grace_for(ServerId peer, Duration time_left, const SharedLayout& layout) {
  const pb::ClusterConfig& config = *metadata_.config();
  const Duration timeout = context_.suspicion_timeout;
  if (is_forming(config)) return health::kGraceWhileForming * timeout;
  if (!layout) return {};
  Duration usual{};
  if (!layout->is_worker || !std::ranges::binary_search(layout->workers, peer))
    usual = grace_without_slices(step_pace_.usual().value_or(Duration{}), timeout);

  const uint64_t commits = metadata_.history().end().value;
  if (commits >= health::kStepsOfAStart || layout->workers.empty()) return usual;
  const uint64_t particles =
      context_.options.particle_weight * particles_of(config, metadata_.histories(), active_run(config));
  const Duration longest = grace_at_the_start(particles / layout->workers.size(), commits, timeout);
  if (longest <= usual) return usual;
  // Before the first commit there is no gap to keep short, and a new epoch would generate all particles again.
  const bool is_time_to_ask = commits > 0 && !is_busy() && time_left <= times(health::kInquiryBeginsBefore, timeout);
  return is_time_to_ask && ask_whether_silent(peer, *layout->plan) ? usual : longest;
}

bool Patience::ask_whether_silent(ServerId peer, const Plan& plan) {
  if (!inquiries_.contains(peer)) inquiries_.try_emplace(peer, choose_witnesses(plan, peer, context_.self));
  Inquiry& inquiry = inquiries_.at(peer);
  pb::Datagram question;
  question.mutable_testimony()->set_subject(peer);
  for (const ServerId witness : inquiry.due(context_.now(), context_.suspicion_timeout)) {
    // The silent server may be the forwarder. Awaiting an answer makes the overlay look for another.
    context_.notify(witness, question, Lane::control, {.awaits_answer = true});
  }
  return inquiry.is_confirmed(context_.now(), context_.suspicion_timeout);
}

void Patience::take(ServerId from, const pb::Testimony& testimony, bool is_at_work) {
  const ServerId subject = testimony.subject();
  if (testimony.has_silent_ms()) {
    if (!inquiries_.contains(subject)) return;
    const std::chrono::milliseconds silence(testimony.silent_ms());
    return inquiries_.at(subject).take_answer(from, silence, testimony.is_busy(), context_.now());
  }
  net::Overlay& overlay = context_.net.overlay;
  if (overlay.is_active(subject)) {
    pb::Frame probe;
    probe.mutable_probe();
    overlay.send(subject, Lane::control, std::move(probe));
  }
  const Duration silence =
      std::min(context_.now() - overlay.health().last_answer(subject), health::kLongestFirstSilence);
  pb::Datagram datagram;
  pb::Testimony& answer = *datagram.mutable_testimony();
  answer.set_subject(subject);
  answer.set_silent_ms(static_cast<uint32_t>(silence / std::chrono::milliseconds(1)));
  answer.set_is_busy(is_at_work && is_busy());
  context_.notify(from, datagram);
}

}  // namespace driftwell
