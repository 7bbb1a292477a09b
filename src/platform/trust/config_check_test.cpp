// The check of a cluster configuration (cluster/catalog/config_check.h), with real signatures.
#include "cluster/catalog/config_check.h"
#include "cluster/catalog/enrolments.h"
#include "cluster/catalog/member_check.h"

#include <gmock/gmock.h>

#include "cluster/catalog/config_size.h"
#include "cluster/catalog/deletions.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/submitters.h"
#include "platform/proto_json.h"
#include "platform/test_bed.h"
#include "platform/trust/command_authorizer.h"
#include "platform/trust/pool_signatures.h"
#include "platform/trust/signed_request.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using Config = pb::ClusterConfig;
using testing::HasSubstr;

constexpr RunId kFirst = 1, kSecond = 2;

class ConfigCheckTest : public testing::Test {
 protected:
  ConfigCheckTest() {
    key_.set_name(kPoolSigner);
    key_.set_pool_certificate(pool_.authority.signer().certificate);
    key_.set_key(pool_.authority.signer().key);
    config_.set_is_checked(true);
    config_.set_founding(7);
    for (const char* name : {"a", "b"}) join(config_, name, north_);
    join(config_, "x", south_);
    submit(config_, kFirst);
  }

  // Each signature is a second later than the one before.
  pb::Command::SignedRequest sign(const pb::Command& command) {
    pb::Command::SignedRequest request = sign_command(key_, command, now_ += 1s);
    request.set_signer_record(signer_record_);
    return request;
  }

  pb::MemberEntry& join(Config& config, const std::string& name, const pb::Invitation& lab) {
    pb::Server server;
    server.set_name(name);
    server.set_lab(lab.lab());
    server.set_address(name + ":1");
    return enrol(config, server, sign_enrolment(lab, server, last_removal_of(config, name, signatures_)));
  }

  void remove(Config& config, const std::string& name) {
    pb::Command command;
    command.set_remove(name);
    (*config.mutable_removals())[name] = sign(command);
    strike(config, name);
  }

  static void strike(Config& config, const std::string& name) {
    auto& members = *config.mutable_members();
    members.erase(std::ranges::find(members, name, [](auto& member) { return member.server().name(); }));
  }

  pb::Run& submit(Config& config, RunId id, RunId replaces = 0, RunId parent = 0) {
    pb::Command command;
    command.set_run(replaces);
    command.mutable_submit()->set_replace(replaces != 0);
    command.mutable_submit()->set_is_reversible(are_replacements_reversible_);
    pb::Run& submitted = *command.mutable_submit()->mutable_run();
    submitted.set_id(id);
    *submitted.mutable_physics() = to_wire(Physics{.softening = {1, 1, 1, 1, 1, 1}, .dt = 0.1, .G = 1});
    submitted.set_keep_every(10);
    submitted.set_parent(parent);
    if (parent == 0) submitted.set_model("plummer:n=10");
    pb::Run& run = *config.add_runs() = submitted;
    run.set_name(fmt::format("run-{}", id));
    run.set_replaces(replaces);
    if (parent != 0) run.mutable_initial()->set_count(10);
    *run.mutable_submission() = sign(command);
    return run;
  }

  pb::Command::SignedRequest deletion_of(RunId id) {
    pb::Command command;
    command.set_delete_run(true);
    command.set_run(id);
    return sign(command);
  }

  void set_state(Config& config, pb::Run::State state) {
    pb::Command command;
    command.set_run(kFirst);
    command.set_set_state(state);
    find_run(config, kFirst)->set_state(state);
    *find_run(config, kFirst)->mutable_state_order() = sign(command);
  }

  void revoke(Config& config, pb::AccessRecord::Kind kind, const std::string& name) {
    (*config.mutable_notes())[note_key(kind, name)] = pool_.revocation(kind, name);
  }

