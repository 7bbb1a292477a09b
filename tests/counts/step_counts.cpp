// Prints the work of a step of `evolve` for each particle. It comes from counts of interactions, each with a fixed
// weight in about nanoseconds, and so is the same on any CPU.
#include <fmt/format.h>
#include <tbb/global_control.h>

#include "dynamics/model.h"
#include "dynamics/serial_run.h"

using namespace driftwell;

int main() {
  constexpr int kSteps = 3;
  const tbb::global_control one_thread(tbb::global_control::max_allowed_parallelism, 1);
  const auto model = Model::parse(with_newest_version("merger:n=500000,seed=5"));
  const Physics physics = model->physics();
  Particles particles;
  for (size_t block = 0; block < model->blocks(); ++block) model->generate(physics, block, particles);
  SerialRun run(physics, std::move(particles));
  double cost = 0;
  for (int step = 0; step < kSteps; ++step) {
    run.drift();
    run.compute_forces();
    cost = run.cost_of_forces();
    run.kick_and_drift();
  }
  fmt::print("count work_per_particle {}\n", cost / static_cast<double>(run.particles().size()));
}
