// What this server has seen of clients' pins. Nobody signs a pin or its release, so a hostile member can end any pin.
// But every server has seen the pin, and a true release has come through a server that remembers it. `driftwell revoke`
// compares the two lists of all servers, and pins again what has ended without a release.
//
// It is kept in memory only, since a pin lasts an hour at most. Any thread may use it.
#pragma once

#include <map>
#include <mutex>
#include <tuple>

#include "cluster/view.h"
#include "env/http.h"

namespace driftwell {

// GET `releases`, and with `?pins=1` also `pins`. An entry has `run`, `step`, `owner`, `asked_ms`, `age_s` and
// `left_s`. The run is the one that first computed the step.
constexpr const char* kPinsPath = "/v1/admin/pins";

class PinMemory {
 public:
  explicit PinMemory(const Clock& clock) : clock_(clock) {}

  void observe(const std::shared_ptr<const pb::ClusterConfig>& config);
  // This server passes on a client's command.
  void observe(const pb::Command& command);

  Route route();

 private:
  using Key = std::tuple<RunId, uint64_t, std::string, uint64_t>;  // The run, the step, the owner and Hold.asked_ms.
  struct Term {
    Instant from;
    Instant until;
  };
  using Terms = std::map<Key, Term>;

  void add(Terms& terms, const Key& key, Duration left);

  const Clock& clock_;
  std::mutex mutex_;
  std::shared_ptr<const pb::ClusterConfig> config_;
  Terms pins_;
  Terms releases_;
  Instant next_sweep_{};
};

}  // namespace driftwell
