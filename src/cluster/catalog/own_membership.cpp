#include "cluster/catalog/own_membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/catalog/enrolments.h"
#include "cluster/catalog/member_check.h"
#include "cluster/catalog/physics_support.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {

uint64_t process_named_by(const pb::Command& order) { return order.has_drain() ? order.run() : 0; }

bool is_for_process(const pb::Command& order, uint64_t incarnation) {
  return process_named_by(order) == 0 || process_named_by(order) == incarnation;
}

pb::Enrolment OwnMembership::enrolment() const {
  const pb::Server& self = context_.options.self;
  const pb::ClusterConfig& config = *metadata_.config();
  const pb::MemberEntry* listed = find_member(config, context_.self);
  const bool is_enrolled = listed && listed->state() != pb::MemberEntry::LEAVING;
  const int64_t followed = is_enrolled ? last_removal_of(config, self.name(), context_.signatures) : 0;
  return context_.signatures.sign_enrolment(self, std::max(earlier_removal_, followed));
}

bool OwnMembership::must_obey(const pb::Decommission& order, bool has_taken_part, bool is_in_touch) {
  if (order.incarnation() != context_.incarnation) return false;
  if (order.refused() && order.why().starts_with(kOtherPhysics)) {
    if (!std::exchange(has_told_of_physics_, true)) spdlog::error("This server waits, since {}", order.why());
    return false;
  }
  const pb::Command& command = order.command();
  if (order.is_carried_out()) {
    const Order removal = read_own_removal(command.signed_request());
    // A process that has never taken part was started in order to join, so the removal was meant for an earlier one.
    if (!has_taken_part) {
      earlier_removal_ = std::max(earlier_removal_, removal.serial);
      return false;
    }
    // It may be from before this process started, but it has ended the membership in which this process took part.
    const bool may_order = removal.lab.empty() || removal.lab == context_.options.self.lab();
    if (!is_in_touch && may_order && removal.serial > enrolment().signed_at()) return true;
  }
  const bool names_this_server =
      (command.has_drain() ? command.drain() : command.remove()) == context_.options.self.name() &&
      is_for_process(command, context_.incarnation);
  const auto& is_signed = context_.options.is_signed;
  if (order.refused()) {
    const bool is_dropped_guest = context_.options.self.is_guest() && !is_in_touch;
    require_sender(!has_taken_part || (is_dropped_guest && order.why() == kInvitationExpired));
    // One of the two clocks is wrong, and may yet be set.
    if (order.why() == kInvitationExpired && !context_.signatures.had_expired(enrolment().lab_certificate(), {}))
      return false;
  } else if (!asked_to_leave_ && !(names_this_server && (!is_signed || is_signed(command)))) {
    if (std::exchange(has_declined_to_leave_, true)) return false;
    spdlog::warn("This server was told to leave, but stays: no operator has signed that for this process");
    return false;
  }
  return true;
}

void OwnMembership::note_command(const pb::Command& command) {
  asked_to_leave_ |= command.has_drain() && command.drain() == context_.options.self.name();
}

Order OwnMembership::read_own_removal(const pb::Command::SignedRequest& request) const {
  Order order = context_.signatures.read_order(request);
  require_sender(order.command.has_remove() && order.command.remove() == context_.options.self.name());
  return order;
}

}  // namespace driftwell
