// The CPU time of `evolve`'s step on one thread. It needs only the physics, so it builds quickly at any commit.
//
//   ninja -C build step_bench && build/bin/step_bench merger:n=2e6,seed=5 STEPS [SOFTENING]
#include <fmt/format.h>
#include <tbb/global_control.h>

#include <algorithm>
#include <ctime>

#include "dynamics/model.h"
#include "dynamics/serial_run.h"

using namespace driftwell;

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  const auto model = Model::parse(with_newest_version(argv[1]));
  Physics physics = model->physics();
  for (double& softening : physics.softening) {
    if (argc > 3 && softening > 0) softening = std::stod(argv[3]);
  }
  Particles particles;
  for (size_t block = 0; block < model->blocks(); ++block) model->generate(physics, block, particles);
  SerialRun run(physics, std::move(particles));

  const tbb::global_control one_thread(tbb::global_control::max_allowed_parallelism, 1);
  std::vector<double> times_ms(std::max(1, std::stoi(argv[2])));
  for (double& time_ms : times_ms) {
    const std::clock_t start = std::clock();
    run.drift();
    run.compute_forces();
    run.kick_and_drift();
    time_ms = 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  }
  std::ranges::sort(times_ms);
  fmt::print("median {:.1f} ms, least {:.1f} ms, digest {}\n", times_ms[times_ms.size() / 2], times_ms[0],
             tally(run.particles()).state.hex().substr(0, 8));
}
