#include "cluster/catalog/member_rules.h"

#include <fmt/format.h>

#include "cluster/catalog/bars.h"
#include "cluster/catalog/enrolments.h"
#include "cluster/catalog/lab_votes.h"
#include "cluster/catalog/member_check.h"
#include "cluster/catalog/physics_support.h"
#include "cluster/catalog/standing.h"

namespace driftwell {
namespace {

class PoolMemberRules final : public MemberRules {
 public:
  std::string refusal(const Context& context, const pb::ClusterConfig& config,
                      const pb::NodeStatus& node_status) const override {
    const pb::Server& server = node_status.server();
    if (const std::string why = physics_mismatch(config, node_status); !why.empty())
      return fmt::format("{} (it runs {}, and the leader {})", why, server.software(), context.options.self.software());
    const pb::MemberEntry* member = find_member(config, id_of(server));
    if (member && (member->server().name() != server.name() || member->server().lab() != server.lab())) {
      return fmt::format("its name is taken by {} of lab {}", member->server().name(), member->server().lab());
    }
    if (member && member->server().is_guest() != server.is_guest()) {
      return server.is_guest() ? "it is a permanent member, so remove it before it becomes a guest"
                               : "it is still listed as a guest, so start it again in a minute";
    }
    std::string why = context.options.admit ? context.options.admit(server, config) : "";
    return why.empty() && !member ? check_enrolment(config, server, node_status.enrolment(), context.signatures) : why;
  }

  std::set<ServerId> held_back(const pb::ClusterConfig& draft, const std::vector<const pb::NodeStatus*>& newcomers,
                               Signatures& signatures) const override {
    if (newcomers.empty()) return {};
    pb::ClusterConfig trial = draft;  // An invitation may have no room for all that bring it.
    LabVotes other_votes = votes_of_labs(draft);
    std::map<ServerId, std::string> plain;
    for (const pb::NodeStatus* status : newcomers) {
      if (!enrol(trial, *status, signatures) || status->server().is_guest()) continue;
      if (has_plain_invitation(*status, signatures)) {
        plain[id_of(status->server())] = status->server().lab();
      } else {
        ++other_votes[status->server().lab()];
      }
    }
    return outvoting_newcomers(draft, std::move(other_votes), plain);
  }

  pb::MemberEntry* enrol(pb::ClusterConfig& draft, const pb::NodeStatus& status,
                         Signatures& signatures) const override {
    if (is_enrolled_as(draft, status.server())) return nullptr;
    if (!check_enrolment(draft, status.server(), status.enrolment(), signatures).empty()) return nullptr;
    const bool is_new = !find_member(draft, id_of(status.server()));
    pb::MemberEntry& member = driftwell::enrol(draft, status.server(), status.enrolment());
    if (is_new) restore_bar(draft, member);
    return &member;
  }

  bool record_removal(pb::ClusterConfig& draft, const pb::MemberEntry& member, Signatures& signatures) const override {
    const std::string& name = member.server().name();
    if (!check_removal(draft, name, member.departure().order(), signatures).empty()) return false;
    (*draft.mutable_removals())[name] = member.departure().order();
    note_removal(draft, id_of(member.server()));
    return true;
  }

  void drop_leaving_members(pb::ClusterConfig& draft) const override {
    drop_members(draft, [](const pb::MemberEntry& member) { return member.state() == pb::MemberEntry::LEAVING; });
  }
};

}  // namespace

const MemberRules& member_rules() {
  static const PoolMemberRules kRules;
  return kRules;
}

}  // namespace driftwell
