// The numerical settings of the galaxy model. Changing any of them changes the model's particles, and so its digests.
// journal/decisions/equilibrium-galaxies.md has the measurements behind them.
#pragma once

#include <cstddef>

namespace driftwell::galaxy {

// The potential is solved on radii that grow by 4% at a time, which gives forces to about 5e-4.
constexpr double kLogRadiusStep = 0.04;
constexpr double kInnermostOverSmallestScale = 1e-3;  // A cusp of slope 1 has 1e-6 of its mass inside this.
constexpr double kMaxRangeOfScales = 1e7;             // Keeps that grid under 700 radii.
// The Fourier transform of a sech^2 layer falls as exp(-pi k height / 2), and multipole l has k = l / R. This many
// multipoles for each unit of scale / height therefore resolve the layer to 1e-3 as far out as five scale lengths.
constexpr double kMultipolesPerDiscAspect = 24;
constexpr size_t kLatitudeNodes = 65;  // In the table of the potential.

// An external potential that is not spherical flattens the spheroids, for which this many multipoles are enough.
constexpr size_t kMultipolesInFlattenedHost = 32;
constexpr int kHostAzimuths = 16;  // For its average round the galaxy's axis.
// A logarithmic one has no limit at infinity, so all count as zero at this many times the outermost radius.
constexpr double kHostZeroOverOutermost = 1e3;

// A spheroid's density is multiplied by exp(-(r / cutoff)^2), which has fallen to 5e-6 at its edge.
constexpr double kSpheroidEdgeInCutoffs = 3.5;
// A spheroid is refused if the nearest distribution function that is nowhere negative is denser than it by this factor.
constexpr double kMaxDensityExcess = 1.05;

// The disc's tables leave out 8e-5 of an exponential disc, and 1e-12 of a sech^2 layer.
constexpr double kDiscEdgeInScales = 12;
constexpr double kDiscTopInHeights = 14;
constexpr size_t kDiscRadialNodes = 65;
constexpr size_t kDiscVerticalNodes = 33;
constexpr size_t kDiscSpeedNodes = 32;         // About three to a dispersion, near the circular speed.
constexpr double kToomreRadiusInScales = 2.5;  // Where Q is set. It is near the least Q, and near the Sun's radius.
// sigma_R rises inward exponentially, but levels off at this fraction of the circular speed at that radius. A hotter
// centre would spray stars over the whole disc.
constexpr double kMaxDispersionOverCircularSpeed = 0.5;
// Unless its height is given, a disc is made thin enough that sigma_z / sigma_R is at most about this at that radius.
constexpr double kUsualVerticalOverRadial = 0.9;
constexpr double kMaxToomreError = 0.05;  // A disc is refused if its Q misses the one asked for by this fraction.
// It is also refused if its surface density misses the exponential by more than this fraction, from 0.5 to 4 scales.
constexpr double kMaxSurfaceDensityError = 0.15;

constexpr double kToomreConstant = 3.36;    // Q = sigma_R kappa / (3.36 G Sigma), after Toomre (1964).
constexpr double kLayerExponent = 0.86756;  // -ln sech^2(1): how far a sech^2 layer has thinned at one height.

// The disc is fitted during the first iterations. In the rest only the potential and the densities settle.
constexpr int kFittingIterations = 14;
constexpr int kSettlingIterations = 4;

// Positions are drawn uniformly within cells, across each of which the density changes by a few percent.
constexpr size_t kRadialCells = 1024;
constexpr size_t kDiscVerticalCells = 96;
constexpr size_t kSpheroidVerticalCells = 24;

}  // namespace driftwell::galaxy
