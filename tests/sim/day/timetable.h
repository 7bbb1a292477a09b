// When each step of a simulated working day ended and was committed, and why each epoch began.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "store/store.h"
#include "tests/sim/timeline.h"

namespace driftwell::sim {

class Timetable {
 public:
  // `verbose`: print a line for each step.
  Timetable(const Timeline& timeline, bool verbose) : timeline_(timeline), verbose_(verbose) {}

  // A plan has reached some server. An epoch's first is for the step that it starts from, which is not computed.
  // Returns the number of the try at that step, which rises when a take gives it or an earlier step to other owners.
  size_t planned(const Version& version, const std::set<ServerId>& owners);
  bool is_start(const Version& version) const { return epochs_.at(version.epoch).start == version.step; }
  // One owner has computed its part. The last one's `description` is printed with the step.
  void computed(const Version& version, ServerId owner, const std::string& description);
  // Some server shows all steps before this one.
  void shown(Step end);
  Step end() const { return {commits_.size()}; }
  // A fault begins or ends. It excuses one epoch that opens soon.
  void fault() {
    fault_without_excuse();
    excuses_.push_back(timeline_.now());
  }
  // The leader has dropped servers for a failure. That counts as an epoch, and needs an excuse too.
  void dropped() { drops_.emplace_back(timeline_.now(), take_excuse()); }
  void fault_without_excuse() { faults_.push_back(timeline_.now()); }
  // From the first plan on, and with the time since the last commit.
  double longest_gap_s() const;
  // The longest gap since the first fault, less two steps at the pace of the five before that.
  double delay_by_faults_s() const;

  // Prints the figures of the time since `from`, and returns how many of its epochs no fault caused.
  size_t summarize(const std::string& name, Instant from, double ideal_step_s) const;

 private:
  struct Attempt {
    std::set<ServerId> owners;
    std::set<ServerId> owners_left;
    size_t number = 0;
    std::optional<Instant> ended;
  };
  struct EpochRecord {
    Instant opened{};
    Step start;
    bool is_excused = false;
    std::map<Step, Attempt> steps;
  };

  bool take_excuse();
  void print_first_steps(Instant from) const;

  const Timeline& timeline_;
  const bool verbose_;
  std::map<Epoch, EpochRecord> epochs_;
  std::multimap<Step, Instant> ends_;  // A step that was computed twice has two.
  std::vector<Instant> commits_;
  std::vector<Instant> faults_;
  std::vector<Instant> excuses_;
  std::vector<std::pair<Instant, bool>> drops_;  // With whether each is excused.
  size_t newest_owners_ = 0;
};

}  // namespace driftwell::sim
