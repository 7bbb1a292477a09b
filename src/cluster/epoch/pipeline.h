// Takes one server through the steps of one epoch: it waits for what each stage needs, has the workshop compute it,
// and sends on what comes out.
#pragma once

#include <map>
#include <vector>

#include "cluster/epoch/courier.h"
#include "cluster/epoch/ferry.h"
#include "cluster/epoch/meter.h"
#include "cluster/server/auditor.h"
#include "cluster/server/keeper.h"
#include "cluster/server/workshop.h"

namespace driftwell {

class Pipeline {
 public:
  // Takes a report to this server's own post in the relay tree.
  using SendUp = std::function<void(pb::Up)>;
  // The team has its first layout, which is for `first`.
  Pipeline(Team& team, Workshop& workshop, Keeper& keeper, Auditor& auditor, Step first, const pb::Go::Start& start,
           SendUp send_up);

  void receive(pb::Migrants migrants);
  void receive(ServerId from, pb::Letter letter);
  void receive(pb::Down down);
  void plan_arrived(Step step);
  // More is durable in this server's store.
  void stored();
  void settle(Step step) { settled_ = step; }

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
    std::vector<std::pair<ServerId, Bytes>> letters;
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
  void report_loads(const Produce& produce);
  void end_step(Produce produce);
  pb::Up report(pb::Up::Phase phase, Step step) const;
  const char* awaited() const;

  Team& team_;
  Workshop& workshop_;
  Keeper& keeper_;
  Auditor& auditor_;
  SendUp send_up_;
  Meter meter_;
  Ferry ferry_;
  Courier courier_;
  double cost_ = 0;  // Of this step's forces, so far.

  Step step_;
  Stage stage_ = Stage::planning;
  bool computing_ = false;
  Step settled_;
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
