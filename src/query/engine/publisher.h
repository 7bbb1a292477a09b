// Moves `latest` on without making any query wait. Shortly before the latest step would lag too much, the leader has
// the newest one sorted for reading, and then makes it the latest. It does so only if a client has asked for `latest`
// since the last time, so a pool that nobody queries spends nothing. Without it, the next read chooses the newest step.
//
// The leader also has each kept step stored for reading at once, while its owners still have it in memory.
#pragma once

#include "query/engine/latest.h"
#include "query/engine/scan.h"

namespace driftwell {

// Used on the loop.
class Publisher {
 public:
  // Keeps the references. `view` is always the newest. `hold` is asked to keep each step that is being published.
  Publisher(net::Endpoint& net, LatestRegister& latest, Locator& locator, const ViewPtr& view,
            std::function<void(const StepKey&)> hold)
      : net_(net), latest_(latest), locator_(locator), view_(view), hold_(std::move(hold)) {}

  // A client has read the run's latest step.
  void notice_demand(RunId run);
  // To be called whenever `view` has changed.
  void notice_view();

 private:
  enum class Stage { idle, waiting, indexing, raising };

  void wait();
  void index(const StepKey& step);
  void publish(const StepKey& step, net::Handle& scan);
  void raise(const StepKey& step);

  net::Endpoint& net_;
  LatestRegister& latest_;
  Locator& locator_;
  const ViewPtr& view_;
  const std::function<void(const StepKey&)> hold_;

  Stage stage_ = Stage::idle;
  std::optional<RunId> in_demand_;
  StepKey newest_kept_;
  net::Handle next_latest_;  // The scans that sort the two kinds of step for reading.
  net::Handle next_kept_;
  Lifetime lifetime_;
};

}  // namespace driftwell
