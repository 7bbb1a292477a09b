// Whether this server wants to be in the pool. It signs its enrolment, and judges the orders to leave.
#pragma once

#include "cluster/consensus/metadata_log.h"

namespace driftwell {

// The incarnation that an order to leave is for. With 0, it is for any that started before the order was signed.
uint64_t process_named_by(const pb::Command& order);
bool is_for_process(const pb::Command& order, uint64_t incarnation);
// Follows the server's name in the refusal of an order that names another process.
constexpr const char* kHasStartedAgain = "has started again since this command was given";

class OwnMembership {
 public:
  OwnMembership(const Context& context, const MetadataLog& metadata) : context_(context), metadata_(metadata) {}

  // It never follows a removal that came after this process took part, so a removed server cannot return by itself.
  pb::Enrolment enrolment() const;
  // No server can make another exit. That takes the server's own wish, or an operator's signature. Only a server that
  // has never been taken in gives up when the leader refuses it, or a guest that has lost both its place and its
  // invitation. Throws DataError if the order is forged.
  bool must_obey(const pb::Decommission& order, bool has_taken_part, bool is_in_touch);
  // Takes each command that this server sends to the leader.
  void note_command(const pb::Command& command);
  bool has_asked_to_leave() const { return asked_to_leave_; }
  // The leader must be told, or it would leave this server out for good.
  bool has_declined_to_leave() const { return has_declined_to_leave_; }
  void note_commit() { has_declined_to_leave_ = false; }

 private:
  Order read_own_removal(const pb::Command::SignedRequest& request) const;

  const Context& context_;
  const MetadataLog& metadata_;
  bool asked_to_leave_ = false;
  bool has_declined_to_leave_ = false;
  bool has_told_of_physics_ = false;
  int64_t earlier_removal_ = 0;  // The serial number of a removal of this name from before this process took part.
};

}  // namespace driftwell
