// What the leaders have told this server about the date, advanced to the present by the monotonic clock. With it a
// server whose own wall clock is wrong still judges as the others do. Dates are in seconds since 1970.
#pragma once

#include <optional>

#include "env/runtime.h"

namespace driftwell {

constexpr int64_t kClocksAgreeWithinS = 3;  // Members give their dates in whole seconds, and some time ago.

class ToldDates {
 public:
  // `stored` is the date that an earlier process had reached, or 0.
  ToldDates(int64_t stored, Instant now) : reached_{stored, now} {}

  // See Append.date and Append.median_date. Each is 0 if it is not known.
  void note(int64_t reached, int64_t median, Instant now) {
    if (is_plausible(median)) median_ = {median, now};
    if (!is_plausible(reached)) return;
    has_heard_ = true;
    if (reached > reached_.on(now)) reached_ = {reached, now};
  }

  // The latest that any leader has said most clocks to have reached. A hostile leader can neither put it back nor stop
  // it, but can put it forward.
  std::optional<int64_t> reached(Instant now) const {
    return has_heard_ ? std::optional(reached_.on(now)) : std::nullopt;
  }
  // The last leader's word alone.
  std::optional<int64_t> median(Instant now) const { return median_ ? std::optional(median_->on(now)) : std::nullopt; }

 private:
  struct Told {
    int64_t date = 0;
    Instant at{};

    int64_t on(Instant now) const { return date + (now - at) / std::chrono::seconds(1); }
  };

  static bool is_plausible(int64_t date) { return date > 0 && date <= UINT32_MAX; }

  Told reached_;
  bool has_heard_ = false;
  std::optional<Told> median_;
};

}  // namespace driftwell
