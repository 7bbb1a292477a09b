// Samples of a selection, for answers that are worked out on the server that takes the query. A sample does not depend
// on how the particles are split.
#pragma once

#include "query/answers/cells.h"
#include "query/answers/step_reader.h"

namespace driftwell {

// Keeps that share of the selection, by the hash of the ID.
void thin(pb::Selection& selection, double share);

// The count and the mass of each type in a selection.
Cells count_types(StepReader& reader, const pb::Selection& selection);

// A sample by ID alone may miss the few bodies that hold much of the mass. If this one misjudges the masses of `types`
// by more than one of its particles stands for, this changes the selection so that `thin` keeps heavy particles more
// often, and returns true. That costs a full scan.
bool favour_heavy_if_misjudged(pb::Selection& selection, const Cells& types, const Particles& sample);

// The chance that `thin` with this share keeps a selected particle of this mass.
double chance_of_keeping(const pb::Selection& selection, double share, double mass);

// Leaves velocities out, which halves a sample's bytes.
pb::Pick positions_only();

// About `count` of the selected particles, sorted by ID.
Particles draw_sample(StepReader& reader, pb::Selection selection, uint64_t count, const pb::Pick& pick = {});

struct WeightedSample {
  Particles particles;  // Sorted by ID. Their masses are scaled so that each type has its mass in the selection.
  std::vector<double> own_masses;  // Before that.
  double selected_mass = 0;
  bool is_whole = false;  // It has all the selected particles.
};

// About `count` particles, and more of any type that would otherwise have few. So black holes are all in it, unless
// there are over a hundred. It has up to twice as many if it must favour heavy ones. `types` is from `count_types`.
WeightedSample draw_weighted_sample(StepReader& reader, pb::Selection selection, const Cells& types, uint64_t count);

// The part of the selection that lies within a box, which is given as in a selection, or within a cube.
pb::Selection within_box(pb::Selection selection, const std::array<double, 6>& box);
pb::Selection within_cube(pb::Selection selection, const Vector& centre, double half_width);

}  // namespace driftwell
