// Reads the parameters that name a frame of reference and the quantities in it, and presents their means. Whatever is
// wrong with a parameter is a 400.
#pragma once

#include <cmath>
#include <string>
#include <vector>

#include "query/answers/arrays.h"
#include "query/answers/cells.h"
#include "query/answers/parameters.h"

namespace driftwell {

// `parameter` is the one that gave the name, for the message. The range of a cut or of bins says from where the
// longitude is counted.
pb::Quantity quantity_named(Parameters& parameters, const std::string& parameter, const std::string& name,
                            double low = -INFINITY, double high = INFINITY);

// The direction must not be zero.
Vector unit_vector(const Vector& direction);

// From `pole`, the direction of the frame's z axis. The frame is the run's, turned by the smallest rotation that takes
// its z axis there. That keeps the azimuth steady from step to step while a disc's pole wanders near the z axis.
// It also reads `observer`.
pb::Orientation read_orientation(Parameters& parameters);

// A Binning with no axes or sums yet, in the frame of `centre`, `velocity` and `pole`.
pb::Binning read_frame(Parameters& parameters);

// `rmin`, or else the usual value.
double read_rmin(Parameters& parameters, double usual);
// Bins in r, from `rmin`, `rmax`, `scale` and `bins`.
pb::Binning::Axis read_radii(Parameters& parameters, uint64_t usual_bins, uint64_t most_bins);
// Leaves far slices alone, if the binning's one axis is r or R.
void confine_to_radii(pb::Selection& selection, const pb::Binning& binning);

// Adds the parameter `cut`, and the frame to which it refers, to a selection. A query that uses a frame itself must
// read it before its selection.
void read_cuts(Parameters& parameters, pb::Selection& selection);

// The means and dispersions that the parameter `mean` asks for, weighted as `Cells::mean` does it.
class Means {
 public:
  // Adds the moments that they need to the binning, which has or will have so many cells.
  Means(Parameters& parameters, uint64_t cells, pb::Binning& binning);

  bool empty() const { return names_.empty(); }
  // What a cell weighs in memory with these, in the units of Room::admit_wide.
  uint64_t weight_of_cell() const;
  // Appends mean_NAME and dispersion_NAME for each. They are NaN in empty cells.
  void append(const Cells& cells, const std::vector<uint64_t>& shape, std::vector<Array>& arrays) const;

 private:
  std::vector<std::string> names_;
  size_t first_moment_;
};

}  // namespace driftwell
