// Says which step of a run is `latest`. To sort every step for reading would slow a large run, so one step stays the
// latest for up to 15 s. It never goes backward, even from one server to another, and a minority has none to offer.
//
// Each server remembers the highest step that it has been told. To read `latest`, a server tells its own choice to a
// majority. If one of them has a later step, it tells a majority that one. Any two majorities share a server, so no
// later read can give an earlier step. This is the register of Attiya, Bar-Noy and Dolev (1995), and needs no leader,
// no lease and no clock. A server that restarts forgets, so it abstains for steps from before its start.
//
// A server ignores a step that is not in its own metadata log, or one message could name a step that never comes. That
// holds up no honest read, since a majority has logged a step before any server shows it.
#pragma once

#include <deque>

#include "query/engine/common.h"
#include "query/params.h"

namespace driftwell {

// Used on the loop. It serves METHOD_LATEST.
class LatestRegister {
 public:
  // Keeps the references. `view` is always the newest. `on_demand` is told of every read by a client, on any server.
  LatestRegister(net::Endpoint& net, const ViewPtr& view, double small_run_particles_per_server, Duration max_lag,
                 std::function<void(RunId)> on_demand);

  // To be called whenever `view` has changed.
  void notice_view();

  // The run must have committed a step. The answer may be a step that this server has not been shown yet.
  void read(RunId run, QueryCallback<Step> done);
  // Makes a committed step the latest, unless a later one is.
  void raise(const StepKey& step, QueryCallback<Step> done);

  // How much more the latest step may lag, as far as this server knows. Its lag is the time since a newer step came.
  Duration lag_left(RunId run) const;
  // Whether `latest` is simply the run's newest step, because the run is not advancing, or is small and has room.
  bool is_always_newest(RunId run) const;

 private:
  struct RunState {
    std::optional<Step> latest;  // The highest that this process has been told.
    Step first_seen;             // The newest step when this process first knew of the run.
    Step newest;
    // When this server first saw each of the steps of the last `max_lag_`, by its own clock.
    std::deque<std::pair<Step, Instant>> sightings;
    Step overdue_before;  // Earlier steps were superseded longer ago than that, or before this process knew the run.
    bool reading = false;
    std::vector<QueryCallback<Step>> next_readers;  // A read must begin after they asked, so they wait for the next.
  };
  struct Attempt {
    pb::LatestProposal proposal;
    Audience audience = Audience::working;
    bool is_write_back = false;  // The step came from a majority, so later ones no longer matter.
  };

  bool may_be_committed(RunId run, Step step) const;
  void begin_read(RunId run);
  Step step_to_propose(RunId run) const;
  void propose(const Attempt& attempt, QueryCallback<Step> done);
  bool has_majority(const pb::LatestVotes& votes) const;
  void count_votes(Attempt attempt, const pb::LatestVotes& votes, QueryCallback<Step> done);
  pb::LatestVotes vote(const pb::LatestProposal& proposal);

  net::Endpoint& net_;
  const ViewPtr& view_;
  const double small_run_particles_per_server_;
  const Duration max_lag_;
  const std::function<void(RunId)> on_demand_;
  std::map<RunId, RunState> runs_;
};

}  // namespace driftwell