  std::string check(const Config& committed, const Config& next) { return check_config(committed, next, signatures_); }
  // Why the committed configuration may not be changed so.
  std::string check_change(const std::function<void(Config&)>& change) {
    Config next = config_;
    change(next);
    return check(config_, next);
  }

  TestBed pool_;
  pb::OperatorKey key_;
  Bytes signer_record_;
  WallTime now_ = std::chrono::system_clock::now();
  const pb::Invitation north_ = pool_.authority.invite("north", 1h, {});
  const pb::Invitation south_ = pool_.authority.invite("south", 1h, {}, /*max_servers=*/2);
  const AccessList access_{pool_.authority.signer().certificate};
  PoolSignatures signatures_{north_, access_};
  Config config_;
  bool are_replacements_reversible_ = false;
};

TEST_F(ConfigCheckTest, WhatAnOlderLeaderMadeOfANewerOrderOutlastsTheUpgrade) {
  are_replacements_reversible_ = true;
  const Config before = config_;
  pb::Run& second = submit(config_, kSecond, /*replaces=*/kFirst);
  auto command = from_json<pb::Command>(second.submission().body());
  command.mutable_submit()->mutable_run()->mutable_physics()->add_grid_basis(1);
  command.mutable_submit()->set_first_digest("none");
  (*config_.mutable_deletions())[kFirst] = *second.mutable_submission() = sign(command);
  config_.mutable_runs()->DeleteSubrange(0, 1);

  EXPECT_EQ(check(Config(), config_), "");
  EXPECT_EQ(check(config_, config_), "");
  EXPECT_NE(check(before, config_), "");
}

TEST_F(ConfigCheckTest, OnlyTheOperatorEndsAReplacedRunOrBringsItBack) {
  are_replacements_reversible_ = true;
  const pb::Command::SignedRequest replacement = submit(config_, kSecond, /*replaces=*/kFirst).submission();
  find_run(config_, kFirst)->set_state(pb::Run::STOPPED);
  *find_run(config_, kFirst)->mutable_state_order() = replacement;
  const Config before = config_;
  const auto hide = [&](Config& config) {
    (*config.mutable_deletions())[kFirst] = replacement;
    find_run(config, kFirst)->set_hidden(true);
    find_run(config, kFirst)->set_replaced_by(kSecond);
  };
  const auto drop = [](Config& config) { config.mutable_runs()->DeleteSubrange(0, 1); };
  const auto show = [](Config& config) {
    config.mutable_deletions()->erase(kFirst);
    find_run(config, kFirst)->clear_hidden();
    find_run(config, kFirst)->clear_replaced_by();
  };
  hide(config_);
  EXPECT_EQ(check(before, config_), "");
  EXPECT_NE(check_change(drop), "");
  EXPECT_NE(check_change(show), "");
  EXPECT_NE(check_change([](Config& next) { find_run(next, kFirst)->clear_replaced_by(); }), "");
  EXPECT_NE(check_change([](Config& next) { find_run(next, kFirst)->set_last_step(1); }), "");

  Config back = config_;
  show(back);
  set_state(back, pb::Run::STOPPED);
  Config gone = config_;
  drop(gone);
  (*gone.mutable_deletions())[kFirst] = deletion_of(kFirst);
  for (const Config& earlier : {Config(), before, config_}) {
    EXPECT_EQ(check(earlier, back), "");
    EXPECT_EQ(check(earlier, gone), "");
  }
  EXPECT_NE(check(back, config_), "");
  EXPECT_NE(check(gone, config_), "");
  EXPECT_NE(check(gone, back), "");
}

