// One step on one worker, as a state machine. It sends the step's messages, and hands out its computing as jobs.
//
//     .------------------------------------------------------------------.  There is another substep.
//     v                                                                  |
//   drift --> migrate --> build --> forward --> await_top --> walk --> kick --> done
//     |          ^                     ^            |
//     |          '---------------------|------------'  The round was not complete, and is repeated.
//     '--------------------------------'  There is no forecast, so the first round only tells who sends to whom.
//
// A round that follows a right forecast is complete. Otherwise all workers learn from it where every particle is, and
// their second round cannot fail. So a wrong forecast costs time, and never changes a result.
//
// With hole substeps, `drift` and `kick` each begin with the rounds that find the black holes' paths (hole_rounds.h).
#pragma once

#include <optional>

#include "run/hole_rounds.h"
#include "run/job.h"
#include "run/migrant_exchange.h"
#include "run/summary_exchange.h"

namespace driftwell {

class StepTask {
 public:
  enum class Stage {
    drift,      // Drifts half a step, and sends the particles that have left its slices.
    migrate,    // Waits for the migrants of the servers near it, and takes them in.
    build,      // Builds its part of the tree, and sends the summaries to its group.
    forward,    // Waits for its group's summaries, and passes them on to the other groups.
    await_top,  // Waits for the summaries of the other groups. In both, it exchanges cells with those that wait too.
    walk,       // Computes the forces, fetching cells from other workers and serving its own.
    kick,       // Kicks, drifts the second half, and makes the records.
    done,
  };

  // No step up to `committed` will ever be undone. `awaits_forecast` is from `share_forecast`.
  StepTask(RunContext& context, SharedAssignment assignment, Step committed, bool awaits_forecast);

  // Takes what it needs from the inboxes, and returns its next job, or nothing if it must wait for a message. Do not
  // call it while one of its jobs is under way. Throws DataError or NoRoomError.
  std::optional<Job> next_job();
  // While it has no next job: work on its tree that need not wait for the last migrants. It overwrites the last forces.
  std::optional<Job> build_early();

  Stage stage() const { return stage_; }
  const char* name_of_stage() const;
  bool awaits_summaries() const { return stage_ == Stage::forward || stage_ == Stage::await_top; }
  // The phase to charge while it has no job.
  const char* awaited() const;
  double cost_so_far() const { return cost_; }
  uint32_t substep() const { return substep_; }
  // The round of a force pass that has been kicked since the last call, if there is one.
  std::optional<Round> take_finished_round() { return std::exchange(finished_round_, std::nullopt); }
  // Its last force pass was (ForcePass::is_spoiled), so it must not go on.
  bool is_spoiled() const { return output_.is_spoiled; }
  // Once done.
  StepOutput take_output();

 private:
  bool needs_census() const;
  std::optional<Job> find_paths_and_drift();
  std::optional<Job> find_paths_and_kick();
  Job drift();
  void send_migrants(Departures departures, std::optional<Forecast> forecast);
  std::optional<Job> await_forecast();
  std::optional<Job> take_in_migrants();
  std::optional<Job> build();
  void publish(std::optional<TreeSummary> tree);
  std::optional<Job> forward();
  std::optional<Job> await_top();
  std::optional<Job> exchange_cells_early();
  std::optional<Job> walk();
  Job kick();

  RunContext& context_;
  const SharedAssignment assignment_;
  const Step committed_;
  const bool awaits_forecast_;

  Stage stage_ = Stage::drift;
  uint32_t substep_ = 0;
  Round round_;
  std::optional<Round> finished_round_;
  bool is_repeat_ = false;
  std::optional<HoleRounds> hole_rounds_;
  std::optional<Departures> unsent_;  // Until the forecast has come.
  std::optional<Forecast> forecast_;
  std::optional<MigrantExchange> migrants_;
  std::optional<SummaryExchange> summaries_;
  std::vector<uint64_t> counts_;     // Of the particles in each owned slice.
  std::optional<TopOfTree> top_;     // Until the force pass has it.
  bool pass_has_work_ = false;       // It can go on without a further message.
  bool has_published_tree_ = false;  // In this round.
  enum class EarlyBuild { not_begun, under_way, done } early_build_ = EarlyBuild::not_begun;
  double pass_cost_ = 0;
  double cost_ = 0;  // Of all its passes.
  StepOutput output_;
};

// Sends what a turn of a force pass has written.
void send_cell_messages(RunContext& context, Round round, std::vector<ForcePass::CellMessage> messages);

}  // namespace driftwell
