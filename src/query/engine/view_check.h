// Lets a server answer while the pool has no leader, by asking a majority whether its view is still current.
//
// Whatever is committed is in the logs of a majority (cluster/consensus/quorum.h). So if a majority has logged just
// what this server's view shows, the pool has committed nothing else. A server that has not caught up since it started
// has no vote, since its disk may be old.
#pragma once

#include "query/engine/common.h"

namespace driftwell {

// How much of a view is known to be current. Each includes those before it.
enum class Currency {
  unknown,
  catalog,  // The runs with their standing, the members and the notes. That is enough for a given step of a given run.
  steps,    // The newest step of each run too, and so which run is the default.
};

// Used on the loop. It serves METHOD_CHECK_VIEW.
class ViewCheck {
 public:
  // Keeps the references. `view` is always the newest.
  ViewCheck(net::Endpoint& net, const ViewPtr& view);

  // The result was true at most `kLeaderIsHeardWithin` before `done` gets it, as the word of a leader would have been.
  void check(QueryCallback<Currency> done);

 private:
  struct Poll {
    Instant began{};
    pb::ViewVotes votes;
    std::optional<Currency> result;
    std::vector<QueryCallback<Currency>> waiting;
  };

  void begin_poll();
  void close(Poll& poll, Currency result);
  pb::ViewVotes vote(const pb::ViewSummary& asked);
  uint64_t checksum_of(const std::shared_ptr<const pb::ClusterConfig>& config);

  net::Endpoint& net_;
  const ViewPtr& view_;
  std::shared_ptr<Poll> last_poll_;
  // Of the configuration that was summed last. It may have thousands of runs, and every server may ask.
  std::weak_ptr<const pb::ClusterConfig> summed_config_;
  uint64_t config_checksum_ = 0;
};

}  // namespace driftwell
