#include "cli/new_run.h"

#include <random>

#include "cluster/catalog/physics_support.h"
#include "cluster/catalog/standing.h"
#include "formats/box_size.h"
#include "formats/galaxy_numbers.h"
#include "gravity/force_pass.h"
#include "store/spill.h"
#include "store/wire.h"

namespace driftwell {

pb::Run describe_run(const InitialConditions& ic, pb::Run settings) {
  pb::Run run = std::move(settings);
  std::random_device random;
  run.set_id(std::uniform_int_distribution<RunId>(1)(random));
  *run.mutable_physics() = to_wire(ic.physics);
  record_known_answer(run, known_answer(ic.physics.version));
  run.set_start_time(ic.start_time);
  (*run.mutable_labels())[Units::kLabel] = ic.units.encode();
  if (ic.box_size > 0) (*run.mutable_labels())[kBoxSizeLabel] = fmt::format("{}", ic.box_size);
  // A branch has its parent's label, and inherits any other doubt in a form that a recheck can settle.
  if (run.parent() == 0 && ic.doubt != Doubt::none) (*run.mutable_labels())[kMarkOfInputLabel] = name_of(ic.doubt);
  if (run.parent() == 0) (*run.mutable_labels())[kLastGalaxyLabel] = std::to_string(ic.last_galaxy);
  if (ic.model) run.set_model(ic.model->name());
  return run;
}

Tally slice_initial_conditions(const InitialConditions& ic, RunId run, size_t slices, Disk& scratch,
                               const std::function<void()>& poll, const std::function<void(const SliceRecord&)>& sink) {
  RangeSorter sorted(scratch, cut_at_quantiles(ic.sample, slices));
  ic.read([&](const Particles& chunk) {
    poll();
    sorted.add(chunk);
  });
  Tally total;
  for (size_t range = 0; range < sorted.ranges(); ++range) {
    poll();
    const Particles particles = sorted.get(range);
    const SliceInfo info{static_cast<SliceId>(range + 1), Version{run, Step{0}, Epoch{0}},
                         sorted.cuts().starts()[range], tally(particles), bounds(particles)};
    sink({info, std::nullopt, share(pack(particles))});
    total += info.tally;
  }
  return total;
}

}  // namespace driftwell
