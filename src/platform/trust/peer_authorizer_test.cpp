#include "platform/trust/peer_authorizer.h"

#include <gmock/gmock.h>

#include "cluster/consensus/member_key.h"
#include "platform/files.h"
#include "platform/test_bed.h"
#include "platform/trust/references.h"

namespace driftwell {
namespace {

using testing::HasSubstr;
constexpr auto kExpired = std::chrono::seconds(-5);

class PeerAuthorizerTest : public testing::Test {
 protected:
  static pb::Server claim(const Identity& identity) {
    pb::Server server;
    server.set_name(identity.name);
    server.set_lab(identity.lab);
    server.set_credential(identity.fingerprint);
    return server;
  }
  static Bytes key_of(const Identity& peer) { return member_key(peer.fingerprint, peer.name, peer.lab); }
  void enrol(const Identity& identity) { *config_.add_members()->mutable_server() = claim(identity); }
  std::string judge(const Identity& identity, bool caught_up = true) {
    peer_authorizer_.update(
        {.config = std::make_shared<pb::ClusterConfig>(config_), .caught_up = caught_up, .leader = 1});
    return peer_authorizer_.judge(identity);
  }
  // With a reference from a configuration that is later than the present one.
  Identity referred(Identity identity, const Credentials& referee) const {
    pb::ClusterConfig later = config_;
    later.set_revision(config_.revision() + 1);
    pb::References references;
    *references.add_list() = make_reference(referee, later, identity);
    identity.references = references.SerializeAsString();
    return identity;
  }

