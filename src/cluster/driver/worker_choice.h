// Chooses the servers that take part in an epoch or a stint, and tells the balancer which of them may have slices.
#pragma once

#include "cluster/driver/leadership.h"
#include "cluster/health/health_monitor.h"
#include "cluster/health/slow_links.h"

namespace driftwell {

class WorkerChoice {
 public:
  WorkerChoice(Context& context, const MetadataLog& metadata, Leadership& lead, const DepartureList& departures,
               DiskPlanner& disks, const HealthMonitor& health, const SlowLinks& slow_links)
      : context_(context),
        metadata_(metadata),
        lead_(lead),
        departures_(departures),
        disks_(disks),
        health_(health),
        slow_links_(slow_links) {}

  // Leaves out the relieved, the departing and those far behind, as far as the rest can do as much without them.
  // Also sets where they start. `waited` is how long the holders of lost slices have been waited for.
  Participants choose_participants(Participants present, const Plan& last_plan, Duration waited,
                                   RecoveryPoint& recovery_point);
  WorkerSet worker_set() const { return worker_set(active_run(lead_.config())); }
  WorkerSet worker_set(const pb::Run& run) const;
  // The same, for the active run's next plan.
  WorkerSet next_worker_set();
  // Those that are to own no particles. If that would be all, the sound servers must work, even if they are leaving.
  std::set<ServerId> draining_among(const Participants& participants) const;
  bool lacks_memory() const;
  bool is_any_departing(const std::set<ServerId>& servers) const;
  // Decides which servers get no slices because their disks are full.
  void review_disks(const Participants& participants);
  bool is_disk_review_due() const { return context_.now() >= next_disk_review_; }

  // These are for side runs.
  bool may_take_part(ServerId server) const;
  // No server computes for two of a recheck's replays that could condemn a run together. This chooses those that may
  // compute in the stint, or says why there are too few. It does nothing for other runs.
  std::string choose_panel(const pb::Run& run);
  void choose_servers_of_stint(const pb::Run& run, const std::optional<WholeVersion>& start);
  WorkerSet worker_set_of_stint(const pb::Run& run);

 private:
  struct Reservation {  // See reservations.h.
    std::set<ServerId> servers;
    uint64_t steps = 0;  // That the active run has planned since it was made.
  };

  std::set<ServerId> wanted_servers(const pb::Run& run, const WorkerSet& all);
  void reserve(const pb::Run& run, std::vector<ServerTraits>& able);
  std::set<ServerId> pick(std::vector<ServerTraits> able, size_t count, const std::set<ServerId>& present, RunId run,
                          size_t copies) const;
  // Whether these servers could hold that many times the run's particles.
  bool fits_on(const std::set<ServerId>& servers, const pb::Run& run, size_t times) const;
  void spare_servers(WorkerSet& worker_set, const pb::Run& run) const;

  Context& context_;
  const MetadataLog& metadata_;
  Leadership& lead_;
  const DepartureList& departures_;
  DiskPlanner& disks_;
  const HealthMonitor& health_;
  const SlowLinks& slow_links_;
  Instant next_disk_review_{};
  std::map<RunId, Reservation> reservations_;
};

}  // namespace driftwell
