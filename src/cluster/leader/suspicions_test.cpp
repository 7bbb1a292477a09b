#include "cluster/leader/suspicions.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using Culprits = std::map<ServerId, size_t>;
constexpr ServerId kLeader = 1;

TEST(BrokenLinks, BlamesTheServersThatManyCannotReachAndNotThoseThatTheyAccuse) {
  BrokenLinks links;
  for (ServerId peer = 10; peer < 16; ++peer) links.add(2, peer, {});
  for (ServerId peer = 13; peer < 18; ++peer) links.add(peer, 3, {});
  links.add(10, 2, {});
  EXPECT_EQ(links.culprits(kLeader), (Culprits{{2, 6}, {3, 5}}));
}

TEST(BrokenLinks, OfOneLinkBlamesTheAccusedUnlessItLeads) {
  BrokenLinks links;
  links.add(2, 3, {});
  links.add(4, kLeader, {});
  EXPECT_EQ(links.culprits(kLeader), (Culprits{{3, 1}, {4, 1}}));
}

}  // namespace
}  // namespace driftwell