TEST_F(ConfigCheckTest, EveryHonestConfigurationFollowsFromEveryEarlierOne) {
  std::vector<Config> revisions{Config()};
  const auto commit = [&] { revisions.push_back(config_); };
  commit();
  set_state(config_, pb::Run::PAUSED);
  commit();
  remove(config_, "b");
  commit();
  join(config_, "b", north_).set_state(pb::MemberEntry::JOINING);
  commit();
  const pb::Run branch = submit(config_, kSecond, /*replaces=*/kFirst, /*parent=*/kFirst);
  commit();
  (*config_.mutable_deletions())[kFirst] = branch.submission();
  find_run(config_, kFirst)->set_hidden(true);
  find_run(config_, kSecond)->clear_replaces();
  commit();
  remove(config_, "b");
  revoke(config_, pb::AccessRecord::LAB, "south");
  strike(config_, "x");
  commit();
  (*config_.mutable_deletions())[kSecond] = deletion_of(kSecond);
  config_.clear_runs();
  commit();

  for (size_t next = 1; next < revisions.size(); ++next) {
    for (size_t old = 0; old <= next; ++old)
      EXPECT_EQ(check(revisions[old], revisions[next]), "") << old << " " << next;
    for (size_t old = next + 1; old < revisions.size(); ++old) {
      EXPECT_NE(check(revisions[old], revisions[next]), "") << "a rollback from " << old << " to " << next;
    }
  }
}

TEST_F(ConfigCheckTest, ARunIsAsItWasSubmittedEvenToAServerWithAnEmptyDisk) {
  const std::vector<std::function<void(pb::Run&)>> forgeries = {
      [](pb::Run& run) { run.mutable_physics()->set_g(1.01); },
      [](pb::Run& run) { run.set_model("plummer:n=11"); },
      [](pb::Run& run) { run.set_first_step(1); },
      [](pb::Run& run) { run.set_copies(9); },
      [](pb::Run& run) { run.set_keep_every(0); },
      [](pb::Run& run) { run.set_keep_bytes(1); },
      [](pb::Run& run) { run.set_id(kSecond); },
      [](pb::Run& run) { run.clear_submission(); },
      [](pb::Run& run) { run.mutable_submission()->mutable_body()->append(" "); },
      [](pb::Run& run) { run.set_state(pb::Run::STOPPED); },
      [](pb::Run& run) { run.set_last_step(3); },
      [](pb::Run& run) { run.set_replaces(kSecond); }};
  for (size_t i = 0; i < forgeries.size(); ++i) {
    Config next = config_;
    forgeries[i](*next.mutable_runs(0));
    EXPECT_NE(check(config_, next), "") << i;
    EXPECT_NE(check({}, next), "") << i;
  }
  EXPECT_EQ(check_change([](Config& next) { next.mutable_runs(0)->set_state(pb::Run::FAILED); }), "");
  EXPECT_NE(check_change([](Config& next) { next.clear_is_checked(); }), "");
  EXPECT_NE(check_change([](Config& next) { next.set_founding(8); }), "");
}

TEST_F(ConfigCheckTest, NothingFromBeforeTrustDisksReplacesWhatCameAfterIt) {
  const auto trusted = [&](pb::Command command) {
    Config config = config_;
    pb::TrustOrder& trust = *config.mutable_disks_trusted();
    *trust.mutable_order() = sign(command);
    trust.set_signed_at(signatures_.read_order(trust.order()).serial);
    return config;
  };
  pb::Command command;
  command.set_trust_disks(true);
  const Config first = trusted(command), second = trusted(command);
  EXPECT_EQ(check(config_, first), "");
  EXPECT_EQ(check(first, second), "");
  EXPECT_THAT(check(first, config_), HasSubstr("trust-disks"));
  EXPECT_THAT(check(second, first), HasSubstr("trust-disks"));

  Config postdated = second;
  postdated.mutable_disks_trusted()->set_signed_at(INT64_MAX);
  EXPECT_NE(check(first, postdated), "");
  command.set_pardon_all(true);
  EXPECT_NE(check(first, trusted(command)), "");
}

TEST_F(ConfigCheckTest, ARunGoesOnlyByItsOwnDeletion) {
  EXPECT_THAT(check_change([](Config& next) { next.clear_runs(); }), HasSubstr("no operator has deleted"));
  EXPECT_THAT(check_change([](Config& next) { next.mutable_runs(0)->set_hidden(true); }), HasSubstr("deleted"));
  EXPECT_THAT(check_change([&](Config& next) {
                next.clear_runs();
                (*next.mutable_deletions())[kFirst] = deletion_of(kSecond);
              }),
              HasSubstr("no operator has deleted"));
}

