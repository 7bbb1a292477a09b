#include "gravity/exchange/borders.h"

#include <set>

#include "gravity/exchange/bit_stream.h"

namespace driftwell::fmm {
namespace {

struct Stretch {
  ServerId owner;
  uint64_t least_count = 0;
  uint64_t own_count = 0;

  bool is_thick() const { return least_count > kBucketSize; }
};

std::vector<Stretch> stretches_of(const Domain& domain, std::span<const RangeForecast> forecasts) {
  const std::vector<ServerId>& owners = domain.owners();
  DW_CHECK(forecasts.size() == owners.size());
  std::vector<uint64_t> own_counts(owners.size());
  for (const OwnedRange& owned : domain.ranges()) own_counts[owned.range] = owned.particles->size();

  std::vector<Stretch> stretches;
  for (size_t range = 0; range < owners.size(); ++range) {
    if (forecasts[range].is_empty) continue;
    if (stretches.empty() || stretches.back().owner != owners[range]) stretches.push_back({owners[range]});
    stretches.back().least_count += forecasts[range].least_count;
    stretches.back().own_count += own_counts[range];
  }
  return stretches;
}

// Adds the owner of each stretch that follows one of `self` with no thick stretch in between.
template <class Iterator>
void add_followers(Iterator begin, Iterator end, ServerId self, std::set<ServerId>& servers) {
  bool within_reach = false;
  for (Iterator stretch = begin; stretch != end; ++stretch) {
    if (stretch->owner == self) {
      within_reach = true;
    } else if (within_reach) {
      servers.insert(stretch->owner);
      within_reach = !stretch->is_thick();
    }
  }
}

uint64_t count_of(std::span<const KeyRun> key_runs) { return key_runs.back().end - key_runs.front().begin; }

void add_claims(const Domain& domain, std::span<const KeyRun> key_runs, std::vector<Claim>& claims) {
  const Prefix node = common_prefix(key_runs);
  if (key_runs.size() == 1 || domain.contains(node)) return claims.push_back({node, count_of(key_runs)});
  const size_t lower = count_in_lower(key_runs, node);
  add_claims(domain, key_runs.first(lower), claims);
  add_claims(domain, key_runs.subspan(lower), claims);
}

// Nothing if they hold more than a bucket.
std::optional<uint64_t> count_as_bucket(std::span<const Claim> claims) {
  uint64_t count = 0;
  for (const Claim& claim : claims) {
    if (claim.count > kBucketSize - count) return std::nullopt;
    count += claim.count;
  }
  return count;
}

void add_shared_buckets(std::span<const Claim> claims, std::vector<Claim>& buckets) {
  if (claims.size() < 2) return;
  const Prefix node = common_prefix(claims);
  if (const std::optional<uint64_t> count = count_as_bucket(claims)) return buckets.push_back({node, *count});
  const size_t lower = count_in_lower(claims, node);
  add_shared_buckets(claims.first(lower), buckets);
  add_shared_buckets(claims.subspan(lower), buckets);
}

// `node` is the largest one that holds these key runs and no others of this server. A bucket can be no larger than the
// first such node that is not too full.
void add_key_runs_near(const Domain& domain, const Prefix& node, std::span<const KeyRun> key_runs, ServerId neighbour,
                       std::vector<KeyRun>& near) {
  if (!domain.overlaps(node, neighbour)) return;
  if (count_of(key_runs) <= kBucketSize) return void(near.insert(near.end(), key_runs.begin(), key_runs.end()));
  if (key_runs.size() == 1) return;  // Only repeated keys can make a key run so full.
  const Prefix parent = common_prefix(key_runs);
  const size_t lower = count_in_lower(key_runs, parent);
  add_key_runs_near(domain, parent.child(false), key_runs.first(lower), neighbour, near);
  add_key_runs_near(domain, parent.child(true), key_runs.subspan(lower), neighbour, near);
}

void put_claims(BitWriter& writer, std::span<const Claim> claims) {
  writer.put_number(claims.size());
  for (const Claim& claim : claims) {
    writer.put_name(claim.name);
    writer.put_number(claim.count);
  }
}

std::vector<Claim> get_claims(BitReader& reader) {
  std::vector<Claim> claims(reader.get_count());
  for (Claim& claim : claims) claim = {reader.get_name(), reader.get_number()};
  return claims;
}

}  // namespace

Neighbours find_neighbours(const Domain& domain, std::span<const RangeForecast> forecasts) {
  const std::vector<Stretch> stretches = stretches_of(domain, forecasts);
  std::set<ServerId> servers;
  add_followers(stretches.begin(), stretches.end(), domain.self(), servers);
  add_followers(stretches.rbegin(), stretches.rend(), domain.self(), servers);
  const auto is_too_thin = [&](const Stretch& stretch) {
    return stretch.owner == domain.self() && stretch.is_thick() && stretch.own_count <= kBucketSize;
  };
  const auto is_too_full = [&](const OwnedRange& own) {
    return forecasts[own.range].is_empty && !own.particles->empty();
  };
  return {{servers.begin(), servers.end()},
          std::none_of(stretches.begin(), stretches.end(), is_too_thin) &&
              std::none_of(domain.ranges().begin(), domain.ranges().end(), is_too_full)};
}

std::vector<Claim> make_claims(const Domain& domain, std::span<const KeyRun> key_runs) {
  std::vector<Claim> claims;
  if (!key_runs.empty()) add_claims(domain, key_runs, claims);
  return claims;
}

std::vector<Claim> find_shared_buckets(std::vector<Claim> claims) {
  std::sort(claims.begin(), claims.end(), [](const Claim& a, const Claim& b) { return a.name.first < b.name.first; });
  check_disjoint(claims);
  std::vector<Claim> buckets;
  add_shared_buckets(claims, buckets);
  return buckets;
}

std::vector<KeyRun> key_runs_near(const Domain& domain, std::span<const KeyRun> key_runs, ServerId neighbour) {
  std::vector<KeyRun> near;
  if (!key_runs.empty()) add_key_runs_near(domain, Prefix{}, key_runs, neighbour, near);
  return near;
}

Bytes BorderMessage::encode() const {
  BitWriter writer = start_message(Message::border);
  writer.put_flag(counts_hold);
  put_claims(writer, claims);
  put_claims(writer, ghost_runs);
  return writer.take() + pack(ghosts);
}

BorderMessage BorderMessage::decode(ByteView bytes) {
  BitReader reader = open_message(bytes, Message::border);
  BorderMessage message{reader.get_flag(), get_claims(reader), get_claims(reader), unpack(reader.rest())};
  uint64_t left = message.ghosts.size();
  for (const Claim& run : message.ghost_runs) {
    if (run.count > left) throw DataError("a neighbour sent fewer particles than it names");
    left -= run.count;
  }
  return message;
}

}  // namespace driftwell::fmm
