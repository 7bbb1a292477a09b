// Replies may only add to a server's tree, since an audit must find every cell that the walk has used.
#include "gravity/exchange/remote_cells.h"

#include <gtest/gtest.h>

#include <numeric>

#include "gravity/exchange/buckets.h"
#include "gravity/test_worlds.h"

namespace driftwell::fmm {
namespace {

using Messages = std::vector<RemoteCells::CellMessage>;

std::vector<const Cell*> stubs_below(const Cell& root) {
  std::vector<const Cell*> stubs;
  for (std::vector<const Cell*> cells{&root}; !cells.empty();) {
    const Cell* cell = cells.back();
    cells.pop_back();
    if (cell->is_stub()) {
      stubs.push_back(cell);
    } else if (!cell->is_leaf) {
      cells.insert(cells.end(), {cell->children, cell->children + 1});
    }
  }
  return stubs;
}

// Server 1 has the first bucket. Servers 2 and 3 share all others, so each of them can send any of those.
TEST(RemoteCells, ASecondCopyOfASharedBucketTakesNoCellAway) {
  const Rules rules(test_worlds::plain_physics());
  const Particles particles = test_worlds::World(1).halo(20'000, 1, 300).particles;
  const Domain everything(2, std::make_shared<const Decomposition>(Decomposition{Cuts({Key{}}), {2}}),
                          {{0, &particles}});
  Workspace holders_memory, askers_memory;
  Buckets buckets(rules, everything, std::vector<RangeForecast>(1), holders_memory);
  while (!buckets.complete()) buckets.build(particles.size());
  std::vector<Summary> whole;
  for (const Buckets::Bucket& bucket : buckets.all()) whole.push_back(*bucket.summary);
  std::vector<uint32_t> all_nodes(whole.size());
  std::iota(all_nodes.begin(), all_nodes.end(), 0);
  const Publication published(everything, whole);
  std::map<ServerId, RemoteCells> holders;
  for (const ServerId id : {2, 3}) {
    holders.try_emplace(id, rules, published, holders_memory)
        .first->second.foresee(std::make_shared<TopTree>(whole), all_nodes, 1);
  }

  // It asks server 3 early, and the top of the tree then names server 2.
  const auto cuts = std::make_shared<const Decomposition>(Decomposition{Cuts({Key{}, whole[1].name.first}), {1, 3}});
  const Particles none;
  const Domain domain(1, cuts, {{0, &none}});
  const std::span<const Summary> own(whole.data(), 1);
  std::vector<Summary> known = decode_summaries(rules, encode_summaries(whole, 2));
  known[0] = whole[0];
  const auto top = std::make_shared<TopTree>(known);
  askers_memory.last_top = std::make_shared<TopTree>(known);
  const Publication own_publication(domain, own);
  RemoteCells asker(rules, own_publication, askers_memory);
  const auto get_reply = [&](const Messages& requests, ServerId from) {
    ASSERT_EQ(requests.size(), 1U);
    ASSERT_EQ(requests[0].to, from);
    Messages replies, unused;
    holders.at(from).receive(std::vector<RemoteCells::Received>{{1, requests[0].bytes}}, replies);
    holders.at(from).send_details(SIZE_MAX, replies);
    ASSERT_FALSE(replies.empty());
    for (const auto& reply : replies) asker.receive(std::vector<RemoteCells::Received>{{from, reply.bytes}}, unused);
  };
  Messages early, named, follow_up;
  asker.ask_early(domain, own, early);
  asker.foresee(top, std::span(all_nodes).first(1), 1);
  asker.send_requests(named);

  get_reply(early, 3);
  for (const Cell* stub : stubs_below(top->cell(TopTree::kRoot))) {
    if (stub->owner == 3) asker.want(*stub, 15);
  }
  asker.send_requests(follow_up);
  get_reply(follow_up, 3);
  const size_t lacking = stubs_below(top->cell(TopTree::kRoot)).size();

  get_reply(named, 2);
  EXPECT_EQ(stubs_below(top->cell(TopTree::kRoot)).size(), lacking);
  EXPECT_TRUE(asker.misfits().empty());
}

}  // namespace
}  // namespace driftwell::fmm
