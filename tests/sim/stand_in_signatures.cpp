#include "tests/sim/stand_in_signatures.h"

#include <charconv>
#include <sstream>

#include "store/wire.h"

namespace driftwell::sim {
namespace {

constexpr char kBeforeAttempt = '/';
constexpr int64_t kSignatureLastsS = 300;

int64_t second_of(const Timeline& timeline) { return (timeline.now() - Instant{}) / 1s; }

int64_t time_of(const Timeline& timeline) { return (timeline.now() - Instant{}) / std::chrono::microseconds(1); }

std::string seal(int64_t time, const std::string& text) {
  return fmt::format("{} {:x}", time, checksum(fmt::format("{} {}", time, text)));
}

std::string text_of(const pb::Server& server) { return server.name() + " " + server.lab() + " " + server.address(); }

std::string key_of(const pb::AccessRecord& record) {
  return (record.kind() == pb::AccessRecord::TOKEN ? "token/" : "revoked/lab/") + record.name();
}

pb::Command::Note sealed_note(const pb::AccessRecord& record) {
  pb::SignedRecord sealed;
  sealed.set_record(record.SerializeAsString());
  sealed.set_signature(seal(0, sealed.record()));
  pb::Command::Note note;
  note.set_key(key_of(record));
  note.set_value(sealed.SerializeAsString());
  return note;
}

pb::Enrolment enrolment_of(const pb::Server& server, int64_t signed_at) {
  pb::Enrolment enrolment;
  enrolment.set_lab_certificate(server.lab());
  enrolment.set_signed_at(signed_at);
  enrolment.set_signature(seal(signed_at, text_of(server)));
  return enrolment;
}

}  // namespace

pb::Command signed_by_operator(pb::Command command, const Timeline& timeline) {
  const std::string body = command.SerializeAsString();
  command.mutable_signed_request()->set_body(body);
  command.mutable_signed_request()->set_authorization(seal(time_of(timeline), body));
  return command;
}

pb::Command::Note key_of_submitter(const std::string& name) {
  pb::AccessRecord record;
  record.set_name(name);
  record.mutable_submitter()->set_disk_bytes(UINT64_MAX);
  return sealed_note(record);
}

pb::Command signed_by_submitter(pb::Command command, const std::string& name, const Timeline& timeline) {
  const std::string body = command.SerializeAsString();
  pb::Command::SignedRequest& request = *command.mutable_signed_request();
  request.set_body(body);
  request.set_signer_record(key_of_submitter(name).value());
  request.set_authorization(seal(time_of(timeline), body + request.signer_record()));
  return command;
}

pb::Command as_attempt(pb::Command signed_command, uint64_t order, uint64_t nonce, const Timeline& timeline) {
  *signed_command.mutable_signed_request()->mutable_authorization() +=
      fmt::format("{}{} {} {}", kBeforeAttempt, order, nonce, second_of(timeline) + kSignatureLastsS);
  return signed_command;
}

OrderAttempt attempt_in(const pb::Command::SignedRequest& request) {
  OrderAttempt attempt;
  const std::string& header = request.authorization();
  if (const size_t place = header.find(kBeforeAttempt); place != std::string::npos)
    std::istringstream(header.substr(place + 1)) >> attempt.order >> attempt.nonce >> attempt.expires;
  return attempt;
}

CommandVerdict verdict_on_attempt(const pb::Command& command, const pb::ClusterConfig& config,
                                  const Timeline& timeline) {
  const OrderAttempt attempt = attempt_in(command.signed_request());
  CommandVerdict verdict;
  if (attempt.order != 0) verdict = admit_attempt(attempt, config, second_of(timeline) - kSignatureLastsS);
  verdict.signer_record = command.signed_request().signer_record();
  return verdict;
}

pb::Enrolment signed_by_lab(const pb::Server& server, const Timeline& timeline) {
  return enrolment_of(server, time_of(timeline));
}

pb::Command::Note revocation_of(const std::string& lab, const Timeline& timeline) {
  pb::AccessRecord record;
  record.set_kind(pb::AccessRecord::LAB);
  record.set_name(lab);
  record.set_serial(time_of(timeline));
  record.set_revoked(true);
  return sealed_note(record);
}

Order StandInSignatures::read_order(const pb::Command::SignedRequest& request) {
  const std::string header = request.authorization().substr(0, request.authorization().find(kBeforeAttempt));
  int64_t time = 0;
  std::from_chars(header.data(), header.data() + header.size(), time);
  if (header != seal(time, request.body() + request.signer_record()))
    throw DataError("it is not signed with an operator's key");
  Order order{parse<pb::Command>(request.body()), time};
  if (!request.signer_record().empty())
    order.signer = parse<pb::AccessRecord>(parse<pb::SignedRecord>(request.signer_record()).record());
  return order;
}

uint32_t StandInSignatures::read_enrolment(const pb::Server& server, const pb::Enrolment& enrolment,
                                           const std::string& lab_certificate) {
  if (lab_certificate != server.lab() || enrolment.signature() != seal(enrolment.signed_at(), text_of(server))) {
    throw DataError("its lab has not signed for {:?}", server.name());
  }
  // If the operator has stated a number, any lab may have half of the votes.
  return are_invitations_plain ? UINT32_MAX : UINT32_MAX - 1;
}

pb::Enrolment StandInSignatures::sign_enrolment(const pb::Server& self, int64_t last_removal) {
  return enrolment_of(self, last_removal);
}

std::optional<pb::AccessRecord> StandInSignatures::read_note(const std::string& key, const std::string& value) {
  pb::SignedRecord sealed;
  const bool is_about_access = key.starts_with("revoked/lab/") || key.starts_with("token/");
  if (!is_about_access || !sealed.ParseFromString(value)) return std::nullopt;
  if (sealed.signature() != seal(0, sealed.record())) return std::nullopt;
  auto record = parse<pb::AccessRecord>(sealed.record());
  return key == key_of(record) ? std::optional(record) : std::nullopt;
}

std::vector<pb::Command::Note> StandInSignatures::notes_missing_from(const pb::ClusterConfig& config) const {
  std::vector<pb::Command::Note> missing;
  for (const auto& [name, note] : tokens_) {
    if (!config.notes().contains(note.key())) missing.push_back(note);
  }
  return missing;
}

std::string StandInSignatures::token_for(const std::string& name) {
  pb::AccessRecord record;
  record.set_kind(pb::AccessRecord::TOKEN);
  record.set_name(name);
  if (!tokens_.contains(name)) tokens_[name] = sealed_note(record);
  return name;
}

}  // namespace driftwell::sim
