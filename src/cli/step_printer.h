// Tells the user about each step as it commits: a line of JSON on stdout or a line of text on stderr, and on a terminal
// a progress line under them.
#pragma once

#include <chrono>
#include <deque>
#include <optional>
#include <string>

#include "cluster/catalog/accuracy_marks.h"
#include "proto/pool.pb.h"

namespace driftwell {

// For the forces that --forces writes, of which `doubtful` may miss the accuracy.
void warn_of_doubtful_forces(uint64_t doubtful, uint64_t step);

class StepPrinter {
 public:
  using Clock = std::chrono::steady_clock;

  struct Options {
    bool json = false;
    double start_time = 0;  // Of `start_step`.
    double dt = 0;
    std::optional<uint64_t> last_step;
    Clock::time_point started = Clock::now();  // When the command began.
    uint32_t substeps = 1;
    std::optional<FirstEnergy> first_energy;  // Of step 1, if that is not among the steps to print.
    uint64_t start_step = 0;
  };

  explicit StepPrinter(const Options& options) : options_(options) {}
  ~StepPrinter() { clear_progress(); }
  StepPrinter(const StepPrinter&) = delete;
  StepPrinter& operator=(const StepPrinter&) = delete;

  // Call once for each step, in order. Also warns, seldom, when the step or the grid is too coarse for the
  // accelerations, when the energy is lost, and when the steps cease to be sound.
  void print(const pb::Commit& commit, const pb::Standing& standing = {});
  // Call before writing anything else to the terminal. The next step draws the line again.
  void clear_progress();

 private:
  void print_text(const pb::Commit& commit);
  void warn_if_coarse(const pb::Commit& commit);
  void warn_if_energy_drifts(const pb::Commit& commit);
  void draw_progress(const pb::Commit& commit);
  double time_of(const pb::Commit& commit) const;

  Options options_;
  std::optional<double> warned_at_dt_;
  double worst_over_advised_ = 0;
  bool warned_of_energy_ = false;
  std::deque<double> recent_wall_s_;
  pb::Standing::Kind last_standing_ = pb::Standing::SOUND;
  bool warned_of_grid_ = false;
  bool progress_shown_ = false;
};

}  // namespace driftwell
