// Grants and ends pins, which are the leases that have an owner and are never evicted.
#pragma once

#include "cluster/retention/inputs.h"

namespace driftwell {

// Returns why the step cannot be pinned, or nothing. A pin gets only the room that is left to its rank (room.h), and
// starts unconfirmed, until an inventory has found its copies. A request without an owner is for a lease (leases.h).
std::string add_pin(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                    const pb::Command::Pin& pin);
// The same, as the answer to a command.
pb::Reply reply_to_pin(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                       const pb::Command::Pin& pin);
// Returns why the pool, or this owner, can have no further pin in any run, or nothing. A token that waits for a replay
// will get a pin, so that counts as one.
std::string check_one_more_pin(const pb::Retention& retention, const pb::ClusterConfig& config,
                               const std::string& owner);
// Their steps stay leased for Timing::retention more, since a server may have promised them to other clients. A release
// that names no pin may have been held up on its way, so that lease lasts for the rest of the pin's time.
void remove_pins(pb::Retention& retention, const RetentionInputs& inputs, RunId run, const pb::Command::Unpin& unpin);
// Frees the places that these pins take of their tokens'. One that has been renewed since is left alone.
void mark_unvouched(pb::Retention& retention, const pb::Command::UnvouchedPins& unvouched);

}  // namespace driftwell
