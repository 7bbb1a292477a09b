// Checks the signatures in a cluster configuration with the pool's certificate. It remembers those that were right, so
// that each is verified once and not in every configuration.
#pragma once

#include <unordered_map>

#include "cluster/consensus/signatures.h"
#include "platform/trust/access_list.h"

namespace driftwell {

// A lab's signature on what the others need in order to find one of its servers, and to know it.
pb::Enrolment sign_enrolment(const pb::Invitation& lab, const pb::Server& server, int64_t last_removal = 0);

class PoolSignatures final : public Signatures {
 public:
  // `access` must outlive this object.
  PoolSignatures(pb::Invitation invitation, const AccessList& access);

  Order read_order(const pb::Command::SignedRequest& request) override;
  uint32_t read_enrolment(const pb::Server& server, const pb::Enrolment& enrolment,
                          const std::string& lab_certificate) override;
  std::optional<pb::AccessRecord> read_note(const std::string& key, const std::string& value) override;
  bool has_unsigned_past() const override { return has_unsigned_past_; }

  pb::Enrolment sign_enrolment(const pb::Server& self, int64_t last_removal) override;
  bool had_expired(const std::string& lab_certificate, Duration ago) override;
  bool was_ended(const std::string& lab_certificate) override;
  std::vector<pb::Command::Note> notes_missing_from(const pb::ClusterConfig& config) const override {
    return access_.missing_from(config);
  }

  // How many signatures and certificates it has had to verify.
  uint64_t verifications() const { return verifications_; }
  // From now on, `had_expired` goes by a clock that is that much earlier than this server's.
  void set_clock_error(Duration error) { clock_error_ = error; }

 private:
  template <class Value>
  using Memo = std::unordered_map<Bytes, Value>;
  // What `verify` returns or has returned for this key. A failure is not remembered.
  template <class Value, class Verify>
  const Value& once(Memo<Value>& memo, Bytes key, Verify verify);

  LabIdentity read_lab(const std::string& certificate);

  const pb::Invitation invitation_;
  const AccessList& access_;
  const bool has_unsigned_past_;
  Duration clock_error_{};
  pb::Enrolment own_enrolment_;

  Memo<Order> orders_;
  Memo<LabIdentity> labs_;
  Memo<bool> enrolments_;
  Memo<std::optional<pb::AccessRecord>> records_;
  size_t remembered_bytes_ = 0;
  uint64_t verifications_ = 0;
};

}  // namespace driftwell
