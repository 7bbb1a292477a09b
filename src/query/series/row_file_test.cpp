#include "query/series/row_file.h"

#include <gtest/gtest.h>

#include <fstream>

namespace driftwell {
namespace {

struct RowFileTest : testing::Test {
  RowFileTest() {
    RowFile file(path, 10, 7);
    for (const uint32_t row : {9, 2, 5, 2}) file.add(row, Bytes(100, static_cast<char>('a' + row)));
  }
  ~RowFileTest() override { std::filesystem::remove(path); }

  const std::filesystem::path path = unused_name(testing::TempDir());
};

TEST_F(RowFileTest, KeepsTheWholeRowsOfAFileThatIsCutOffAnywhere) {
  for (uint64_t size = std::filesystem::file_size(path); size > 0; size -= 29) {
    const std::filesystem::path copy = path.string() + ".cut";
    std::filesystem::copy(path, copy);
    std::filesystem::resize_file(copy, size);
    RowFile(copy, 10, 7).add(0, "new");
    RowFile file(copy, 10, 7);
    EXPECT_EQ(count_rows(file.held()), size / 116 + 1);
    EXPECT_EQ(file.read(0), "new");
    std::filesystem::remove(copy);
  }
}

TEST_F(RowFileTest, ForgetsARowThatHasRottedAndTakesItAgain) {
  RowFile file(path, 10, 7);
  std::fstream(path, std::ios::in | std::ios::out).seekp(150).put('!');
  EXPECT_THROW(file.read(2), DiskError);
  EXPECT_FALSE(file.has(2));
  EXPECT_EQ(file.read(5), Bytes(100, 'f'));
  file.add(2, "again");
  EXPECT_EQ(file.read(2), "again");
}

TEST_F(RowFileTest, BecomesWholeOnDiskAfterAnyDamageWhileItIsOpen) {
  const std::map<std::string, std::function<void()>> damages{
      {"cut", [&] { std::filesystem::resize_file(path, 174); }},
      {"grown", [&] { std::ofstream(path, std::ios::app) << "junk"; }},
      {"removed", [&] { std::filesystem::remove(path); }},
      {"replaced",
       [&] {
         std::filesystem::copy(path, path.string() + ".copy");
         std::filesystem::rename(path.string() + ".copy", path);
       }},
      {"rotted", [&] { std::fstream(path, std::ios::in | std::ios::out).seekp(150).put('!'); }}};
  for (const auto& [name, damage] : damages) {
    SCOPED_TRACE(name);
    std::filesystem::remove(path);
    RowFile file(path, 10, 7);
    for (const uint32_t row : {0, 1, 2}) file.add(row, Bytes(100, 'a'));
    damage();
    if (name == "rotted") {
      EXPECT_THROW(file.read(1), DiskError);
    }
    for (uint32_t row = 0; row < 10; ++row) file.add(row, Bytes(100, 'a'));
    EXPECT_TRUE(file.is_whole());
    EXPECT_TRUE(RowFile(path, 10, 7).is_whole());
  }
}

TEST_F(RowFileTest, NoticesWhatHappensToItsFileWhileThatIsClosed) {
  const auto rows = std::make_shared<RowFile>(path, 10, 7);
  RowFile::open(rows)->add(0, "new");
  EXPECT_EQ(RowFile::open(rows)->read(0), "new");
  std::filesystem::resize_file(path, 174);
  EXPECT_EQ(count_rows(RowFile::open(rows)->held()), 1U);
  std::filesystem::remove(path);
  RowFile::open(rows)->add(1, "anew");
  EXPECT_EQ(count_rows(rows->held()), 1U);
  EXPECT_EQ(RowFile(path, 10, 7).read(1), "anew");
}

TEST_F(RowFileTest, LeavesItsSuccessorsFileAlone) {
  RowFile old(path, 10, 7);
  old.give_up_path();
  std::filesystem::remove(path);
  RowFile(path, 10, 8).add(0, "new");
  old.add(1, "old");
  EXPECT_EQ(old.read(1), "old");
  EXPECT_EQ(RowFile(path, 10, 8).read(0), "new");
}

TEST_F(RowFileTest, RowsDoNotCountWithAnotherSalt) { EXPECT_EQ(count_rows(RowFile(path, 10, 8).held()), 0U); }

TEST_F(RowFileTest, RowsCountOnlyForTheirSeriesUnlessAnOlderReleaseWroteThem) {
  RowFile(path, 10, 7, {.series = 1234, .may_be_unnamed = true}).add(0, "new");
  EXPECT_EQ(count_rows(RowFile(path, 10, 7, {.series = 1234, .may_be_unnamed = true}).held()), 4U);
  EXPECT_FALSE(RowFile(path, 10, 7, {.series = 5678, .may_be_unnamed = true}).has(0));
  EXPECT_EQ(count_rows(RowFile(path, 10, 7, {.series = 1234}).held()), 0U);
}

}  // namespace
}  // namespace driftwell
