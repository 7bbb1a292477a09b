// Prints what must be the same on every CPU: the known answers that servers compare, and the digests of a few steps of
// each built-in model. tools/check-arm.sh compares them between this machine and an emulated Arm.
#include <fmt/format.h>

#include "dynamics/model.h"
#include "dynamics/serial_run.h"
#include "gravity/force_pass.h"
#include "world/digest.h"

int main() {
  using namespace driftwell;
  for (const auto& [version, answer] : known_answers()) fmt::print("physics version {}: {:016x}\n", version, answer);
  for (const char* ic : {"merger:n=5000", "plummer:n=2000", "collapse:n=2000", "galaxy:n=2000"}) {
    const std::unique_ptr<Model> model = Model::parse(with_newest_version(ic));
    const Physics physics = model->physics();
    Particles particles;
    for (size_t block = 0; block < model->blocks(); ++block) model->generate(physics, block, particles);
    fmt::print("{}, step 0: {}\n", ic, tally(particles).state.hex());
    SerialRun run(physics, std::move(particles));
    for (int step = 1; step <= 3; ++step) {
      run.drift();
      run.compute_forces();
      fmt::print("{}, step {}: {}\n", ic, step, run.kick_and_drift().tally.state.hex());
    }
  }
}
