// A wait on behalf of a client, which ends when that client has gone.
#pragma once

#include "query/watch.h"

namespace driftwell {

// As `ViewWatch::wait`, but it also returns within a moment of the cancellation. Until then the request would keep its
// thread, and its place among those that a server admits.
inline ViewPtr wait_for_client(const ViewWatch& watch, const Cancellation& cancellation, Duration longest,
                               const std::function<bool(const PoolView&)>& ready) {
  constexpr Duration kLookEvery = std::chrono::milliseconds(500);
  const Instant end = watch.now() + longest;
  while (true) {
    const Duration left = std::max<Duration>(end - watch.now(), {});
    ViewPtr view = watch.wait(std::min(left, kLookEvery), ready);
    if (left <= kLookEvery || cancellation.cancelled() || ready(*view)) return view;
  }
}

}  // namespace driftwell
