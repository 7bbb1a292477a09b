#include "run/plan_wire.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <unordered_map>

#include "store/wire.h"

namespace driftwell {
namespace {

// Neighbouring keys share their leading bytes, and a cut between buckets ends in zeros, so few bytes are left to send.
class KeyChain {
 public:
  void put(const Key& key, Bytes& out) {
    Digits digits;
    for (size_t i = 0; i < digits.size(); ++i) digits[i] = static_cast<char>(key.words[i / 8] >> shift(i));
    size_t shared = 0;
    while (shared < digits.size() && digits[shared] == last_[shared]) ++shared;
    size_t end = digits.size();
    while (end > shared && digits[end - 1] == 0) --end;
    out.push_back(static_cast<char>(shared));
    out.push_back(static_cast<char>(end - shared));
    out.append(digits.data() + shared, end - shared);
    last_ = digits;
  }

  Key get(ByteReader& in) {
    const size_t shared = in.get<uint8_t>();
    const ByteView fresh = in.take(in.get<uint8_t>());
    if (shared + fresh.size() > last_.size()) throw DataError("a key in a profile is too long");
    std::fill(std::copy(fresh.begin(), fresh.end(), last_.begin() + shared), last_.end(), 0);
    Key key;
    for (size_t i = 0; i < last_.size(); ++i) key.words[i / 8] |= uint64_t{static_cast<uint8_t>(last_[i])} << shift(i);
    return key;
  }

 private:
  using Digits = std::array<char, sizeof(Key)>;
  static size_t shift(size_t digit) { return 56 - 8 * (digit % 8); }

