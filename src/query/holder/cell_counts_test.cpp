#include "query/holder/cell_counts.h"

#include <gtest/gtest.h>

#include <random>

namespace driftwell {
namespace {

constexpr size_t kCells = 100'003;
constexpr std::array<uint64_t, 1> kOne{1};

Bytes count_particles(const std::vector<int32_t>& cells) {
  CellCounter counter(kCells);
  CellCounter::add_each({&counter, 1}, std::vector<uint8_t>(cells.size()).data(), cells);
  return counter.encode(0, kCells);
}

TEST(CellCounts, AnyCountsSurviveEncodingAndMerging) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> expected(2 * kCells);
  std::vector<Bytes> parts;
  for (const size_t range : {size_t{1}, size_t{70}, size_t{3000}, kCells}) {
    for (const size_t particles : {0, 3, 50'000}) {
      std::vector<int32_t> cells{-1};
      while (cells.size() <= particles) {
        const size_t cell = kCells - 1 - random() % range;
        cells.push_back(static_cast<int32_t>(cell));
        expected[2 * cell] += 1;
        expected[2 * cell + 1] += 977;
      }
      parts.push_back(count_particles(cells));
    }
  }
  std::vector<uint64_t> words(2 * kCells);
  add_counts(merge_counts(std::vector<ByteView>(parts.begin(), parts.end())), std::array<uint64_t, 2>{1, 977}, words);
  EXPECT_EQ(words, expected);
}

TEST(CellCounts, ACellOfAFewParticlesTakesUnderHalfAByte) {
  std::mt19937_64 random(2);
  std::vector<int32_t> cells(2 * kCells);
  for (int32_t& cell : cells) cell = static_cast<int32_t>(random() % kCells);
  EXPECT_LT(count_particles(cells).size(), kCells / 2);
}

TEST(CellCounts, DamagedBytesGiveAnErrorOrSomeCounts) {
  const Bytes good = count_particles({0, 1, 1, 2, 3, 4, 5, 6, 7, 8, 9, 500, kCells - 1});
  std::vector<uint64_t> words(kCells);
  for (size_t place = 0; place < good.size(); ++place) {
    Bytes bad = good;
    bad[place] = '\xff';
    try {
      add_counts(merge_counts(std::array<ByteView, 2>{bad, good}), kOne, words);
    } catch (const DataError&) {
      continue;
    }
  }
  EXPECT_THROW(add_counts(ByteView(good).substr(0, good.size() - 1), kOne, words), DataError);
  EXPECT_THROW(add_counts(good, kOne, std::span(words).first(600)), DataError);
}

}  // namespace
}  // namespace driftwell
