// A server's particles in memory: one LocalDomain for the active run, and one for each side run, each with the queue on
// which it is used. They outlast epochs and stints, so that the next need not read the disk. Used on the loop.
#pragma once

#include "cluster/consensus/metadata_log.h"
#include "run/kept_forecasts.h"
#include "run/local_domain.h"

namespace driftwell {

class Domains {
 public:
  struct Slot {
    Queue queue;
    RunId run = 0;
    std::shared_ptr<LocalDomain> domain;  // Null without a run.
    KeptForecasts kept_forecasts;
    bool has_work = true;   // The run's newest plan gives this server particles.
    double most_cores = 0;  // The run's part of its submitter's limit, on all servers together. 0 if there is none.
  };

  Domains(Context& context, const MetadataLog& metadata);

  // Nobody else gets a side run's slot while the result is held. Throws DataError if none is free.
  std::shared_ptr<Slot> take(RunId run, bool is_side_run);
  const Slot& of_active_run() const { return *slots_.front(); }
  // Null if the run has no particles here.
  const Slot* find(RunId run) const;
  // Follows the configuration: it frees the memory of suspended runs, and gives each side run its weight.
  void review();

 private:
  void release(Slot& slot);

  Context& context_;
  const MetadataLog& metadata_;
  std::vector<std::shared_ptr<Slot>> slots_;  // The first is the active run's.
};

}  // namespace driftwell
