// Stretches of the curve whose particles cost many times the usual. A server that owned one whole would swing between
// idle and swamped as it moved, and would hold few particles while the others drift and sort many. So hot cells belong
// to no seat: they are dealt out to whoever has time. That is cheap, since they are few particles for their work.
#pragma once

#include <vector>

#include "balance/draft.h"

namespace driftwell::balance {

class HotSpots {
 public:
  // Finds the hot stretches in a step's cells, and how fast their ends move.
  void observe(const std::vector<Cell>& cells, size_t servers);

  // Marks the cells that will be hot `steps` after the step observed, and sets the work that they will have then.
  void predict(Draft& draft, double steps) const;

 private:
  // A place on the curve is the number of particles before it.
  struct Edge {
    double place = 0;
    double velocity = 0;  // A step.
  };
  struct Stretch {
    Edge begin;
    Edge end;
    double density = 0;  // Work a particle.
    int age = 0;
  };

  std::vector<Stretch> find_stretches(const std::vector<Cell>& cells, size_t servers) const;

  std::vector<Stretch> stretches_;
  double usual_density_ = 0;
};

// Takes hot cells from servers that would finish late, and gives them to those that would finish early.
void deal_hot_cells(Draft& draft);

}  // namespace driftwell::balance
