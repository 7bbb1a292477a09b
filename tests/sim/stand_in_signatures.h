// Stands in for the pool's keys, which would be too slow here. A signature is a hash that only the functions below are
// allowed to make. Times are the simulation's, in microseconds.
#pragma once

#include <map>

#include "cluster/consensus/signatures.h"
#include "cluster/driver/order_outcomes.h"
#include "tests/sim/timeline.h"

namespace driftwell::sim {

// The command, as the operator would send it now.
pb::Command signed_by_operator(pb::Command command, const Timeline& timeline);
// The record that gives the submitter its key, and a command as that submitter would send it.
pb::Command::Note key_of_submitter(const std::string& name);
pb::Command signed_by_submitter(pb::Command command, const std::string& name, const Timeline& timeline);
// All attempts at an order have the date of the first, and the rest of the signature tells them apart.
pb::Command as_attempt(pb::Command signed_command, uint64_t order, uint64_t nonce, const Timeline& timeline);
// Its order is 0 unless `as_attempt` has made it.
OrderAttempt attempt_in(const pb::Command::SignedRequest& request);
// For NodeOptions::authorize.
CommandVerdict verdict_on_attempt(const pb::Command& command, const pb::ClusterConfig& config,
                                  const Timeline& timeline);
pb::Enrolment signed_by_lab(const pb::Server& server, const Timeline& timeline);
pb::Command::Note revocation_of(const std::string& lab, const Timeline& timeline);

class StandInSignatures final : public Signatures {
 public:
  Order read_order(const pb::Command::SignedRequest& request) override;
  uint32_t read_enrolment(const pb::Server& server, const pb::Enrolment& enrolment,
                          const std::string& lab_certificate) override;
  std::optional<pb::AccessRecord> read_note(const std::string& key, const std::string& value) override;
  bool has_unsigned_past() const override { return false; }

  pb::Enrolment sign_enrolment(const pb::Server& self, int64_t last_removal) override;
  std::vector<pb::Command::Note> notes_missing_from(const pb::ClusterConfig& config) const override;

  // Tells every server of a token with this name, unless there is one. Returns the name.
  std::string token_for(const std::string& name);

  bool are_invitations_plain = false;

 private:
  std::map<std::string, pb::Command::Note> tokens_;
};

}  // namespace driftwell::sim
