// Reads one version of one committed step for one request. It returns a result only if every slice that the result
// could depend on has been scanned exactly once. The step is kept for as long as its reader lives.
#pragma once

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "query/answers/commands.h"
#include "query/answers/engine_client.h"
#include "query/answers/marks.h"
#include "query/digests/digest_log.h"
#include "query/holder/sums.h"
#include "query/params.h"
#include "query/records.h"
#include "world/physics.h"

namespace driftwell {

// Names the step of every answer that is about one.
constexpr const char* kStepHeader = "Driftwell-Step";

// What the force on one particle costs, in the items of StepReader::compute.
constexpr uint64_t kItemsPerForce = 20;

class AnswerMemory;
class Catalogues;
class MassModels;

// The parts of the service through which a request reaches the pool.
struct PoolAccess {
  const ViewWatch& watch;
  EngineClient& engine;
  Commands& commands;
  DigestLog& digests;
  MassModels& mass_models;
  Catalogues& catalogues;
  AnswerMemory& memory;
  RunId run = 0;  // The run that the request is about (run_routes.h), or 0 if the pool has none.
  uint64_t particles_in_later_scan = query_params::kParticlesInLaterScan;

  // The newest view, with that run selected. Throws a 503 if this server may not answer for the pool.
  PoolView view() const { return watch.trusted_view()->for_run(run); }
  PoolAccess for_run(RunId other) const {
    return {watch, engine, commands, digests, mass_models, catalogues, memory, other, particles_in_later_scan};
  }
};

// Throws a 400 unless the text is a step's number.
Step parse_step(const std::string& text);

// Returns a view that shows the step, with the run selected that first computed it. Throws 404, 410 and 503. Here and
// below, a 404 or a 410 goes by this server's view, which may be old. run_routes.h checks it before a client gets it.
PoolView view_of_committed_step(const PoolAccess& pool, RunId run, Step step);

// Whether the step is held, and yet the servers that answer lack some of its slices. `run` first computed it.
bool is_held_but_unreadable(const PoolAccess& pool, RunId run, Step step, Cancellation& cancellation);

// The commit under which a stretch (cluster/catalog/replays.h) stores that step now, or null.
const pb::Commit* frame_in(const PoolView& view, const pb::Run& stretch, Step step);

// The step will be stored again soon.
struct BeingReplayed : HttpError {
  using HttpError::HttpError;
};

// The step is not stored, but it was promised. run_routes.h has it recomputed, so that no client gets this 410.
struct StepIsOwed : HttpError {
  explicit StepIsOwed(const StepKey& owed) : HttpError(410, "step {} is no longer kept", owed.step.value), key(owed) {}

  StepKey key;  // With the run that first computed it.
};

// For whom a query is made.
struct Asker {
  std::string user;
  std::shared_ptr<Cancellation> cancellation = std::make_shared<Cancellation>();
  std::shared_ptr<RequestBudget> budget = std::make_shared<RequestBudget>();
  bool holds_key = false;  // Whether the request was signed with an operator's key.
  bool is_series = false;  // It cannot turn to another server.

  // Waits until an answer of about that size may be computed for this user, or throws a 429.
  void reserve_answer(uint64_t bytes) const { budget->reserve_answer(bytes, *cancellation); }
};
inline Asker asker_of(const HttpRequest& request) {
  return {request.caller.name, request.cancellation, request.budget, request.caller.role == Role::key_holder};
}

// One thread. Methods block, and throw a 503 if they cannot give a whole result. They throw a 400 if a selection names
// a galaxy that the run does not have.
class StepReader {
 public:
  using Urgency = pb::QueryTask::Urgency;
  // Takes some of the selected particles, packed in several parts.
  using PackedSink = std::function<void(std::span<const Bytes>)>;

  // `name` is a number, "latest" or "newest". Also throws 400, 404 and 410, and a 503 while the step is being replayed.
  enum class Purpose {
    reading,  // The step is kept askable.
    pinning,  // The caller is about to pin it.
    passing,  // No client is told that it can be asked for. So it gets a pin only if the reading takes long.
              // It may be one of a stretch, which the caller must keep.
  };
  StepReader(const PoolAccess& pool, RunId run, const std::string& name, Asker asker,
             Purpose purpose = Purpose::reading);

  // Makes sure that the step can be asked for for 30 s more. Throws as Commands::keep_askable does.
  void keep_askable() const {
    if (purpose_ != Purpose::passing) pool_.commands.keep_askable(key(), is_latest_ ? "" : asker_.user, !is_newest_);
  }

  // Turn it off for a copy that is only stored, and would keep the step for nobody.
  void set_renewing(bool renews);

  Step step() const { return Step{commit_.step()}; }
  // Names the run that stores the step, which may be a replay, and the step's number there.
  StepKey key() const { return key_; }
  double time() const { return time_of(run(), step()); }
  // The run that first computed the step. For an early step of a branch, that is its parent.
  const pb::Run& run() const { return view_->run(); }
  const pb::Commit& commit() const { return commit_; }
  const pb::Standing& standing() const { return standing_; }
  const Physics& physics() const { return physics_; }
  Units units() const { return units_of(run()); }
  const pb::StepMap& map();
  const PoolAccess& pool() const { return pool_; }
  const Asker& asker() const { return asker_; }

