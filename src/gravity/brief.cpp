#include "gravity/brief.h"

#include <algorithm>

namespace driftwell::fmm {
namespace {

bool is_in(const Domain& domain, size_t i, uint32_t slot) {
  return slot >= domain.first_slot(i) && slot < domain.first_slot(i + 1);
}

// Those in which the i-th range has particles.
std::span<const Buckets::Bucket> buckets_of(const Domain& domain, size_t i, const Buckets& buckets) {
  const std::span<const Buckets::Bucket> all = buckets.all();
  const std::vector<Key>& starts = domain.cuts().starts();
  const size_t range = domain.ranges()[i].range;
  const auto is_before = [&](const Buckets::Bucket& bucket) { return bucket.own.name.last() < starts[range]; };
  const auto is_not_after = [&](const Buckets::Bucket& bucket) {
    return range + 1 == starts.size() || bucket.own.name.first < starts[range + 1];
  };
  const auto has_none = [&](const Buckets::Bucket& bucket) {
    return std::ranges::none_of(buckets.slots(bucket), [&](uint32_t slot) { return is_in(domain, i, slot); });
  };
  auto first = std::partition_point(all.begin(), all.end(), is_before);
  auto end = std::partition_point(first, all.end(), is_not_after);
  if (first != end && has_none(*first)) ++first;
  if (first != end && has_none(*(end - 1))) --end;
  return {first, end};
}

void add_edge(const Domain& domain, size_t i, const Buckets& buckets, const Buckets::Bucket& bucket,
              BorderMessage& edges) {
  const size_t before = edges.ghosts.size();
  for (const uint32_t slot : buckets.slots(bucket)) {
    if (is_in(domain, i, slot)) continue;
    const Domain::Place place = domain.locate(slot);
    const Particles& from = place.particles;
    edges.ghosts.push_back({from.id[place.index], from.type[place.index], from.mass[place.index], place.position()});
  }
  for (const Particle& ghost : bucket.ghosts) edges.ghosts.push_back(ghost);
  // Even with no ghosts, the outside walk cannot know that its key runs form one bucket.
  edges.claims.push_back({bucket.own.name, bucket.summary->count});
  edges.ghost_runs.push_back({bucket.own.name, edges.ghosts.size() - before});
}

}  // namespace

Brief Brief::of_range(const Domain& domain, size_t i, const Buckets& buckets, const TopTree& top,
                      std::span<const uint32_t> own_branch_nodes) {
  const std::span<const Buckets::Bucket> own = buckets_of(domain, i, buckets);
  DW_CHECK(!own.empty());
  const std::span<const uint32_t> nodes = own_branch_nodes.subspan(own.data() - buckets.all().data(), own.size());
  std::vector<Summary> summaries;
  for (uint32_t node = 0; node < top.node(TopTree::kRoot).end_branch_node; ++node) {
    summaries.push_back(top.summary(top.index_of_branch_node(node)));
  }
  Brief brief{top.count(), nodes.front(), nodes.back() + 1, {}, encode_summaries(summaries, domain.self())};
  for (const Buckets::Bucket& bucket : own) {
    const Prefix& name = bucket.own.name;
    const bool reaches_across_a_cut = domain.cuts().range_of(name.first) != domain.cuts().range_of(name.last());
    if (reaches_across_a_cut) add_edge(domain, i, buckets, bucket, brief.edges);
  }
  return brief;
}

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
    throw DataError("an outside walk has built other buckets than their owner");
  }
  for (size_t i = 0; i < own.size(); ++i) all[first_branch_node + i].cell = own[i].cell;
  return all;
}

}  // namespace driftwell::fmm
