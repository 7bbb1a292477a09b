// The potential of a pb::MassModel, in which each leaf of a census is a round cloud with that leaf's mass, centre and
// radius. A particle's value depends on the model and on that particle alone, so neither the slices nor the CPU can
// show in its bits. journal/decisions/energy-and-the-sky.md has its errors and its cost.
#pragma once

#include <deque>
#include <vector>

#include "gravity/force_pass.h"
#include "query/holder/census.h"

namespace driftwell {

// One thread.
class SmoothPotential {
 public:
  // Keeps the quadrupoles' error below that of the smoothing.
  static constexpr double kUsualOpening = 0.6;
  // Good enough to judge an error by.
  static constexpr double kRoughOpening = 1;

  // A cell acts as a whole if its size is less than `opening` times its distance, and up to the usual opening only if
  // it is smooth enough. Throws DataError on nonsense.
  explicit SmoothPotential(const pb::MassModel& model, double opening = kUsualOpening);

  const Physics& physics() const { return physics_; }

  // Writes one value for each index, in the user's units. Each leaves out the particle's own mass, any external
  // potentials and the model's corrections. It is fastest for particles that lie close together.
  void evaluate(const Particles& particles, IndexSpan indices, double* out);

 private:
  using Corner = CensusTree::Corner;
  static constexpr uint32_t kNoCell = UINT32_MAX;
  static constexpr size_t kLanes = 16;

  // Lengths are in grid steps, and masses in the grid's mass scale.
  struct Cell {
    Corner centre{};
    double mass = 0;
    double squared_masses = 0;        // The sum over its leaves.
    double reach = 0;                 // Of its mass, from the centre.
    double squared_support = 0;       // Of a leaf's cloud.
    std::array<double, 6> moments{};  // Of the leaves' centres: the means of xx, yy, zz, xy, xz and yz.
    uint32_t end = 0;                 // Its descendants follow it, up to this index.
  };
  struct Family {
    explicit Family(ByteView packed) : tree(packed) {}

    CensusTree tree;
    LeafFinder finder{tree};
    uint32_t types = 0;
    double softening = 0;
    std::vector<Cell> cells;
    std::vector<uint32_t> cell_of_leaf;
  };
  // A cell as the particles of one leaf feel it.
  struct Source {
    const Family* family;
    const Cell* cell;
    double squared_core;
    double inverse_support;
    bool is_own;
    Vector offset;       // From the leaf's low corner.
    double squared_gap;  // To the leaf.
  };
  // Many of those, in floats.
  class PackedSources {
   public:
    void start(const CensusTree::Leaf& leaf);
    void add(const Source& source);
    double depth_at(const Vector& offset) const;

   private:
    using Lanes = std::array<float, kLanes>;
    struct Pack {
      Lanes x, y, z, mass, squared_core, inverse_support;
      std::array<Lanes, 6> moments;
    };

    double scale_ = 1;  // From grid steps to the lengths of a pack.
    std::vector<Pack> packs_;
    size_t count_ = 0;
  };
  // Particles feel the same sources if they have the same softening, and the same smallest leaf of any family.
  using Group = std::pair<const CensusTree::Leaf*, double>;

  static void add_cells(Family& family, uint32_t child, std::span<const Cell> leaves);
  void list_sources(const Group& group, uint8_t type);
  void add_sources(const Family& family, uint32_t first, uint32_t own, double most_error);
  static double squared_length(const Source& source);
  static double omitted_depth(const Cell& cell, double squared_distance);
  double least_depth() const;
  void divide_sources();
  double depth_at(const Corner& position, double own_mass) const;

  const Physics physics_;
  const double opening_;
  std::deque<Family> families_;

  // Of the last group.
  Group group_{};
  std::vector<Source> sources_;
  std::vector<Source> near_;  // Summed in doubles.
  PackedSources sharp_;       // Summed in floats.
  PackedSources gentle_;      // Summed only at the nodes, and interpolated.
  std::array<double, 27> depths_at_nodes_{};
};

}  // namespace driftwell