  Digits last_{};
};

// How many leading bits two keys have in common.
size_t shared_bits(const Key& a, const Key& b) {
  size_t word = 0;
  while (word + 1 < a.words.size() && a.words[word] == b.words[word]) ++word;
  return 64 * word + std::countl_zero(a.words[word] ^ b.words[word]);
}

Key leading_bits(Key key, size_t bits) {
  for (uint64_t& word : key.words) {
    if (bits < 64) word &= ~(UINT64_MAX >> bits);
    bits -= std::min<size_t>(bits, 64);
  }
  return key;
}

void add_slice_changes(const Plan& from, const Plan& to, pb::PlanDelta& delta) {
  std::unordered_map<SliceId, const SlicePlan*> unmatched;
  for (const SlicePlan& slice : from.slices) unmatched[slice.id] = &slice;
  for (const SlicePlan& slice : to.slices) {
    const auto match = unmatched.extract(slice.id);
    const SlicePlan* old = match ? match.mapped() : nullptr;
    if (old && *old == slice) continue;
    pb::PlanDelta::Slice& change = *delta.add_slices();
    change.set_id(slice.id);
    if (!old || old->from != slice.from) change.set_from(key_to_wire(slice.from));
    if (!old || old->owner != slice.owner || old->backups != slice.backups) {
      change.add_holders(slice.owner);
      change.mutable_holders()->Add(slice.backups.begin(), slice.backups.end());
    }
  }
  for (const SlicePlan& slice : from.slices) {
    if (unmatched.contains(slice.id)) delta.add_dropped_slices(slice.id);
  }
}

void apply_slice_changes(const pb::PlanDelta& delta, std::vector<SlicePlan>& slices) {
  std::unordered_map<SliceId, size_t> places;
  for (size_t i = 0; i < slices.size(); ++i) places[slices[i].id] = i;
  for (const pb::PlanDelta::Slice& change : delta.slices()) {
    const auto [place, is_new] = places.try_emplace(change.id(), slices.size());
    if (is_new) {
      if (!change.has_from() || change.holders().empty()) throw DataError("new slice {} is incomplete", change.id());
      slices.push_back({.id = change.id()});
    }
    SlicePlan& slice = slices[place->second];
    if (change.has_from()) slice.from = key_from_wire(change.from());
    if (!change.holders().empty()) {
      slice.owner = change.holders(0);
      slice.backups.assign(change.holders().begin() + 1, change.holders().end());
    }
  }
  for (const SliceId id : delta.dropped_slices()) {
    if (places.erase(id) == 0) throw DataError("slice {} is dropped from a plan that lacks it", id);
  }
  std::erase_if(slices, [&](const SlicePlan& slice) { return !places.contains(slice.id); });
  const auto along_curve = [](const SlicePlan& a, const SlicePlan& b) { return a.from < b.from; };
  if (!std::is_sorted(slices.begin(), slices.end(), along_curve)) std::sort(slices.begin(), slices.end(), along_curve);
}

SliceLoad slice_load_from_wire(const pb::ServerLoad::Slice& wire) {
  if (wire.counts_size() != wire.costs_size()) throw DataError("the profile of slice {} is ragged", wire.id());
  SliceLoad slice{.id = wire.id(), .migrants = wire.migrants()};
  ByteReader keys(wire.keys());
  KeyChain chain;
  for (int i = 0; i < wire.counts_size(); ++i) {
    const Piece piece{chain.get(keys), wire.counts(i), wire.costs(i)};
    if (!std::isfinite(piece.cost) || piece.cost < 0) throw DataError("slice {} has a senseless cost", wire.id());
    slice.profile.push_back(piece);
  }
  if (!keys.done()) throw DataError("the profile of slice {} has too many keys", wire.id());
  return slice;
}

}  // namespace

pb::PlanDelta plan_delta(const Plan& from, const Plan& to) {
  pb::PlanDelta delta;
  add_slice_changes(from, to, delta);
  for (const auto& [server, parent] : to.parents) {
    const auto old = from.parents.find(server);
    if (old != from.parents.end() && old->second == parent) continue;
    delta.add_servers(server);
    delta.add_parents(parent);
  }
  for (const auto& link : from.parents) {
    if (!to.parents.contains(link.first)) delta.add_dropped_servers(link.first);
  }
  return delta;
}

Plan apply_delta(const Plan& from, const pb::PlanDelta& delta) {
  if (delta.servers_size() != delta.parents_size()) throw DataError("a plan's servers and parents do not pair up");
  Plan plan = from;
  apply_slice_changes(delta, plan.slices);
  for (int i = 0; i < delta.servers_size(); ++i) plan.parents[delta.servers(i)] = delta.parents(i);
  for (const ServerId server : delta.dropped_servers()) plan.parents.erase(server);
  validate(plan);
  return plan;
}

pb::ServerLoad to_wire(const ServerLoad& load) {
  pb::ServerLoad wire;
  wire.set_id(load.id);
  wire.set_busy_s(load.busy_s);
  wire.set_cpu_s(load.cpu_s);
  for (const SliceLoad& slice : load.slices) {
    pb::ServerLoad::Slice& packed = *wire.add_slices();
    packed.set_id(slice.id);
    packed.set_migrants(slice.migrants);
    KeyChain chain;
    for (const Piece& piece : slice.profile) {
      chain.put(piece.from, *packed.mutable_keys());
      packed.add_counts(piece.count);
      packed.add_costs(static_cast<float>(piece.cost));
    }
  }
  return wire;
}

Bytes preview_to_wire(std::vector<Key> keys) {
  constexpr size_t kSpareBits = 32;  // The keys of other servers fall between these.
  std::sort(keys.begin(), keys.end());
  Bytes wire;
  KeyChain chain;
  for (size_t i = 0; i < keys.size(); ++i) {
    const Key& before = keys[i > 0 ? i - 1 : i];
    const Key& after = keys[i + 1 < keys.size() ? i + 1 : i];
    const size_t shared = std::max(shared_bits(before, keys[i]), shared_bits(keys[i], after));
    chain.put(leading_bits(keys[i], shared + kSpareBits), wire);
  }
  return wire;
}

std::vector<Key> preview_from_wire(ByteView wire) {
  std::vector<Key> keys;
  KeyChain chain;
  for (ByteReader in(wire); !in.done();) keys.push_back(chain.get(in));
  return keys;
}

ServerLoad from_wire(const pb::ServerLoad& wire) {
  for (const double time_s : {wire.busy_s(), wire.cpu_s()}) {
    if (!std::isfinite(time_s) || time_s < 0) throw DataError("a load has a senseless time");
  }
  ServerLoad load{.id = wire.id(), .busy_s = wire.busy_s(), .cpu_s = wire.cpu_s()};
  for (const pb::ServerLoad::Slice& slice : wire.slices()) load.slices.push_back(slice_load_from_wire(slice));
  return load;
}

}  // namespace driftwell
