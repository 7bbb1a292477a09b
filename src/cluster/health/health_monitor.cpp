#include "cluster/health/health_monitor.h"

#include <spdlog/spdlog.h>

#include "cluster/health/grace.h"

namespace driftwell {
namespace {

using Fault = Eligibility::Fault;

// It takes this many stalled links before a prepare round's answers alone are held against a lab.
constexpr size_t kMinStallsAgainstALab = 3;

// Whether one server explains the delays that last. Earlier ones are then not held against its lab, or the leader's: a
// run's first copies cause them on all links at once.
bool is_one_server_at_fault(const DelayLedger& ledger, const ServerPlaces& places, ServerId leader) {
  const std::optional<Culprit> culprit = blame(ledger.standing(), places, leader);
  return culprit && !culprit->party.is_lab() && is_clearly_at_fault(*culprit, places);
}

}  // namespace

HealthMonitor::HealthMonitor(Context& context, const std::optional<pb::Relief>& inherited)
    : context_(context),
      eligibility_(context.options.timing.suspicion),
      timeout_(context.options.timing.suspicion, context.now()),
      ledger_(context.now()) {
  if (!inherited || inherited->servers().empty()) return;
  constexpr unsigned kMaxDoublings = 5;
  transfers_ = std::min(inherited->earlier_transfers(), health::kFreeTransfers + kMaxDoublings) + 1;
  keeps_lead_until_ = context_.now();
  if (transfers_ > health::kFreeTransfers) {
    keeps_lead_until_ += health::kMinTermAfterTransfers * (1 << (transfers_ - health::kFreeTransfers - 1));
  }
  strike({.lab = inherited->lab()}, {inherited->servers().begin(), inherited->servers().end()}, Fault::links,
         inherited->reason());
}

// A lab's guests fall silent together when their jobs end, which says nothing about the links of its other servers.
void HealthMonitor::add(const pb::Server& server) {
  places_[id_of(server)] = {server.name(), server.lab() + (server.is_guest() ? " (guests)" : ""), server.machine()};
}

void HealthMonitor::sight(const pb::NodeStatus& status) {
  const ServerId server = id_of(status.server());
  incarnations_[server] = status.incarnation();
  if (eligibility_.sighted(server, status.incarnation(), context_.now(), context_.suspicion_timeout)) {
    context_.event("suspicion proved wrong");
    lately_stalled_[server] = context_.now();
    context_.suspicion_timeout = timeout_.after_false_alarm(context_.suspicion_timeout);
  }
  if (!status.unfit().empty() && eligibility_.may_work(server)) {
    spdlog::warn("{} gives up its work: {}", status.server().name(), status.unfit());
  }
  eligibility_.set_unfit(server, status.unfit());
}

// Every answer names the links that have lately stalled. That shows a failing lab to a new leader, which has had no
// reports, and to one that had to end the last epoch on the first few. A link to a server that has only just
// started was bound to stall, and says nothing.
std::optional<Culprit> HealthMonitor::failing_lab(const Participants& present) const {
  const auto has_just_started = [&](ServerId id) { return present.contains(id) && !present.at(id).caught_up(); };
  Evidence evidence;
  for (const auto& [server, status] : present) {
    for (const ServerId peer : status.stalled_links()) {
      if (peer == server || has_just_started(peer)) continue;
      if (eligibility_.may_work(server) && eligibility_.may_work(peer)) evidence[{server, peer}] = 1;
    }
  }
  const std::optional<Culprit> culprit = blame(evidence, places_, context_.self);
  const bool is_clear = culprit && culprit->share >= health::kClearShare && evidence.size() >= kMinStallsAgainstALab;
  return is_clear && culprit->party.is_lab() ? culprit : std::nullopt;
}

void HealthMonitor::begin_epoch(const pb::ClusterConfig& config, const Participants& present) {
  ledger_ = DelayLedger(context_.now());
  is_forming_ = is_forming(config);
  has_fault_elsewhere_ = false;
  places_.clear();
  for (const pb::MemberEntry& member : config.members()) add(member.server());
  for (const auto& [server, status] : present) {
    add(status.server());
    sight(status);
  }
  const std::optional<Culprit> culprit = failing_lab(present);
  if (!culprit || is_own_lab(culprit->party)) return;
  strike(culprit->party, servers_to_relieve(*culprit), Fault::links, describe(culprit->party) + " has failing links");
}

void HealthMonitor::take_join_request(const pb::NodeStatus& status, const std::function<bool(ServerId)>& is_working) {
  const ServerId server = id_of(status.server());
  const Instant now = context_.now();
  sight(status);
  asked_to_join_[server] = now;
  // A link to a server that is itself away says nothing.
  const auto is_alive = [&](ServerId peer) {
    const auto asked = asked_to_join_.find(peer);
    return is_working(peer) || (asked != asked_to_join_.end() && now - asked->second < context_.suspicion_timeout);
  };
  const size_t stalled = std::count_if(status.stalled_links().begin(), status.stalled_links().end(), is_alive);
  // A link that is steadily slow stalls nothing while it is idle. But the leader's own link to the server shows it.
  const net::Overlay& overlay = context_.net.overlay;
  const bool lags =
      overlay.health().expected_stall(server) > context_.options.timing.suspicion && !overlay.is_congested();
  eligibility_.asks_to_return(server, lags ? health::kStallsToFailProbation : stalled, now, context_.suspicion_timeout);
}

// One server's silence is held against its lab only while others of that lab stall too. Earlier delays are not enough.
std::optional<Culprit> HealthMonitor::explain(Accusation silence) const {
  std::optional<Culprit> culprit = blame(ledger_.evidence(), places_, context_.self, silence);
  if (!culprit || !culprit->party.is_lab() || is_own_lab(culprit->party)) return culprit;
  std::optional<Culprit> at_present = blame(ledger_.standing(), places_, context_.self, silence);
  return at_present && at_present->party.server == silence.accused ? at_present : culprit;
}

std::optional<HealthMonitor::Verdict> HealthMonitor::take_report(ServerId from, const pb::Delays& delays) {
  std::vector<ServerId> accused(delays.slow().begin(), delays.slow().end());
  // Failing links are reported as slow before they are as silent. A silence without that warning is a closed
  // connection.
  std::set<ServerId> exited;
  for (const pb::Delays::Silent& silent : delays.silent()) {
    accused.push_back(silent.server());
    if (silent.watched() && !ledger_.evidence().contains({from, silent.server()})) exited.insert(silent.server());
  }
  ledger_.report(from, std::move(accused), context_.now(), context_.suspicion_timeout);

  Verdict verdict;
  for (const pb::Delays::Silent& silent : delays.silent()) {
    if (verdict.suspected.contains(from) || verdict.suspected.contains(silent.server())) continue;
    std::optional<Culprit> culprit = widen(explain({from, silent.server()}));
    if (!culprit) continue;
    // A process that exits says nothing about its lab, whatever small delays the lab's other servers have had.
    if (exited.contains(silent.server()) && silent.server() != context_.self &&
        culprit->party.lab == places_[silent.server()].lab) {
      culprit = Culprit{{.server = silent.server()}, {silent.server()}};
    }
    verdict.why = fmt::format("{} hears nothing from {}", places_[from].name, places_[silent.server()].name);
    if (is_own_lab(culprit->party)) continue;
    const std::string& own_lab = context_.options.self.lab();
    has_fault_elsewhere_ |= places_[from].lab != own_lab && places_[silent.server()].lab != own_lab;
    const std::set<ServerId> servers = servers_to_relieve(*culprit);
    verdict.suspected.insert(servers.begin(), servers.end());
    // A dead server is found by those who watch it. If it took longer, the server was alive, and a link has failed.
    if (culprit->party.is_lab() || !silent.watched()) {
      strike(culprit->party, servers, Fault::links, describe(culprit->party) + " has failing links");
    } else {
      strike(culprit->party, servers, Fault::silence, describe(culprit->party) + " keeps falling silent");
    }
  }
  return verdict.why.empty() ? std::nullopt : std::optional(verdict);
}

std::optional<HealthMonitor::Verdict> HealthMonitor::tick(bool steps_are_late, const CanSpare& can_spare,
                                                          Duration usual_step) {
  const Instant now = context_.now();
  context_.suspicion_timeout = timeout_.after_tick(context_.suspicion_timeout, places_.size(), now, usual_step);
  eligibility_.forget_old_strikes(now);
  const Duration cpu_time = context_.clock.thread_cpu_time();
  ledger_.note_own_work(context_.self, cpu_time - std::exchange(loop_cpu_time_, cpu_time));
  ledger_.tick(now, context_.suspicion_timeout, steps_are_late && can_spare, places_, usual_step);
  if (!can_spare) return {};

  const std::optional<Culprit> culprit =
      widen(ledger_.worth_relieving(places_, context_.self, context_.suspicion_timeout));
  if (!culprit) return {};
  const std::set<ServerId> servers = servers_to_relieve(*culprit);
  const bool too_many = health::kRelievedUpToOneIn * (eligibility_.left_out() + servers.size()) > places_.size();
  if (too_many || !can_spare(servers)) return {};
  const std::string why = describe(culprit->party) + " holds up the steps with links that stall";
  if (is_own_lab(culprit->party)) return may_hand_over() ? std::optional(Verdict{why}) : std::nullopt;
  context_.event("relieved for its delays");
  strike(culprit->party, servers, Fault::links, why);
  return Verdict{why, servers};
}

std::set<ServerId> HealthMonitor::servers_of_stalling_lab() const {
  const std::optional<Culprit> culprit = blame(ledger_.evidence(), places_, context_.self);
  if (!culprit || !culprit->party.is_lab() || is_own_lab(culprit->party)) return {};
  if (is_one_server_at_fault(ledger_, places_, context_.self)) return {};
  return is_clearly_at_fault(*culprit, places_) ? servers_to_relieve(*culprit) : std::set<ServerId>();
}

std::optional<pb::Relief> HealthMonitor::own_lab_at_fault() const {
  if (has_fault_elsewhere_ || is_one_server_at_fault(ledger_, places_, context_.self)) return {};
  const std::optional<Culprit> culprit = blame(ledger_.evidence(), places_, context_.self);
  if (!culprit || !is_own_lab(culprit->party) || !is_clearly_at_fault(*culprit, places_)) return {};
  // This is asked whenever an epoch ends, and a few short delays are not worth a change of leader.
  if (culprit->weight < seconds(context_.suspicion_timeout)) return {};
  return relief_of_own_lab(*culprit);
}

std::optional<pb::Relief> HealthMonitor::own_lab_at_fault(const Participants& present) const {
  const std::optional<Culprit> culprit = failing_lab(present);
  return culprit && is_own_lab(culprit->party) ? relief_of_own_lab(*culprit) : std::nullopt;
}

std::optional<pb::Relief> HealthMonitor::relief_of_own_lab(const Culprit& culprit) const {
  if (!may_hand_over()) return {};
  pb::Relief relief;
  if (context_.now() < keeps_lead_until_ + health::kQuickTransferWithin) relief.set_earlier_transfers(transfers_);
  relief.set_lab(culprit.party.lab);
  relief.set_reason(describe(culprit.party) + " has failing links");
  std::set<ServerId> servers = servers_to_relieve(culprit);
  servers.insert(context_.self);
  relief.mutable_servers()->Add(servers.begin(), servers.end());
  return relief;
}

// If another machine of the same lab has just been suspected though it was alive, the fault is probably the lab's.
std::optional<Culprit> HealthMonitor::widen(std::optional<Culprit> culprit) const {
  if (!culprit || culprit->party.is_lab()) return culprit;
  const ServerPlace& place = places_.at(culprit->party.server);
  if (place.lab == context_.options.self.lab()) return culprit;
  for (const auto& [server, when] : lately_stalled_) {
    const auto other = places_.find(server);
    if (other == places_.end() || other->second.lab != place.lab || other->second.machine == place.machine) continue;
    if (context_.now() - when > health::kEvidenceLasts * context_.suspicion_timeout) continue;
    culprit->party = {.lab = other->second.lab};
    culprit->servers.insert(server);
  }
  return culprit;
}

// A cut reaches a lab's machines one by one, so the rest of the lab goes too, if the pool can afford that on a guess.
std::set<ServerId> HealthMonitor::servers_to_relieve(const Culprit& culprit) const {
  if (!culprit.party.is_lab()) return culprit.servers;
  std::set<ServerId> lab;
  // Whoever a leader in a failing lab has relieved was probably innocent, and its successor starts afresh.
  size_t left_out = is_own_lab(culprit.party) ? 0 : eligibility_.left_out();
  for (const auto& [server, place] : places_) {
    if (place.lab != culprit.party.lab) continue;
    lab.insert(server);
    left_out += eligibility_.may_work(server) ? 1 : 0;
  }
  return health::kRelievedUpToOneIn * left_out <= places_.size() ? lab : culprit.servers;
}

std::string HealthMonitor::describe(const Party& party) const {
  return party.is_lab() ? "lab " + party.lab : places_.at(party.server).name;
}

void HealthMonitor::strike(const Party& party, std::set<ServerId> servers, Fault fault, const std::string& reason) {
  const ServerId first = *servers.begin();
  const uint64_t incarnation = party.is_lab() ? 0 : incarnations_[party.server];
  eligibility_.strike({party, std::move(servers), incarnation, fault, reason}, is_forming_ ? 1 : places_.size(),
                      context_.now());
  if (fault == Fault::links && !party.is_lab()) lately_stalled_[first] = context_.now();
  if (eligibility_.may_work(first)) return;
  spdlog::warn("{}, and is left out until its links are sound again", reason);
  context_.event(party.is_lab() ? "lab relieved" : "server relieved");
}

}  // namespace driftwell
