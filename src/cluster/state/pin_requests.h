// Remembers which tokens have pinned a step more than once. A release that names no pin may have been on its way for
// any length of time, so it can end a pin only if the token has had no other on that step, which it could have meant.
// Where the memory is unsure, it says that there was another, and the pin stays.
#pragma once

#include "base/ids.h"
#include "proto/pool.pb.h"

namespace driftwell {

// A list of requests has at most this many entries for each period.
constexpr int kMaxPinRequests = 8192;

// The run is no part of it, since a path may mean another run by the time that a release arrives.
struct PinRequest {
  Step step;
  std::string owner;
};

// Whether the token has lately asked for this step at all, and whether more than once.
bool was_pinned_before(const pb::PinRequests& requests, const PinRequest& request);
bool was_pinned_again(const pb::PinRequests& requests, const PinRequest& request);

void note_pin_request(pb::PinRequests& requests, const PinRequest& request, bool is_again);
// When this token, which waits for the replay, last asked for it.
uint64_t replay_asked_ms(const pb::Replay& replay, const std::string& owner);
// A request is remembered for at least twice the time of the longest pin.
void forget_old_pin_requests(pb::PinRequests& requests, uint64_t clock_ms);

}  // namespace driftwell
