// Compares the kicks that a server gave some particles with direct summation, and decides what the errors show.
// journal/decisions/watching-the-forces.md has the measurements behind the constants.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "world/physics.h"

namespace driftwell {

// One particle in one step. Accelerations are in the user's units.
struct CheckedKick {
  Particle before;
  Particle after;
  std::map<std::string, Vector> pull_by_lab;  // From the particles that each lab owned.
  double sum_of_pulls = 0;                    // Of the sizes of all the slices' pulls.
};

struct KickErrors {
  size_t count = 0;
  // The kicks whose error is over five times the run's accuracy, which the method allows to one in a hundred. A
  // particle whose position does not follow from its velocities counts too.
  size_t wrong = 0;
  double median = 0;  // Relative.

  // Whether the server deserves a second, larger sample.
  bool is_suspicious() const;
  // Whether an honest server could not have given these errors. Only for a sample that was drawn after the suspicion.
  bool is_conclusive() const;
};

KickErrors measure_errors(const Physics& physics, std::span<const CheckedKick> kicks);
KickErrors summarize_errors(const Physics& physics, std::vector<double> relative);
// What is added to an acceleration before an error is compared with it, since kicks are rounded.
double least_judged_pull(const Physics& physics);

// An honest server also computes wrong forces if it is sent false masses. Returns another lab whose pull, too strong or
// too weak by some factor, would explain the errors about as well as a factor on the whole force, or better.
std::optional<std::string> lab_that_explains(const Physics& physics, std::span<const CheckedKick> kicks,
                                             const std::string& own_lab);

}  // namespace driftwell
