// By its energy, a patch of a cold disc or of a tidal tail holds itself together, although the tide shears it apart
// within an orbit. A satellite at its pericentre may be as weak, but it is round, while a patch is as flat as the sheet
// that it was cut from. journal/bugs/groups-listed-patches-of-discs.md has the trials.
//
// These are pure functions. They give the same bits on every machine, if their input comes in the same order.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "dynamics/groups/group_model.h"

namespace driftwell {

// Equal parts of phase space. The first holds a group's core, the next ones lie elsewhere on a circle about its host,
// and the last lies beside it, toward the host. In a smooth disc or cloud they hold about as much.
struct Windows {
  double radius = 0;
  double speed = 0;
  std::vector<Body> middles;

  std::vector<double> masses_about(const Body& middle, std::span<const Body> bodies) const;
};
Windows windows_to_compare(const GroupModel& host, const GroupModel& group);
// Given an amount for each window, the mean of those elsewhere on the circle.
double mean_on_orbit(std::span<const double> amounts);

struct Contrast {
  double with_orbit, with_side;
  double noise;  // Of a disc's hundreds of patches, some are rich by chance, by this many standard deviations.

  // `amounts` are those in the windows, and the first has the shot noise of so many particles.
  bool is_met(std::span<const double> amounts, double particles) const;
};
constexpr Contrast kContrastOfAGroup{4, 1.5, 2};
constexpr Contrast kContrastOfASeed{2, 0, 1};  // Its centre is still rough.

// Whether its members, which must have some mass, lie in a sheet or along a line.
bool is_flat(const GroupModel& group, std::span<const Body> members);

// Whether the group is flat, and no part of it withstands the tide of one of the `others`. It must have members.
bool is_patch(double G, const GroupModel& group, std::span<const Body> members, std::span<const Contender> others);

// A true satellite that moves with its host's disc has a patch of that disc about it.
struct Skirt {
  double jacobi_radius = 0;  // It begins here.
  double mass_within = 0;
  Windows windows;  // The first holds the satellite, and the inner part of the skirt.

  // Whether there is about as much all along the orbit, given the mass in each window. Else it is the satellite's own.
  bool is_the_hosts(std::span<const double> masses) const;
};
// Returns nothing unless many of the members lie beyond the Jacobi radius, and those are flat.
std::optional<Skirt> find_skirt(double G, const GroupModel& group, std::span<const Body> members,
                                const GroupModel& host);

}  // namespace driftwell
