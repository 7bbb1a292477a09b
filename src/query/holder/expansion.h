// The expansion of some particles' potential in the basis of Hernquist and Ostriker (1992, ApJ 386, 375), with the
// normalisation of galpy. Its sums are reproducible, so neither the slices nor the CPU can show in their bits.
#pragma once

#include <vector>

#include "query/holder/selector.h"
#include "query/holder/sums.h"

namespace driftwell {

constexpr uint32_t kMaxRadialOrder = 40, kMaxAngularOrder = 12;

// Sums mass times each basis function over the particles that a scan selects.
class Expander final : public ScanVisitor {
 public:
  // Keeps the references. Throws DataError on nonsense.
  Expander(const pb::Expansion& expansion, const Grid& grid);

  bool needs(ColumnGroup group) const override { return group == ColumnGroup::positions; }
  void take(uint8_t number, const Particles& particles, IndexSpan indices) override;

  // Two moments for each [n][l][m], the cosine's first. There are none if no particle was selected.
  const Sums& sums() const { return sums_; }

 private:
  using Column = QuantityColumns::Column;

  void find_directions();
  void find_radial_functions(size_t l);
  void find_harmonic(size_t l, size_t m, bool is_sine, Column& out) const;

  const pb::Expansion& expansion_;
  QuantityColumns columns_;
  Sums sums_;

  // Of the particles in hand.
  Column cos_theta_;
  std::vector<std::array<Column, 2>> azimuthal_;  // For each m: sin^m(theta) times cos(m phi), and times sin(m phi).
  std::vector<Column> radial_;                    // For each n, at one l, with the mass.
};

// Each is indexed [n][l][m], and is 0 where m is greater than l.
struct Coefficients {
  std::vector<double> cos;
  std::vector<double> sin;
};
// Throws DataError if the sums are not those of this expansion.
Coefficients coefficients_of(const pb::Expansion& expansion, const Sums& sums);

}  // namespace driftwell
