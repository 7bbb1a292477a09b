#include "tests/sim/wrong_hedged_walks.h"

#include <algorithm>

#include "gravity/pass_hooks.h"

namespace driftwell {
namespace {

class WrongHedgedWalks final : public fmm::PassHooks {
 public:
  void on_begin(const Decomposition& decomposition, std::span<const OwnedRange>) override {
    is_hedged_walk_ = std::ranges::count(decomposition.owners, fmm::kHedgedWalk) > 0;
  }
  void on_top_tree(const fmm::TopTree&) override {}
  fmm::JobResult run_job(const fmm::Walk& walk, const fmm::Job& job, uint32_t, fmm::WalkMemory& memory) const override {
    return fmm::run_job(walk, job, memory);
  }
  void on_finished(std::span<Force> forces) override {
    if (!is_hedged_walk_) return;
    for (Force& force : forces) {
      for (float& component : force.acceleration) component *= 1.01F;
    }
  }

 private:
  bool is_hedged_walk_ = false;
};

}  // namespace

bool& sim::hedged_walks_compute_wrongly() {
  static bool value = false;
  return value;
}

std::unique_ptr<fmm::PassHooks> fmm::make_pass_hooks() {
  return sim::hedged_walks_compute_wrongly() ? std::make_unique<WrongHedgedWalks>() : nullptr;
}

}  // namespace driftwell
