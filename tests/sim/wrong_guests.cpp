#include "tests/sim/wrong_guests.h"

#include <algorithm>

#include "gravity/pass_hooks.h"

namespace driftwell {
namespace {

class WrongGuests final : public fmm::PassHooks {
 public:
  void on_begin(const Decomposition& decomposition) override {
    is_guest_ = std::ranges::count(decomposition.owners, fmm::kGuest) > 0;
  }
  void on_top_tree(const fmm::TopTree&) override {}
  fmm::JobResult run_job(const fmm::Walk& walk, const fmm::Job& job, uint32_t, fmm::WalkMemory& memory) const override {
    return fmm::run_job(walk, job, memory);
  }
  void on_finished(std::span<Force> forces) override {
    if (!is_guest_) return;
    for (Force& force : forces) {
      for (float& component : force.acceleration) component *= 1.01F;
    }
  }

 private:
  bool is_guest_ = false;
};

}  // namespace

bool& sim::guests_compute_wrongly() {
  static bool value = false;
  return value;
}

std::unique_ptr<fmm::PassHooks> fmm::make_pass_hooks() {
  return sim::guests_compute_wrongly() ? std::make_unique<WrongGuests>() : nullptr;
}

}  // namespace driftwell