TEST_F(ConfigCheckTest, AForgottenRunStaysDeletedAndNoOtherGoesWithIt) {
  find_run(config_, kFirst)->set_number(1);
  std::vector<Config> revisions{Config(), config_};
  std::vector<pb::Run> deleted;
  for (RunId id = 2; id < 7; ++id) {
    submit(config_, id).set_number(id);
    revisions.push_back(config_);
    deleted.push_back(*find_run(config_, id));
    pb::Command command;
    command.set_delete_run(true);
    command.set_run(id);
    *command.mutable_gone() = Deletions(config_, signatures_).with(id, "");
    EXPECT_THAT(command.gone().bounds(), testing::ElementsAre(2, id + 1));
    (*config_.mutable_deletions())[id] = sign(command);
    config_.mutable_runs()->RemoveLast();
    Deletions(config_, signatures_).forget_in(config_);
    EXPECT_EQ(config_.deletions().size(), 1);
    revisions.push_back(config_);
  }
  for (size_t next = 1; next < revisions.size(); ++next) {
    for (size_t old = 0; old < revisions.size(); ++old)
      EXPECT_EQ(check(revisions[old], revisions[next]).empty(), old <= next) << old << " " << next;
  }
  for (const pb::Run& run : deleted) {
    EXPECT_NE(check_change([&](Config& next) { *next.add_runs() = run; }), "");
    EXPECT_NE(check_change([&](Config& next) { (*next.add_runs() = run).set_number(9); }), "");
  }
  EXPECT_NE(check_change([](Config& next) { next.clear_runs(); }), "");
  EXPECT_NE(check_change([](Config& next) { next.clear_deletions(); }), "");
  EXPECT_NE(check_change([](Config& next) { find_run(next, kFirst)->set_number(7); }), "");
  for (const uint64_t number : {1, 3, 7})
    EXPECT_EQ(check_change([&](Config& next) { submit(next, 7).set_number(number); }).empty(), number == 7);
}

TEST_F(ConfigCheckTest, NoLeaderCanLendASubmitterAnOperatorsRights) {
  key_.set_name("ada");
  key_.set_key(make_key());
  pb::AccessRecord record = make_token("ada", false).record;
  record.mutable_submitter()->set_public_key(public_half_of_key(key_.key()));
  signer_record_ = sign_record(pool_.authority.signer(), record);

  EXPECT_THAT(check_change([&](Config& next) { submit(next, kSecond); }), HasSubstr("not the one that was submitted"));
  EXPECT_EQ(check_change([&](Config& next) { assign_to("ada", submit(next, kSecond)); }), "");
  EXPECT_THAT(check_change([&](Config& next) { set_state(next, pb::Run::PAUSED); }), HasSubstr("another's run"));
  EXPECT_THAT(check_change([&](Config& next) { remove(next, "b"); }), HasSubstr("submitter's key"));
  const auto delete_first = [&](Config& next) {
    (*next.mutable_deletions())[kFirst] = deletion_of(kFirst);
    next.clear_runs();
  };
  EXPECT_THAT(check_change(delete_first), HasSubstr("another's run"));
}

TEST_F(ConfigCheckTest, AReplacementThatWasGivenUpDeletesNothing) {
  Config with_replacement = config_;
  const pb::Command::SignedRequest replacement = submit(with_replacement, kSecond, kFirst).submission();
  (*config_.mutable_deletions())[kSecond] = deletion_of(kSecond);
  EXPECT_THAT(check_change([&](Config& next) {
                next.clear_runs();
                (*next.mutable_deletions())[kFirst] = replacement;
              }),
              HasSubstr("no operator has deleted"));
}

