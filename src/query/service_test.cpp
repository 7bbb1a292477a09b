// The refusals of one server's whole QueryService, in virtual time. The test hands out its views and plays its leader.
#include "query/service.h"

#include <gmock/gmock.h>

#include "env/lockstep_threads.h"
#include "env/memory_disk.h"
#include "net/test_pool.h"
#include "proto/query.pb.h"
#include "query/digests/digest_file.h"
#include "query/test_executor.h"
#include "store/sample_run.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// A service that starts deletes the answers in its scratch folder, so it must not share one with another process.
struct OwnFolder {
  OwnFolder() { std::filesystem::create_directories(path); }
  ~OwnFolder() { std::filesystem::remove_all(path); }

  const std::filesystem::path path = testing::TempDir() + fmt::format("driftwell-answers-{}", ::getpid());
};

constexpr RunId kReplay = 99;

struct FixedQuota final : DiskQuota {
  uint64_t room(Use) const override { return bytes; }
  uint64_t most_scratch_room() const override { return bytes_if_empty; }
  Reservation reserve(Use, uint64_t) override { return nullptr; }

  uint64_t bytes = 0;
  uint64_t bytes_if_empty = UINT64_MAX;
};

class QueryServiceTest : public testing::Test {
 protected:
  // What a read barrier meets.
  enum class Link { good, leader_is_silent, server_is_left_out };

  explicit QueryServiceTest(size_t particles = 100, std::filesystem::path digests = "/dev/null/nowhere")
      : digests_folder(std::move(digests)), sample(1, particles, 1) {
    pb::Run& run = *config.add_runs();
    run.set_id(SampleRun::kRun);
    run.set_name("first");
    *run.mutable_physics() = to_wire(sample.physics());
    open_slots(config, run);
    config.add_members()->mutable_server()->set_name("only");
    pool.announce();
    commit(sample.bases());
    show();
  }
  ~QueryServiceTest() override { threads.kill_all(); }

  // The pool commits a step, and this server stores it. It has not been shown the step yet.
  void commit(const std::vector<SliceRecord>& records) {
    store.write(records);
    pb::Commit commit;
    commit.set_step(sample.version().step.value);
    *commit.mutable_tally() = to_wire(records.front().info.tally);
    history.add(commit);
  }

  // Brings the server's view up to date.
  void show() {
    shown = {.self = self,
             .config = std::make_shared<pb::ClusterConfig>(config),
             .config_received = config_received,
             .caught_up = true,
             .histories = {{SampleRun::kRun, history}, {kReplay, history_of_replay}},
             .last_append = {1, appends},
             .selected = SampleRun::kRun,
             .leader = self,
             .plan = std::make_shared<Plan>()};
    hear_leader();
  }

  // A heartbeat, which brings no news.
  void hear_leader() {
    shown.last_heard = pool.now();
    service.update(std::make_shared<PoolView>(shown));
  }

  void act_as_leader(const pb::Command& command, const std::function<void(pb::Reply)>& done) {
    pb::Reply reply;
    if (command.has_pin() && !is_held(config, command.run(), {command.pin().step()})) {
      reply.set_outcome(pb::Reply::REFUSED);
    }
    if (command.has_pin()) ++pins;
    if (!command.pin().owner().empty()) ++clients_pins;
    if (command.has_unpin()) releases.push_back(command);
    if (!command.has_read_barrier()) return done(reply);
    if (link == Link::leader_is_silent) return;
    reply.set_epoch(1);
    reply.set_append(++appends);
    if (link == Link::good) show();
    pool.after(100ms, [done, reply] { done(reply); });
  }

  // The answer's status is 0 until it has come.
  std::shared_ptr<HttpResponse> ask(const std::string& path, HttpRequest request = {.method = "GET"}) {
    auto response = std::make_shared<HttpResponse>(HttpResponse{.status = 0});
    const auto route = std::ranges::find_if(routes, [&](const Route& each) {
      return each.method == request.method && match_path(each.pattern, path).has_value();
    });
    request.path = path;
    request.captures = *match_path(route->pattern, path);
    threads.start([=] { *response = respond(*route, request); });
    return response;
  }

  HttpResponse get(const std::string& path, const HttpRequest& request = {.method = "GET"}) {
    const std::shared_ptr<HttpResponse> response = ask(path, request);
    while (response->status == 0) pool.run(10ms);
    return *response;
  }

