// A group is a self-bound system of particles, such as a galaxy or one of its satellites. Its model is spherical and
// isotropic: a potential that depends on the radius, and a density in phase space that depends on the energy.
//
// A particle may be bound to several groups. It belongs to the one whose model is densest at its position and velocity.
// That keeps a host's slow particles out of its satellites. journal/catalogue-of-groups.md has the trials.
//
// These are pure functions. They give the same bits on every machine, if their input comes in the same order.
#pragma once

#include <optional>

#include "dynamics/neighbours.h"

namespace driftwell {

// A particle, in the user's units.
struct Body {
  Vector position{};
  Vector velocity{};
  double mass = 0;
  double softening = 0;
};
std::vector<Body> bodies_of(const Physics& physics, const Particles& particles);

std::vector<double> masses_of(std::span<const Body> bodies);
// Only bodies with mass can be fitted. Massless ones are removed, unless a few bodies have most of the mass: tracers
// may then be all that shows the system, and get a mass that is too small to have any effect.
void remove_or_weigh_massless(std::vector<Body>& bodies);

constexpr size_t kFewestInAGroup = 16;

struct GroupModel {
  Vector centre{};
  Vector velocity{};
  double mass = 0;
  double half_mass_radius = 0;
  double core_radius = 0;  // It holds the particles that give the centre.
  double dispersion = 0;   // Their root mean square speed.
  double reach = 0;        // No particle beyond this radius belongs to it.
  // The potential at rising radii, from 0 to the outermost member's.
  std::vector<double> radii;
  std::vector<double> potentials;
  // The mass in a unit of phase space, up to each of these rising energies. The last holds for higher ones too.
  std::vector<double> energies;
  std::vector<double> densities;
  double edge = INFINITY;  // It leaves the particles above this energy to its rivals.
  // The velocity of its centre of mass, less `velocity`, if that is known. It may hold what is bound in either frame.
  Vector drift{};
  // If a few bodies have most of the mass, they lie within this radius. The potential may be deepest anywhere in it.
  double heavy_radius = 0;

  double potential_at(double radius) const;
  double energy_of(const Body& body) const;
  // That reaches a little beyond the energy 0, since the true potential may be deeper than the spherical one.
  bool may_hold(const Body& body) const;
  // It is 0 unless the group may hold the body.
  double density_at(const Body& body) const;
  // No faster particle has a density.
  double top_speed() const;
  bool overlaps(const GroupModel& other) const;
  // Whether the two have one centre and one velocity, as far as their cores can tell.
  bool coincides_with(const GroupModel& other) const;
  // Whether this is a black hole in the heavier `other`, or a compact satellite whose model has spread into it.
  bool is_compact_part_of(const GroupModel& other) const;
  // With its reach, and deeper by that factor. The centre and the velocity stay.
  void take_potential_of(const GroupModel& other, double factor = 1);
};

// A group that competes for particles.
struct Contender {
  GroupModel model;
  // The same group in a reference step, and those that have since merged into it. Empty if it has formed later.
  std::vector<GroupModel> ancestors;
  // It merges with the first of its contest, which may take all that this one does not bind.
  bool is_partner = false;
};

// The index of the contender to which a body belongs, or their number if it belongs to none. If several may hold it,
// it stays with the one that had `earlier`, which is the same particle in the reference step. So a satellite takes
// nothing from its host. If `earlier` is needed and null, this returns nothing.
std::optional<size_t> owner_among(std::span<const Contender> contenders, const Body& body, const Body* earlier);

// Of the heavier groups within which this one lies and is bound, that which is densest there. Null if there is none.
const GroupModel* host_around(std::span<const GroupModel> others, const GroupModel& group);
// That one, or else the one with the strongest tide of all the heavier groups to which it is bound, or else null.
const GroupModel* host_among(std::span<const GroupModel> others, const GroupModel& group);
// The group's centre and velocity, after that part of a whole turn about the host in the plane of its orbit.
Body turned_about(const GroupModel& host, const GroupModel& group, double turns);

// A model of all these bodies about `centre`, without densities. They must have some mass.
GroupModel shape_of(double G, std::span<const Body> bodies, const Vector& centre);

// How far from `centre` the few bodies lie that have most of the mass. It is 0 if there are no such bodies.
double radius_of_heavy_bodies(std::span<const Body> bodies, const Vector& centre);

// Takes the centre and the velocity from a denser sample of the members in and about the core, if it has enough.
void sharpen_frame(std::span<const Body> members, GroupModel& group);

// Removes the bodies that are not bound in their spherical potential about `centre`, which moves to the densest place
// nearby. Returns a model without densities, or nothing if too few are left. All bodies need mass.
std::optional<GroupModel> unbind_roughly(double G, std::span<const Body> bodies, std::vector<uint32_t>& members,
                                         Vector centre);

// Fits the model to the bodies around it, of which the rivals explain their part. It may grow, up to its reach, and
// gets a new reach. Returns nothing if it dissolves.
std::optional<GroupModel> fit_group(double G, std::vector<Body> bodies, GroupModel group,
                                    std::span<const GroupModel> rivals);

}  // namespace driftwell
