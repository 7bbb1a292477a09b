// Writes a committed step as a snapshot, one slice at a time.
#pragma once

#include <optional>
#include <string>

#include "api/client.h"
#include "cli/local/run_folder.h"
#include "proto/pool.pb.h"

namespace driftwell {

struct ExportOptions {
  std::string out;
  std::optional<uint64_t> step;  // The newest if unset.
  bool forces = false;
  size_t force_batch = 2'500'000;  // Particles in memory at a time: a little over what a small server owns.
  uint64_t particles_per_file = 0;
  bool allow_wrong = false;  // Whether a step that is known to be wrong is written too.
};

// On failure, both leave nothing behind. The first returns the commit of the step that it wrote.
pb::Commit export_live(const ExportOptions& options, RunRoutes& run, const HttpClient& client);
void export_stopped(const ExportOptions& options, const std::string& name_or_id, const RunFolder& folder);

}  // namespace driftwell
