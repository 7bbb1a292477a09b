// Fetches a whole step from a live pool. If its server fails, the download goes on through another, from where it was.
#pragma once

#include <functional>
#include <optional>

#include "api/client.h"
#include "world/particles.h"

namespace driftwell {

// Passes the step on, a few particles at a time; the newest if `step` is empty. If the download has to begin again,
// `on_header` is called again, and all that came before is void. Returns only if the particles add up to the commit's
// tally, and throws DataError if not.
void download_step(const HttpClient& client, RunRoutes& run, std::optional<Step> step,
                   const std::function<void(const pb::StepHeader&)>& on_header,
                   const std::function<void(Particles)>& on_particles);

}  // namespace driftwell
