// Asks for past steps while the faults go on. In the end each must be stored again, twice, with the bits that one
// process gets. No replay may fail, even if the step that it starts from is lost.
#pragma once

#include "tests/sim/referee.h"

namespace driftwell::sim {

class Replayer {
 public:
  // The seed is changed so that no replay draws the ID of a run.
  Replayer(World& world, Referee& referee, uint64_t seed) : world_(world), referee_(referee), chance_(~seed) {}

  // Requests come now and then from here on.
  void start();
  void ask_for(RunRecord& run, uint64_t step) { ask(wishes_.emplace_back(Wish{&run, step})); }
  // Which steps are not back yet, in words, or nothing. Asks again for those, and for no new ones.
  std::string outstanding();

 private:
  struct Wish {
    RunRecord* run;
    uint64_t step;
  };

  void wish();
  void ask(const Wish& wish);
  void check_stored(const Wish& wish, const pb::Run& replay);

  World& world_;
  Referee& referee_;
  Chance chance_;
  std::vector<Wish> wishes_;
  bool has_stopped_ = false;
};

}  // namespace driftwell::sim