  void hold_only(uint64_t step) {
    config.mutable_retention()->clear_holds();
    slots_of(*config.mutable_retention(), config.runs(0)).set_end(0);
    *config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::KEPT, SampleRun::kRun, {step}, 2);
  }

  const std::filesystem::path digests_folder;
  SampleRun sample;
  pb::ClusterConfig config;
  History history;
  PoolView shown;
  History history_of_replay;
  uint64_t appends = 0;
  Link link = Link::good;
  Instant config_received{};
  std::vector<pb::Command> releases;
  int pins = 0;
  int clients_pins = 0;

  net::TestPool pool{{}};
  const ServerId self = pool.add("lab", server_id("only"));
  MemoryDisk disk;
  Store store{disk, {}};
  TestExecutor executor{pool};
  LockstepThreads threads{pool};
  FixedQuota quota;
  const OwnFolder scratch;
  QueryService service{pool[self],
                       executor,
                       threads,
                       store,
                       [this](const pb::Command& command, const auto& done) { act_as_leader(command, done); },
                       {.scratch_folder = scratch.path, .digests_folder = digests_folder, .disk_quota = &quota}};
  const std::vector<Route> routes = service.routes();
};

TEST_F(QueryServiceTest, AProfileGoesOnlyToTheSlicesThatItsLastShellTouches) {
  hold_only(0);
  show();
  executor.job_time = 10s;
  const auto far = ask("/v1/steps/0/profile", {.method = "GET", .parameters = {{"centre", "1e7,0,0"}, {"rmax", "1"}}});
  const auto near = ask("/v1/steps/0/profile", {.method = "GET", .parameters = {{"centre", "0,0,0"}, {"rmax", "1"}}});
  pool.run(500ms);
  EXPECT_EQ(far->status, 200);
  EXPECT_EQ(near->status, 0);
}

TEST_F(QueryServiceTest, AQueryThatWaitsForAnEpochToOpenGoesOnAsSoonAsItHas) {
  hold_only(0);
  show();
  link = Link::leader_is_silent;
  pool.run(1500ms);
  const auto response = ask("/v1/steps/0/sums");
  pool.run(1s);
  EXPECT_EQ(response->status, 0);
  hear_leader();
  pool.run(100ms);
  EXPECT_EQ(response->status, 200);
}

TEST_F(QueryServiceTest, AServerWithAnOldViewGivesNoFinalRefusal) {
  commit(sample.step());
  commit(sample.step());
  hold_only(2);
  show();
  // Unknown to the server, step 1 is stored again, step 3 is committed, and a run is added.
  open_slots(config, config.runs(0));
  commit(sample.step());
  config.add_runs()->set_id(SampleRun::kRun + 1);
  config.mutable_runs(1)->set_name("second");
  config.mutable_runs(1)->set_suspended_at(0);

  const std::array paths{"/v1/steps/1", "/v1/steps/3", "/v1/steps/3/sums", "/v1/runs/second/steps"};
  for (const Link broken : {Link::leader_is_silent, Link::server_is_left_out}) {
    link = broken;
    for (const char* path : paths) EXPECT_EQ(get(path).status, 503) << path;
  }
  hear_leader();
  const HttpResponse unsure = get("/v1/steps/4");
  EXPECT_THAT(unsure.body, HasSubstr("cannot be sure that step 4 has not been committed"));
  EXPECT_EQ(unsure.headers.at("Driftwell-Run"), "first");

  link = Link::good;
  for (const char* path : paths) EXPECT_EQ(get(path).status, 200) << path;
}

TEST_F(QueryServiceTest, AServerThatHasCaughtUpGivesFinalRefusals) {
  commit(sample.step());
  hold_only(1);
  EXPECT_EQ(get("/v1/steps/2").status, 404);
  EXPECT_EQ(get("/v1/steps/0").status, 410);
  EXPECT_EQ(get("/v1/runs/second/status").status, 404);
}

TEST_F(QueryServiceTest, ARunThatWasSuspendedInTheOldViewMayHaveGoneOn) {
  config.mutable_runs(0)->set_suspended_at(1);
  show();
  commit(sample.step());
  config.mutable_runs(0)->set_suspended_at(2);
  link = Link::server_is_left_out;
  EXPECT_EQ(get("/v1/steps/1").status, 503);
  link = Link::good;
  EXPECT_EQ(get("/v1/steps/1").status, 200);
}

