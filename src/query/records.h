// What a run's record and its commits say, in the user's terms. The API, the commands and the log all tell it alike.
#pragma once

#include <array>

#include "base/ids.h"
#include "cluster/catalog/snapshot_schedule.h"
#include "cluster/catalog/standing.h"
#include "cluster/consensus/history.h"
#include "formats/units.h"
#include "proto/pool.pb.h"
#include "query/json.h"

namespace driftwell {

double time_of(const pb::Run& run, Step step);
Units units_of(const pb::Run& run);
double box_size_of(const pb::Run& run);                      // 0 if it has none.
std::optional<uint64_t> last_galaxy_of(const pb::Run& run);  // See formats/galaxy_numbers.h.
Json units_json(const Units& units);

// A branch may have other units than the run that computed its earlier steps. These factors take that run's numbers
// into the units of an answer. They are exactly 1 if the units are the same.
struct UnitChange {
  UnitChange(const pb::Run& from, const Units& to);

  double length, mass, velocity;
  double time() const { return length / velocity; }
};

// Energies and momenta are those of mid-step, so step 0 has none.
bool has_diagnostics(const pb::Commit& commit);

// docs/reference/output.md lists the fields.
Json commit_json(const pb::Commit& commit, double time);
Json commit_json(const pb::Run& run, const pb::Commit& commit);
Json commit_json(const pb::Run& run, const pb::Commit& commit, const UnitChange& change);

// Adds the field "standing" to what is said about a step, unless that step is sound.
Json marked(Json json, const pb::Standing& standing);
// For SnapshotOptions::doubt.
std::string snapshot_mark(const pb::Standing& standing);
// The fields of a run and of its record that say which steps are not sound, each with its "why".
inline constexpr std::array kDoubtFields{"unconfirmed", "in_doubt", "false_energies", "wrong"};

// docs/reference/api.md lists the fields. The first is null for a run whose ID is 0.
Json run_json(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run);
Json run_list_json(const pb::ClusterConfig& config, const Histories& histories);
// The fields "labs" and "submitters" of a status. `leaders` is the leader's own, and may be empty.
Json usage_json(const pb::ClusterConfig& config, const Histories& histories, const pb::Reply& leaders);

}  // namespace driftwell
