// One server's whole part in reading committed steps. It serves its own slices to the pool, and reads the pool's for
// its own clients. It learns of steps from PoolView alone, so it cannot see one that is not committed.
//
// It knows nothing of HTTP, and reaches the outside only through env/ and net/, so the simulator runs the same code.
// docs/internals/queries.md explains how its parts fit together.
#pragma once

#include "query/engine/publisher.h"
#include "query/engine/view_check.h"
#include "query/holder/holder.h"
#include "query/params.h"

namespace driftwell {

struct QueryEngineOptions {
  unsigned threads = 1;                // The server's compute threads,
  double cpu_share = 0.1;              // and the share of them that queries may take while the step computes.
  uint64_t memory_bytes = 512U << 20;  // For the slices that are open.
  double small_run_particles_per_server = query_params::kSmallRunParticlesPerServer;
  // Asks the leader to keep a step that is about to become the latest. Runs on the loop, and may be unset.
  std::function<void(const StepKey&)> hold;
  SliceCopier copy_slice;  // If it is unset, every slice is rebuilt from the store.
};

// Used on the loop. Destroy it only once the loop and the workers have stopped.
class QueryEngine {
 public:
  QueryEngine(net::Endpoint& net, Executor& executor, Store& store, const QueryEngineOptions& options);

  // To be given every view, as from NodeOptions::on_view.
  void update(ViewPtr view);

  // view_check.h, latest.h, locator.h and scan.h say what these guarantee.
  void check_view(QueryCallback<Currency> done) { view_check_.check(std::move(done)); }
  void latest(RunId run, QueryCallback<Step> done) { latest_.read(run, std::move(done)); }
  void raise_latest(const StepKey& step, QueryCallback<Step> done) { latest_.raise(step, std::move(done)); }
  void locate(const std::vector<StepKey>& steps, bool fresh, QueryCallback<StepMaps> done) {
    locator_.locate(steps, fresh, std::move(done));
  }
  net::Handle scan(ScanRequest request, QueryCallback<pb::PartialResult> done) {
    return start_scan(net_, locator_, view_, std::move(request), std::move(done));
  }

  // Whoever puts answers together does that work here too, so that it counts in the queries' share.
  QueryScheduler& scheduler() { return scheduler_; }

 private:
  net::Endpoint& net_;
  ViewPtr view_;
  QueryScheduler scheduler_;
  Holder holder_;
  Locator locator_;
  LatestRegister latest_;
  Publisher publisher_;
  ViewCheck view_check_;
};

}  // namespace driftwell
