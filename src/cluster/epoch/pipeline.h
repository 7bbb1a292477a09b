// Takes one server through the steps of one epoch: it waits for what each stage needs, has the local domain compute it,
// and sends on what comes out.
#pragma once

#include <map>
#include <vector>

#include "cluster/epoch/delta_replicator.h"
#include "cluster/epoch/meter.h"
#include "cluster/epoch/migrant_sender.h"
#include "cluster/server/auditor.h"
#include "cluster/server/local_domain.h"
#include "cluster/server/store_worker.h"

namespace driftwell {

class Pipeline {
 public:
  // Takes a report to this server's own post in the relay tree.
  using SendUp = std::function<void(pb::Up)>;
  // The epoch context has its first layout, which is for `first`.
  Pipeline(EpochContext& epoch_context, LocalDomain& local_domain, StoreWorker& store_worker, Auditor& auditor,
           Step first, const pb::StepPlan::Start& start, SendUp send_up);

  void receive(pb::Migrants migrants);
  void receive(ServerId from, pb::CellMessage cell_message);
  void receive(pb::Down down);
  void plan_arrived(Step step);
  // More is durable in this server's store.
  void stored();
  void mark_committed(Step step) { committed_ = step; }

  // Whether this server has turned so slow that the leader should know. Call it at every tick.
  bool overdue(bool was_paused);

  Step step() const { return step_; }
  // The first step whose plan is still needed here.
  Step unreported() const { return unstored_.empty() ? step_ : unstored_.begin()->first; }

 private:
  enum class Stage {
    planning,   // Waits for the step's plan, and for the last record of any slice that it takes over.
    migrating,  // Has sent its migrants, and waits for those of others.
    pulling,    // Is in the force pass.
  };
  struct Inbox {
    std::vector<pb::Migrants> batches;
    std::optional<size_t> expected_batches;
    std::vector<Bytes> downs;
    std::vector<std::pair<ServerId, Bytes>> cell_messages;
  };

  // Starts the next job, if there is one and none is running.
  void proceed();
  void compute(const char* phase, Task job, Task done);
  Assignment assignment() const;
  std::vector<SliceId> takeovers(Step step) const;
  void begin_step();
  void depart();
  void announce(Departures departures);
  void arrive();
  void advance_pass();
  void finish();
  void draw_sample();
  void report_loads(const StepOutput& step_output);
  void end_step(StepOutput step_output);
  pb::Up report(pb::Up::Phase phase, Step step) const;
  const char* awaited() const;

  EpochContext& epoch_context_;
  LocalDomain& local_domain_;
  StoreWorker& store_worker_;
  Auditor& auditor_;
  SendUp send_up_;
  Meter meter_;
  MigrantSender migrant_sender_;
  DeltaReplicator delta_replicator_;
  double cost_ = 0;  // Of this step's forces, so far.

  Step step_;
  Stage stage_ = Stage::planning;
  bool computing_ = false;
  Step committed_;
  SharedLayout previous_layout_;
  std::map<Step, Inbox> inboxes_;
  bool previewed_ = false;  // This step's plan was made from a preview.

  struct Pass {
    Step step;
    uint64_t rounds = 0;
    uint64_t answered_rounds = 0;
    bool more = true;
    bool finished = false;
    std::optional<ServerId> auditor;  // From the end of the step until its sample is drawn.
  };
  std::optional<Pass> pass_;
  std::map<Step, pb::Up> unstored_;  // The STORED reports that wait for this server's disk.
  Lifetime lifetime_;
};

}  // namespace driftwell
