#include "platform/trust/access_list.h"

#include <gmock/gmock.h>

#include "platform/test_bed.h"

namespace driftwell {
namespace {

constexpr auto kToken = pb::AccessRecord::TOKEN;
constexpr auto kLab = pb::AccessRecord::LAB;

class AccessListTest : public testing::Test {
 protected:
  static pb::ClusterConfig with_note(const std::string& key, const Bytes& value) {
    pb::ClusterConfig config;
    (*config.mutable_notes())[key] = value;
    return config;
  }

  TestBed pool_;
  AccessList access_{pool_.authority.signer().certificate};
  const NewToken ada_ = make_token("ada.lovelace", /*reads_as_operator=*/false);
  const std::string ada_key_ = note_key(kToken, "ada.lovelace");
  const Bytes ada_record_ = sign_record(pool_.authority.signer(), ada_.record);
};

TEST_F(AccessListTest, OnlyTheVeryTokenOfASignedRecordIsValid) {
  EXPECT_FALSE(access_.find_token(ada_.secret));
  access_.add_notes(with_note(ada_key_, ada_record_));
  EXPECT_FALSE(access_.find_token(ada_.secret).value().reads_as_operator());
  EXPECT_FALSE(access_.find_token(ada_.secret + "0"));
  EXPECT_FALSE(access_.find_token(make_token("ada.lovelace", /*reads_as_operator=*/true).secret));
  EXPECT_FALSE(access_.find_token(""));
}

TEST_F(AccessListTest, ALeaderCannotForgeARecord) {
  const pb::Invitation lab = pool_.authority.invite("north", std::chrono::hours(1), {});
  Bytes altered = ada_record_;
  altered[altered.find("ada")] = 'A';
  for (const Bytes& forged :
       {sign_record({lab.pool_certificate(), lab.lab_key()}, ada_.record),
        sign_record(TestBed().authority.signer(), ada_.record), altered, "o" + sha256(ada_.secret), Bytes()}) {
    EXPECT_THROW(access_.add(forged), DataError);
    access_.add_notes(with_note(ada_key_, forged));
    access_.add_notes(with_note(note_key(kLab, "south"), forged));
  }
  EXPECT_EQ(access_.version(), 0U);
}

TEST_F(AccessListTest, ALeaderCannotDropARecordOrBringAnOldOneBack) {
  access_.add_notes(with_note(ada_key_, ada_record_));
  access_.add_notes({});
  EXPECT_TRUE(access_.find_token(ada_.secret));

  const Bytes revocation = pool_.revocation(kToken, "ada.lovelace");
  access_.add(revocation);
  const pb::ClusterConfig old = with_note(ada_key_, ada_record_);
  access_.add_notes(old);
  EXPECT_FALSE(access_.find_token(ada_.secret));
  ASSERT_EQ(access_.missing_from(old).size(), 1U);
  EXPECT_EQ(access_.missing_from(old)[0].value(), revocation);
  EXPECT_TRUE(access_.missing_from(with_note(ada_key_, revocation)).empty());
}

TEST_F(AccessListTest, ATokenThatAwaitsItsCommitIsNotSentBackToTheLeader) {
  const pb::ClusterConfig committed, appended = with_note(ada_key_, ada_record_);
  access_.add_notes(appended);
  EXPECT_TRUE(access_.to_pass_on(committed, appended.notes()).empty());
  EXPECT_EQ(access_.to_pass_on(committed, committed.notes()).size(), 1U) << "a new leader has dropped the append";

  const Bytes revocation = pool_.revocation(kToken, "ada.lovelace");
  access_.add(revocation);
  const std::vector<pb::Command::Note> passed = access_.to_pass_on(committed, appended.notes());
  ASSERT_EQ(passed.size(), 1U) << "the append has an older record of that token";
  EXPECT_EQ(passed[0].value(), revocation);
}

TEST_F(AccessListTest, ARecordReplacesOneFromAClockThatWasAhead) {
  pb::AccessRecord record = ada_.record;
  record.set_serial(UINT64_MAX / 2);
  access_.add(sign_record(pool_.authority.signer(), record));
  record = access_.find(kToken, record.name()).value();
  record.set_revoked(true);
  access_.add(sign_record(pool_.authority.signer(), record));
  EXPECT_FALSE(access_.find_token(ada_.secret));
}

TEST_F(AccessListTest, AServerRemembersItsRecordsWithoutItsData) {
  const auto before = pool_.enrol("a");
  before->access().add(pool_.revocation(kLab, "south"));
  before->save_access();
  EXPECT_THAT(pool_.enrol("a")->access().names(kLab, /*revoked=*/true), testing::ElementsAre("south"));
}

TEST_F(AccessListTest, AnUnsignedRevocationCountsOnlyIfItWasThereWhenTheServerFirstCaughtUp) {
  const auto revoking = [](const char* lab) {
    pb::ClusterConfig config = with_note(note_key(kLab, lab), "");
    config.add_members();
    return config;
  };
  const auto upgraded = pool_.enrol("a");
  upgraded->access().take_unsigned_revocations(revoking("east"), /*is_final=*/false);
  EXPECT_TRUE(upgraded->access().is_revoked(kLab, "east"));
  upgraded->access().take_unsigned_revocations(revoking("south"), /*is_final=*/true);
  upgraded->save_access();

  const auto restarted = pool_.enrol("a");
  restarted->access().take_unsigned_revocations(revoking("north"), /*is_final=*/true);
  EXPECT_THAT(restarted->access().names(kLab, /*revoked=*/true), testing::ElementsAre("south"));

  pb::AccessRecord withdrawal;
  withdrawal.set_kind(kLab);
  withdrawal.set_name("south");
  restarted->access().add(sign_record(pool_.authority.signer(), withdrawal));
  EXPECT_FALSE(restarted->access().is_revoked(kLab, "south"));
  EXPECT_THAT(restarted->access().names(kLab, /*revoked=*/true), testing::IsEmpty());
}

}  // namespace
}  // namespace driftwell
