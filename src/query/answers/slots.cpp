#include "query/answers/slots.h"

#include "query/http.h"

namespace driftwell {
namespace {

constexpr std::chrono::seconds kLongestWait(2);

}  // namespace

Slots::Ticket Slots::take(const std::string& user) {
  std::unique_lock lock(mutex_);
  const auto has_room = [&] { return users_.size() < count_ && users_.count(user) < count_ * 3 / 4; };
  if (!freed_.wait_for(lock, kLongestWait, has_room)) {
    throw HttpError(429, "too many queries like this one are under way here; try again shortly, or ask another server");
  }
  return {this, [this, place = users_.insert(user)](void*) {
            const std::lock_guard held(mutex_);
            users_.erase(place);
            freed_.notify_all();
          }};
}

}  // namespace driftwell
