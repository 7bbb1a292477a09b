#include "platform/trust/command_authorizer.h"

#include <gtest/gtest.h>

#include "platform/proto_json.h"
#include "platform/test_bed.h"
#include "platform/trust/signed_request.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr const char* kStop = R"({"set_state": "STOPPED"})";

class CommandAuthorizerTest : public testing::Test {
 protected:
  CommandAuthorizerTest() {
    for (const char* name : {"leader", "member"}) config_.add_members()->mutable_server()->set_name(name);
  }

  pb::OperatorKey key(const std::string& name, const std::string& private_key) const {
    pb::OperatorKey key;
    key.set_name(name);
    key.set_pool_certificate(pool_.authority.signer().certificate);
    key.set_key(private_key);
    return key;
  }

  pb::Command sign(const std::string& json, const pb::OperatorKey& key) const {
    auto command = from_json<pb::Command>(json);
    command.mutable_signed_request()->set_authorization(sign_request(key, "POST", kCommandPath, json, now_));
    command.mutable_signed_request()->set_body(json);
    return command;
  }
  pb::Command sign(const std::string& json) const { return sign(json, key(kPoolSigner, pool_.authority.signer().key)); }

  static pb::Command note(const std::string& key, const std::optional<Bytes>& value) {
    pb::Command command;
    command.mutable_note()->set_key(key);
    if (value) command.mutable_note()->set_value(*value);
    return command;
  }

  // Does with the verdict what a leader does.
  bool allows(const pb::Command& command, const std::string& sender = "member") {
    const CommandVerdict verdict =
        authorize_command(access_, server_id("leader"), command, server_id(sender), config_, now_);
    if (verdict.amend) verdict.amend(config_);
    return verdict.outcome == pb::Reply::DONE;
  }

  TestBed pool_;
  AccessList access_{pool_.authority.signer().certificate};
  pb::ClusterConfig config_;
  WallTime now_ = std::chrono::system_clock::now();
};

TEST_F(CommandAuthorizerTest, AMemberMayOnlyPinAndHandOverItsOwnWork) {
  for (const char* json : {R"({"pin": {}})", R"({"unpin": {}})", R"({"drain": "member"})"}) {
    EXPECT_TRUE(allows(from_json<pb::Command>(json))) << json;
    EXPECT_FALSE(allows(from_json<pb::Command>(json), "stranger")) << json;
  }
  for (const char* json : {kStop, R"({"drain": "leader"})", R"({"remove": "member"})", R"({"submit": {}})",
                           R"({"delete_run": true})", R"({"pardon": "member"})", R"({"expect_run": 1})",
                           R"({"set_last_step": 1})", R"({"note": {"key": "any"}})", "{}"}) {
    EXPECT_FALSE(allows(from_json<pb::Command>(json))) << json;
    EXPECT_TRUE(allows(sign(json))) << json;
  }
  EXPECT_TRUE(allows(note("any", ""), "leader"));
}

TEST_F(CommandAuthorizerTest, APinMustBeForOneOfThePoolsTokens) {
  access_.add(sign_record(pool_.authority.signer(), make_token("ada", false).record));
  for (const char* json : {R"({"pin": {"owner": "NAME"}})", R"({"pin": {"charged_to": "NAME"}})",
                           R"({"replay": {"pin": {"owner": "NAME"}}})"}) {
    const auto naming = [&](const std::string& name) {
      return from_json<pb::Command>(std::string(json).replace(std::string(json).find("NAME"), 4, name));
    };
    EXPECT_TRUE(allows(naming("ada"))) << json;
    EXPECT_FALSE(allows(naming("eve"))) << json;
  }
}

TEST_F(CommandAuthorizerTest, ASignatureIsGoodForItsOwnCommandAlone) {
  pb::Command other_run = sign(kStop);
  other_run.set_run(7);
  EXPECT_FALSE(allows(other_run));

  pb::Command other_body = sign(kStop);
  other_body.set_delete_run(true);
  other_body.mutable_signed_request()->set_body(R"({"delete_run": true})");
  EXPECT_FALSE(allows(other_body));

  pb::Command other_route = sign(kStop);
  other_route.mutable_signed_request()->set_authorization(
      sign_request(key(kPoolSigner, pool_.authority.signer().key), "POST", "/v1/admin/slices", kStop));
  EXPECT_FALSE(allows(other_route));

  EXPECT_FALSE(allows(sign(kStop, key(kPoolSigner, pool_.authority.invite("north", 1h, {}).lab_key()))));
}

TEST_F(CommandAuthorizerTest, ASignatureCountsOnceAndIsForgottenOnlyLongAfterItExpires) {
  const pb::Command stop = sign(kStop);
  EXPECT_TRUE(allows(stop));
  for (int minute = 0; minute < 30; ++minute, now_ += 1min) {
    EXPECT_TRUE(allows(sign(kStop)));
    EXPECT_FALSE(allows(stop)) << minute;
  }
  EXPECT_LE(config_.used_signatures_size(), 11);
}

TEST_F(CommandAuthorizerTest, ASecondOperatorsKeyCountsUntilItIsRevoked) {
  const pb::OperatorKey grace = key("grace", make_key());
  EXPECT_FALSE(allows(sign(kStop, grace)));
  pb::AccessRecord record = make_token("grace", /*reads_as_operator=*/true).record;
  record.set_operator_public_key(public_half_of_key(grace.key()));
  access_.add(sign_record(pool_.authority.signer(), record));
  EXPECT_TRUE(allows(sign(kStop, grace)));
  EXPECT_FALSE(allows(sign(R"({"note": {"key": "token/founder"}})", grace)));

  const pb::Command held_back = sign(kStop, grace);
  access_.add(pool_.revocation(pb::AccessRecord::TOKEN, "grace"));
  EXPECT_FALSE(allows(held_back));
}

TEST_F(CommandAuthorizerTest, ATokenChangesOnlyByANewerRecordOfThePoolsKey) {
  const Bytes issued = sign_record(pool_.authority.signer(), make_token("ada", /*reads_as_operator=*/false).record);
  EXPECT_TRUE(allows(note("token/ada", issued)));
  EXPECT_FALSE(allows(note("token/founder", issued)));
  EXPECT_FALSE(allows(note("token/ada", "o" + sha256("ada.00")), "leader"));
  EXPECT_FALSE(allows(note("token/ada", std::nullopt), "leader"));

  const Bytes revoked = pool_.revocation(pb::AccessRecord::TOKEN, "ada");
  (*config_.mutable_notes())["token/ada"] = revoked;
  EXPECT_FALSE(allows(note("token/ada", issued)));
  EXPECT_TRUE(allows(note("token/ada", revoked)));
}

}  // namespace
}  // namespace driftwell
