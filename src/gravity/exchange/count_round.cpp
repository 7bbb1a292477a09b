#include "gravity/exchange/count_round.h"

#include "gravity/exchange/bit_stream.h"

namespace driftwell::fmm {
namespace {

void add_claims(const Domain& domain, std::span<const KeyRun> key_runs, std::vector<Claim>& claims) {
  const Prefix node = common_prefix(key_runs);
  if (key_runs.size() == 1 || domain.contains(node)) {
    return claims.push_back({node, key_runs.back().end - key_runs.front().begin, domain.self()});
  }
  const size_t lower = count_in_lower(key_runs, node);
  add_claims(domain, key_runs.first(lower), claims);
  add_claims(domain, key_runs.subspan(lower), claims);
}

bool fit_in_bucket(std::span<const Claim> claims) {
  uint64_t room = kBucketSize;
  for (const Claim& claim : claims) {
    if (claim.count > room) return false;
    room -= claim.count;
  }
  return true;
}

void add_shared_buckets(std::span<const Claim> claims, std::vector<SharedBucket>& buckets) {
  if (claims.size() < 2) return;
  const Prefix node = common_prefix(claims);
  if (fit_in_bucket(claims)) {
    std::vector<ServerId> owners;
    for (const Claim& claim : claims) owners.push_back(claim.owner);
    std::sort(owners.begin(), owners.end());
    owners.erase(std::unique(owners.begin(), owners.end()), owners.end());
    return buckets.push_back({node, std::move(owners)});
  }
  const size_t lower = count_in_lower(claims, node);
  add_shared_buckets(claims.first(lower), buckets);
  add_shared_buckets(claims.subspan(lower), buckets);
}

}  // namespace

std::vector<Claim> make_claims(const Domain& domain, std::span<const KeyRun> key_runs) {
  std::vector<Claim> claims;
  if (!key_runs.empty()) add_claims(domain, key_runs, claims);
  return claims;
}

std::vector<SharedBucket> find_shared_buckets(std::vector<Claim> claims) {
  std::sort(claims.begin(), claims.end(), [](const Claim& a, const Claim& b) { return a.name.first < b.name.first; });
  check_disjoint(claims);
  std::vector<SharedBucket> buckets;
  add_shared_buckets(claims, buckets);
  return buckets;
}

Bytes encode_claims(std::span<const Claim> claims) {
  BitWriter writer = start_message(Message::claims);
  writer.put_number(claims.size());
  for (const Claim& claim : claims) {
    writer.put_name(claim.name);
    writer.put_number(claim.count);
    writer.put_server(claim.owner);
  }
  return writer.take();
}

std::vector<Claim> decode_claims(ByteView bytes) {
  BitReader reader = open_message(bytes, Message::claims);
  std::vector<Claim> claims(reader.get_count());
  for (Claim& claim : claims) claim = {reader.get_name(), reader.get_number(), reader.get_server()};
  return claims;
}

Bytes encode_shared_buckets(std::span<const SharedBucket> buckets) {
  BitWriter writer = start_message(Message::shared_buckets);
  writer.put_number(buckets.size());
  for (const SharedBucket& bucket : buckets) {
    writer.put_name(bucket.name);
    writer.put_number(bucket.owners.size());
    for (const ServerId owner : bucket.owners) writer.put_server(owner);
  }
  return writer.take();
}

std::vector<SharedBucket> decode_shared_buckets(ByteView bytes) {
  BitReader reader = open_message(bytes, Message::shared_buckets);
  std::vector<SharedBucket> buckets(reader.get_count());
  for (SharedBucket& bucket : buckets) {
    bucket.name = reader.get_name();
    for (size_t owners = reader.get_count(); owners > 0; --owners) bucket.owners.push_back(reader.get_server());
  }
  check_disjoint(buckets);
  return buckets;
}

}  // namespace driftwell::fmm
