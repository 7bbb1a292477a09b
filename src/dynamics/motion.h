// The two moves of the leapfrog, on a run of particles. Each adds an integer that depends only on what the move leaves
// alone, and rounds symmetrically about zero, so that the same move with time reversed undoes it exactly.
#pragma once

#include <optional>
#include <span>

#include "dynamics/kick_codec.h"
#include "gravity/force_pass.h"
#include "world/physics.h"

namespace driftwell {

enum class Direction { forward = 1, backward = -1 };

// Whether a run gives up digits that are far below the error of its forces, to save bytes. In a small run bytes hardly
// matter, and single orbits may. See journal/decisions/fewer-bytes-in-a-step.md.
bool spares_digits(const Physics& physics, uint64_t run_size);

// A kick is stored as three words, each a signed mantissa above two bits of a shared exponent. Words of 16 bits add a
// relative error near 7e-5, so a run that asks for much more than the usual accuracy gets words of 32.
//
// Kicks are half of all the bytes that a large run sends. So from physics version 12 on, it leaves up to two bits of
// each mantissa unused, as far as its accuracy allows. `run_size` below is the number of all its particles.
class Motion {
 public:
  // Each move returns a particle that it would have taken off the grid, if there is one.
  using Offender = std::optional<size_t>;

  explicit Motion(const Physics& physics);

  // Half a step, of the particles in [begin, end).
  Offender drift(Particles& particles, size_t begin, size_t end, Direction direction) const;
  double drift_scale() const { return drift_scale_; }

  // `kicks` are those of all the particles: the words for x, then for y, then for z.
  size_t kick_bytes() const { return 3 * (wide_ ? sizeof(int32_t) : sizeof(int16_t)); }
  Offender round_kicks(std::span<const Force> forces, size_t begin, size_t end, std::span<char> kicks,
                       uint64_t run_size) const;
  // Applies the stored kicks, and also the kick of any external potentials, which it computes from the positions.
  Offender kick(Particles& particles, size_t begin, size_t end, ByteView kicks, Direction direction) const;

  // For replays, these give the bits of a forward `kick` and one or two of `drift`, in one pass. The drift that ends a
  // step equals the one that begins the next, so it is computed once. They do not look for offenders.
  enum class Until { end_of_step, middle_of_next };
  // `kicks` points to the kick of particle `begin`.
  void advance(Particles& particles, size_t begin, size_t end, const KickWords* kicks, Until until) const;
  void advance(Particles& particles, size_t begin, size_t end, ByteView kicks, Until until) const;

  // The change of velocity over dt that `round_kicks` and `kick` make of a force and of an external acceleration. The
  // latter and the result are in the user's units.
  Vector applied(const Force& force, const Vector& external, uint64_t run_size) const;

 private:
  int kick_bits(uint64_t run_size) const;
  template <class KickOf>
  void advance_with(Particles& particles, size_t begin, size_t end, const KickOf& kick_of, Until until) const;

  Physics physics_;
  double drift_scale_;  // From a velocity to half a step's displacement.
  double kick_scale_;   // From a Force's acceleration to a step's change of velocity.
  bool wide_;
};

}  // namespace driftwell
