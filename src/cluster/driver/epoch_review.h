// Ends a sound epoch when the pool needs a new one: for another run, for other servers, or because a wait is over.
#pragma once

#include "cluster/driver/joins.h"
#include "cluster/driver/leadership.h"
#include "cluster/driver/run_drivers.h"
#include "cluster/driver/worker_choice.h"

namespace driftwell {

class EpochReview {
 public:
  EpochReview(Context& context, const MetadataLog& metadata, Leadership& lead, const DepartureList& departures,
              const DiskPlanner& disks, const WorkerChoice& workers, const Joins& joins, const RunDrivers& runs)
      : context_(context),
        metadata_(metadata),
        lead_(lead),
        departures_(departures),
        disks_(disks),
        workers_(workers),
        joins_(joins),
        runs_(runs) {}

  // Opens a new epoch for changes that no next step will carry.
  void review_epoch();

 private:
  void review_runs();

  Context& context_;
  const MetadataLog& metadata_;
  Leadership& lead_;
  const DepartureList& departures_;
  const DiskPlanner& disks_;
  const WorkerChoice& workers_;
  const Joins& joins_;
  const RunDrivers& runs_;
};

}  // namespace driftwell
