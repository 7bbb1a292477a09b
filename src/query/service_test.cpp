// The refusals of one server's whole QueryService, in virtual time. The test hands out its views and plays its leader.
#include "query/service.h"

#include <gmock/gmock.h>

#include "env/lockstep_threads.h"
#include "env/memory_disk.h"
#include "net/test_pool.h"
#include "query/test_executor.h"
#include "store/sample_run.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

struct FixedQuota final : DiskQuota {
  uint64_t room(Use) const override { return bytes; }
  Reservation reserve(Use, uint64_t) override { return nullptr; }

  uint64_t bytes = 0;
};

class QueryServiceTest : public testing::Test {
 protected:
  // What a read barrier meets.
  enum class Link { good, leader_is_silent, server_is_left_out };

  explicit QueryServiceTest(size_t particles = 100) : sample(1, particles, 1) {
    pb::Run& run = *config.add_runs();
    run.set_id(SampleRun::kRun);
    run.set_name("first");
    *run.mutable_physics() = to_wire(sample.physics());
    add_first_holds(config, run);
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
    service.update(std::make_shared<PoolView>(PoolView{.self = self,
                                                       .config = std::make_shared<pb::ClusterConfig>(config),
                                                       .caught_up = true,
                                                       .histories = {{SampleRun::kRun, history}},
                                                       .last_entry = {1, appends},
                                                       .selected = SampleRun::kRun,
                                                       .leader = self,
                                                       .plan = std::make_shared<Plan>()}));
  }

  void act_as_leader(const pb::Command& command, const std::function<void(pb::Reply)>& done) {
    pb::Reply reply;
    if (command.has_pin() && !is_held(config, command.run(), {command.pin().step()})) {
      reply.set_outcome(pb::Reply::REFUSED);
    }
    if (!command.has_read_barrier()) return done(reply);
    if (link == Link::leader_is_silent) return;
    reply.set_generation(1);
    reply.set_index(++appends);
    if (link == Link::good) show();
    pool.after(100ms, [done, reply] { done(reply); });
  }

  // The answer's status is 0 until it has come.
  std::shared_ptr<HttpResponse> ask(const std::string& path) {
    auto response = std::make_shared<HttpResponse>(HttpResponse{.status = 0});
    const auto route =
        std::ranges::find_if(routes, [&](const Route& each) { return match_path(each.pattern, path).has_value(); });
    const HttpRequest request{.method = "GET", .path = path, .captures = *match_path(route->pattern, path)};
    threads.start([=] { *response = respond(*route, request); });
    return response;
  }

  HttpResponse get(const std::string& path) {
    const std::shared_ptr<HttpResponse> response = ask(path);
    while (response->status == 0) pool.run(10ms);
    return *response;
  }

  void hold_only(uint64_t step) {
    config.mutable_retention()->clear_holds();
    *config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::KEPT, SampleRun::kRun, {step}, 2);
  }

  SampleRun sample;
  pb::ClusterConfig config;
  History history;
  uint64_t appends = 0;
  Link link = Link::good;

  net::TestPool pool{{}};
  const ServerId self = pool.add("lab", server_id("only"));
  MemoryDisk disk;
  Store store{disk, {}};
  TestExecutor executor{pool};
  LockstepThreads threads{pool};
  FixedQuota quota;
  QueryService service{
      pool[self],
      executor,
      threads,
      store,
      [this](const pb::Command& command, const auto& done) { act_as_leader(command, done); },
      {.scratch_folder = testing::TempDir(), .digests_folder = "/dev/null/nowhere", .disk_quota = &quota}};
  const std::vector<Route> routes = service.routes();
};

TEST_F(QueryServiceTest, AServerWithAnOldViewGivesNoFinalRefusal) {
  commit(sample.step());
  commit(sample.step());
  hold_only(2);
  show();
  // Unknown to the server, step 1 is stored again, step 3 is committed, and a run is added.
  add_first_holds(config, config.runs(0));
  commit(sample.step());
  config.add_runs()->set_id(SampleRun::kRun + 1);
  config.mutable_runs(1)->set_name("second");
  config.mutable_runs(1)->set_suspended_at(0);

  const std::array paths{"/v1/steps/1", "/v1/steps/3", "/v1/steps/3/sums", "/v1/runs/second/steps"};
  for (const Link broken : {Link::leader_is_silent, Link::server_is_left_out}) {
    link = broken;
    for (const char* path : paths) EXPECT_EQ(get(path).status, 503) << path;
  }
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

class LargeAnswerTest : public QueryServiceTest {
 protected:
  LargeAnswerTest() : QueryServiceTest(300'000) {}  // Too many for an answer in memory.
};

TEST_F(LargeAnswerTest, AFullDiskIsNoFaultOfTheRequest) {
  EXPECT_EQ(get("/v1/steps/0/particles").status, 503);
  quota.bytes = 16'000'000;  // Room for some large answers, but not for this one.
  EXPECT_EQ(get("/v1/steps/0/particles").status, 413);
}

}  // namespace
}  // namespace driftwell
