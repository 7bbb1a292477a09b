// Grants and ends pins.
#pragma once

#include "cluster/retention/inputs.h"

namespace driftwell {

// Returns why the step cannot be pinned, or nothing. A pin gets only the room that is left to its rank (room.h).
// A client's pin starts unconfirmed, until an inventory has found its copies. Where a brief pin allows it, a step for
// which there is no room becomes owed instead, and so do the earlier steps of `latest` if the next needs their room.
std::string add_pin(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                    const pb::Command::Pin& pin);
// The same, as the answer to a command.
pb::Reply reply_to_pin(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                       const pb::Command::Pin& pin);
// Returns why the pool, or this owner, can have no further pin in any run, or nothing. A token that waits for a replay
// will get a pin, so that counts as one. Without an owner, the question is about a brief pin.
std::string check_one_more_pin(const pb::Retention& retention, const pb::ClusterConfig& config,
                               const std::string& owner);
// Promises the step for the pin's time without holding it. Returns why the token may be owed no more, or nothing.
std::string owe_step(pb::Retention& retention, const RetentionInputs& inputs, RunId run, const pb::Command::Pin& pin);
// Owes the step until then. A long list grows no further: the run's nearest entry is widened, which only owes more.
void owe_until(pb::Retention& retention, RunId run, Step step, uint64_t expires_ms);
// Ends the holds that have expired. But a brief pin lingers while its step is owed to a visitor and no room is lacking.
// It then promises nothing, and only spares the pool a replay.
void expire_holds(pb::Retention& retention, const RetentionInputs& inputs);
// Their steps stay for Timing::retention more, since a server may have promised them to other clients. If the
// release may be late, its step is owed for the rest of the pin's time.
void remove_pins(pb::Retention& retention, const RetentionInputs& inputs, RunId run, const pb::Command::Unpin& unpin);
// Frees the places that these pins take of their tokens'. One that has been renewed since is left alone.
void mark_unvouched(pb::Retention& retention, const pb::Command::UnvouchedPins& unvouched);

}  // namespace driftwell
