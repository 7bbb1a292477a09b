#include "cluster/state/pin_requests.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/state/storage_params.h"

namespace driftwell {
namespace {

uint32_t key_of(const PinRequest& request, bool is_again) {
  return static_cast<uint32_t>(checksum(fmt::format("{} {} {}", request.step.value, is_again, request.owner)));
}

// A full list may have missed any request.
bool may_have(const google::protobuf::RepeatedField<uint32_t>& keys, uint32_t key) {
  return keys.size() >= kMaxPinRequests || std::ranges::find(keys, key) != keys.end();
}

bool may_have(const pb::PinRequests& requests, uint32_t key) {
  return may_have(requests.present(), key) || may_have(requests.previous(), key);
}

}  // namespace

bool was_pinned_before(const pb::PinRequests& requests, const PinRequest& request) {
  return may_have(requests, key_of(request, false)) || was_pinned_again(requests, request);
}

bool was_pinned_again(const pb::PinRequests& requests, const PinRequest& request) {
  return may_have(requests, key_of(request, true));
}

void note_pin_request(pb::PinRequests& requests, const PinRequest& request, bool is_again) {
  const uint32_t key = key_of(request, is_again);
  if (!may_have(requests.present(), key)) requests.add_present(key);
}

uint64_t replay_asked_ms(const pb::Replay& replay, const std::string& owner) {
  const auto found = replay.asked_ms_of().find(owner);
  return found == replay.asked_ms_of().end() ? replay.asked_ms() : found->second;
}

void forget_old_pin_requests(pb::PinRequests& requests, uint64_t clock_ms) {
  const uint64_t period = clock_ms / std::chrono::milliseconds(2 * kLongestPin).count();
  if (period == requests.period()) return;
  requests.set_period(period);
  requests.mutable_previous()->Swap(requests.mutable_present());
  requests.clear_present();
}

}  // namespace driftwell
