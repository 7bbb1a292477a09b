#include "query/answers/snapshot_verdict.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/catalog/snapshot_debts.h"
#include "query/answers/snapshot_notes.h"
#include "query/shortage.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Fate = SnapshotFate;
using testing::ElementsAre;

constexpr RunId kRun = 7, kBranch = 8;
constexpr Step kStep{10};

enum class State { living, replaced, deleted_with_an_earlier_branch, deleted_with_a_later_branch, deleted };
constexpr std::array kStates{State::living, State::replaced, State::deleted_with_an_earlier_branch,
                             State::deleted_with_a_later_branch, State::deleted};

bool is_written_again(State state) { return state == State::living || state == State::deleted_with_a_later_branch; }

// Four servers in four labs, and a confirmed snapshot with file 0 on a and b, and file 1 on c and d.
struct Scene {
  explicit Scene(State state) {
    for (const std::string name : {"a", "b", "c", "d"}) {
      pb::Server& server = *config->add_members()->mutable_server();
      server.set_name(name);
      server.set_lab(name);
      server.set_machine(name);
      add_file(name, name < "c" ? 0 : 1);
    }
    noted.runs[kRun][kStep] = {};
    if (state == State::deleted) return;
    pb::Run& run = *config->add_runs();
    run.set_id(kRun);
    run.set_first_step(1);
    run.set_hidden(state != State::living);
    run.set_replaced_by(state == State::replaced ? kBranch : 0);
    (*run.mutable_labels())[kSnapshotEveryLabel] = "10";
    (*config->mutable_notes())[kNextSnapshotNote] = run_id_text(kRun) + " 11\n";
    pb::Commit commit;
    commit.set_step(15);
    histories[kRun].add(commit);
    if (state == State::living || state == State::replaced) return;
    pb::Run& branch = *config->add_runs();
    branch.set_id(kBranch);
    branch.set_parent(kRun);
    branch.set_first_step(state == State::deleted_with_a_later_branch ? 12 : 5);
  }

  void add_file(const std::string& server, uint32_t number, uint64_t layout = 5) {
    ListedFile& file = listing.files[kStep].emplace_back();
    file.set_server(server_id(server));
    file.set_name(snapshot_name(kStep, number));
    pb::SnapshotReceipt& receipt = *file.mutable_receipt();
    receipt.set_layout(layout);
    receipt.set_number(number);
    receipt.set_files(2);
    receipt.mutable_type_counts()->Resize(kTypes, 0);
    receipt.mutable_type_totals()->Resize(kTypes, 0);
  }
  // Each letter names a server.
  void empty(std::string_view servers) {
    std::erase_if(listing.files[kStep], [&](const ListedFile& file) { return is_among(file, servers); });
    std::erase_if(listing.left_receipts[kStep], [&](const ListedFile& file) { return is_among(file, servers); });
  }
  void silence(std::string_view servers) {
    empty(servers);
    for (const char name : servers) listing.silent.insert(server_id(std::string(1, name)));
    listing.awaited = listing.excused = listing.silent;
  }
  void take_away_from(std::string_view servers) {
    std::vector<ListedFile> moved = listing.files[kStep];
    empty(servers);
    std::ranges::copy_if(moved, std::back_inserter(listing.left_receipts[kStep]),
                         [&](const ListedFile& file) { return is_among(file, servers); });
  }
  static bool is_among(const ListedFile& file, std::string_view servers) {
    return std::ranges::any_of(servers, [&](char name) { return server_id(std::string(1, name)) == file.server(); });
  }

  // As a leader's look does, it notes the verdict.
  std::optional<SnapshotVerdict> look() {
    const auto verdicts = judge_snapshots({.config = config, .histories = histories, .selected = kRun}, listing, noted);
    noted.runs.clear();
    for (const auto& [step, verdict] : verdicts) noted.runs[kRun][step] = verdict;
    (*config->mutable_notes())[kSnapshotCatalogueNote] = noted.note();
    return verdicts.contains(kStep) ? std::optional(verdicts.at(kStep)) : std::nullopt;
  }
  size_t alerts() const { return snapshot_alerts(*config, 0).size(); }

  std::shared_ptr<pb::ClusterConfig> config = std::make_shared<pb::ClusterConfig>();
  Histories histories;
  SnapshotListing listing;
  SnapshotCatalogue noted;
};

class SnapshotVerdicts : public testing::TestWithParam<State> {
 protected:
  Scene scene{GetParam()};
  const bool is_written = is_written_again(GetParam());
};
INSTANTIATE_TEST_SUITE_P(EveryStateOfARun, SnapshotVerdicts, testing::ValuesIn(kStates));

