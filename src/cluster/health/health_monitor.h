// The leader's judgement of its servers' health. Reports go in, and verdicts come out: end the epoch without these
// servers, or hand the lead to another lab. It sends nothing, and never calls back into the leader.
#pragma once

#include "cluster/consensus/context.h"
#include "cluster/consensus/quorum.h"
#include "cluster/health/delay_ledger.h"
#include "cluster/health/eligibility.h"
#include "cluster/health/suspicion_timeout.h"

namespace driftwell {

class HealthMonitor {
 public:
  // Why the epoch must end, and who is not to be waited for in the next prepare round.
  struct Verdict {
    std::string why;
    std::set<ServerId> suspected;
    // Nothing shows that anybody else has failed. Otherwise a prepare round must find out who is left.
    bool is_whole_fault = false;
  };
  // Whether the pool could go on without all of these servers.
  using CanSpare = std::function<bool(const std::set<ServerId>&)>;

  // `inherited` names those whom the last leader blamed as it handed over the lead, if it did.
  HealthMonitor(Context& context, const std::optional<pb::Relief>& inherited);

  const Eligibility& eligibility() const { return eligibility_; }

  // A prepare round has ended. Call this before choosing who works in the epoch.
  void begin_epoch(const pb::ClusterConfig& config, const Participants& present);
  // Servers have been dropped from the epoch, so the delays up to now are explained.
  void begin_take() { ledger_ = DelayLedger(context_.now()); }
  // The server has become a participant of the running epoch.
  void add(const pb::Server& server);
  // `is_working` tells whether a server is a participant.
  void take_join_request(const pb::NodeStatus& status, const std::function<bool(ServerId)>& is_working);
  // The reporter, and all that the report names, must be participants.
  std::optional<Verdict> take_report(ServerId from, const pb::Delays& delays);
  // Call this at every tick. `can_spare` is unset while the epoch is not stepping.
  std::optional<Verdict> tick(bool steps_are_late, const CanSpare& can_spare, Duration usual_step = {});
  // Set if the evidence points at the leader's own lab. The leader should then hand over the lead, with this message.
  std::optional<pb::Relief> own_lab_at_fault() const;
  // The same, judged by the answers to a prepare round.
  std::optional<pb::Relief> own_lab_at_fault(const Participants& present) const;
  // The servers of another lab that most of the epoch's reports have in common, even if it has not been relieved.
  std::set<ServerId> servers_of_stalling_lab() const;

 private:
  std::optional<Culprit> explain(Accusation silence) const;
  std::optional<Culprit> widen(std::optional<Culprit> culprit) const;
  std::optional<Culprit> failing_lab(const Participants& present) const;
  std::optional<pb::Relief> relief_of_own_lab(const Culprit& culprit) const;
  std::set<ServerId> servers_to_relieve(const Culprit& culprit) const;
  std::string describe(const Party& party) const;
  bool is_own_lab(const Party& party) const { return party.is_lab() && party.lab == context_.options.self.lab(); }
  bool may_hand_over() const { return context_.now() >= keeps_lead_until_; }
  void strike(const Party& party, std::set<ServerId> servers, Eligibility::Fault fault, const std::string& reason);
  void sight(const pb::NodeStatus& status);

  Context& context_;
  Eligibility eligibility_;
  TimeoutController timeout_;
  DelayLedger ledger_;
  Duration loop_cpu_time_ = context_.clock.thread_cpu_time();  // At the last tick.
  ServerPlaces places_;
  std::map<ServerId, uint64_t> incarnations_;
  std::map<ServerId, Instant> asked_to_join_;
  std::map<ServerId, Instant> lately_stalled_;  // Servers that were blamed, and were alive.
  unsigned transfers_ = 0;  // How often the lead was handed on in quick succession before it came here.
  Instant keeps_lead_until_{};
  bool has_fault_elsewhere_ = false;  // This epoch has had a silence of which neither end is in the leader's lab.
  bool is_forming_ = false;           // A new try then holds up nobody, so rests are short.
};

}  // namespace driftwell
