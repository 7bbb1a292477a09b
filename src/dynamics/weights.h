// How much each particle of a system counts toward its centre, its velocity and its bins, if their masses differ.
//
// Counted equally, a finely sampled satellite would outvote its host. Counted by mass, one coarse particle of the host
// would outvote the satellite that it passes through. So particles count by mass, up to a small share of the system's.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace driftwell {

// The number of equal particles that would have the same shot noise. It is 0 if they have no mass.
double effective_count(std::span<const double> masses);

// Whether one to three bodies, such as black holes, have most of the mass. Their place is then the system's centre.
bool is_dominated(std::span<const double> masses);

// In the same order, and in units of mass.
std::vector<double> weights_of(std::span<const double> masses);

// How many of these particles, which begin with the innermost, give the system's centre. They are a twentieth by count
// or by weight, whichever is fewer, but have no more noise than `fewest` equal ones if that is possible.
size_t size_of_core(std::span<const double> weights, size_t fewest);

// For a mean over a core. Where light stars have most of its weight, the halo's particles would add only noise. So none
// counts for more than the particle at the median by weight does.
std::vector<double> weights_in_core(std::span<const double> weights);

}  // namespace driftwell