TEST_F(ConfigCheckTest, ADeletedParentStaysAsItIsForItsBranch) {
  submit(config_, kSecond, 0, kFirst);
  (*config_.mutable_deletions())[kFirst] = deletion_of(kFirst);
  config_.mutable_runs(0)->set_hidden(true);
  EXPECT_NE(check_change([](Config& next) { next.mutable_runs()->DeleteSubrange(0, 1); }), "");
  EXPECT_NE(check_change([](Config& next) { next.mutable_runs(0)->mutable_physics()->set_g(2); }), "");
  EXPECT_THAT(check_change([](Config& next) { next.mutable_runs(0)->set_hidden(false); }), HasSubstr("is back"));
}

TEST_F(ConfigCheckTest, AnAddedRunIsJudgedAsTheWholeConfigurationWouldBe) {
  const auto check_both = [&](const std::function<void(pb::Run&)>& change) {
    Config next = config_;
    pb::Run& run = submit(next, kSecond);
    change(run);
    const std::string why = check_added_run(config_, run, signatures_);
    EXPECT_EQ(why, check(config_, next));
    return why;
  };
  EXPECT_EQ(check_both([](pb::Run&) {}), "");
  EXPECT_NE(check_both([](pb::Run& run) { run.set_keep_every(1); }), "");
  EXPECT_NE(check_both([](pb::Run& run) { run.set_block(1); }), "");
  EXPECT_NE(check_both([](pb::Run& run) { run.clear_submission(); }), "");
  (*config_.mutable_deletions())[kSecond] = deletion_of(kSecond);
  EXPECT_THAT(check_both([](pb::Run&) {}), HasSubstr("is back"));
}

TEST_F(ConfigCheckTest, AReplayAndAPlanFollowFromTheirRun) {
  const pb::Run& run = config_.runs(0);
  pb::Run replay;
  replay.set_id(kSecond);
  replay.set_hidden(true);
  replay.mutable_replay()->set_run(kFirst);
  (*replay.mutable_physics() = run.physics()).set_dt(-run.physics().dt());
  const auto check_both = [&] {
    const std::string why = check_change([&](Config& next) { *next.add_runs() = replay; });
    EXPECT_EQ(why.empty(), check_planned_run({}, replay, run, signatures_).empty());
    return why;
  };
  EXPECT_EQ(check_both(), "");
  replay.mutable_physics()->set_g(2);
  EXPECT_NE(check_both(), "");
  *replay.mutable_physics() = run.physics();
  replay.set_model("plummer:n=11");
  EXPECT_NE(check_both(), "");

  pb::Run planned = run;
  EXPECT_EQ(check_planned_run({}, planned, {}, signatures_), "");
  planned.mutable_physics()->set_g(2);
  EXPECT_NE(check_planned_run({}, planned, {}, signatures_), "");
  planned.clear_submission();
  planned.set_hidden(true);
  EXPECT_NE(check_planned_run(config_, planned, {}, signatures_), "");
}

TEST_F(ConfigCheckTest, AMemberNeedsItsLabsSignatureWithinItsLabsNumber) {
  EXPECT_EQ(check_change([&](Config& next) { join(next, "y", south_); }), "");
  EXPECT_THAT(check_change([&](Config& next) {
                for (const char* name : {"y", "z"}) join(next, name, south_);
              }),
              HasSubstr("already has the 2 servers"));
  EXPECT_THAT(check_change([&](Config& next) { join(next, "y", south_).clear_enrolment(); }), HasSubstr("no lab"));
  EXPECT_THAT(check_change([&](Config& next) { join(next, "y", south_).mutable_server()->set_lab("north"); }),
              HasSubstr("another lab"));
  EXPECT_NE(check_change([](Config& next) { next.mutable_members(0)->mutable_server()->set_address("x:1"); }), "");
  EXPECT_THAT(check_change([&](Config& next) { join(next, "a", south_); }), HasSubstr("no operator has removed"));

  const TestBed other_pool;
  EXPECT_THAT(check_change([&](Config& next) { join(next, "y", other_pool.authority.invite("east", 1h, {})); }),
              HasSubstr("has not signed"));
}

