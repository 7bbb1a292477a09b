// Whether this server's disk lets it work. After a failure the disk rests, twice as long each time, and is then tested.
#pragma once

#include <string>

#include "cluster/server/store_worker.h"

namespace driftwell {

// Used on the loop.
class DiskFitness {
 public:
  DiskFitness(Context& context, StoreWorker& store_worker) : context_(context), store_worker_(store_worker) {}

  bool is_fit() const { return why_unfit_.empty(); }
  const std::string& why_unfit() const { return why_unfit_; }

  // The disk must be fit.
  void fail(const std::exception_ptr& failure);
  void tick();

 private:
  Context& context_;
  StoreWorker& store_worker_;
  std::string why_unfit_;
  Duration rest_{};
  Instant next_test_{};
};

}  // namespace driftwell