  // Applies to what follows. Without it a query is small.
  void set_urgency(Urgency urgency) { urgency_ = urgency; }
  // How many scans `pick` may have under way while `on_packed` takes another. Without it there are none.
  void set_scans_ahead(size_t scans) { scans_ahead_ = scans; }
  // Makes every table the row of a series, whatever its format. See pb::QueryTask for the argument.
  void answer_as_row(bool is_passing) {
    answers_as_row_ = true;
    is_passing_ = is_passing;
  }
  bool answers_as_row() const { return answers_as_row_; }
  // From here on, only these slices of this version are read. Throws VersionChanged if it is not the map's.
  void restrict_to(const pb::Version& version, const pb::Share& slices);

  // The greatest share of a potential that the models of the mass have left out so far. Empty if none was used.
  std::optional<double> missing_well() const { return missing_well_; }
  void note_missing_well(double share) { missing_well_ = std::max(missing_well_.value_or(0), share); }

  // About how much of its CPU a scan of the selection would take from each server that it reaches.
  double estimate_seconds(const pb::Selection& selection);
  // Runs `work`, which turns about this many particles or pixels into an answer, within the queries' share.
  void compute(uint64_t items, const Task& work) const;

  Sums bin(const pb::Selection& selection, const pb::Binning& binning);
  // Several reductions at the same time. Each binning goes with the selection at its index.
  std::vector<Sums> bin_each(std::span<const pb::Selection> selections, std::span<const pb::Binning> binnings);
  // That 400 is not thrown by the methods for several selections. Call this if they have found nothing.
  void check_galaxy_exists(const pb::Selection& selection);
  std::array<uint64_t, kTypes> count_types(const pb::Selection& selection = {});
  // query/holder/census.h says what the sums are.
  Sums take_census(const pb::Selection& selection, const pb::Census& census);
  // query/holder/expansion.h says what the sums are.
  Sums expand(const pb::Selection& selection, const pb::Expansion& expansion);
  // query/holder/fields.h says what the sums are.
  Sums field_at(Particles targets, pb::FieldAt::Method method);
  // The same for one slice. It does not wait for the holder, but calling its result does, once.
  std::function<Sums()> begin_field_of(SliceId slice, Particles targets, pb::FieldAt::Method method);

  // Calls `on_total` with the number of selected particles, which may throw, and then `on_packed` with all of them, a
  // bounded number at a time. If `pick` has a `max_per_part`, that limits what is fetched before `on_total`.
  void pick(const pb::Selection& selection, pb::Pick pick, const std::function<void(uint64_t)>& on_total,
            const PackedSink& on_packed);
  // The `max_per_part` with which the first scan of `pick` brings no more than about so many particles.
  uint64_t share_of_first_scan(const pb::Selection& selection, uint64_t particles);
  // For a selection that is known to be small. Sorted by ID.
  Particles pick_all(const pb::Selection& selection);
  // For selections whose sizes are known, and small in all. They are fetched at the same time, without being counted.
  std::vector<Particles> pick_each(std::span<const pb::Selection> selections, const pb::Pick& pick = {});
  // As the first `pick_all`, for a list of IDs in each of several steps, in a single scan.
  static std::vector<Particles> pick_all(std::span<StepReader> readers, const pb::Selection& selection);

 private:
  static pb::QueryTask field_task(Particles targets, pb::FieldAt::Method method);
  void complete(pb::QueryTask& task);
  std::vector<pb::Part> touched_by(const pb::Selection& selection);
  Sums reduce(const pb::QueryTask& task, const std::function<Sums()>& empty_sums);
  Sums add_up(const pb::PartialResult& result, const std::function<Sums()>& empty_sums) const;
  ScanRequest request_for(pb::QueryTask task, std::vector<pb::Part> parts) const;
  pb::PartialResult scan(pb::QueryTask task, std::vector<pb::Part> parts);
  std::vector<pb::PartialResult> scan_each(std::vector<pb::QueryTask> tasks);

  PoolAccess pool_;
  Asker asker_;
  Instant asked_ = pool_.watch.now();
  Purpose purpose_;
  bool answers_as_row_ = false;
  bool is_passing_ = false;
  Urgency urgency_ = pb::QueryTask::SMALL;
  size_t scans_ahead_ = 0;
  ViewPtr view_;
  bool is_latest_;  // The pool chose the step, so the asker is not charged for keeping it.
  bool is_newest_;  // Nobody was promised the step, so it is refused if there is no room for it.
  StepKey key_;
  std::shared_ptr<void> renewal_;  // Keeps the step while any copy of this reader lives.
  pb::Commit commit_;
  pb::Standing standing_;
  Physics physics_;
  StepMapPtr map_;  // Null until it is needed.
  std::optional<std::vector<pb::Part>> only_;
  std::optional<double> missing_well_;
};

Particles sorted_by_id(const Particles& particles);

}  // namespace driftwell
