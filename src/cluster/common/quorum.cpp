#include "cluster/common/quorum.h"

#include <algorithm>
#include <vector>

#include "cluster/common/context.h"

namespace driftwell {
namespace {

template <class Rule>
bool before_and_after(const pb::Charter& charter, Rule rule) {
  for (const auto left_out : {pb::Enrolment::JOINING, pb::Enrolment::LEAVING}) {
    std::vector<ServerId> members;
    for (const pb::Enrolment& member : charter.members()) {
      if (member.standing() != left_out) members.push_back(id_of(member.server()));
    }
    if (members.empty() || !rule(members)) return false;
  }
  return true;
}

}  // namespace

const pb::Enrolment* find_member(const pb::Charter& charter, ServerId server) {
  for (const pb::Enrolment& member : charter.members()) {
    if (id_of(member.server()) == server) return &member;
  }
  return nullptr;
}

pb::Enrolment* find_member(pb::Charter& charter, ServerId server) {
  return const_cast<pb::Enrolment*>(find_member(std::as_const(charter), server));
}

bool is_majority(const pb::Charter& charter, const std::set<ServerId>& servers) {
  return before_and_after(charter, [&](const std::vector<ServerId>& members) {
    const size_t present = std::count_if(members.begin(), members.end(), [&](auto id) { return servers.contains(id); });
    return 2 * present > members.size();
  });
}

bool knows_everything(const pb::Charter& charter, const Roster& present) {
  for (const auto& [id, standing] : present) {
    if (edition(charter) < Edition(standing.seen_charter_epoch(), standing.seen_charter_revision())) return false;
  }
  return before_and_after(charter, [&](const std::vector<ServerId>& members) {
    size_t answered = 0;
    size_t informed = 0;
    size_t most_doubted = 0;
    std::map<std::string, size_t> doubted_by_lab;
    for (const ServerId id : members) {
      const auto found = present.find(id);
      if (found == present.end()) continue;
      const pb::Standing& standing = found->second;
      ++answered;
      if (!standing.informed()) continue;
      ++informed;
      if (!standing.caught_up()) most_doubted = std::max(most_doubted, ++doubted_by_lab[standing.server().lab()]);
    }
    const size_t majority = members.size() / 2 + 1;
    // With everyone here there is nobody left to wait for.
    return answered == members.size() || informed - most_doubted + majority > members.size();
  });
}

}  // namespace driftwell
