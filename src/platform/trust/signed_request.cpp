#include "platform/trust/signed_request.h"

#include <sstream>

namespace driftwell {
namespace {

using std::chrono::system_clock;

constexpr std::string_view kScheme = "Signed ";
constexpr std::string_view kAddressee = " to=";

// `claims` is the header up to the signature. Neither it nor the method can hold a line break.
std::string text_to_sign(uint64_t pool, std::string_view claims, std::string_view method, std::string_view target) {
  return fmt::format("driftwell request\n{}\n{}\n{}\n{}", pool, claims, method, target);
}

std::optional<pb::AccessRecord> operator_record(const AccessList& access, const std::string& name) {
  std::optional<pb::AccessRecord> record = access.find(pb::AccessRecord::TOKEN, name);
  if (!record || record->revoked() || (record->operator_public_key().empty() && !record->has_submitter()))
    return std::nullopt;
  return record;
}

}  // namespace

pb::OperatorKey key_of_lab(const pb::Invitation& invitation) {
  pb::OperatorKey key;
  key.set_name(std::string(kLabSigner) + to_hex(invitation.lab_certificate()));
  key.set_pool_certificate(invitation.pool_certificate());
  key.set_key(invitation.lab_key());
  return key;
}

std::string sign_request(const pb::OperatorKey& key, std::string_view method, std::string_view target, ByteView body,
                         WallTime now, uint64_t order, std::string_view server_key) {
  const auto nonce = ByteReader(random_bytes(sizeof(uint64_t))).get<uint64_t>();
  std::string claims =
      fmt::format("{}{} {} {} {}", kScheme, key.name(), system_clock::to_time_t(now), nonce, to_hex(sha256(body)));
  if (order != 0) claims += fmt::format(" {}", order);
  if (!server_key.empty()) claims += fmt::format("{}{}", kAddressee, server_key);
  const std::string text = text_to_sign(pool_id(key.pool_certificate()), claims, method, target);
  return claims + " " + to_hex(make_signature(key.key(), text));
}

bool is_signed(std::string_view authorization) { return authorization.starts_with(kScheme); }

bool VerifiedRequest::is_recent(WallTime now) const {
  return signed_at > system_clock::to_time_t(now - kSignatureLifetime) &&
         signed_at <= system_clock::to_time_t(now + kSignatureLifetime);
}

bool VerifiedRequest::signer_is_valid(const AccessList& access) const {
  if (signer == kPoolSigner) return true;
  if (!lab.empty())
    return !access.is_revoked(pb::AccessRecord::LAB, lab) && !access.has_ended_invitation(lab, invited_us);
  const std::optional<pb::AccessRecord> record = operator_record(access, signer);
  return record && record->serial() == signer_serial;
}

VerifiedRequest verify_request(const AccessList& access, std::string_view authorization, std::string_view method,
                               std::string_view target, std::optional<WallTime> now) {
  if (!is_signed(authorization) || authorization.find('\n') != std::string_view::npos) {
    throw DataError("it is not signed with an operator's key");
  }
  const std::string_view claims = authorization.substr(0, authorization.rfind(' '));
  VerifiedRequest request;
  std::istringstream fields{std::string(claims)};
  fields.ignore(kScheme.size()) >> request.signer >> request.signed_at >> request.nonce >> request.body_hash;
  if (!fields) throw DataError("the signature is malformed");
  if (uint64_t order = 0; fields >> order) {
    const Bytes hash = sha256(fmt::format("{} {} {}", request.signer, order, request.body_hash));
    request.order = ByteReader(hash).get<uint64_t>() | 1U;
  }
  if (const size_t at = claims.find(kAddressee, kScheme.size()); at != std::string_view::npos)
    std::istringstream(std::string(claims.substr(at + kAddressee.size()))) >> request.server_key;

  Bytes public_key = access.pool_public_key();
  if (request.signer.starts_with(kLabSigner)) {
    const LabIdentity lab = verify_lab_certificate(public_key, from_hex(request.signer.substr(kLabSigner.size())));
    public_key = lab.public_key;
    request.signer = std::string(kLabSigner) + lab.name;
    request.lab = lab.name;
    request.invited_us = lab.invited_us;
    if (now && !request.signer_is_valid(access)) throw DataError("a revocation has ended this invitation");
    if (now && *now > lab.join_by) throw DataError("this invitation has expired; ask the operator for a new one");
  } else if (request.signer != kPoolSigner) {
    const std::optional<pb::AccessRecord> record = operator_record(access, request.signer);
    if (!record) throw DataError("the key is not an operator's, or has been revoked");
    request.is_submitter = record->has_submitter();
    public_key = request.is_submitter ? record->submitter().public_key() : record->operator_public_key();
    request.signer_serial = record->serial();
  }
  const Bytes signature = from_hex(authorization.substr(claims.size() + 1));
  if (!is_valid_signature(public_key, text_to_sign(access.pool(), claims, method, target), signature)) {
    throw DataError("the signature is wrong, or is for another pool or another request");
  }

  if (!now) return request;
  if (!request.is_recent(*now)) {
    throw DataError("the signature is more than {} minutes old or early: check the clocks", kSignatureLifetime.count());
  }
  request.expires = system_clock::from_time_t(request.signed_at) + kSignatureLifetime;
  return request;
}

}  // namespace driftwell
