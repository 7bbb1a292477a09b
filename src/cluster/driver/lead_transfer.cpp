#include "cluster/driver/lead_transfer.h"

#include <spdlog/spdlog.h>

#include "cluster/catalog/bars.h"
#include "cluster/consensus/succession.h"

namespace driftwell {

void LeadTransfer::review_succession() {
  lead_.epoch()->next_succession_review = context_.now() + context_.options.timing.suspicion / 2;
  LogReplicator& replicator = lead_.replicator();
  if (replicator.config().runs().empty()) return;
  // A newcomer gets no append until a step with it has been committed, so it would not know of its turn.
  const auto is_fit = [&](ServerId id) { return !shunned(id) && replicator.reaches(id) && !lead_.is_very_slow(id); };
  if (auto revised = revise_succession(replicator.config(), context_.self, lead_.participants(), is_fit)) {
    context_.event("voters named");
    *replicator.amend().mutable_succession() = std::move(*revised);
  }
}

// A leader works out the energies of each commit, and the boxes by which queries find their slices.
void LeadTransfer::review_own_bar() {
  if (!lead_.is_running() || !barred_servers(metadata_.committed_config()).contains(context_.self)) return;
  const auto can_lead = [&](const auto& entry) {
    return !shunned(entry.first) && is_voter(metadata_.committed_config(), entry.first);
  };
  if (!lead_.replicator().committed_plan() || std::ranges::none_of(lead_.participants(), can_lead)) return;
  spdlog::warn("This server is barred, and lets another lead");
  context_.event("barred leader stepped down");
  lead_.retire();
}

void LeadTransfer::review_own_speed() {
  if (!lead_.has_a_pace() || context_.now() < next_cpu_probe_ || !lead_.is_very_slow(context_.self)) return;
  next_cpu_probe_ = context_.now() + kCpuProbeRest * context_.suspicion_timeout;
  own_speed_.probe(lead_.epoch()->lifetime.guard([this] {
    if (!lead_.in_epoch()) return;
    lead_.participants().at(context_.self).set_cpu_share(static_cast<float>(own_speed_.cpu_share()));
    if (yield_if_slow(lead_.participants(), lead_.number())) return lead_.retire();
    // If leading itself takes the core, it would take the successor's too.
    const bool has_cpu = context_.options.self.threads() <= 1 && !own_speed_.is_starved();
    // Only the active run's work measures a server's speed.
    const bool has_slowed = lead_.steps_under_way() ? own_speed_.detector().has_slowed() : own_speed_.is_starved();
    if (has_cpu || !has_slowed) return;
    spdlog::warn("This server has turned very slow, and lets another lead");
    context_.event("slow leader stepped down");
    lead_.retire();
  }));
}

bool LeadTransfer::yield_if_slow(const Participants& participants, Epoch epoch) {
  constexpr size_t kMinPoolForAFastLeader = 16;
  const auto own = participants.find(context_.self);
  if (participants.size() < kMinPoolForAFastLeader || own == participants.end() || has_whole_core(own->second)) {
    return false;
  }
  // A new leader must learn all speeds anew, and often moves the cuts for that.
  constexpr unsigned kProbesBeforeWork = 2, kProbesDuringWork = 8;
  const unsigned probes = own_speed_.detector().force_speed() > 0 ? kProbesDuringWork : kProbesBeforeWork;
  if (lead_.config().runs().empty() || !own_speed_.surely_lacks_a_core(probes)) return false;
  Participants fast = participants;
  std::erase_if(fast, [](const auto& entry) { return !has_whole_core(entry.second); });
  pb::Relief relief;
  relief.set_reason(
      fmt::format("{} gets only {:.0f}% of a core", context_.options.self.name(), 100 * own_speed_.cpu_share()));
  if (!transfer_leadership(relief, fast, epoch)) return false;
  context_.event("slow leader stepped down");
  return true;
}

bool LeadTransfer::transfer_leadership(const pb::Relief& relief, const Participants& participants, Epoch epoch) {
  const std::set<ServerId> relieved(relief.servers().begin(), relief.servers().end());
  std::set<ServerId> others;
  for (const pb::MemberEntry& member : lead_.config().members()) {
    if (!relieved.contains(id_of(member.server()))) others.insert(id_of(member.server()));
  }
  if (!is_majority(lead_.config(), others)) return false;
  const pb::NodeStatus* successor = nullptr;
  const auto merit = [&](const pb::NodeStatus& node_status) {
    const ServerId id = id_of(node_status.server());
    return std::tuple(is_voter(lead_.config(), id), !context_.net.overlay.health().is_suspect(id),
                      has_whole_core(node_status));
  };
  for (const auto& [id, node_status] : participants) {
    if (node_status.server().lab() == relief.lab() || shunned(id) || !health_.eligibility().may_work(id)) continue;
    if (!find_member(*metadata_.config(), id)) continue;  // A newcomer knows nobody yet, and could not win.
    if (!successor || merit(node_status) > merit(*successor)) successor = &node_status;
  }
  if (!successor) return false;
  spdlog::warn("{}, so {} is asked to lead", relief.reason(), successor->server().name());
  context_.event("leader named a successor");
  pb::Datagram datagram;
  datagram.mutable_leadership_transfer()->set_epoch(epoch.value);
  *datagram.mutable_leadership_transfer()->mutable_relief() = relief;
  // Any one link may be stalled, so the message takes all that are open.
  const ServerId to = id_of(successor->server());
  context_.notify(to, datagram);
  for (const ServerId hop : context_.net.overlay.topology().links_of(context_.self)) {
    if (context_.net.overlay.is_connected(hop)) context_.notify(to, datagram, Lane::control, {.first_hop = hop});
  }
  return true;
}

bool LeadTransfer::shunned(ServerId server) const {
  return departures_.contains(server) || is_guest(lead_.config(), server) ||
         barred_servers(lead_.config()).contains(server);
}

}  // namespace driftwell
