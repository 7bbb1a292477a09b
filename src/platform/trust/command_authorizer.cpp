#include "platform/trust/command_authorizer.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include "cluster/catalog/former_members.h"
#include "cluster/catalog/own_membership.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/spent_ids.h"
#include "cluster/catalog/submitters.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/quorum.h"
#include "cluster/driver/order_outcomes.h"
#include "platform/proto_json.h"
#include "platform/trust/signed_request.h"

namespace driftwell {
namespace {

using std::chrono::system_clock;

bool is_access_change(const pb::Command& command) { return command.has_note() && is_access_note(command.note().key()); }

std::optional<pb::AccessRecord> record_in(const AccessList& access, const pb::ClusterConfig& config,
                                          const std::string& key) try {
  const auto note = config.notes().find(key);
  return note == config.notes().end() ? std::nullopt : std::optional(access.verify(note->second));
} catch (const DataError&) {
  return std::nullopt;
}

// Releases up to 0.7 noted no spent IDs, so a submitter may not choose one freely once a run has been deleted.
bool is_id_new(const VerifiedRequest& request, const pb::Command& command, const pb::ClusterConfig& config) {
  const RunId id = command.submit().run().id();
  const pb::Run& origin = command.expected_settings();
  const bool is_derived = origin.id() != 0 && id == id_from_seed(request.signer, origin.id(), origin.number());
  const bool must_be_derived = origin.number() != 0 || (request.is_submitter && !config.deletions().empty());
  return (is_derived || !must_be_derived) &&
         (find_run(config, id) || !may_be_spent(config, id, is_derived ? origin.number() : 0));
}

// The functions below throw DataError to refuse.

void check_record(const AccessList& access, const pb::Command& command, const pb::ClusterConfig& config) {
  const pb::Command::Note& note = command.note();
  const pb::AccessRecord record = access.verify(note.value());
  if (note_key(record.kind(), record.name()) != note.key()) throw DataError("the record is for another name");
  const std::optional<pb::AccessRecord> listed = record_in(access, config, note.key());
  if (!listed || config.notes().at(note.key()) == note.value()) return;
  if (!supersedes(record, *listed))
    throw DataError("the pool has a newer record about {}, from a command that came in between", record.name());
  // A member passes on what the operator has given it, and may have missed the revocation in between.
  const bool replaces_token = record.kind() == pb::AccessRecord::TOKEN && !record.revoked() && !listed->revoked() &&
                              record.token_sha256() != listed->token_sha256();
  if (replaces_token && command.has_signed_request()) throw DataError("{} has a token: revoke it first", record.name());
}

void check_members_own(const pb::Command& command, ServerId sender, ServerId leader, const pb::ClusterConfig& config) {
  const bool is_for_researchers = command.has_pin() || command.has_unpin() || command.has_replay();
  const bool is_own_departure = command.has_drain() && server_id(command.drain()) == sender;
  const bool is_leaders_note = command.has_note() && sender == leader;
  if (!find_member(config, sender) || !(is_for_researchers || is_own_departure || is_leaders_note)) {
    throw DataError("it is not signed with an operator's key");
  }
}

// A pin lasts long after its sender has been revoked, so it must belong to someone whom the operator knows.
void check_tokens_of_pin(const AccessList& access, const pb::Command::Pin& pin) {
  for (const std::string& name : {pin.owner(), pin.charged_to()}) {
    if (name.empty() || name == kPoolSigner) continue;
    const std::optional<pb::AccessRecord> token = access.find(pb::AccessRecord::TOKEN, name);
    if (!token || token->revoked()) throw DataError("the pin is not for one of the pool's tokens");
  }
}

// It follows a token's revocation. If it comes late, the name may belong to a new token, with new pins.
void check_release_of_all_pins(const AccessList& access, const pb::Command& command) {
  if (!command.has_unpin() || command.unpin().has_step()) return;
  const std::optional<pb::AccessRecord> token = access.find(pb::AccessRecord::TOKEN, command.unpin().owner());
  if (token && !token->revoked()) throw DataError("the token whose pins it would release is in force");
}

// A server that has been away may still list the name in its earlier lab, and would refuse the order.
void check_removal_by_a_lab(const std::string& lab, const std::string& name, const pb::ClusterConfig& config) {
  const pb::MemberEntry* member = find_member(config, server_id(name));
  if (member && member->server().lab() != lab) throw DataError("{} is not a server of the lab {}", name, lab);
  const auto former = find_former_member(config, name);
  if (former && (former->had_other_labs() || former->lab() != lab))
    throw DataError("another lab has had a server named {}, so only an operator can remove it", name);
}

VerifiedRequest check_signature(const AccessList& access, pb::Command command, std::optional<WallTime> now) {
  const pb::Command::SignedRequest original = command.signed_request();
  command.clear_signed_request();
  VerifiedRequest request = verify_request(access, original.authorization(), "POST", kCommandPath, now);
  if (!request.covers(original.body()) ||
      !google::protobuf::util::MessageDifferencer::Equals(command, from_json<pb::Command>(original.body()))) {
    throw DataError("it is not the command that was signed");
  }
  require_right_to(command, request);
  return request;
}

CommandVerdict use_once(const VerifiedRequest& request, const pb::ClusterConfig& config, WallTime now) {
  // A later leader's clock may be behind this one's.
  return admit_attempt({request.order, request.nonce, system_clock::to_time_t(request.expires)}, config,
                       system_clock::to_time_t(now - kSignatureLifetime));
}

}  // namespace

pb::Command::SignedRequest sign_command(const pb::OperatorKey& key, const pb::Command& command, WallTime now) {
  pb::Command::SignedRequest request;
  request.set_body(to_json(command));
  request.set_authorization(sign_request(key, "POST", kCommandPath, request.body(), now));
  return request;
}

RunId id_from_seed(const std::string& signer, uint64_t seed, uint64_t least_number) {
  const Bytes hash =
      sha256(least_number == 0 ? fmt::format("driftwell run {} {}", signer, seed)
                               : fmt::format("driftwell numbered run {} {} {}", signer, seed, least_number));
  return ByteReader(hash).get<RunId>();
}

void require_right_to(const pb::Command& command, const VerifiedRequest& request) {
  constexpr int64_t kLongestLeadSeconds = 3600;  // An operator must be able to give a later order.
  if (!request.is_submitter && request.lab.empty()) return;
  if (!request.lab.empty() && (!command.has_remove() || command.force() || request.signed_at > UINT32_MAX))
    throw DataError("a lab can only remove its own servers, and not by force");
  if (request.is_submitter && !is_order_about_a_run(command) && !command.has_expect_run())
    throw DataError("a submitter's key can only submit runs, and change its own");
  if (std::max(command.serial(), command.gone().submitted_until()) > request.signed_at + kLongestLeadSeconds)
    throw DataError("the order's serial number is too far ahead of its date");
}

bool was_signed_since(const AccessList& access, const pb::Command& command, WallTime time,
                      const std::string& own_lab) try {
  const VerifiedRequest request = check_signature(access, command, std::nullopt);
  const bool is_in_time = process_named_by(command) != 0 || request.signed_at >= system_clock::to_time_t(time);
  return is_in_time && (request.lab.empty() || request.lab == own_lab);
} catch (const Error&) {
  return false;
}

CommandVerdict authorize_command(const AccessList& access, ServerId leader, const pb::Command& command, ServerId sender,
                                 const pb::ClusterConfig& config, WallTime now,
                                 std::optional<WallTime> median_date) try {
  if (is_access_change(command)) check_record(access, command, config);
  if (!command.has_signed_request()) {
    if (!is_access_change(command)) check_members_own(command, sender, leader, config);
    check_tokens_of_pin(access, command.has_replay() ? command.replay().pin() : command.pin());
    return {};
  }
  if (median_date && !check_signature(access, command, std::nullopt).is_recent(now)) now = *median_date;
  const VerifiedRequest request = check_signature(access, command, now);
  if (!request.lab.empty()) check_removal_by_a_lab(request.lab, command.remove(), config);
  check_release_of_all_pins(access, command);
  // Repeating a record changes nothing, so its signature need not take room in the configuration.
  CommandVerdict verdict = is_access_change(command) ? CommandVerdict{} : use_once(request, config, now);
  if (command.has_submit() && !is_id_new(request, command, config))
    verdict.objection = "the run's ID may be that of a deleted run; submit again, with this version of driftwell";
  verdict.signer_record = access.find_signed(pb::AccessRecord::TOKEN, request.signer);
  spdlog::info("the operator {} asks for {}, through {}{}", request.signer, describe(command),
               name_and_lab(config, sender), verdict.why.empty() ? "" : ", but " + verdict.why);
  return verdict;
} catch (const Error& error) {
  spdlog::warn("refused {} from {}: {}", describe(command), name_and_lab(config, sender), error.what());
  return {.outcome = pb::Reply::REFUSED, .why = fmt::format("the leader refuses the command: {}", error.what())};
}

}  // namespace driftwell