TEST_F(ConfigCheckTest, AMemberGoesOnlyByARemovalThatIsUsedOnce) {
  EXPECT_THAT(check_change([](Config& next) { strike(next, "a"); }), HasSubstr("no operator has removed"));
  for (const auto state : {pb::MemberEntry::JOINING, pb::MemberEntry::LEAVING}) {
    EXPECT_NE(check_change([&](Config& next) { next.mutable_members(0)->set_state(state); }), "");
  }
  const pb::MemberEntry before_removal = config_.members(0);
  remove(config_, "a");
  EXPECT_THAT(check_change([&](Config& next) { *next.add_members() = before_removal; }), HasSubstr("was removed"));
  join(config_, "a", north_);
  EXPECT_THAT(check_change([](Config& next) { strike(next, "a"); }), HasSubstr("no operator has removed"));
  EXPECT_NE(check_removal(config_, "a", config_.removals().at("a"), signatures_), "");
}

TEST_F(ConfigCheckTest, ALabCanOnlyRemoveItsOwnServers) {
  key_ = key_of_lab(south_);
  EXPECT_EQ(check_change([&](Config& next) { remove(next, "x"); }), "");
  EXPECT_THAT(check_change([&](Config& next) { remove(next, "a"); }), HasSubstr("another lab"));
  EXPECT_THAT(check_change([&](Config& next) { set_state(next, pb::Run::STOPPED); }), HasSubstr("can only remove"));
  EXPECT_THAT(check_change([&](Config& next) { submit(next, kSecond); }), HasSubstr("can only remove"));

  remove(config_, "x");
  EXPECT_THAT(check_change([](Config& next) { next.clear_removals(); }), HasSubstr("forgets"));
  revoke(config_, pb::AccessRecord::LAB, south_.lab());
  EXPECT_EQ(check_change([](Config& next) { next.clear_removals(); }), "");
}

TEST_F(ConfigCheckTest, ALeaderCanDropAGuestButCannotMakeOne) {
  const auto demote = [](Config& next) { next.mutable_members(0)->mutable_server()->set_is_guest(true); };
  EXPECT_THAT(check_change(demote), HasSubstr("has not signed"));
  pb::Server guest = config_.members(0).server();
  guest.set_is_guest(true);
  const auto lend = [&](Config& next) { enrol(next, guest, sign_enrolment(north_, guest, 0)); };
  EXPECT_THAT(check_change(lend), HasSubstr("no operator has removed"));
  guest.set_name("job");
  lend(config_);
  EXPECT_EQ(check_change([](Config& next) { strike(next, "job"); }), "");
}

TEST_F(ConfigCheckTest, ARemovedMemberDoesNotComeBackAsLeaving) {
  pb::MemberEntry leaving = config_.members(0);
  leaving.set_state(pb::MemberEntry::LEAVING);
  remove(config_, "a");
  EXPECT_THAT(check_change([&](Config& next) { *next.add_members() = leaving; }), HasSubstr("has left"));
}

TEST_F(ConfigCheckTest, NothingUnsignedMayBeAddedThatWouldStopAnHonestLeader) {
  const auto check_hidden_run = [&](const std::function<void(pb::Run&)>& forge) {
    return check_change([&](Config& next) {
      pb::Run& run = *next.add_runs();
      run.set_id(kSecond);
      run.set_hidden(true);
      *run.mutable_physics() = next.runs(0).physics();
      forge(run);
    });
  };
  EXPECT_EQ(check_hidden_run([](pb::Run&) {}), "");
  EXPECT_NE(check_hidden_run([](pb::Run& run) { run.mutable_physics()->set_version(999); }), "");
  EXPECT_NE(check_hidden_run([](pb::Run& run) { run.set_replaces(kFirst); }), "");
  EXPECT_NE(check_hidden_run([](pb::Run& run) { run.set_model("no such model"); }), "");
  EXPECT_NE(check_hidden_run([](pb::Run& run) { run.set_keep_every(1); }), "");
  EXPECT_NE(check_hidden_run([](pb::Run& run) { run.set_name(std::string(1 << 20, 'x')); }), "");
  EXPECT_NE(check_change([](Config& next) { (*next.mutable_notes())["revoked/lab/north"] = ""; }), "");
  pb::Invitation padded = south_;
  padded.set_lab_certificate(std::string(5000, '\n') + south_.lab_certificate());
  EXPECT_THAT(check_change([&](Config& next) { join(next, "y", padded); }), HasSubstr("too long"));
}

