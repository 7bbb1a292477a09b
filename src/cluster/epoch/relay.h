// A server's post in the relay tree. It merges what comes up from its branches, and splits what comes down.
#pragma once

#include <map>
#include <memory>
#include <tuple>

#include "cluster/epoch/epoch_context.h"

namespace driftwell {

// Adds a report of any phase but FORCE to another. Throws DataError.
void merge_report(pb::Up& into, pb::Up from);

class Relay {
 public:
  struct Handlers {
    std::function<void(pb::Down)> down;  // For this server's own pipeline.
    std::function<void(pb::Up)> top;     // At the root: a whole pool's MIGRATION_COUNTS, LOADS, STORED or ACKED.
  };
  Relay(EpochContext& epoch_context, Handlers handlers);

  // These throw DataError. A report may come before the plan of its step.
  void receive(ServerId from, pb::Up up);
  void receive(pb::Down down);
  void plan_arrived(Step step);

 private:
  using Round = std::tuple<Step, pb::Up::Phase, uint64_t>;
  using Reports = std::map<ServerId, pb::Up>;

  void try_to_merge(const Round& round);
  void merge_forces(const Round& round, const SharedLayout& layout, Reports reports);
  void split_forces(const Round& round, const SharedLayout& layout, std::shared_ptr<const ForceRelay> merged,
                    std::optional<Bytes> from_parent);
  void send_up(const Layout& layout, pb::Up up);
  void send_down(ServerId to, pb::Down down);
  // Runs `job` on the relay queue, then `done` unless it failed.
  void work(Task job, Task done);

  EpochContext& epoch_context_;
  Handlers handlers_;
  std::map<Round, Reports> gathering_;
  std::map<Round, std::shared_ptr<const ForceRelay>> awaiting_parent_;
  Lifetime lifetime_;
};

}  // namespace driftwell
