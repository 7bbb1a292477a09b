#include "cli/admin/second_opinion.h"

#include <spdlog/spdlog.h>

#include "api/step_download.h"
#include "balance/params.h"
#include "cli/admin/branch.h"
#include "cluster/catalog/replays.h"
#include "dynamics/serial_run.h"
#include "platform/machine.h"
#include "store/wire.h"

namespace driftwell {
namespace {

Particles download(RemotePool& pool, RunId run, Step step) {
  Particles particles;
  const auto make_room = [&](const pb::StepHeader& header) {
    const uint64_t count = header.commit().tally().count();
    require_memory_to_compute(count);
    particles = {};
    particles.reserve(count);
  };
  RunRoutes routes(run_id_text(run));
  download_step(pool.client(), routes, step, make_room, [&](const Particles& slice) { particles.append(slice); });
  return particles;
}

Digest take_step(SerialRun& run, const Physics& physics) {
  Tally reached;
  for (uint32_t substep = 0; substep < physics.substeps; ++substep) {
    run.drift();
    run.compute_forces();
    reached = run.kick_and_drift().tally;
  }
  return reached.state;
}

}  // namespace

// The operator's machine has other work too, so half of its memory is left alone.
void require_memory_to_compute(uint64_t count) {
  if (2 * balance::kMemoryBytesOwned * static_cast<double>(count) > static_cast<double>(available_memory_bytes())) {
    throw InputError("{} particles do not fit in this machine's memory", count);
  }
}

SecondOpinion recompute_here(RemotePool& pool, const pb::ClusterConfig& config, const pb::Run& run, Step from,
                             Step newest, std::chrono::seconds patience) try {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  // These texts name the digest that the pool's recomputation gave.
  const pb::Run* replay = find_restoring_replay(config, run.id(), newest);
  const std::string failures = run.failure() + " " + (replay ? replay->failure() : "");
  const Physics physics = from_wire(run.physics());
  require_physics_version(physics.version);
  spdlog::info("computing steps {} to {} of run {} on this machine, to see whether their commits are true",
               from.value + 1, newest.value, run.name());
  SerialRun serial(physics, download(pool, run.id(), from));
  Step last_true = from;
  bool has_differed = false;
  for (Step step = from + 1; step <= newest; step = step + 1) {
    if (std::chrono::steady_clock::now() >= deadline) throw Error("that takes longer than --check-for allows");
    const std::string computed = take_step(serial, physics).hex();
    const std::string committed = recorded_digest(pool, run.id(), step).value_or("");
    if (committed.empty()) continue;
    has_differed |= computed != committed;
    if (!has_differed) last_true = step;
    if (computed != committed && failures.find(computed) != std::string::npos) {
      return {SecondOpinion::Verdict::commits_are_false, last_true};
    }
  }
  if (last_true != newest) throw Error("its digests are neither those of the commits nor those of the pool");
  return {SecondOpinion::Verdict::commits_are_true, last_true};
} catch (const std::exception& error) {
  spdlog::warn("this machine cannot decide it: {}", error.what());
  return {};
}

}  // namespace driftwell