  TestBed pool_;
  pb::ClusterConfig config_;
  AccessList access_{pool_.authority.signer().certificate};
  PeerAuthorizer peer_authorizer_{access_};
};

TEST_F(PeerAuthorizerTest, ALabCannotPassAsAnothersServer) {
  enrol(pool_.enrol("a", "north")->identity());
  EXPECT_THAT(judge(pool_.enrol("a", "south")->identity()), HasSubstr("enrolled in the lab north"));

  const Identity newcomer = pool_.enrol("b", "south")->identity();
  ASSERT_EQ(judge(newcomer), "");
  pb::Server lie = claim(newcomer);
  EXPECT_EQ(peer_authorizer_.admit(lie, config_), "");
  lie.set_lab("north");
  EXPECT_THAT(peer_authorizer_.admit(lie, config_), HasSubstr("of the lab south"));
}

TEST_F(PeerAuthorizerTest, AnExpiredInvitationKeepsMembersButAdmitsNoNewServerOrKey) {
  const Identity member = pool_.enrol("a", "north", kExpired)->identity();
  EXPECT_THAT(judge(member), HasSubstr("expired"));
  EXPECT_EQ(judge(member, /*caught_up=*/false), "");
  EXPECT_THAT(peer_authorizer_.admit(claim(member), config_), HasSubstr("expired"));

  enrol(member);
  EXPECT_EQ(judge(member), "");
  EXPECT_EQ(judge(pool_.enrol("a", "north", kExpired)->identity()), "");  // A restart, with a new certificate.
  std::filesystem::remove_all(pool_.folder / "north");
  EXPECT_THAT(judge(pool_.enrol("a", "north", kExpired)->identity()), HasSubstr("expired"));
  EXPECT_EQ(judge(pool_.enrol("a", "north")->identity()), "");
}

TEST_F(PeerAuthorizerTest, OnlyALabsFirstServersCountEvenIfALeaderHasEnrolledMore) {
  const pb::Invitation invitation = pool_.authority.invite("north", std::chrono::hours(1), {}, /*max_servers=*/1);
  const Identity first = Credentials(pool_.folder / "a", invitation, "a", {}).identity();
  const Identity second = Credentials(pool_.folder / "b", invitation, "b", {}).identity();
  EXPECT_EQ(judge(second), "");
  enrol(first);
  EXPECT_THAT(peer_authorizer_.admit(claim(second), config_), HasSubstr("already has the 1 servers"));
  enrol(second);
  EXPECT_EQ(judge(first), "");
  EXPECT_THAT(judge(second), HasSubstr("already has the 1 servers"));
}

TEST_F(PeerAuthorizerTest, RevocationNamesAServerOrALab) {
  access_.add(pool_.revocation(pb::AccessRecord::SERVER, "a"));
  access_.add(pool_.revocation(pb::AccessRecord::LAB, "south"));
  EXPECT_THAT(judge(pool_.enrol("a", "north")->identity()), HasSubstr("revoked"));
  EXPECT_THAT(judge(pool_.enrol("b", "south")->identity()), HasSubstr("revoked"));
  EXPECT_EQ(judge(pool_.enrol("c", "north")->identity()), "");
}

TEST_F(PeerAuthorizerTest, OnlyAFreshChainThroughALabOfThisPoolProvesAnything) {
  const pb::Invitation invitation = pool_.authority.invite("north", std::chrono::hours(1), {});
  const Signer lab{invitation.lab_certificate(), invitation.lab_key()};
  const std::string& pool = invitation.pool_certificate();
  const auto now = std::chrono::system_clock::now();
  const auto later = now + std::chrono::hours(1);
  const std::string key = make_key();

  EXPECT_EQ(verify_chain(pool, make_server_chain(lab, key, "a", {}, later)).lab, "north");
  EXPECT_THROW(verify_chain(pool, make_server_chain(lab, key, "a", {}, now - std::chrono::hours(1))), DataError);
  EXPECT_THROW(verify_chain(pool, lab.certificate), DataError);
  EXPECT_THROW(verify_chain(pool, read_file(TestBed().enrol("a")->chain_file())), DataError);
  const Signer forged{make_lab_certificate(lab, key, "south", later), key};
  EXPECT_THROW(verify_chain(pool, make_server_chain(forged, key, "a", {}, later) + lab.certificate), DataError);
}

TEST_F(PeerAuthorizerTest, RenewalKeepsTheKey) {
  const auto credentials = pool_.enrol("a");
  const std::string before = read_file(credentials->chain_file());
  credentials->renew();
  EXPECT_NE(read_file(credentials->chain_file()), before);
  EXPECT_EQ(
      verify_chain(credentials->invitation().pool_certificate(), read_file(credentials->chain_file())).fingerprint,
      credentials->identity().fingerprint);
}

TEST_F(PeerAuthorizerTest, WithoutALeaderAnExpiredInvitationNeedsAMembersWord) {
  enrol(pool_.enrol("a", "north")->identity());
  const Identity unknown = pool_.enrol("b", "south", kExpired)->identity();
  EXPECT_EQ(peer_authorizer_.judge(unknown), kUnknownForNow);  // The server listens before it has read its disk.
  EXPECT_EQ(judge(unknown, /*caught_up=*/false), kUnknownForNow);
  peer_authorizer_.vouch_for({key_of(unknown)}, {});
  EXPECT_EQ(judge(unknown, /*caught_up=*/false), "");
  EXPECT_THAT(judge(unknown), HasSubstr("expired"));
}

TEST_F(PeerAuthorizerTest, AReferenceCountsForItsOwnKeyWhileItsRefereeIsAMember) {
  const auto member = pool_.enrol("a", "north");
  enrol(member->identity());
  const Identity unknown = pool_.enrol("b", "south", kExpired)->identity();
  const Identity newcomer = referred(unknown, *member);
  EXPECT_EQ(judge(newcomer, /*caught_up=*/false), "");
  EXPECT_TRUE(peer_authorizer_.has_reference(claim(newcomer)));
  EXPECT_THAT(peer_authorizer_.admit(claim(newcomer), config_), HasSubstr("expired"));  // It only opens a link.

  const auto outsider = pool_.enrol("c", "south", kExpired);
  EXPECT_NE(judge(referred(unknown, *outsider), /*caught_up=*/false), "");
  EXPECT_NE(judge(referred(unknown, *pool_.enrol("a", "south")), /*caught_up=*/false), "");
  Identity thief = outsider->identity();
  thief.references = newcomer.references;
  EXPECT_NE(judge(thief, /*caught_up=*/false), "");

  access_.add(pool_.revocation(pb::AccessRecord::SERVER, "a"));
  EXPECT_NE(judge(newcomer, /*caught_up=*/false), "");
  EXPECT_FALSE(peer_authorizer_.has_reference(claim(newcomer)));
}

TEST_F(PeerAuthorizerTest, OnlyAServerWithoutALeaderFollowsAChainOfReferences) {
  const auto known = pool_.enrol("a", "north");
  enrol(known->identity());
  const auto between = pool_.enrol("e", "east", kExpired);
  const auto outsider = pool_.enrol("e", "west", kExpired);
  const Identity newcomer = pool_.enrol("h", "south", kExpired)->identity();
  const auto with_chain = [&](const Credentials& referee) {
    pb::References references;
    pb::Reference& first = *references.add_chain() = make_reference(referee, config_, newcomer);
    first.set_referee_lab("east");
    first.set_referee_credential(referee.identity().fingerprint);
    *references.add_chain() = make_reference(*known, config_, between->identity());
    Identity peer = newcomer;
    peer.references = references.SerializeAsString();
    return peer;
  };
  EXPECT_EQ(judge(with_chain(*between), /*caught_up=*/false), "");
  EXPECT_NE(judge(with_chain(*between), /*caught_up=*/true), "");
  EXPECT_NE(judge(with_chain(*outsider), /*caught_up=*/false), "");

  (*config_.mutable_removals())["e"];
  EXPECT_NE(judge(with_chain(*between), /*caught_up=*/false), "");
  config_.clear_removals();
  access_.add(pool_.revocation(pb::AccessRecord::SERVER, "e"));
  EXPECT_NE(judge(with_chain(*between), /*caught_up=*/false), "");
}

TEST_F(PeerAuthorizerTest, AMembersWordCountsForOneNameAndLab) {
  const auto member = pool_.enrol("a", "north");
  enrol(member->identity());
  const Identity newcomer = referred(pool_.enrol("b", "south", kExpired)->identity(), *member);
  Identity renamed = newcomer;
  renamed.name = "c";
  Identity moved = newcomer;
  moved.lab = "east";
  for (const Identity& peer : {renamed, moved}) EXPECT_NE(judge(peer, /*caught_up=*/false), "");
  peer_authorizer_.vouch_for({key_of(newcomer)}, {});
  for (const Identity& peer : {renamed, moved}) EXPECT_NE(judge(peer, /*caught_up=*/false), "");
}

TEST_F(PeerAuthorizerTest, ARevocationEndsWhatWasVouchedFor) {
  const Identity honest = pool_.enrol("a", "north")->identity();
  const Identity stolen = pool_.enrol("x", "south")->identity();
  const Identity outsider = pool_.enrol("y", "east", kExpired)->identity();
  enrol(honest);
  enrol(stolen);
  for (const Identity& peer : {honest, stolen}) ASSERT_EQ(judge(peer, /*caught_up=*/false), "");
  const auto is_welcome_after_word_of = [&](const std::string& sender) {
    peer_authorizer_.vouch_for({key_of(outsider)}, {server_id(sender)});
    return judge(outsider, /*caught_up=*/false).empty();
  };
  ASSERT_TRUE(is_welcome_after_word_of("x"));

  access_.add(pool_.revocation(pb::AccessRecord::LAB, "south"));
  EXPECT_NE(judge(outsider, /*caught_up=*/false), "");
  EXPECT_FALSE(is_welcome_after_word_of("x"));
  EXPECT_FALSE(is_welcome_after_word_of("y"));
  EXPECT_TRUE(is_welcome_after_word_of("a"));
}

TEST_F(PeerAuthorizerTest, AReferenceDoesNotOutlastARemovalOrANewKey) {
  const auto member = pool_.enrol("a", "north");
  enrol(member->identity());
  const Identity removed = referred(pool_.enrol("b", "south", kExpired)->identity(), *member);
  const Identity other_key = referred(pool_.enrol("c", "south", kExpired)->identity(), *member);
  (*config_.mutable_removals())["b"];
  enrol({.name = "c", .lab = "south", .fingerprint = "another"});
  for (const Identity& peer : {removed, other_key}) EXPECT_EQ(judge(peer, /*caught_up=*/false), "");
  config_.set_revision(config_.revision() + 2);
  for (const Identity& peer : {removed, other_key}) EXPECT_NE(judge(peer, /*caught_up=*/false), "");
}

}  // namespace
}  // namespace driftwell
