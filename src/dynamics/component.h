// One sphere or disc of a built-in model, cut into blocks of equal mass that are about as wide as they are long.
//
// A particle's place is three uniform numbers: the share of the mass within its radius, the share below its height or
// latitude, and its azimuth. A block is a box in those three, so drawing within it is stratified sampling.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "dynamics/grid_choice.h"
#include "dynamics/portable_math.h"
#include "dynamics/profiles.h"

namespace driftwell {

struct Placement {
  Vector centre{};
  Vector motion{};
  portable::Direction tilt{1, 0};  // The first rotation, about the x axis.
  portable::Direction node{1, 0};  // The second, about the z axis.

  Vector rotate(const Vector& v) const;
};

// Whether a sampler's velocities are adjusted so that their noise does not make a whole component drift.
enum class DriftCure : uint8_t {
  none,
  unless_large,  // Not in a rotating or anisotropic component of over about a million particles.
  always,
};

class Component {
 public:
  struct Population {
    uint8_t type = 0;
    uint64_t first_id = 0;
    uint64_t count = 0;
    uint64_t seed = 0;
    // A sampler's random numbers depend on the seed, on this stream, and on the particle's ID less this offset.
    uint64_t stream = 0;
    uint64_t id_offset = 0;
    DriftCure drift_cure = DriftCure::none;
  };

  // `blocks` is between 1 and the count.
  Component(Profile profile, const Placement& placement, const Population& population, size_t blocks);

  size_t blocks() const { return blocks_; }
  // Widens `extent` to take in any particle that could be drawn. Leaves its size alone.
  void add_to(InputExtent& extent) const;

  GridVector landmark(const Grid& grid, size_t block) const;
  void generate(const Grid& grid, size_t block, Particles& out) const;

 private:
  struct Span {
    double from;
    double to;

    double at(double t) const { return from + t * (to - from); }
  };
  // Blocks that differ only in azimuth.
  struct Ring {
    size_t first_block;
    size_t blocks;
    Span radial;
    Span vertical;
    size_t first_row;  // Of the profile.
  };
  // In the component's own frame.
  struct Site {
    Profile::Row row;
    portable::Direction azimuth;
    Vector position;
  };
  struct Sample {
    std::vector<Vector> positions;
    std::vector<Vector> velocities;
  };
  // Whole rings, whose true mean velocity is zero by their symmetry.
  struct Zone {
    size_t first_block = 0;
    size_t end_block = 0;
    std::once_flag found;
    Vector drift{};
  };

  Span shell(size_t first_block, size_t blocks) const;
  size_t blocks_in_shell(size_t first_block) const;
  void add_rings(size_t first_block, size_t blocks);
  void add_zones();

  const Ring& ring_of(size_t block) const;
  Site site(const Ring& ring, size_t block, std::span<const double, 3> uniforms) const;
  Vector velocity(const Site& site, std::span<const double, 4> uniforms) const;
  GridVector place(const Grid& grid, const Vector& position) const;
  void store(const Grid& grid, const Vector& position, const Vector& velocity, size_t index, Particles& out) const;
  // The number of particles in the blocks before this one.
  uint64_t count_before(size_t block) const { return population_.count * block / blocks_; }
  // As the sampler draws the block, in the component's own frame.
  Sample sample(size_t block) const;
  // The mean velocity of the samples in the block's zone, or 0 if there are no zones.
  Vector drift(size_t block) const;
  // Both give positions and velocities to the particles from `first` to the end of `out`, which have their IDs.
  void draw_from_rows(const Grid& grid, size_t block, size_t first, Particles& out) const;
  void draw_from_sampler(const Grid& grid, size_t block, size_t first, Particles& out) const;

  Profile profile_;
  Placement placement_;
  Population population_;
  size_t blocks_;
  std::vector<Ring> rings_;
  std::vector<std::unique_ptr<Zone>> zones_;
};

}  // namespace driftwell
