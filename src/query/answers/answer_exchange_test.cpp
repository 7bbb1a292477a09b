#include "query/answers/answer_exchange.h"

#include <gtest/gtest.h>

#include "env/lockstep_threads.h"
#include "query/engine/test_engines.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

class AnswerExchangeTest : public testing::Test {
 protected:
  static constexpr size_t kServers = 20;

  struct Front {
    Front(TestEngines& pool, Threads& threads, size_t server)
        : watch(pool, threads),
          client(pool[TestEngines::id(server)], pool.hosts[server].engine, watch),
          exchange(pool[TestEngines::id(server)].rpc, watch, client, 1 << 20) {
      watch.update(std::make_shared<PoolView>(PoolView{.config = pool.config, .plan = std::make_shared<Plan>()}));
    }

    ViewWatch watch;
    EngineClient client;
    AnswerExchange exchange;
  };

  AnswerExchangeTest() {
    for (size_t server = 0; server < kServers; ++server) fronts.emplace_back(pool, threads, server);
  }
  ~AnswerExchangeTest() override { threads.kill_all(); }

  // The answer to a question is its own key, and takes a second to compute.
  void ask(size_t server, const std::string& key, bool is_refused = false) {
    threads.start([=, this] {
      const auto compute = [&] {
        fronts[server].watch.sleep(1s);
        if (is_refused) throw HttpError(429, "that token has had its share");
        ++computed;
        return HttpResponse{.content_type = "image/png", .body = key, .headers = {{"Driftwell-Key", key}}};
      };
      Cancellation never;
      try {
        const HttpResponse answer = fronts[server].exchange.get(key, AnswerExchange::Scope::pool, never, compute);
        if (*answer.shared_body == key && answer.headers.at("Driftwell-Key") == key &&
            answer.content_type == "image/png")
          ++right;
      } catch (const HttpError&) {
        EXPECT_TRUE(is_refused);
      }
    });
  }

  TestEngines pool{kServers, 1000};
  LockstepThreads threads{pool};
  std::deque<Front> fronts;
  size_t computed = 0;
  size_t right = 0;
};

TEST_F(AnswerExchangeTest, EachQuestionIsComputedOnceInThePool) {
  for (size_t server = 0; server < kServers; ++server) {
    for (const char* key : {"one", "one", "another"}) ask(server, key);
    pool.run(server < kServers / 2 ? 0ms : 200ms);  // Some come at once, some while it is computed, and some after.
  }
  pool.run(2s);
  EXPECT_EQ(right, 3 * kServers);
  EXPECT_EQ(computed, 2U);
}

TEST_F(AnswerExchangeTest, ARefusalIsNotPassedOn) {
  ask(0, "one", true);
  pool.run(500ms);
  for (size_t server = 0; server < kServers; ++server) ask(server, "one");
  pool.run(4s);
  EXPECT_EQ(right, kServers);
}

TEST_F(AnswerExchangeTest, OnlyDataIsTakenFromAnotherServer) {
  const std::map<std::string, HttpResponse> forgeries{
      {"page", {.content_type = "text/html"}},
      {"cookie", {.headers = {{"Set-Cookie", "1"}}}},
      {"line", {.headers = {{"Driftwell-Width", "1\r\nLocation: elsewhere"}}}}};
  for (const auto& forgery : forgeries) {
    threads.start([&] {
      Cancellation never;
      fronts[0].exchange.get(forgery.first, AnswerExchange::Scope::pool, never, [&] { return forgery.second; });
    });
    pool.run(500ms);
    ask(1, forgery.first);
  }
  pool.run(2s);
  EXPECT_EQ(right, forgeries.size());
}

TEST_F(AnswerExchangeTest, NobodyDependsOnAServerThatHasGoneSilent) {
  // One of these questions has its directory server there too.
  for (size_t question = 0; question < 100; ++question) ask(1, std::to_string(question));
  pool.run(500ms);
  pool.cut_off({1});
  for (size_t question = 0; question < 100; ++question) ask(2, std::to_string(question));
  pool.run(query_params::kFetchTimeout + 2s);
  EXPECT_EQ(right, 200U);
}

TEST_F(AnswerExchangeTest, NoAnswerOutlastsARevocation) {
  threads.start([&] {
    Cancellation never;
    fronts[0].exchange.get("one", AnswerExchange::Scope::pool, never, [] { return HttpResponse{.body = "false"}; });
  });
  pool.run(500ms);
  ask(1, "one");
  pool.run(500ms);
  ASSERT_EQ(right, 0U);

  const auto config = std::make_shared<pb::ClusterConfig>(*pool.config);
  (*config->mutable_notes())["revoked/lab/x"] = "a record";
  for (const size_t server : {1, 2}) {
    fronts[server].watch.update(
        std::make_shared<PoolView>(PoolView{.config = config, .plan = std::make_shared<Plan>()}));
    ask(server, "one");
  }
  pool.run(2s);
  EXPECT_EQ(right, 2U);
}

}  // namespace
}  // namespace driftwell
