#include "query/holder/marked_places.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace driftwell {
namespace {

TEST(MarkedPlaces, AreThoseThatAPlainLoopFinds) {
  constexpr std::array<uint8_t, 6> kValues{0, 1, 2, 127, 128, 255};
  std::mt19937 random(1);
  for (uint32_t size = 0; size < 200; ++size) {
    std::vector<uint8_t> marks(size);
    for (uint8_t& mark : marks) mark = kValues[random() % (1 + size % kValues.size())];
    for (const uint8_t wanted : kValues) {
      std::vector<uint32_t> expected, places(size);
      for (uint32_t place = 0; place < size; ++place) {
        if (marks[place] == wanted) expected.push_back(place);
      }
      places.resize(list_marked(marks, wanted, places.data()));
      EXPECT_EQ(places, expected);
    }
  }
}

}  // namespace
}  // namespace driftwell
