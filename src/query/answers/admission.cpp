#include "query/answers/admission.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "query/answers/engine_client.h"

namespace driftwell {

using namespace query_params;

Admission::Ticket Admission::admit(const std::string& user, double cost, const Cancellation& cancellation) {
  constexpr auto kCheckClientEvery = 100ms;
  std::unique_lock lock(mutex_);
  const auto claim = waiting_.insert(waiting_.end(), {user, std::min(cost, share_of_user_)});
  Duration waited{};
  for (; waited < kAdmissionTime && !cancellation.cancelled(); waited += kCheckClientEvery) {
    if (changed_->wait_for(lock, kCheckClientEvery, [&] { return may_enter(*claim); })) break;
  }
  if (waited > kSlowEnoughToLog) spdlog::debug("Slow query: it waited {:.3f} s to be admitted", seconds(waited));
  changed_->notify_all();
  if (!may_enter(*claim)) {
    waiting_.erase(claim);
    if (cancellation.cancelled()) throw ClientGone();
    throw HttpError(429, "too many queries like this one are under way here; try again shortly, or ask another server");
  }
  admitted_.splice(admitted_.end(), waiting_, claim);
  return {this, [this, claim](void*) {
            const std::lock_guard held(mutex_);
            admitted_.erase(claim);
            changed_->notify_all();
          }};
}

bool Admission::is_used_by(const std::string& user) {
  const std::lock_guard lock(mutex_);
  const auto is_own = [&](const Claim& claim) { return claim.user == user; };
  return std::ranges::any_of(admitted_, is_own) || std::ranges::any_of(waiting_, is_own);
}

double Admission::cost_of(const std::string& user) const {
  double cost = 0;
  for (const Claim& claim : admitted_) cost += claim.user == user ? claim.cost : 0;
  return cost;
}

// Only the first in line may enter, so that cheap queries cannot keep a costly one out for ever.
bool Admission::may_enter(const Claim& claim) const {
  const Claim* first = nullptr;
  for (const Claim& other : waiting_) {
    if (cost_of(other.user) + other.cost > share_of_user_) continue;
    if (first == nullptr || cost_of(other.user) < cost_of(first->user)) first = &other;
  }
  double total = claim.cost;
  for (const Claim& other : admitted_) total += other.cost;
  return first == &claim && total <= 1;
}

}  // namespace driftwell
