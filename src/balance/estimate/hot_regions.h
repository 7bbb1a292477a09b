// Finds hot regions, which are stretches of the curve whose particles cost many times the usual, and predicts where
// they will be. Measurements are two steps old when they are used, which is too late for the edge of a moving region.
#pragma once

#include <vector>

#include "balance/draft.h"

namespace driftwell::balance {

class HotRegions {
 public:
  // Finds the hot regions in a step's bins, and how fast their ends move.
  void observe(const std::vector<Bin>& bins, size_t servers);

  // Marks the bins that will be hot `steps` after the step observed, and sets the work that they will have then.
  void predict(Draft& draft, double steps) const;

 private:
  // A place on the curve is the number of particles before it.
  struct Edge {
    double place = 0;
    double velocity = 0;  // A step.
  };
  struct Region {
    Edge begin;
    Edge end;
    double density = 0;  // Work a particle.
    int age = 0;
  };

  std::vector<Region> find_regions(const std::vector<Bin>& bins, size_t servers) const;

  std::vector<Region> regions_;
  double usual_density_ = 0;
};

}  // namespace driftwell::balance
