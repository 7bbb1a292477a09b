// Remembers the errors that have ended a run's stints, and decides what follows from them. Most errors pass, as when a
// server finds its copy of a slice damaged, so the run is tried again at once. If the same one comes back while the run
// gets no further, the run rests for longer and longer between its tries, and in the end it fails.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/ids.h"
#include "env/runtime.h"

namespace driftwell {

// Why a stint cannot go on.
struct Setback {
  enum class Kind {
    passing,  // The next try is made in another way.
    error,    // It may or may not come back.
    final,    // Every try would end like this.
  };
  Kind kind = Kind::error;
  std::string why;
  std::string server;  // The name of the one that says so, if any.

  std::string text() const { return server.empty() ? why : server + " says that " + why; }
};

class Setbacks {
 public:
  static constexpr int kTriesWithoutRest = 3;
  static constexpr int kMaxTries = 10;

  // The end of the run's history, and the last step that the stint has computed.
  using Progress = std::pair<Step, Step>;
  // The rests add up to about 16 times `timeout`.
  void note(const Setback& setback, Progress progress, Instant now, Duration timeout);

  // Empty unless the run is to rest.
  std::string why_resting(Instant now) const { return now < rests_until_ ? why_resting_ : ""; }
  bool has_verdict() const { return verdict_.has_value(); }
  // The reason for which the run must fail. If it is resumed, it gets all of its tries again.
  std::optional<std::string> take_verdict() { return std::exchange(verdict_, std::nullopt); }
  // Whether there has been an error since the last call.
  bool take_error() { return std::exchange(has_error_, false); }

 private:
  Progress furthest_;
  std::map<std::string, int> tries_;  // For each error since the run last got further.
  Instant rests_until_{};
  std::string why_resting_;
  std::optional<std::string> verdict_;
  bool has_error_ = false;
};

}  // namespace driftwell
