#include "cluster/health/audit_signatures.h"

#include "cluster/consensus/quorum.h"

namespace driftwell {
namespace {

Bytes text_to_sign(uint64_t pool, const pb::Audit& audit, pb::Audit::Stage stage, ByteView subject_signature) {
  return fmt::format("driftwell audit\n{} {} {} {} {} {} {}\n{}{}", pool, static_cast<int>(stage), audit.run(),
                     audit.step(), audit.subject(), audit.auditor(), subject_signature.size(), subject_signature,
                     audit.sample());
}

Bytes subjects_text(uint64_t pool, const pb::Audit& audit) { return text_to_sign(pool, audit, pb::Audit::FIRST, {}); }

Bytes senders_text(uint64_t pool, const pb::Audit& audit) {
  return text_to_sign(pool, audit, audit.stage(), audit.subject_signature());
}

}  // namespace

void sign_as_subject(const NodeOptions& options, pb::Audit& audit) {
  audit.set_subject_signature(options.sign(subjects_text(options.pool, audit)));
}

void sign_as_sender(const NodeOptions& options, pb::Audit& audit) {
  audit.set_sender_signature(options.sign(senders_text(options.pool, audit)));
}

bool is_signed_by_subject(const NodeOptions& options, const pb::ClusterConfig& config, const pb::Audit& audit) {
  const pb::MemberEntry* signer = find_member(config, audit.subject());
  return signer && options.verify(signer->server(), subjects_text(options.pool, audit), audit.subject_signature());
}

bool is_signed_by_sender(const NodeOptions& options, const pb::ClusterConfig& config, const pb::Audit& audit,
                         ServerId sender) {
  const pb::MemberEntry* signer = find_member(config, sender);
  return signer && options.verify(signer->server(), senders_text(options.pool, audit), audit.sender_signature());
}

}  // namespace driftwell
