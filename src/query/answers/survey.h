// A survey finds the peaks of density in a selection, for `centres` and for the sources of systems. A sample only plans
// the cells of a census (query/holder/census.h), which the holders then take. So a system is found even if the sample
// has only a few of its particles. The cost is bounded, and the result does not depend on the split.
#pragma once

#include "dynamics/density_peaks.h"
#include "query/answers/arrays.h"
#include "query/answers/samples.h"

namespace driftwell {

struct PeakSurvey {
  pb::Selection selection;  // It favours heavy particles, if samples of it must.
  Particles sample;         // Of all types, without velocities.
  double share = 1;
  uint32_t common_types = 0;       // A bit for each type that is selected and not rare.
  Particles rare;                  // All the selected particles of the other types, without velocities.
  double softening = 0;            // The least of the sampled types.
  std::vector<DensityPeak> peaks;  // Densest first.
};

// `types` is what `count_types` gives for the selection. It takes two rounds of scans, or three with heavy bodies.
PeakSurvey survey_peaks(StepReader& reader, const pb::Selection& selection, const Cells& types, uint64_t sample_count);

// Adds `resolution_count` and `resolution_mass` to an answer. Such a survey may miss a system that is smaller.
void add_resolution(std::vector<Array>& arrays, const Cells& types, uint64_t sample_count);

}  // namespace driftwell