TEST_F(ConfigCheckTest, OnlyWhatNobodySignsIsLimitedInSize) {
  const std::string megabyte(1 << 20, 'x');
  for (int i = 0; i < 9; ++i) revoke(config_, pb::AccessRecord::LAB, fmt::format("{}{}", i, megabyte));
  EXPECT_EQ(check({}, config_), "");
  EXPECT_FALSE(is_half_full(config_, signatures_));
  for (int i = 0; i < 5; ++i) config_.add_alerts()->set_text(megabyte);
  EXPECT_EQ(check({}, config_), "");
  EXPECT_TRUE(is_half_full(config_, signatures_));
  for (int i = 0; i < 4; ++i) config_.add_lab_certificates(megabyte);
  EXPECT_THAT(check({}, config_), HasSubstr("too large"));
  drop_unused_certificates(config_);
  EXPECT_EQ(check({}, config_), "");
}

TEST_F(ConfigCheckTest, APaddedRecordIsNotASignedOne) {
  const std::string record = pool_.revocation(pb::AccessRecord::LAB, "east");
  const std::string key = note_key(pb::AccessRecord::LAB, "east");
  EXPECT_TRUE(signatures_.read_note(key, record));
  EXPECT_FALSE(signatures_.read_note(key, record + record));  // Of a field that is given twice, the last counts.
}

TEST_F(ConfigCheckTest, ARevocationStays) {
  revoke(config_, pb::AccessRecord::LAB, "east");
  EXPECT_THAT(check_change([](Config& next) { next.clear_notes(); }), HasSubstr("takes back"));
}

TEST_F(ConfigCheckTest, ASecondOperatorsOrdersOutliveItsKeyButItGivesNoMore) {
  pb::AccessRecord record = make_token("ann", true).record;
  key_.set_name("ann");
  key_.set_key(make_key());
  record.set_operator_public_key(public_half_of_key(key_.key()));
  const Bytes signed_record = sign_record(pool_.authority.signer(), record);
  submit(config_, kSecond).mutable_submission()->set_signer_record(signed_record);
  const auto delete_first = [&](Config& next) {
    next.mutable_runs(0)->set_hidden(true);
    ((*next.mutable_deletions())[kFirst] = deletion_of(kFirst)).set_signer_record(signed_record);
  };
  EXPECT_EQ(check_change(delete_first), "");

  revoke(config_, pb::AccessRecord::TOKEN, "ann");
  EXPECT_EQ(check(config_, config_), "");
  EXPECT_EQ(check({}, config_), "");
  EXPECT_THAT(check_change(delete_first), HasSubstr("has been revoked"));
}

TEST_F(ConfigCheckTest, WhatAnOlderVersionLeftUnsignedIsProtectedOnceItIsCommitted) {
  config_.mutable_runs(0)->clear_submission();
  for (pb::MemberEntry& member : *config_.mutable_members()) member.clear_enrolment();
  Config legacy = config_;
  legacy.clear_is_checked();
  legacy.mutable_runs(0)->set_id(kSecond);  // The older version has replaced this run since.
  EXPECT_EQ(check(legacy, config_), "");

  EXPECT_EQ(check_change([&](Config& next) { join(next, "a", north_); }), "");
  EXPECT_EQ(check_change([&](Config& next) { set_state(next, pb::Run::PAUSED); }), "");
  EXPECT_NE(check_change([](Config& next) { next.clear_runs(); }), "");
  EXPECT_NE(check_change([](Config& next) { next.mutable_runs(0)->mutable_physics()->set_g(2); }), "");
  EXPECT_NE(check_change([](Config& next) { next.add_members()->mutable_server()->set_name("y"); }), "");
  EXPECT_NE(check_change([](Config& next) { strike(next, "a"); }), "");
}

