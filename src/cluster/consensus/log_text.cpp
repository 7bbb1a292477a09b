#include "cluster/consensus/log_text.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/consensus/context.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {

std::string name_and_lab(const pb::ClusterConfig& config, ServerId server) {
  const pb::MemberEntry* member = find_member(config, server);
  if (!member) return fmt::format("the server {:08x}, which is not a member", server);
  return fmt::format("{} of the lab {}", member->server().name(), member->server().lab());
}

std::string describe(const pb::ClusterConfig& config, const net::Path& path) {
  std::string text = name_and_lab(config, path.origin);
  for (const ServerId forwarder : {path.first_forwarder, path.last_forwarder}) {
    if (forwarder != 0) text += ", forwarded by " + name_and_lab(config, forwarder);
  }
  return text;
}

std::string quote_briefly(std::string_view text) {
  constexpr size_t kMaxLength = 200;
  return fmt::format("{:?}", text.substr(0, kMaxLength));
}

std::string describe(const pb::Command& command) {
  constexpr size_t kMaxLength = 80;
  if (command.kind_case() == pb::Command::KIND_NOT_SET) return "nothing";
  if (command.has_note()) return "the note " + quote_briefly(command.note().key());
  if (command.has_submit()) return "submit " + quote_briefly(command.submit().run().name());
  pb::Command unsigned_part = command;
  unsigned_part.clear_signed_request();
  return fmt::format("{{{}}}", unsigned_part.ShortDebugString().substr(0, kMaxLength));
}

std::vector<std::string> names_of_members(const pb::ClusterConfig& config, const std::function<bool(ServerId)>& test) {
  std::vector<std::string> names;
  for (const pb::MemberEntry& member : config.members()) {
    if (test(id_of(member.server()))) names.push_back(member.server().name());
  }
  return names;
}

void note_sender(const pb::ClusterConfig& config, const std::string& what, const net::Path& path) {
  spdlog::info("{} came from {}", what, describe(config, path));
}

}  // namespace driftwell
