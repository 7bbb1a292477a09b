#include "platform/trust/pool_signatures.h"

#include "platform/proto_json.h"
#include "platform/trust/command_authorizer.h"
#include "platform/trust/signed_request.h"

namespace driftwell {
namespace {

using std::chrono::system_clock;

// Several times the largest configuration. A member can make any number of signatures, so there must be a limit.
constexpr size_t kMaxRememberedBytes = 32 << 20;

// The first line keeps it from passing for a certificate, which the same key signs. Each text has its length before it.
std::string text_to_sign(uint64_t pool, const pb::Server& server, int64_t signed_at) {
  std::string text = fmt::format("driftwell enrolment\n{}\n{}\n", pool, signed_at);
  for (const std::string* field :
       {&server.name(), &server.lab(), &server.machine(), &server.address(), &server.url(), &server.credential()}) {
    text += fmt::format("{} {}\n", field->size(), *field);
  }
  if (server.is_guest()) text += "guest\n";
  return text;
}

Bytes joined(std::initializer_list<ByteView> parts) {
  ByteWriter writer;
  for (const ByteView part : parts) writer.put_bytes(part);
  return writer.take();
}

}  // namespace

pb::Enrolment sign_enrolment(const pb::Invitation& lab, const pb::Server& server, int64_t last_removal) {
  pb::Enrolment enrolment;
  enrolment.set_lab_certificate(lab.lab_certificate());
  enrolment.set_signed_at(last_removal);
  enrolment.set_signature(
      make_signature(lab.lab_key(), text_to_sign(pool_id(lab.pool_certificate()), server, enrolment.signed_at())));
  return enrolment;
}

PoolSignatures::PoolSignatures(pb::Invitation invitation, const AccessList& access)
    : invitation_(std::move(invitation)),
      access_(access),
      has_unsigned_past_(!promises_signed_config(invitation_.pool_certificate())) {}

template <class Value, class Verify>
const Value& PoolSignatures::once(Memo<Value>& memo, Bytes key, Verify verify) {
  if (const auto known = memo.find(key); known != memo.end()) return known->second;
  ++verifications_;
  Value value = verify();
  if ((remembered_bytes_ += key.size()) > kMaxRememberedBytes) {
    orders_.clear();
    labs_.clear();
    enrolments_.clear();
    records_.clear();
    remembered_bytes_ = key.size();
  }
  return memo.emplace(std::move(key), std::move(value)).first->second;
}

Order PoolSignatures::read_order(const pb::Command::SignedRequest& request) {
  return once(orders_, joined({request.authorization(), request.body(), request.signer_record()}), [&] {
    // Only the record that came with the request counts, so that what this server has heard since makes no difference.
    AccessList signers(invitation_.pool_certificate());
    if (!request.signer_record().empty()) signers.add(request.signer_record());
    const VerifiedRequest verified =
        verify_request(signers, request.authorization(), "POST", kCommandPath, std::nullopt);
    if (!verified.covers(request.body())) throw DataError("an order is not the one that was signed");
    const auto command = from_json<pb::Command>(request.body());
    require_right_to(command, verified);
    return Order{command, std::max<int64_t>(verified.signed_at, command.serial()),
                 verified.signer == kPoolSigner ? std::nullopt : signers.find(pb::AccessRecord::TOKEN, verified.signer),
                 verified.lab};
  });
}

LabIdentity PoolSignatures::read_lab(const std::string& certificate) {
  return once(labs_, certificate, [&] { return verify_lab_certificate(access_.pool_public_key(), certificate); });
}

uint32_t PoolSignatures::read_enrolment(const pb::Server& server, const pb::Enrolment& enrolment,
                                        const std::string& lab_certificate) {
  const LabIdentity lab = read_lab(lab_certificate);
  if (lab.name != server.lab()) throw DataError("{:?} has the certificate of another lab", server.name());
  const std::string text = text_to_sign(access_.pool(), server, enrolment.signed_at());
  once(enrolments_, joined({lab.public_key, text, enrolment.signature()}), [&] {
    if (is_valid_signature(lab.public_key, text, enrolment.signature())) return true;
    throw DataError("the lab {} has not signed for {:?}", lab.name, server.name());
  });
  return lab.max_servers;
}

std::optional<pb::AccessRecord> PoolSignatures::read_note(const std::string& key, const std::string& value) {
  if (!is_access_note(key)) return std::nullopt;
  return once(records_, joined({key, value}), [&]() -> std::optional<pb::AccessRecord> {
    try {
      pb::AccessRecord record = access_.verify(value);
      if (note_key(record.kind(), record.name()) == key) return record;
      return std::nullopt;
    } catch (const DataError&) {
      return std::nullopt;
    }
  });
}

pb::Enrolment PoolSignatures::sign_enrolment(const pb::Server& self, int64_t last_removal) {
  if (own_enrolment_.signature().empty() || own_enrolment_.signed_at() != last_removal) {
    own_enrolment_ = driftwell::sign_enrolment(invitation_, self, last_removal);
  }
  return own_enrolment_;
}

bool PoolSignatures::had_expired(const std::string& lab_certificate, Duration ago) {
  return read_lab(lab_certificate).join_by < system_clock::now() - clock_error_ - ago;
}

bool PoolSignatures::was_ended(const std::string& lab_certificate) {
  const LabIdentity lab = read_lab(lab_certificate);
  return access_.has_ended_invitation(lab.name, lab.invited_us);
}

}  // namespace driftwell