TEST_F(QueryServiceTest, ABarrierFromBeforeTheRequestProvesNothing) {
  const auto earlier = ask("/v1/steps/9");
  pool.run(50ms);
  commit(sample.step());
  EXPECT_EQ(get("/v1/steps/1").status, 200);
  EXPECT_EQ(earlier->status, 404);
}

TEST_F(QueryServiceTest, LatestAndNewestAreNeverGone) {
  // The leader has let go of the only step that this server knows.
  hold_only(1);
  show();
  for (const char* path : {"/v1/steps/latest", "/v1/steps/newest/sums"}) EXPECT_EQ(get(path).status, 503) << path;
}

TEST_F(QueryServiceTest, WhatOnlyThePoolCanKnowNeverComesFromAnOldView) {
  commit(sample.step());
  link = Link::leader_is_silent;
  for (const char* path :
       {"/v1/steps/newest", "/v1/steps/newest/download", "/v1/record", "/v1/steps", "/v1/snapshots"}) {
    hear_leader();  // The cut has only just begun.
    EXPECT_EQ(get(path).status, 503) << path;
  }
  link = Link::good;
  EXPECT_EQ(get("/v1/steps/newest").headers.at("Driftwell-Step"), "1");
}

TEST_F(QueryServiceTest, ACutOffServerShowsItsLastStepForAShortTimeAndThenNothing) {
  link = Link::leader_is_silent;
  shown.leader = 0;
  shown.waiting = "there is no majority";
  shown.waiting_for = {"north", "south"};
  hear_leader();
  pool.run(10s);
  const auto answering = [&] {
    std::set<std::string> patterns;
    for (const Route& route : routes) {
      if (route.role == Role::anyone || route.pattern == "/v1/openapi.json") continue;
      const std::string path = fmt::format(fmt::runtime(route.pattern), fmt::arg("run", "first"), fmt::arg("step", 0),
                                           fmt::arg("layout", 0), fmt::arg("name", "snapshot_000000.0.hdf5"));
      const HttpResponse response = get(path, {.method = route.method});
      if (response.status != 503) patterns.insert(route.pattern);
    }
    return patterns;
  };
  EXPECT_THAT(answering(), testing::UnorderedElementsAre("/v1/status", "/v1/history", "/v1/runs/{run}/status",
                                                         "/v1/runs/{run}/history"));
  // A long poll that began in time must not outlast the limit either.
  EXPECT_EQ(get("/v1/history", {.method = "GET", .parameters = {{"from", "1"}, {"wait", "15"}}}).status, 503);
  EXPECT_THAT(answering(), testing::IsEmpty());
  EXPECT_THAT(get("/v1/status").body, HasSubstr("there is no majority (it waits for north, south)"));
  EXPECT_EQ(get("/v1/runs/" + run_id_text(SampleRun::kRun) + "/steps/0").headers["Driftwell-Run"], "first");
  EXPECT_EQ(get("/v1/steps/0").headers["Driftwell-Run"], "first");
  EXPECT_FALSE(get("/v1/runs/first/steps/0").headers.contains("Driftwell-Run-Id")) << "the name may have been reused";
}

TEST_F(QueryServiceTest, TracksDenyNoKeptStep) {
  // The run is large enough for `latest` to stay behind.
  commit(sample.step());
  config.mutable_retention()->set_lacks_recent_steps(true);
  config.mutable_retention()->add_holds()->CopyFrom(hold_on_step(pb::Hold::KEPT, SampleRun::kRun, {2}, 2));
  show();
  ASSERT_EQ(get("/v1/steps/latest").headers.at("Driftwell-Step"), "1");
  commit(sample.step());
  commit(sample.step());
  show();
  const auto tracks = [&](StringMap range) {
    range["ids"] = std::to_string(sample.particles(0).id[0]);
    const HttpResponse response = get("/v1/tracks", {.method = "GET", .parameters = range});
    return response.status == 200 ? response.headers.at("Driftwell-Step") : std::to_string(response.status);
  };
  EXPECT_EQ(tracks({}), "1");
  EXPECT_EQ(tracks({{"from", "2"}}), "2");
  EXPECT_EQ(tracks({}), "2");  // It must not go back.
  EXPECT_EQ(get("/v1/steps/latest").headers.at("Driftwell-Step"), "2");
  EXPECT_EQ(tracks({{"from", "1"}, {"to", "2"}}), "2");
  EXPECT_EQ(tracks({{"from", "3"}}), "400");
  EXPECT_EQ(tracks({{"from", "4"}}), "404");
}

