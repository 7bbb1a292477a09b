#include "gravity/delegation.h"

#include <algorithm>
#include <numeric>

namespace driftwell::fmm {
namespace {

constexpr double kMaxBucketCost = 1e18;

}  // namespace

Bytes Brief::encode() const {
  ByteWriter out;
  out.put(count);
  out.put(first_branch_node);
  out.put(end_branch_node);
  out.put_bytes(edges.encode());
  return out.take() + top;
}

Brief Brief::decode(ByteView bytes) {
  ByteReader in(bytes);
  Brief brief{in.get<uint64_t>(), in.get<uint32_t>(), in.get<uint32_t>(), BorderMessage::decode(in.get_bytes()),
              Bytes(in.rest())};
  if (std::ranges::any_of(brief.edges.claims, [](const Claim& claim) { return claim.count > kBucketSize; })) {
    throw DataError("a shared bucket is too full");
  }
  return brief;
}

std::vector<Summary> Brief::branch_nodes(const Rules& rules, std::span<const Summary> own) const {
  std::vector<Summary> all = decode_summaries(rules, top);
  const auto is_alike = [](const Summary& a, const Summary& b) {
    return a.count == b.count && a.cell.centre == b.cell.centre && a.cell.mass == b.cell.mass &&
           a.cell.radius == b.cell.radius;
  };
  if (end_branch_node > all.size() || first_branch_node + own.size() != end_branch_node ||
      !std::equal(own.begin(), own.end(), all.begin() + first_branch_node, is_alike)) {
    throw DataError("a hedged walk has built other buckets than their owner");
  }
  for (size_t i = 0; i < own.size(); ++i) all[first_branch_node + i].cell = own[i].cell;
  return all;
}

Bytes encode_costs(std::span<const double> bucket_costs) {
  ByteWriter out;
  for (const double cost : bucket_costs) out.put(cost);
  return out.take();
}

Delegations::Delegations(const Domain& domain, const Buckets& buckets, const TopTree& top, WorkQueue& queue)
    : domain_(domain), buckets_(buckets), top_(top), queue_(queue) {
  const std::span<const Buckets::Bucket> all = buckets.all();
  const std::vector<Key>& starts = domain.cuts().starts();
  for (size_t i = 0; i < domain.ranges().size(); ++i) {
    const size_t range = domain.ranges()[i].range;
    const auto is_before = [&](const Buckets::Bucket& bucket) { return bucket.own.name.last() < starts[range]; };
    const auto is_not_after = [&](const Buckets::Bucket& bucket) {
      return range + 1 == starts.size() || bucket.own.name.first < starts[range + 1];
    };
    const auto has_none = [&](const Buckets::Bucket& bucket) {
      return std::ranges::none_of(buckets.slots(bucket), [&](uint32_t slot) { return is_in(i, slot); });
    };
    auto first = std::partition_point(all.begin(), all.end(), is_before);
    auto end = std::partition_point(first, all.end(), is_not_after);
    if (first != end && has_none(*first)) ++first;
    if (first != end && has_none(*(end - 1))) --end;
    ranges_.push_back({static_cast<uint32_t>(first - all.begin()), static_cast<uint32_t>(end - all.begin())});
  }
}

bool Delegations::is_in(size_t i, uint32_t slot) const {
  return slot >= domain_.first_slot(i) && slot < domain_.first_slot(i + 1);
}

bool Delegations::is_edge(size_t i, uint32_t bucket) const {
  if (bucket != ranges_[i].first && bucket + 1 != ranges_[i].end) return false;
  const Prefix& name = buckets_.all()[bucket].own.name;
  return domain_.cuts().range_of(name.first) != domain_.cuts().range_of(name.last());
}

// A bucket that reaches across a cut is walked by both servers, since it may hold particles of another range.
std::vector<uint32_t> Delegations::spared_buckets(size_t i) const {
  std::vector<uint32_t> spared;
  for (uint32_t bucket = ranges_[i].first; bucket < ranges_[i].end; ++bucket) {
    if (bucket != ranges_[i].witness && !is_edge(i, bucket)) spared.push_back(bucket);
  }
  return spared;
}

std::vector<ForcePass::RangeProgress> Delegations::progress() const {
  const std::span<const double> costs = queue_.bucket_costs();
  std::vector<ForcePass::RangeProgress> progress;
  for (size_t i = 0; i < ranges_.size(); ++i) {
    progress.push_back({static_cast<double>(domain_.ranges()[i].particles->size()),
                        std::reduce(costs.begin() + ranges_[i].first, costs.begin() + ranges_[i].end)});
  }
  return progress;
}

void Delegations::add_edge(size_t i, const Buckets::Bucket& bucket, BorderMessage& edges) const {
  const size_t before = edges.ghosts.size();
  for (const uint32_t slot : buckets_.slots(bucket)) {
    if (is_in(i, slot)) continue;
    const Domain::Place place = domain_.locate(slot);
    const Particles& from = place.particles;
    edges.ghosts.push_back({from.id[place.index], from.type[place.index], from.mass[place.index], place.position()});
  }
  for (const Particle& ghost : bucket.ghosts) edges.ghosts.push_back(ghost);
  // Even with no ghosts, the hedged walk cannot know that its key runs form one bucket.
  edges.claims.push_back({bucket.own.name, bucket.summary->count});
  edges.ghost_runs.push_back({bucket.own.name, edges.ghosts.size() - before});
}

Bytes Delegations::delegate(size_t i, uint64_t seed) {
  Range& range = ranges_.at(i);
  if (range.is_delegated || range.first == range.end) return {};
  range.is_delegated = true;
  range.witness = range.first + static_cast<uint32_t>(seed % (range.end - range.first));
  queue_.set_aside(spared_buckets(i));
  awaited_.push_back(i);

  if (encoded_top_.empty()) {
    std::vector<Summary> summaries;
    for (uint32_t node = 0; node < top_.node(TopTree::kRoot).end_branch_node; ++node) {
      summaries.push_back(top_.summary(top_.index_of_branch_node(node)));
    }
    encoded_top_ = encode_summaries(summaries, domain_.self());
  }
  const std::span<const uint32_t> own = queue_.own_branch_nodes();
  Brief brief{top_.count(), own[range.first], own[range.end - 1] + 1, {}, encoded_top_};
  for (uint32_t bucket = range.first; bucket < range.end; ++bucket) {
    if (is_edge(i, bucket)) add_edge(i, buckets_.all()[bucket], brief.edges);
  }
  return brief.encode();
}

void Delegations::settle(size_t i, ByteView costs) {
  Range& range = ranges_.at(i);
  DW_CHECK(range.is_delegated);
  ByteReader in(costs);
  std::vector<double> hedged_walks_costs(range.end - range.first);
  for (double& cost : hedged_walks_costs) {
    cost = in.get<double>();
    if (!(cost >= 0 && cost < kMaxBucketCost)) throw DataError("a hedged walk has sent a cost that cannot be");
  }
  range.hedged_walks_costs = std::move(hedged_walks_costs);
  queue_.set_aside(spared_buckets(i));
  std::erase(awaited_, i);
}

void Delegations::recall(size_t i) {
  queue_.take_up(spared_buckets(i));
  ranges_[i].is_delegated = false;
  ranges_[i].hedged_walks_costs.clear();
  std::erase(awaited_, i);
}

void Delegations::race_last_hedged_walk() {
  for (; !queue_.has_work() && !awaited_.empty(); awaited_.pop_back()) queue_.take_up(spared_buckets(awaited_.back()));
}

std::vector<uint32_t> Delegations::witnesses(size_t i) const {
  std::vector<uint32_t> places;
  for (const uint32_t slot : buckets_.slots(buckets_.all()[ranges_.at(i).witness])) {
    if (is_in(i, slot)) places.push_back(slot - domain_.first_slot(i));
  }
  return places;
}

std::vector<double> Delegations::bucket_costs() const {
  std::vector<double> costs(queue_.bucket_costs().begin(), queue_.bucket_costs().end());
  for (const Range& range : ranges_) std::ranges::copy(range.hedged_walks_costs, costs.begin() + range.first);
  return costs;
}

}  // namespace driftwell::fmm