TEST_P(SnapshotVerdicts, AFileWithOneCopyIsCountedAndCopied) {
  EXPECT_FALSE(scene.look()->is_short_of_copies);
  scene.empty("a");
  const SnapshotVerdict verdict = *scene.look();
  EXPECT_EQ(verdict.fate, Fate::whole);
  EXPECT_TRUE(verdict.is_short_of_copies);
  ASSERT_EQ(verdict.files_to_copy.size(), 1U);
  EXPECT_EQ(verdict.files_to_copy[0].server(), server_id("b"));
  EXPECT_EQ(scene.alerts(), 0U);
}

TEST_P(SnapshotVerdicts, ALossOfSomeOrAllFilesIsReportedUntilTheyAreBack) {
  const SnapshotListing whole = scene.listing;
  for (const std::string_view servers : {"ab", "abcd"}) {
    scene.empty(servers);
    for (int looks = 0; looks < 2; ++looks) {
      EXPECT_EQ(scene.look()->fate, is_written ? Fate::to_be_written : servers == "ab" ? Fate::lost : Fate::vanished);
      EXPECT_EQ(scene.alerts(), 1U);
    }
    scene.listing = whole;
    EXPECT_EQ(scene.look()->fate, Fate::whole);
    EXPECT_EQ(scene.alerts(), 0U);
  }
}

TEST_P(SnapshotVerdicts, SilentHoldersAreReportedAndMayGoOnlyIfItCanBeWrittenAgain) {
  scene.silence("ab");
  const SnapshotVerdict verdict = *scene.look();
  EXPECT_EQ(verdict.fate, Fate::away);
  EXPECT_TRUE(verdict.may_need_a_silent_server);
  EXPECT_EQ(verdict.can_be_written_again, is_written);
  EXPECT_EQ(scene.alerts(), 1U);

  scene.noted.obstacles[kRun] = "no room";
  EXPECT_FALSE(scene.look()->can_be_written_again);
  scene.listing.awaited.clear();
  EXPECT_EQ(scene.look()->fate, is_written ? Fate::to_be_written : Fate::away);
}

TEST_P(SnapshotVerdicts, OneThatWasTakenAwayStaysSoWithoutItsReceipts) {
  scene.take_away_from("abcd");
  EXPECT_EQ(scene.look()->fate, Fate::taken_away);
  scene.empty("abc");
  scene.silence("d");
  const SnapshotVerdict verdict = *scene.look();
  EXPECT_EQ(verdict.fate, Fate::taken_away);
  EXPECT_FALSE(verdict.may_need_a_silent_server);
}

TEST_P(SnapshotVerdicts, OneReceiptDoesNotShowThatASilentServersCopyWasTakenAway) {
  scene.take_away_from("acd");
  scene.silence("b");
  const SnapshotVerdict verdict = *scene.look();
  EXPECT_EQ(verdict.fate, Fate::doubtful);
  EXPECT_TRUE(verdict.may_need_a_silent_server && !verdict.can_be_written_again);
}

TEST_P(SnapshotVerdicts, OfTwoWholeWritingsTheOneWithMoreCopiesCounts) {
  for (const uint64_t layout : {4, 6}) {
    Scene two(GetParam());
    two.add_file("c", 0, layout);
    two.add_file("a", 1, layout);
    const SnapshotVerdict verdict = *two.look();
    EXPECT_TRUE(verdict.has_leftovers && !verdict.is_short_of_copies);
  }
}

TEST_P(SnapshotVerdicts, TheReceiptOfACopyThatHasBeenMadeAgainElsewhereIsALeftover) {
  scene.take_away_from("a");
  EXPECT_FALSE(scene.look()->has_leftovers);
  scene.add_file("c", 0);
  EXPECT_TRUE(scene.look()->has_leftovers);
}

TEST(SnapshotVerdict, ALossStandsWhenAWriterFallsSilentWithItsNewFile) {
  Scene scene(State::living);
  scene.empty("ab");
  ASSERT_EQ(scene.look()->fate, Fate::to_be_written);
  scene.silence("a");
  EXPECT_EQ(scene.look()->fate, Fate::to_be_written);
}

TEST(SnapshotVerdict, ALossThatADeletionHasOvertakenIsFinal) {
  Scene scene(State::living);
  scene.empty("abcd");
  ASSERT_EQ(scene.look()->fate, Fate::to_be_written);
  scene.config->clear_runs();
  EXPECT_EQ(scene.look()->fate, Fate::vanished);
  EXPECT_EQ(forget_lost_snapshots(*scene.config), 1U);
  EXPECT_EQ(scene.alerts(), 0U);
}

