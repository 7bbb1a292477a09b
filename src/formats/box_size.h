// Space is open, so a snapshot's BoxSize only tells other tools where to look. yt takes the cube from the origin to
// BoxSize. Without one it takes 1.05 times the least and the greatest coordinates, which leaves out particles unless
// they surround the origin. No file can cure that (journal/decisions/open-space-in-yt.md), so Python has a reader.
#pragma once

#include <span>

#include "formats/survey.h"

namespace driftwell {

// The label under which a run keeps its box, if it has one.
constexpr const char* kBoxSizeLabel = "box_size";

// The box of a run: the one that its input states if the input lies there, or else one that holds the input, or 0.
double box_size_of_input(const InputExtent& extent, double stated = 0,
                         std::span<const Survey::Specimen> specimens = {});

// The BoxSize of a snapshot whose particles have these bounds.
double box_size_of_snapshot(const Vector& low, const Vector& high, double box_size_of_run);

// Whether yt's own reader has no domain for its plots, or one that leaves out particles or has their bulk so near its
// faces that ordinary selections wrap round. `mean` and `mean_square` are those of the coordinates.
bool yt_needs_a_box(const Vector& low, const Vector& high, double box_size, const Vector& mean,
                    const Vector& mean_square);

}  // namespace driftwell
