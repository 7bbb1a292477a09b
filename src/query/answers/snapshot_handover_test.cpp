#include "query/answers/snapshot_handover.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

ListedFile file_on(ServerId server, uint64_t layout, bool is_damaged = false) {
  ListedFile file;
  file.set_server(server);
  file.set_name("snapshot_000010.0.hdf5");
  file.mutable_receipt()->set_layout(layout);
  file.set_is_damaged(is_damaged);
  return file;
}

TEST(SnapshotHandover, OnlyASoundCopyOfTheSameWritingOnAServerThatStaysCounts) {
  const auto to_copy = [](const ListedFile& other) {
    return wanted_copies(std::vector{file_on(1, 7), other}, {1}, {{3, "c"}}, 1).size();
  };
  EXPECT_EQ(to_copy(file_on(3, 7)), 0U);
  EXPECT_EQ(to_copy(file_on(2, 7)), 1U);
  EXPECT_EQ(to_copy(file_on(3, 8)), 1U);
  EXPECT_EQ(to_copy(file_on(3, 7, true)), 1U);
}

TEST(SnapshotHandover, TwoCopiesInOnePlaceCountAsOne) {
  const std::vector files{file_on(1, 7), file_on(2, 7), file_on(3, 7)};
  EXPECT_EQ(wanted_copies(files, {1}, {{2, "b"}, {3, "c"}}, 2).size(), 0U);
  const std::vector<WantedCopy> copies = wanted_copies(files, {1, 2, 3}, {{2, "b"}, {3, "b"}, {4, "c"}}, 2);
  ASSERT_EQ(copies.size(), 1U);
  EXPECT_EQ(copies[0].places_that_have_it, std::set<std::string>{"b"});
}

TEST(SnapshotHandover, FilesMayHavePassedThroughSeveralHeirs) {
  const Heirs heirs{{1, 2}, {2, 3}, {3, 2}, {4, 5}};
  EXPECT_EQ(with_their_givers({3}, heirs, {3, 4, 5}), (std::set<ServerId>{1, 2, 3}));
  EXPECT_EQ(with_their_givers({4}, heirs, {3, 4, 5}), std::set<ServerId>{4});
}

TEST(SnapshotHandover, AnHeirThatIsStillAMemberAnswersForItsOwnGivers) {
  EXPECT_EQ(with_their_givers({3}, {{1, 2}, {2, 3}, {3, 1}}, {1, 2, 3}), (std::set<ServerId>{2, 3}));
}

}  // namespace
}  // namespace driftwell