TEST(SnapshotVerdict, TwoLabsOnOneMachineHaveOneCopy) {
  Scene scene(State::deleted);
  scene.config->mutable_members(1)->mutable_server()->set_machine("a");
  EXPECT_TRUE(scene.look()->is_short_of_copies);
  EXPECT_EQ(scene.look()->files_to_copy.size(), 1U);
  scene.add_file("c", 0);
  EXPECT_FALSE(scene.look()->is_short_of_copies);
}

TEST(SnapshotVerdict, APoolOnOneMachineStillUsesTwoLabs) {
  Scene scene(State::deleted);
  for (pb::MemberEntry& member : *scene.config->mutable_members()) member.mutable_server()->set_machine("a");
  EXPECT_TRUE(scene.look()->files_to_copy.empty());
  scene.empty("b");
  EXPECT_TRUE(scene.look()->is_short_of_copies);
}

TEST(SnapshotVerdict, AReplacedRunsSnapshotIsMissedThoughAnUpgradeHasSeenNoneOfItsFiles) {
  Scene scene(State::replaced);
  scene.noted = {.is_complete = false};
  scene.silence("abcd");
  const std::optional<SnapshotVerdict> verdict = scene.look();
  ASSERT_TRUE(verdict);
  EXPECT_TRUE(verdict->may_need_a_silent_server);
  EXPECT_FALSE(verdict->can_be_written_again);
}

TEST(SnapshotVerdict, TakingOneFileAwayExcusesNoLossOfTheOthers) {
  Scene scene(State::deleted);
  scene.take_away_from("ab");
  EXPECT_THAT(scene.look()->gone_files, ElementsAre(0));
  EXPECT_EQ(scene.alerts(), 0U);
  scene.empty("cd");
  EXPECT_EQ(scene.look()->fate, Fate::vanished);
}

TEST(SnapshotVerdict, ClearingAwayTheRestOfALostOneEndsItsAlert) {
  Scene scene(State::deleted);
  scene.empty("ab");
  ASSERT_EQ(scene.look()->fate, Fate::lost);
  scene.empty("cd");
  EXPECT_FALSE(scene.look());
}

TEST(SnapshotVerdict, PartsThatWereNeverConfirmedAreNoLossUnlessAnOlderVersionLeftThem) {
  for (const bool is_complete : {true, false}) {
    Scene scene(State::deleted);
    scene.noted = {.is_complete = is_complete};
    scene.empty("ab");
    EXPECT_EQ(scene.look().has_value(), !is_complete);
  }
}

TEST(SnapshotVerdict, ADeletionWaitsForWhatADepartureMayHaveCountedOn) {
  Scene scene(State::living);
  const auto debt = [&] {
    return debt_of(*scene.config, scene.histories, scene.config->runs(0), ListedSnapshots::whole);
  };
  scene.look();
  EXPECT_EQ(debt(), SnapshotDebt::none);
  scene.silence("ab");
  scene.look();
  EXPECT_EQ(debt(), SnapshotDebt::due);
}

TEST(Shortage, ACountIsUncheckedOnceAServerHasGoneOrStartedAgain) {
  Scene scene(State::deleted);
  const auto plan = std::make_shared<Plan>();
  for (const char* name : {"a", "b", "c", "d"}) plan->parents[server_id(name)] = 0;
  const PoolView view{.config = scene.config, .plan = plan};
  scene.noted.count.servers = roll_of_servers(view);
  scene.look();
  EXPECT_EQ(shortage_of(view).unchecked_servers, 0U);
  plan->parents.erase(server_id("a"));
  EXPECT_EQ(shortage_of(view).unchecked_servers, 4U);
  plan->parents[server_id("a")] = 0;
  scene.config->mutable_members(0)->set_taken_in_epoch(2);
  EXPECT_EQ(shortage_of(view).unchecked_servers, 4U);
}

TEST(SnapshotNotes, AnOlderVersionsCountOfDeletedRunsSnapshotsLeavesOutTheLivingOnes) {
  Scene scene(State::living);
  (*scene.config->mutable_notes())[kSnapshotCensusNote] = "0 1\n2\n11 5\n12 5\n0\n7 6\n0 2\n9 1\n";
  EXPECT_EQ(counted_before_the_catalogue(*scene.config), 3U);
}

}  // namespace
}  // namespace driftwell
