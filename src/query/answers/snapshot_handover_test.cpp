#include "query/answers/snapshot_handover.h"

#include <gtest/gtest.h>
#include <unistd.h>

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
    return wanted_copies(std::vector{file_on(1, 7), other}, {1}, {{3, {"c", "c"}}}, 1).size();
  };
  EXPECT_EQ(to_copy(file_on(3, 7)), 0U);
  EXPECT_EQ(to_copy(file_on(2, 7)), 1U);
  EXPECT_EQ(to_copy(file_on(3, 8)), 1U);
  EXPECT_EQ(to_copy(file_on(3, 7, true)), 1U);
}

TEST(SnapshotHandover, TwoCopiesInOnePlaceCountAsOne) {
  const std::vector files{file_on(1, 7), file_on(2, 7), file_on(3, 7)};
  EXPECT_EQ(wanted_copies(files, {1}, {{2, {"b", "b"}}, {3, {"c", "c"}}}, 2).size(), 0U);
  const std::vector<WantedCopy> copies =
      wanted_copies(files, {1, 2, 3}, {{2, {"b", "b"}}, {3, {"b", "b"}}, {4, {"c", "c"}}}, 2);
  ASSERT_EQ(copies.size(), 1U);
  EXPECT_EQ(count_places(copies[0].places_that_have_it), 1U);
  EXPECT_EQ(copies[0].places_that_have_it.at(2).lab, "b");
}

TEST(SnapshotHandover, TheReceiptOfACopyIsUnfinishedUntilItsFileIsInPlace) {
  const std::filesystem::path folder = testing::TempDir() + "driftwell-receipt-" + std::to_string(::getpid());
  std::filesystem::create_directory(folder);
  pb::SnapshotReceipt receipt;
  receipt.set_files(1);
  receipt.set_file_bytes(100);
  write_receipt(folder / "snapshot_000010.0.hdf5", receipt);
  const std::optional<pb::SnapshotReceipt> left = read_receipt(folder / "snapshot_000010.0.hdf5");
  std::filesystem::remove_all(folder);
  ASSERT_TRUE(left && left->has_file_bytes());
  EXPECT_EQ(left->file_bytes(), 0U);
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
