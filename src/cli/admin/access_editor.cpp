#include "cli/admin/access_editor.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "api/access_routes.h"
#include "cli/admin/in_parallel.h"
#include "platform/proto_json.h"
#include "platform/trust/command_authorizer.h"
#include "platform/trust/signed_request.h"

namespace driftwell {
namespace {

constexpr auto kTimeForAServer = std::chrono::seconds(3);  // Servers that are down are asked too.

}  // namespace

AccessEditor::AccessEditor(RemotePool& pool) : pool_(pool), access_(pool.key().pool_certificate()) {
  if (pool.key().name() != kPoolSigner) {
    throw InputError(
        "only the pool's own key can change tokens and revocations, or sign an alert: name the pool's folder");
  }
  take(pool.request("GET", kAccessPath));
}

void AccessEditor::catch_up() { take(pool_.request("GET", std::string(kAccessPath) + "?current=1")); }

void AccessEditor::ask_every_member() {
  in_parallel(members_.size(), [&](size_t i) {
    try {
      const HttpClient client = pool_.client(members_[i].url()).with_timeout(kTimeForAServer);
      const auto report = from_json<pb::AccessReport>(expect_success(client.get(kAccessPath)).body);
      for (const Bytes& record : report.records()) access_.add(record);
    } catch (const Error& error) {
      spdlog::debug("{}: {}", members_[i].name(), error.what());
    }
  });
}

void AccessEditor::take(const HttpResponse& response) {
  const auto report = from_json<pb::AccessReport>(response.body);
  for (const Bytes& record : report.records()) access_.add(record);
  members_.assign(report.members().begin(), report.members().end());
}

pb::Command::Note AccessEditor::sign(pb::AccessRecord record) const {
  const auto earlier = access_.find(record.kind(), record.name());
  if (earlier) record.set_serial(earlier->serial());
  const bool keeps_token = record.kind() == pb::AccessRecord::TOKEN && !record.revoked() && earlier &&
                           earlier->token_sha256() == record.token_sha256();
  const Signer signer{pool_.key().pool_certificate(), pool_.key().key()};
  pb::Command::Note note;
  note.set_key(note_key(record.kind(), record.name()));
  note.set_value(keeps_token ? sign_amendment(signer, record) : sign_record(signer, record));
  return note;
}

std::optional<std::chrono::milliseconds> AccessEditor::commit(const pb::Command::Note& note) {
  pb::Command command;
  *command.mutable_note() = note;
  const auto reply = nlohmann::json::parse(pool_.request("POST", kCommandPath, to_json(command)).body);
  if (const std::string message = reply.value("message", ""); !message.empty()) spdlog::info("{}", message);
  if (!reply.contains("others_absent_ms")) return std::nullopt;
  return std::chrono::milliseconds(reply.at("others_absent_ms").get<int64_t>());
}

std::vector<std::string> AccessEditor::deliver(const pb::Command::Note& note,
                                               const std::vector<Member>& servers) const {
  std::vector<std::string> reached(servers.size());
  in_parallel(servers.size(), [&](size_t i) {
    if (deliver_to(servers[i], note.value())) reached[i] = servers[i].url();
  });
  std::erase(reached, "");
  return reached;
}

void AccessEditor::deliver_to_revoked(const pb::Command::Note& note, const std::vector<Member>& servers) const {
  in_parallel(servers.size(), [&](size_t i) { deliver_to(servers[i], note.value(), /*is_revoked=*/true); });
}

void AccessEditor::publish_alert(const std::string& name, const std::string& text) {
  pb::AccessRecord record;
  record.set_kind(pb::AccessRecord::ALERT);
  record.set_name(name);
  record.set_text(text);
  record.set_revoked(text.empty());
  const pb::Command::Note note = sign(record);
  const size_t reached = deliver(note, members()).size();
  try {
    commit(note);
  } catch (const Error& error) {
    spdlog::warn("{} servers have the alert's record, but no leader has confirmed it: {}", reached, error.what());
  }
}

bool AccessEditor::deliver_to(const Member& server, const Bytes& record, bool is_revoked) const try {
  const HttpClient client = pool_.client(server.url()).with_timeout(kTimeForAServer);
  const HttpResponse response =
      expect_success((is_revoked ? client.ignoring_revocations() : client).request("POST", kAccessPath, record));
  const auto answer = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (!answer.contains("server_id") || answer.at("server_id") != std::to_string(server_id(server.name()))) {
    throw Error("its URL, {}, leads to another server", server.url());
  }
  return true;
} catch (const Error& error) {
  spdlog::warn("{} could not be told directly: {}", server.name(), error.what());
  return false;
}

}  // namespace driftwell
