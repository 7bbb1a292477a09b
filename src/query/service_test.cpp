#include <gmock/gmock.h>

#include "query/json.h"
#include "query/test_pool.h"

namespace driftwell {
namespace {

constexpr size_t kParticles = 20000;
constexpr int kPollsOfAHang = 2400;  // Four minutes, at the least.
const std::string kSums = "/v1/steps/latest/sums";

// A busy machine may make servers seem silent or busy, which a client answers by trying again.
HttpResponse get_patiently(TestPool& pool, size_t server, const std::string& path, const StringMap& parameters = {}) {
  HttpResponse response = pool.get(server, path, parameters);
  for (int attempt = 0; attempt < 20 && response.headers.contains("Retry-After"); ++attempt)
    response = pool.get(server, path, parameters);
  EXPECT_EQ(response.status, 200) << response.body;
  return response;
}

Bytes sums_on_two_servers() {
  TestPool pool(2, 1, kParticles);
  return get_patiently(pool, 1, kSums).body;
}

TEST(QueryService, AWideQueryGoesThroughTheTreeAndGivesTheSameBits) {
  TestPool pool(300, 20, kParticles);
  pool.freeze();
  EXPECT_EQ(get_patiently(pool, 299, kSums).body, sums_on_two_servers());
  EXPECT_LT(pool.most_peers(), 100U);
}

TEST(QueryService, NarrowQueriesAllOverALargePoolKeepToTheTree) {
  constexpr size_t kServers = 300, kFanOut = 16;
  TestPool pool(kServers, kFanOut, kParticles);
  pool.freeze();
  const Json all = Json::parse(get_patiently(pool, 299, "/v1/steps/0/particles", {{"format", "json"}}).body);
  for (size_t i = 0; i < 2 * kServers; ++i) {
    const auto place = all["coordinates"][i % 2 == 0 ? i * (kParticles / kServers / 2) : 0].get<std::vector<double>>();
    const size_t asked = i % 2 == 0 ? 299 : i / 2;  // One server about everywhere, and all servers about one place.
    const StringMap sphere{{"sphere", fmt::format("{},{},{},1e-6", place[0], place[1], place[2])}};
    EXPECT_EQ(get_patiently(pool, asked, "/v1/steps/0/particles", sphere).headers["Driftwell-Count"], "1");
  }
  EXPECT_LE(pool.most_peers(), 2 * kFanOut);
}

TEST(QueryService, AServerThatHearsNobodyDoesNotCallEverybody) {
  TestPool pool(200, 14, kParticles);
  get_patiently(pool, 199, "/v1/steps/0");
  pool.cut_off({199});
  EXPECT_EQ(pool.get(199, "/v1/steps/0/sums").status, 503);
  EXPECT_LE(pool.most_peers(), 80U);
}

TEST(QueryService, RoutesAroundASilentRootAndRelays) {
  TestPool pool(100, 4, kParticles);
  get_patiently(pool, 99, "/v1/steps/0");
  pool.cut_off({0, 2, 24, 50});
  EXPECT_EQ(get_patiently(pool, 99, kSums).body, sums_on_two_servers());
}

TEST(QueryService, LostAndRepeatedPacketsChangeNoAnswer) {
  TestPool pool(50, 7, kParticles);
  pool.lose_and_repeat(0.05);
  const Bytes expected = sums_on_two_servers();
  for (const size_t server : {0, 3, 49}) EXPECT_EQ(get_patiently(pool, server, kSums).body, expected);
  const Json all = Json::parse(get_patiently(pool, 7, "/v1/steps/0/particles", {{"format", "json"}}).body);
  EXPECT_EQ(all["ids"].get<std::set<uint64_t>>().size(), kParticles);
  EXPECT_EQ(all["ids"].size(), kParticles);
}

TEST(QueryService, RefusesRatherThanLeaveOutASlice) {
  TestPool pool(7, 7, kParticles);
  get_patiently(pool, 0, "/v1/steps/0");
  pool.cut_off({3, 4});
  EXPECT_EQ(pool.get(0, "/v1/steps/0/sums").status, 503);
}

TEST(QueryService, IgnoresAVersionThatIsNotWhole) {
  TestPool pool(3, 3, kParticles);
  SliceRecord stray = SampleRun(2, kParticles, 1).bases().front();
  stray.info.version.epoch = Epoch{9};
  for (size_t server = 0; server < 3; ++server) pool.store(server).write({stray});
  EXPECT_EQ(get_patiently(pool, 2, kSums).body, sums_on_two_servers());
}

TEST(QueryService, CannotSeeAStepThatIsStoredButNotShown) {
  TestPool pool(3, 3, kParticles);
  pool.step();
  EXPECT_EQ(get_patiently(pool, 1, kSums).headers["Driftwell-Step"], "0");
  // Only a leader's word justifies a 404, and this pool has none.
  const HttpResponse refusal = pool.get(1, "/v1/steps/1/sums");
  EXPECT_EQ(refusal.status, 503);
  EXPECT_THAT(refusal.body, testing::HasSubstr("knows of no step 1"));
}

TEST(QueryService, LatestDoesNotGoBackOnAServerThatLags) {
  TestPool pool(5, 5, kParticles);
  pool.step();
  pool.show(0, 1);
  EXPECT_EQ(get_patiently(pool, 0, kSums).headers["Driftwell-Step"], "1");
  pool.cut_off({0});
  EXPECT_EQ(pool.get(3, kSums).status, 503);
  pool.show(1, 5);
  EXPECT_EQ(get_patiently(pool, 3, kSums).headers["Driftwell-Step"], "1");
  EXPECT_EQ(pool.get(0, kSums).status, 503);
}

TEST(QueryService, ALargeRunsLatestMovesOnToSlicesRolledForwardAhead) {
  TestPool pool(2, 1, 1'800'000);
  const StringMap region{{"sphere", "-13,-3,0,5"}};
  get_patiently(pool, 1, kSums, region);
  pool.step();
  HttpResponse response;
  int polls = 0;
  do {
    ASSERT_LT(++polls, kPollsOfAHang) << "latest stays at step 0";
    pool.show(0, 2);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    response = get_patiently(pool, 1, kSums, region);
  } while (response.headers["Driftwell-Step"] == "0");

  TestPool untouched(2, 1, 1'800'000);
  untouched.step();
  untouched.show(0, 2);
  EXPECT_EQ(response.body, get_patiently(untouched, 0, "/v1/steps/1/sums", region).body);
}

}  // namespace
}  // namespace driftwell
