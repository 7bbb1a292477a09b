// The pieces of work on a catalogue of groups. Each reads a bounded number of particles through the query engine and
// works on them in memory. It depends only on its step, so the front server deals them out to whichever servers of
// its own release answer.
#pragma once

#include <functional>

#include "dynamics/groups/group_model.h"
#include "proto/groups.pb.h"
#include "query/answers/admission.h"
#include "query/answers/step_reader.h"
#include "query/background.h"

namespace driftwell {

// A box may have more than was planned, if many particles lie at one place.
constexpr uint64_t kMaxParticlesOfAnErrand = 1'500'000;

// A box takes about a tenth of a second and 20 MB. A very large run gets larger ones, so that the plan's sample fits.
constexpr double kUsualInABox = 120'000, kMaxBoxes = 20'000;
double particles_in_a_box(const StepReader& reader);

// Waits until this server has memory for such an errand. Its holder must claim no more.
Admission::Ticket claim_memory(const StepReader& reader, pb::GroupErrand::Kind kind);

pb::GroupModel to_wire(const GroupModel& model);
pb::GroupModel to_wire(const Contender& contender);
// Throws DataError.
GroupModel from_wire(const pb::GroupModel& message);

// Whether a fit has added so much that the model must be fitted again.
inline bool is_growing(const GroupModel& before, const GroupModel& after) {
  return after.mass > 1.1 * before.mass || after.reach > 1.5 * before.reach;
}

// All the particles at which the model has a density.
pb::Selection surroundings_of(const GroupModel& model);

struct Measurement {
  pb::GroupFindings findings;
  std::vector<uint64_t> ids;  // Of the members in its sample.
};
// What the errand MEASURE does. The result is empty if nothing stays bound, or only a patch of a rival. Here and below,
// the first contender is meant, and the others are its rivals.
Measurement measure_group(StepReader& reader, std::span<const Contender> contenders, Step reference_step);

// Tells which particles belong to the first contender. Keeps the reference. Making it measures the partner, if any.
class Claims {
 public:
  Claims(StepReader& reader, std::span<const Contender> contenders, Step reference_step);

  // Those of the particles, in the same order.
  Particles among(const Particles& particles) const;
  // The energy in the `measured` model up to which they have its mass. That is not 0, since a group that is far from
  // spherical binds other particles than its model does.
  double limit_of_energy(const GroupModel& measured) const;
  // The IDs of those up to that limit. They stand for the members of a group that was measured in a sample.
  std::vector<uint64_t> up_to(double limit, const GroupModel& measured, const Particles& particles) const;

 private:
  StepReader& reader_;
  std::vector<Contender> contenders_;
  Step reference_step_;
  // Gives IDs that include those of the partner's members among some particles. Empty if there is no partner.
  std::function<std::vector<uint64_t>(const Particles&)> members_of_partner_;
};

// Where these particles are in that step of the reader's run. The IDs must not repeat.
std::map<uint64_t, Body> bodies_at(const StepReader& reader, Step step, std::span<const uint64_t> ids);

// Make it before the loop runs, and destroy it after the watch has stopped.
class GroupErrands {
 public:
  // Serves METHOD_GROUP_ERRAND. Keeps the reference.
  GroupErrands(const PoolAccess& pool, net::Rpc& rpc);

  // Returns their findings in the same order. Blocks, and throws as the reader does.
  static std::vector<pb::GroupFindings> run(StepReader& reader, std::vector<pb::GroupErrand> errands);

 private:
  BackgroundCalls calls_;
};

}  // namespace driftwell
