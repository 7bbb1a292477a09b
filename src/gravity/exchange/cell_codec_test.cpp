#include "gravity/exchange/cell_codec.h"

#include <gtest/gtest.h>

#include <random>

#include "gravity/exchange/lost_masses.h"
#include "gravity/test_worlds.h"
#include "gravity/tree/leaf.h"

namespace driftwell::fmm {
namespace {

// Leaves of every width up to the whole grid, with one to three masses.
class Leaves : public testing::Test {
 protected:
  Leaves() {
    for (size_t k = 0; k < cells_.size(); ++k) {
      LeafParticles leaf{.count = static_cast<int>(k % 3 == 0 ? random_() % kLanes + 1 : kLanes),
                         .softening = static_cast<uint8_t>(k / 100 % 8),
                         .remainders = rules_.remainders_of_cells,
                         .bounds_errors = rules_.bounds_errors};
      for (Lanes<int64_t>& position : leaf.position) {
        const uint64_t corner = random_() << random_() % 64, mask = k % 65 == 0 ? 0 : UINT64_MAX >> (k % 65 - 1);
        for (int i = 0; i < kLanes; ++i)
          position[i] = i < leaf.count ? static_cast<int64_t>(corner ^ (random_() & mask)) : position[0];
      }
      for (int i = 0; i < leaf.count; ++i) leaf.mass[i] = rules_.mass_of(kMasses[random_() % (k % 3 + 1)], 1);
      make_leaf(leaf, memory_, &cells_[k]);
    }
  }

  Bytes encode() const {
    BitWriter bits;
    CellWriter writer(bits);
    for (const Cell& cell : cells_) {
      writer.put_opened(cell);
      writer.put_stub(cell);
    }
    return bits.take();
  }

  std::vector<Cell> decode(ByteView bytes) {
    BitReader bits(bytes);
    CellReader reader(bits, rules_);
    tbb::concurrent_vector<Prefix> names;
    CellReader::Destination destination{memory_, 1, 0, names};
    std::vector<Cell> cells(2 * cells_.size());
    for (Cell& cell : cells) reader.get_subtree(destination, &cell);
    return cells;
  }

  static constexpr std::array kMasses{0.1, 0.003, 0.0};
  const Rules rules_{test_worlds::plain_physics()};
  std::mt19937_64 random_{1};
  Arena arena_;
  TreeMemory memory_{arena_};
  std::vector<Cell> cells_{1300};
};

auto moments_of(const Cell& cell) {
  return std::tuple(cell.centre, cell.remainder, cell.mass, cell.radius, cell.variance, cell.quadrupole, cell.finest,
                    cell.widest, cell.is_leaf, cell.remainders);
}

TEST_F(Leaves, ComeThroughTheCodeToTheBit) {
  const std::vector<Cell> read = decode(encode());
  for (size_t k = 0; k < cells_.size(); ++k) {
    const Cell &cell = cells_[k], &leaf = read[2 * k], &stub = read[2 * k + 1];
    EXPECT_EQ(moments_of(stub), moments_of(cell)) << k;
    EXPECT_EQ(moments_of(leaf), moments_of(cell)) << k;
    EXPECT_EQ(leaf.leaf->mass, cell.leaf->mass) << k;
    for (int axis = 0; axis < 3; ++axis) EXPECT_EQ(exact_positions(leaf, axis), exact_positions(cell, axis)) << k;
  }
}

TEST_F(Leaves, AreRefusedIfTheirCodeIsCutShort) {
  const Bytes bytes = encode();
  for (const size_t size : {size_t{0}, size_t{5}, bytes.size() / 2, bytes.size() - 1})
    EXPECT_THROW(decode(ByteView(bytes).substr(0, size)), DataError) << size;
}

TEST_F(Leaves, GetTheirWholeMassesBackFromATable) {
  LostMasses table(rules_);
  table.add(kMasses);
  ASSERT_TRUE(table.is_complete());
  for (const Cell& cell : cells_) {
    table.restore(cell);
    for (int i = 0; i < cell.count; ++i) {
      const double whole = (double{cell.leaf->mass[i]} + (*cell.lost_mass)[i]) / rules_.mass_factor[1];
      EXPECT_TRUE(std::ranges::any_of(kMasses, [&](double mass) { return std::abs(whole - mass) <= 1e-14 * mass; }));
    }
  }
}

TEST(LostMasses, GiveUpOnManyMassesAndOnTwoThatRoundAlike) {
  const Rules rules(test_worlds::plain_physics());
  std::vector<double> many(20'000, 1), alike(20'000, 1);
  for (size_t i = 0; i < 16; ++i) many[1000 * i] = static_cast<double>(i + 2);
  alike.back() += 1e-12;
  for (const std::vector<double>& masses : {many, alike}) {
    LostMasses table(rules);
    table.add(std::span(masses).first(15'000));
    EXPECT_TRUE(table.is_complete());
    table.add(std::span(masses).subspan(15'000));
    EXPECT_FALSE(table.is_complete());
  }
}

}  // namespace
}  // namespace driftwell::fmm