TEST_F(QueryServiceTest, AStepOfATrackCostsNoMoreIfManyOthersAreStored) {
  constexpr uint64_t kStepsOfATrack = 50, kTracks = 4, kOtherSteps = 100'000;
  for (uint64_t step = 1; step <= 2 * kTracks * kStepsOfATrack; ++step) {
    sample.step();
    commit(sample.bases());
    *config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::KEPT, SampleRun::kRun, {step}, 2);
  }
  show();
  uint64_t read = 0;
  const auto least_cpu_of_a_track = [&] {
    std::clock_t least = std::numeric_limits<std::clock_t>::max();
    for (uint64_t track = 0; track < kTracks; ++track, read += kStepsOfATrack) {
      const StringMap asked{{"ids", std::to_string(sample.particles(0).id[0])},
                            {"from", std::to_string(read + 1)},
                            {"to", std::to_string(read + kStepsOfATrack)}};
      hear_leader();
      const std::clock_t before = std::clock();
      EXPECT_EQ(get("/v1/tracks", {.method = "GET", .parameters = asked}).status, 200);
      least = std::min(least, std::clock() - before);
    }
    return least;
  };
  const std::clock_t among_few = least_cpu_of_a_track();
  std::vector<SliceRecord> others = sample.bases();
  for (uint64_t step = 0; step < kOtherSteps; ++step) {
    ++others.front().info.version.step.value;
    store.write(others);
  }
  EXPECT_LT(least_cpu_of_a_track(), 3 * among_few);
}

TEST_F(QueryServiceTest, LongListsAreRefusedBeforeTheyAreMadeIfTheCallerHasNoRoom) {
  struct FullBudget final : RequestBudget {
    void reserve_answer(uint64_t bytes, const Cancellation&) override {
      if (bytes > 0) throw HttpError(429, "no room");
    }
  };
  commit(sample.step());
  hold_only(1);
  show();
  for (const char* path : {"/v1/record", "/v1/steps", "/v1/runs", "/v1/snapshots"})
    EXPECT_EQ(get(path, {.method = "GET", .budget = std::make_shared<FullBudget>()}).status, 429) << path;
}

TEST_F(QueryServiceTest, AHangUpEndsTheWaitForAPinsCopies) {
  const HttpRequest request{.method = "POST", .caller = {"ada"}};
  const auto answer = ask("/v1/steps/0/pin", request);
  pool.run(1s);
  ASSERT_EQ(clients_pins, 1);
  ASSERT_EQ(answer->status, 0);
  request.cancellation->cancel();
  pool.run(1s);
  EXPECT_NE(answer->status, 0);
}

TEST_F(QueryServiceTest, AHangUpCutsNoOtherDownload) {
  const HttpRequest impatient{.method = "GET", .caller = {"impatient"}};
  const auto first = ask("/v1/steps/0/download", impatient);
  const HttpResponse second = get("/v1/steps/0/download", {.method = "GET", .caller = {"ada"}});
  ASSERT_EQ(second.status, 200);
  impatient.cancellation->cancel();
  std::optional<bool> is_whole;
  threads.start([&] {
    try {
      second.stream([](ByteView) {});
      is_whole = true;
    } catch (const HttpError&) {
      is_whole = false;
    }
  });
  while (!is_whole) pool.run(10ms);
  EXPECT_TRUE(*is_whole);
}

class ReleaseTest : public QueryServiceTest {
 protected:
  // The pool's clock runs with the test's.
  uint64_t pin() {
    pool.run(1s);
    const uint64_t now_ms = std::chrono::duration_cast<std::chrono::milliseconds>(pool.now()).count();
    hold = hold_on_step(pb::Hold::PIN, SampleRun::kRun, {0}, 2);
    hold.set_owner("ada");
    hold.set_asked_ms(now_ms);
    config.mutable_retention()->set_clock_ms(now_ms);
    config_received = pool.now();
    show();
    pool.run(10ms);
    return now_ms;
  }
  int release() { return get("/v1/steps/0/pin", request).status; }

  pb::Hold& hold = *config.mutable_retention()->add_holds();
  HttpRequest request{.method = "DELETE", .caller = {"ada"}};
};

