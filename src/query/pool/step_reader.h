// Reads one version of one committed step from wherever its slices are. A holder that fails is replaced by another,
// and a result is returned only if every slice that it could depend on has been scanned exactly once.
#pragma once

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "query/holder/sums.h"
#include "query/pool/commands.h"
#include "query/pool/locator.h"
#include "query/records.h"
#include "world/physics.h"

namespace driftwell {

// Names the step of every answer that is about one.
constexpr const char* kStepHeader = "Driftwell-Step";

// The parts of the service through which a request reaches the pool.
struct PoolAccess {
  const ViewWatch& watch;
  Peers& peers;
  Budget& budget;
  ScatterGather& scatter_gather;
  Locator& locator;
  Commands& commands;
};

// The step is now to be had only in another version, so the query must start again.
struct VersionChanged : HttpError {
  VersionChanged() : HttpError(503, "the step's slices were rearranged during the query; try again") {}
};

// One thread. Methods block, and throw a 429 or a 503 if they cannot give a whole result.
class StepReader {
 public:
  using Urgency = pb::QueryTask::Urgency;

  // `name` is a number, "latest" or "newest". Also throws 400, 404 and 410.
  StepReader(const PoolAccess& pool, const std::string& name, std::string user);

  Step step() const { return Step{commit_.step()}; }
  double time() const { return time_of(run(), step()); }
  const pb::Run& run() const { return view_->run(); }
  const pb::Commit& commit() const { return commit_; }
  const Physics& physics() const { return physics_; }
  Units units() const { return units_of(run()); }
  const pb::StepMap& map() const { return *map_; }
  const PoolAccess& pool() const { return pool_; }
  const std::string& user() const { return user_; }

  // Applies to what follows. Without it a query is small.
  void set_urgency(Urgency urgency) { urgency_ = urgency; }
  // From here on, only these slices of this version are read. Throws VersionChanged if it is not the map's.
  void restrict_to(const pb::Version& version, std::vector<SliceId> slices);

  Sums bin(const pb::Selection& selection, const pb::Binning& binning);
  std::array<uint64_t, kTypes> count_types();
  // query/holder/fields.h says what the sums are.
  Sums field_at(Particles targets, pb::FieldAt::Method method);

  // Calls `on_total` with the number of selected particles, which may throw, and then `on_packed` with all of them in
  // parts. Only a bounded number are in memory at a time.
  void pick(const pb::Selection& selection, pb::Pick pick, const std::function<void(uint64_t)>& on_total,
            const std::function<void(const Bytes&)>& on_packed);
  // For a selection that is known to be small. Sorted by ID.
  Particles pick_all(const pb::Selection& selection);

 private:
  using Slices = std::vector<SliceId>;  // Rising.
  using Failures = std::map<ServerId, int>;

  Slices touched_by(const pb::Selection& selection) const;
  const pb::StepMap::Slice& slice(SliceId id) const;
  Sums reduce(const pb::QueryTask& task, Sums sums);
  void run_on(const pb::QueryTask& task, Slices slices, const std::function<void(pb::PartialResult&)>& take);
  pb::SubQuery make_sub_query(const pb::QueryTask& task, const Slices& slices, const Failures& failures,
                              int round) const;
  void refresh_map();

  PoolAccess pool_;
  std::string user_;
  bool by_number_ = false;
  Urgency urgency_ = pb::QueryTask::SMALL;
  ViewPtr view_;
  pb::Commit commit_;
  Physics physics_;
  StepMapPtr map_;
  std::optional<Slices> only_;
};

Particles sorted_by_id(const Particles& particles);

}  // namespace driftwell