TEST_F(ConfigCheckTest, EnrollingThePoolAgainLetsAnOldDiskFollow) {
  Config next;
  next.set_is_checked(true);
  join(next, "y", north_);
  pb::Command command;
  command.set_reenrol(5);
  *next.mutable_reenrolment() = sign(command);
  EXPECT_EQ(check(config_, next), "");
  EXPECT_NE(check(next, config_), "");
  Config again = next;
  again.clear_members();
  EXPECT_NE(check(next, again), "");
}

TEST_F(ConfigCheckTest, EachSignatureIsVerifiedOnce) {
  revoke(config_, pb::AccessRecord::LAB, "east");
  ASSERT_EQ(check({}, config_), "");
  const uint64_t first = signatures_.verifications();
  ASSERT_EQ(check_change([&](Config& next) { join(next, "c", north_); }), "");
  EXPECT_EQ(signatures_.verifications(), first + 1);
}

TEST_F(ConfigCheckTest, ASubmissionThatWasHeldBackDeletesNothingByItself) {
  Config with_replacement = config_;
  const pb::Run replacement = submit(with_replacement, kSecond, kFirst);
  const auto complete = [&](Config& next) {
    next.clear_runs();
    *next.add_runs() = replacement;
    (*next.mutable_deletions())[kFirst] = replacement.submission();
  };
  EXPECT_EQ(check_change(complete), "");
  EXPECT_THAT(check_change([&](Config& next) {
                complete(next);
                next.clear_runs();
              }),
              HasSubstr("no operator has deleted"));
  set_state(config_, pb::Run::RUNNING);
  EXPECT_THAT(check_change(complete), HasSubstr("no operator has deleted"));
}

TEST_F(ConfigCheckTest, ALeaderCannotChooseTheFirstStepOfABranch) {
  Config next = config_;
  pb::Run& branch = submit(next, kSecond, 0, kFirst);
  pb::Command command = signatures_.read_order(branch.submission()).command;
  command.mutable_submit()->set_first_digest(from_wire(branch.initial()).state.hex());
  *branch.mutable_submission() = sign(command);
  EXPECT_EQ(check(config_, next), "");
  branch.mutable_initial()->set_state_low(1);
  EXPECT_THAT(check(config_, next), HasSubstr("first step"));
}

TEST_F(ConfigCheckTest, AMemberOrAKeyIsNewOnlyIfItsInvitationWasValidSinceTheServerLastHeard) {
  const pb::Invitation expired = pool_.authority.invite("north", -1h, {});
  Config next = config_;
  const pb::Server newcomer = join(next, "c", expired).server();
  EXPECT_THAT(check_deadlines(config_, config_, next, 59min, signatures_), HasSubstr("had expired"));
  EXPECT_EQ(check_deadlines(config_, config_, next, 61min, signatures_), "");
  EXPECT_THAT(check_enrolment(config_, newcomer, sign_enrolment(expired, newcomer), signatures_), HasSubstr("expired"));

  EXPECT_EQ(check_deadlines(next, next, next, {}, signatures_), "");
  EXPECT_EQ(check_deadlines(next, config_, next, {}, signatures_), "");  // Its removal was accepted, and given up.
  Config with_new_key = next;
  with_new_key.mutable_members()->rbegin()->mutable_server()->set_credential("another");
  EXPECT_THAT(check_deadlines(next, next, with_new_key, {}, signatures_), HasSubstr("had expired"));
}

}  // namespace
}  // namespace driftwell