TEST_F(QueryServiceTest, APinIsRenewedWhileItsStepIsBeingRestored) {
  sample.step();
  pb::Commit lost;  // No server has its slices.
  lost.set_step(1);
  *lost.mutable_tally() = history.newest().tally();
  history.add(lost);
  hold_only(1);
  pb::Run& replay = *config.add_runs();
  replay.set_id(kReplay);
  replay.set_hidden(true);
  replay.set_suspended_at(0);
  replay.set_last_step(1);
  replay.mutable_replay()->set_run(SampleRun::kRun);
  replay.mutable_replay()->set_restores(SampleRun::kRun);
  replay.mutable_replay()->add_lost_steps(1);
  show();
  const HttpRequest request{.method = "POST", .caller = {"ada"}};
  EXPECT_THAT(get("/v1/steps/1/pin", request).body, HasSubstr("is being recomputed"));
  EXPECT_EQ(clients_pins, 0);

  pb::Hold& pin = *config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::PIN, SampleRun::kRun, {1}, 2);
  pin.set_owner("ada");
  pin.set_copies_seen_ms(1);
  show();
  EXPECT_EQ(get("/v1/steps/1/pin", request).status, 200);
  EXPECT_EQ(clients_pins, 1);
}

TEST_F(ReleaseTest, ItEndsOnlyThePinThatItFound) {
  const uint64_t asked_ms = pin();
  ASSERT_EQ(release(), 200);
  ASSERT_EQ(releases.size(), 1U);
  EXPECT_EQ(releases[0].unpin().asked_until_ms(), asked_ms);
  EXPECT_FALSE(is_late_release(config, releases[0]));
  pin();  // While the command is on its way to the leader.
  EXPECT_TRUE(is_late_release(config, releases[0]));
}

TEST_F(ReleaseTest, OneThatArrivedBeforeThePinEndsNothing) {
  request.age = [this, arrived = pool.now()] { return pool.now() - arrived; };
  pin();
  EXPECT_EQ(release(), 503);
  EXPECT_TRUE(releases.empty());
}

TEST_F(ReleaseTest, OneWhoseSenderHasGoneEndsNothing) {
  pin();
  request.is_awaited = [] { return false; };
  EXPECT_NE(release(), 200);
  EXPECT_TRUE(releases.empty());
}

TEST_F(QueryServiceTest, AQueryKeepsItsStepForAsLongAsItComputes) {
  const auto picture = [](const char* width) {
    return HttpRequest{.method = "GET", .parameters = {{"centre", "0,0,0"}, {"width", width}}, .caller = {"ada"}};
  };
  executor.job_time = 200ms;
  ASSERT_EQ(get("/v1/steps/0/projection", picture("1")).status, 200);  // The step is then indexed.
  hear_leader();
  const auto response = ask("/v1/steps/0/projection", picture("2"));
  pool.run(100ms);
  executor.job_time = 200s;  // For the job after the scan.
  const auto pins_during = [&](std::chrono::seconds time) {
    const int before = pins;
    for (; time > 0s; --time) {
      hear_leader();
      pool.run(1s);
    }
    return pins - before;
  };
  pins_during(100s);
  EXPECT_GT(pins_during(30s), 0);
  ASSERT_EQ(response->status, 0);
  while (response->status == 0) pins_during(1s);
  pins_during(10s);
  EXPECT_EQ(pins_during(60s), 0);
}

TEST_F(QueryServiceTest, AHistoryOfANamedRunWaitsThroughAChangeOfTheDefault) {
  const HttpRequest request{.method = "GET", .parameters = {{"from", "5"}, {"wait", "10"}}};
  const auto response = ask("/v1/runs/first/history", request);
  pool.run(1s);
  config.add_runs()->set_id(kReplay);
  config.mutable_runs(1)->set_name("second");
  history_of_replay = history;
  show();
  pool.run(1s);
  EXPECT_EQ(response->status, 0);
}

class SlowDownloadTest : public QueryServiceTest {
 protected:
  SlowDownloadTest() : QueryServiceTest(1'100'000) {}  // Too many for one scan.
};

