#include "cluster/driver/id_check.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "cluster/consensus/test_environment.h"
#include "env/memory_disk.h"
#include "net/test_pool.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Ids = std::vector<uint64_t>;

Ids series(uint64_t first, uint64_t count, uint64_t stride = 1) {
  Ids ids(count);
  for (uint64_t i = 0; i < count; ++i) ids[i] = first + i * stride;
  return ids;
}

Ids with(Ids ids, uint64_t id) {
  ids.insert(std::ranges::lower_bound(ids, id), id);
  return ids;
}

// What the leader says of two holders with these rising IDs.
std::string verdict_on(const Ids& first, const Ids& second, size_t most_calls = SIZE_MAX) {
  net::TestPool pool{{2}};
  SlowExecutor executor{pool};
  NoSignatures signatures;
  MemoryDisk disk;
  Store store{disk, {}};
  Context context{{pool, executor, pool[1], disk, store, signatures}, {}};
  WholeVersion step;
  size_t calls = 0;
  for (const ServerId server : {1, 2}) {
    const Ids& ids = server == 1 ? first : second;
    step.slices.push_back({.id = server, .count = ids.size(), .holders = {server}});
    pool[server].rpc.serve(pb::METHOD_IDS, [&ids, &calls](const net::Request& call, const net::Responder& responder) {
      const auto request = parse<pb::IdRequest>(*call.body);
      pb::IdPage page;
      uint64_t last = 0;
      for (uint64_t i = 0; i < request.count(); ++i) {
        const uint64_t id = ids.at(request.offset() + i * (request.skip() + 1));
        page.add_rises(id - std::exchange(last, id));
      }
      ++calls;
      responder.respond(share(page.SerializeAsString()));
    });
  }
  std::string verdict = "none";
  const IdCheck check(context, step,
                      [&](const std::optional<Setback>& setback) { verdict = setback ? setback->why : ""; });
  pool.run(std::chrono::seconds(20));
  EXPECT_LE(calls, most_calls);
  return verdict;
}

TEST(IdCheckTest, PassesIdsThatDifferHoweverTheyAreSpread) {
  EXPECT_EQ(verdict_on(series(0, 100'000, 2), series(1, 100'000, 2)), "");
  EXPECT_EQ(verdict_on(series(100'000, 100'000), series(0, 100'000)), "");
  EXPECT_EQ(verdict_on({}, {0, UINT64_MAX}), "");
}

TEST(IdCheckTest, FindsADuplicateAtTheBorderOfAPage) {
  for (const uint64_t id : {0, 32'766, 32'767, 32'768, 65'535, 65'536, 69'999}) {
    const std::string refusal = fmt::format("duplicate particle ID {}: IDs must be unique", id);
    EXPECT_EQ(verdict_on(series(0, 70'000), with(series(70'000, 40'000), id)), refusal);
    EXPECT_EQ(verdict_on(with(series(0, 70'000), id), {UINT64_MAX}), refusal);
  }
}

TEST(IdCheckTest, FindsADuplicateAtTheBorderOfARound) {
  for (const uint64_t id : {209'715, 1'048'574, 1'048'575}) {
    const std::string refusal = fmt::format("duplicate particle ID {}: IDs must be unique", id);
    EXPECT_EQ(verdict_on(series(0, 1'100'000), with(series(1'100'000, 10), id)), refusal);
    EXPECT_EQ(verdict_on(with(series(0, 1'100'000), id), {UINT64_MAX}), refusal);
    EXPECT_EQ(verdict_on(series(1, 1'100'000), {0, id}), refusal);
  }
}

TEST(IdCheckTest, TakesFewRoundTripsIfIdsFollowPositions) {
  EXPECT_EQ(verdict_on(series(0, 1'000'000), series(1'000'000, 1'000'000), 6), "");
}

}  // namespace
}  // namespace driftwell
