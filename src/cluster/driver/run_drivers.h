// The leader's drivers: one for the active run, and one for each side run that catalog/run_queue.h chooses.
#pragma once

#include "cluster/catalog/run_queue.h"
#include "cluster/driver/run_driver.h"

namespace driftwell {

class RunDrivers {
 public:
  RunDrivers(RunDriver::Parts parts, std::shared_ptr<const Plan> last_plan)
      : parts_(parts), active_(std::in_place, parts, 0, std::move(last_plan)) {}

  void open_epoch(Participants present);
  // Begins, drives and ends stints. Call it at every tick and after every commit.
  void review();
  // See RunDriver::set_back. The stint must have a coordinator.
  void set_back(const Stint& stint, const Setback& setback);
  // Whether a side run waits for memory that other runs take.
  bool lack_memory() const { return lack_memory_; }
  // Whether the active run must give up its memory for a while, since no replay fits beside it.
  bool borrow_memory() const { return borrowing_since_.has_value(); }

 private:
  SideChoice choose();
  void review_borrowing(const SideChoice& choice);

  const RunDriver::Parts parts_;
  Context& context_ = parts_.context;
  Leadership& lead_ = parts_.lead;
  std::optional<RunDriver> active_;  // Never empty.
  std::map<RunId, RunDriver> sides_;
  bool lack_memory_ = false;
  std::optional<Instant> borrowing_since_;
  Instant next_borrowing_{};
};

}  // namespace driftwell