TEST_F(SlowDownloadTest, TheStepIsHeldWhileTheClientTakesItsTime) {
  const HttpResponse response = get("/v1/steps/0/download", {.method = "GET", .caller = {"ada"}});
  ASSERT_EQ(response.status, 200);
  Latch client_reads(threads);
  int pieces = 0;
  bool is_over = false;
  threads.start([&] {
    response.stream([&](ByteView bytes) {
      if (bytes.size() > 4096 && ++pieces == 1) client_reads.wait_for(1h);
    });
    is_over = true;
  });
  const auto pins_during = [&](std::chrono::seconds time) {
    const int before = pins;
    for (; time > 0s; --time) {
      hear_leader();
      pool.run(1s);
    }
    return pins - before;
  };
  pins_during(100s);
  ASSERT_EQ(pieces, 1);
  EXPECT_GT(pins_during(30s), 0);
  client_reads.open();
  while (!is_over) pins_during(1s);
  pins_during(10s);
  EXPECT_EQ(pins_during(60s), 0);
}

class LargeAnswerTest : public QueryServiceTest {
 protected:
  LargeAnswerTest() : QueryServiceTest(300'000) {}  // Too many for an answer in memory.
};

TEST_F(LargeAnswerTest, AFullDiskIsNoFaultOfTheRequest) {
  EXPECT_EQ(get("/v1/steps/0/particles").status, 503);
  quota.bytes = 16'000'000;  // Room for some large answers, but not for this one.
  EXPECT_EQ(get("/v1/steps/0/particles").status, 503);
  quota.bytes_if_empty = quota.bytes;
  EXPECT_EQ(get("/v1/steps/0/particles").status, 413);
}

TEST_F(LargeAnswerTest, RoomThatAnotherAnswerHoldsIsNoFaultOfTheRequest) {
  quota.bytes = 100'000'000;
  const HttpResponse being_sent = get("/v1/steps/0/particles");
  ASSERT_EQ(being_sent.status, 200);
  quota.bytes = 16'000'000;
  EXPECT_EQ(get("/v1/steps/0/particles").status, 503);
}

class OldReplayTest : public QueryServiceTest {
 protected:
  OldReplayTest() : QueryServiceTest(100, testing::TempDir() + fmt::format("digests-{}", ::getpid())) {}
  ~OldReplayTest() override { std::filesystem::remove_all(digests_folder); }
};

TEST_F(OldReplayTest, AnswersOnlyIfItHasTheRecordedDigest) {
  // The commit of step 1 has been thinned out.
  sample.step();
  SliceRecord replayed = sample.bases().front();
  sample.step();
  commit(sample.bases());
  hold_only(2);

  replayed.info.version.run = kReplay;
  store.write({replayed});
  pb::Run& replay = *config.add_runs();
  replay.set_id(kReplay);
  replay.set_hidden(true);
  replay.set_suspended_at(2);
  replay.set_last_step(1);
  *replay.mutable_physics() = to_wire(sample.physics());
  replay.mutable_replay()->set_run(SampleRun::kRun);
  replay.mutable_replay()->set_stage(pb::Replay::FINISHED);
  *config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::PIN, kReplay, {1}, 2);
  pb::Commit reached;
  reached.set_step(1);
  *reached.mutable_tally() = to_wire(replayed.info.tally);
  history_of_replay.add(reached);
  show();

  const DigestFile record(digests_folder, SampleRun::kRun);
  ASSERT_TRUE(record.write({1}, {replayed.info.tally.state}));
  EXPECT_EQ(get("/v1/steps/1").status, 200);
  ASSERT_TRUE(record.write({1}, {Digest{1, 2}}));
  EXPECT_EQ(get("/v1/steps/1").status, 409);
}

TEST_F(QueryServiceTest, AFullPageOfHistoryEndsWithAStepThatIsStored) {
  pb::Commit commit = history.newest();
  for (uint64_t step = commit.step() + 1; step <= 5100; ++step) {
    commit.set_step(step);
    history.add(commit);
  }
  const auto last_of_page = [&] {
    show();
    const HttpResponse page = get("/v1/history", {.method = "GET", .parameters = {{"format", "protobuf"}}});
    return parse<pb::HistoryPage>(page.body).commits().rbegin()->step();
  };
  EXPECT_EQ(last_of_page(), 5100);
  hold_only(5050);
  EXPECT_EQ(last_of_page(), 5050);
}

TEST_F(QueryServiceTest, TheStatusRefusesAWrongParameter) {
  EXPECT_EQ(get("/v1/status", {.method = "GET", .parameters = {{"run", "other"}}}).status, 400);
  EXPECT_EQ(get("/v1/status", {.method = "GET", .parameters = {{"current", "true"}}}).status, 400);
}

}  // namespace
}  // namespace driftwell
