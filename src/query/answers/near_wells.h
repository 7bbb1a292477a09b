// Corrects a model of the mass beside the particles and clumps whose wells it has smoothed away. The leaves that hide
// such wells are fetched patch by patch, and the true potential of their particles is compared with that of their
// clouds at every particle in and around them. The differences that matter travel with the model, listed by ID.
//
// The patches depend on the model alone, so a particle has the same correction in every query and on any slices.
#pragma once

#include "query/answers/samples.h"
#include "query/holder/census.h"
#include "query/memo.h"

namespace driftwell {

// A leaf whose cloud hides a well.
struct CoarseLeaf {
  uint32_t leaf = 0;
  CensusTree::Corner low{};
  GridBox zone;  // The leaf, and all around it in which such a well could show.
};

struct FittedModel {
  pb::MassModel model;
  std::vector<std::vector<CoarseLeaf>> coarse;  // For each family, by rising leaf.
  double missing_well = 0;  // The greatest share of a potential that one well can still lack once it is corrected.
};

struct Correction {
  uint64_t id = 0;
  Vector position{};
  float potential = 0;  // What is to be added.
};

// Remembers the recent patches. Any thread. Methods block, and throw as the reader does.
class NearWells {
 public:
  NearWells(const ViewWatch& watch, uint64_t remembered_bytes, Duration remembered_for);

  // Those of the selected particles, and of some others in the selection's box, by rising ID. If it gives more than
  // `most`, it has stopped early, and they are not complete.
  std::vector<Correction> find(StepReader& reader, const FittedModel& model, const pb::Selection& selection,
                               size_t most);

  // Forgets old patches, and returns whether any are left.
  bool sweep() { return memo_.sweep(remembered_for_); }

 private:
  // It is empty for a patch that has too many particles, and is halved.
  using Corrections = std::optional<std::vector<Correction>>;

  const Duration remembered_for_;
  Memo<Corrections> memo_;
};

}  // namespace driftwell
