// While researchers keep asking for `latest`, the server that chooses it has the next one's slices rebuilt shortly
// before the switch, so that no query waits for that. It stops by itself when they stop asking.
#pragma once

#include <mutex>
#include <thread>

#include "query/pool/locator.h"

namespace driftwell {

// Any thread.
class Prefetcher {
 public:
  Prefetcher(const ViewWatch& watch, Locator& locator, ScatterGather& scatter_gather);
  // Only once the watch has stopped.
  void join();

  // Someone was given a latest step that this server chose, and that lasts until then. Cheap.
  void notice(Instant until);

 private:
  void run(Instant until);
  bool carry_on(bool able);
  void prepare_next();

  const ViewWatch& watch_;
  Locator& locator_;
  ScatterGather& scatter_gather_;
  std::mutex mutex_;
  bool asked_ = false;
  bool running_ = false;
  std::thread thread_;
};

}  // namespace driftwell
