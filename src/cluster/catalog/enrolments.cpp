#include "cluster/catalog/enrolments.h"

#include <algorithm>

#include "cluster/catalog/check_basis.h"

namespace driftwell {

pb::MemberEntry& enrol(pb::ClusterConfig& config, const pb::Server& server, const pb::Enrolment& enrolment) {
  auto& members = *config.mutable_members();
  const auto listed = std::ranges::find(members, server.name(), [](auto& member) { return member.server().name(); });
  pb::MemberEntry& member = listed != members.end() ? *listed : *members.Add();
  *member.mutable_server() = server;
  const auto& certificates = config.lab_certificates();
  const auto index = std::ranges::find(certificates, enrolment.lab_certificate()) - certificates.begin();
  if (index == certificates.size()) config.add_lab_certificates(enrolment.lab_certificate());
  (*member.mutable_enrolment() = enrolment).set_certificate_index(static_cast<uint32_t>(index));
  return member;
}

bool is_enrolled_as(const pb::ClusterConfig& config, const pb::Server& server) {
  return std::ranges::any_of(config.members(), [&](const pb::MemberEntry& member) {
    return member.server().name() == server.name() && member.has_enrolment() &&
           member.state() != pb::MemberEntry::LEAVING && are_equal(member.server(), server);
  });
}

int64_t last_removal_of(const pb::ClusterConfig& config, const std::string& name, Signatures& signatures) {
  const pb::Command::SignedRequest* removal = find_in(config.removals(), name);
  return removal ? signatures.read_order(*removal).serial : 0;
}

}  // namespace driftwell
