// What a run's record and its commits say, in the user's terms. The API, the commands and the log all tell it alike.
#pragma once

#include "base/ids.h"
#include "formats/units.h"
#include "proto/pool.pb.h"
#include "query/json.h"

namespace driftwell {

double time_of(const pb::Run& run, Step step);
Units units_of(const pb::Run& run);

// Energies and momenta are those of mid-step, so step 0 has none.
bool has_diagnostics(const pb::Commit& commit);

// docs/files.md lists the fields.
Json commit_json(const pb::Commit& commit, double time);
Json commit_json(const pb::Run& run, const pb::Commit& commit);

}  // namespace driftwell
