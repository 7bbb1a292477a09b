// What the pool remembers of recent signed orders, so that each acts once.
//
// A client that misses the answer signs its order again, and an attempt that it has given up may still arrive. All
// attempts name the same order. The leader commits the first one's outcome together with its effect, and gives that
// outcome to the others, whoever leads by then. These are pure functions.
#pragma once

#include <optional>

#include "base/ids.h"
#include "cluster/consensus/options.h"
#include "proto/pool.pb.h"

namespace driftwell {

struct OrderAttempt {
  uint64_t order = 0;   // See CommandVerdict.
  uint64_t nonce = 0;   // Of its signature.
  int64_t expires = 0;  // In seconds since 1970.
};
// The verdict on an attempt whose signature is valid. Its amendment notes the signature as used, and forgets the
// signatures and outcomes that expired before `forget_before`.
CommandVerdict admit_attempt(const OrderAttempt& attempt, const pb::ClusterConfig& config, int64_t forget_before);

// Nothing if the order is new, or is a departure that is still under way. The order 0 is always new.
std::optional<pb::Reply> outcome_of(const pb::ClusterConfig& config, uint64_t order);

// `expires` is when this attempt does. `departing` is the server whose departure the order has begun, or 0.
void record_outcome(pb::ClusterConfig& config, uint64_t order, int64_t expires, const pb::Reply& reply,
                    ServerId departing = 0);
// The server's departure is over, or is called off, and `reply` is the outcome of all orders that asked for it.
void record_end_of_departure(pb::ClusterConfig& config, ServerId server, const pb::Reply& reply);

}  // namespace driftwell
