#include "cluster/health/witnesses.h"

#include <algorithm>

#include "cluster/consensus/timing.h"
#include "cluster/health/params.h"
#include "net/params.h"

namespace driftwell {

std::vector<ServerId> choose_witnesses(const Plan& plan, ServerId subject, ServerId self) {
  std::vector<ServerId> chosen;
  const auto add = [&](ServerId server) {
    const bool is_new = server != subject && server != self && std::ranges::count(chosen, server) == 0;
    if (is_new && chosen.size() < health::kWitnesses) chosen.push_back(server);
  };
  for (const SlicePlan& slice : plan.slices) {
    if (!holds(slice, subject)) continue;
    add(slice.owner);
    std::ranges::for_each(slice.backups, add);
  }
  // The rest lie far apart on the curve, and so in different labs.
  const size_t stride = plan.slices.size() / health::kWitnesses + 1;
  for (size_t i = subject % stride; i < plan.slices.size(); i += stride) add(plan.slices[i].owner);
  return chosen;
}

Inquiry::Inquiry(const std::vector<ServerId>& witnesses) {
  for (const ServerId witness : witnesses) answered_[witness] = {};
}

std::vector<ServerId> Inquiry::due(Instant now, Duration suspicion_timeout) {
  const bool is_settled = now - heard_ < times(1 - health::kInquiryBeginsBefore, suspicion_timeout);
  if (is_settled || now - asked_ < net::kProbeEvery) return {};
  if (now - asked_ > health::kTestimonyLasts) asking_since_ = now;
  asked_ = now;
  std::vector<ServerId> witnesses;
  for (const auto& [witness, when] : answered_) witnesses.push_back(witness);
  return witnesses;
}

void Inquiry::take_answer(ServerId witness, Duration silence, bool is_busy, Instant now) {
  if (!answered_.contains(witness)) return;
  answered_[witness] = now;
  heard_ = std::max(heard_, now - silence);
  if (is_busy) busy_ = now;
}

// If few witnesses answer, the trouble is probably this server's own.
bool Inquiry::is_confirmed(Instant now, Duration suspicion_timeout) const {
  const auto is_fresh = [&](Instant when) { return now - when <= health::kTestimonyLasts; };
  const size_t answers = std::ranges::count_if(answered_, [&](const auto& entry) { return is_fresh(entry.second); });
  return 2 * answers >= answered_.size() && !is_fresh(busy_) && now - heard_ > suspicion_timeout &&
         now - asking_since_ >= times(health::kShortestInquiry, suspicion_timeout);
}

}  // namespace driftwell
