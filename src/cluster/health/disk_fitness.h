// Whether this server can work. After its disk has failed, or its work has hung, it rests, twice as long each time. It
// returns once nothing hangs any more and its disk has passed a test.
#pragma once

#include <string>

#include "cluster/repair/store_worker.h"

namespace driftwell {

// Used on the loop.
class DiskFitness {
 public:
  DiskFitness(Context& context, StoreWorker& store_worker) : context_(context), store_worker_(store_worker) {}

  bool is_fit() const { return why_unfit_.empty(); }
  const std::string& why_unfit() const { return why_unfit_; }

  // The server must be fit.
  void fail(std::string why);
  void tick(bool is_stuck);

 private:
  Context& context_;
  StoreWorker& store_worker_;
  std::string why_unfit_;
  Duration rest_{};
  Instant next_test_{};
};

}  // namespace driftwell
