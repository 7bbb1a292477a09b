#include "formats/duplicate_finder.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace driftwell {
namespace {

std::optional<uint64_t> find(const std::vector<uint64_t>& ids, size_t run_length) {
  DuplicateFinder finder(run_length);
  finder.add(std::span(ids).first(7));
  finder.add(std::span(ids).subspan(7));
  return finder.find();
}

TEST(DuplicateFinder, FindsARepeatWithinARunAndAcrossRuns) {
  std::vector<uint64_t> ids(10'000);
  std::iota(ids.begin(), ids.end(), UINT64_MAX - 5000);
  std::shuffle(ids.begin(), ids.end(), std::mt19937(1));
  for (const size_t run_length : {13, 2500, 4999, 10'000, 20'000}) {
    EXPECT_EQ(find(ids, run_length), std::nullopt);
    for (const size_t place : {1, 5000, 9999}) {
      std::vector<uint64_t> repeating = ids;
      repeating[place] = ids[0];
      EXPECT_EQ(find(repeating, run_length), ids[0]);
    }
  }
}

}  // namespace
}  // namespace driftwell
