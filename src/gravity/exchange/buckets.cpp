#include "gravity/exchange/buckets.h"

#include "gravity/threads.h"
#include "world/vectorized.h"

namespace driftwell::fmm {

Buckets::Buckets(const Rules& rules, const Domain& domain, Workspace& workspace)
    : rules_(rules),
      domain_(domain),
      workspace_(workspace),
      sorted_(sort_into_key_runs(rules, domain, workspace.sort)) {
  buckets_.reserve(sorted_.key_runs.size());
  for (const KeyRun& key_run : sorted_.key_runs) buckets_.push_back({key_run});
}

std::vector<ForcePass::CellMessage> Buckets::share(std::span<const SharedBucket> shared) {
  std::vector<ForcePass::CellMessage> cell_messages;
  std::vector<Bucket> joined;
  joined.reserve(buckets_.size());
  auto next = buckets_.begin();
  for (const SharedBucket& whole : shared) {
    for (; next != buckets_.end() && next->own.name.first < whole.name.first; ++next)
      joined.push_back(std::move(*next));
    const auto first = next;
    while (next != buckets_.end() && whole.name.contains(next->own.name) && !next->own.is_bucket) ++next;
    if (next == first) throw DataError("the count round names a shared bucket that this server has no part of");

    Bucket& bucket = joined.emplace_back(Bucket{{whole.name, first->own.begin, (next - 1)->own.end}, {}, whole.owners});
    std::erase(bucket.awaited, domain_.self());
    const Bytes part = bucket.awaited.empty() ? Bytes() : encode_part(bucket);
    for (const ServerId owner : bucket.awaited) cell_messages.push_back({owner, part});
  }
  std::move(next, buckets_.end(), std::back_inserter(joined));
  buckets_ = std::move(joined);
  shared_ = true;
  return cell_messages;
}

Bytes Buckets::encode_part(const Bucket& bucket) const {
  Particles part;
  part.reserve(slots(bucket).size());
  for (const uint32_t slot : slots(bucket)) {
    const Domain::Place place = domain_.locate(slot);
    const Particles& from = place.particles;
    part.push_back({from.id[place.index], from.type[place.index], from.mass[place.index], place.position()});
  }
  BitWriter writer = start_message(Message::bucket_part);
  writer.put_name(bucket.own.name);
  return writer.take() + pack(part);
}

void Buckets::receive_part(ServerId from, ByteView bytes) {
  BitReader reader = open_message(bytes, Message::bucket_part);
  const Prefix name = reader.get_name();
  const Particles part = unpack(reader.rest());
  const auto bucket =
      std::partition_point(buckets_.begin(), buckets_.end(), [&](const Bucket& b) { return b.own.name < name; });
  if (bucket == buckets_.end() || bucket->own.name != name || part.size() + bucket->ghosts.size() > kBucketSize ||
      std::erase(bucket->awaited, from) == 0) {
    throw DataError("a part of a bucket came that was not awaited");
  }
  for (size_t i = 0; i < part.size(); ++i) bucket->ghosts.push_back(part.get(i));
}

bool Buckets::build(size_t particles) {
  std::vector<Bucket*> batch;
  size_t taken = 0;
  auto next = buckets_.begin();
  for (; next != buckets_.end() && taken < particles; ++next) {
    if (next->summary || !(shared_ || next->own.is_bucket) || !next->awaited.empty()) continue;
    batch.push_back(&*next);
    taken += slots(*next).size() + next->ghosts.size();
  }
  deal(batch.size(), [&](size_t i) { build_one(*batch[i]); });
  built_ += batch.size();
  return next != buckets_.end();
}

void Buckets::load_staged(const Bucket& bucket, BucketParticles& particles) const {
  const std::span<const uint32_t> own = slots(bucket);
  const Staged* staged = &sorted_.staged[bucket.own.begin];
  // The bucket is no wider than 2^32 and aligned, so all its particles share their high bits.
  GridVector corner = domain_.locate(own[0]).position();
  for (int64_t& coordinate : corner) coordinate &= ~int64_t{UINT32_MAX};
  int64_t *x = particles.position[0].data(), *y = particles.position[1].data(), *z = particles.position[2].data();
  float* mass = particles.mass.data();
  vectorized([=, count = own.size()] {
    for (size_t i = 0; i < count; ++i) {
      x[i] = corner[0] | staged[i].low_bits[0];
      y[i] = corner[1] | staged[i].low_bits[1];
      z[i] = corner[2] | staged[i].low_bits[2];
      mass[i] = staged[i].mass;
    }
  });
}

void Buckets::load_originals(const Bucket& bucket, BucketParticles& particles) const {
  size_t i = 0;
  const auto load = [&](const GridVector& position, double mass) {
    for (int axis = 0; axis < 3; ++axis) particles.position[axis][i] = position[axis];
    particles.mass[i++] = rules_.mass_of(mass);
  };
  for (const uint32_t slot : slots(bucket)) {
    const Domain::Place place = domain_.locate(slot);
    load(place.position(), place.particles.mass[place.index]);
  }
  for (const Particle& ghost : bucket.ghosts) load(ghost.position, ghost.mass);
}

void Buckets::build_one(Bucket& bucket) const {
  Workspace::PerThread& memory = workspace_.threads.local();
  BucketParticles& particles = memory.bucket;
  const std::span<const uint32_t> own = slots(bucket);
  const size_t count = own.size() + bucket.ghosts.size();
  particles.resize(count);
  bucket.own.is_staged ? load_staged(bucket, particles) : load_originals(bucket, particles);
  std::fill(std::copy(own.begin(), own.end(), particles.slot.begin()), particles.slot.end(), kNoSlot);
  const auto particle = [&](size_t i) {
    if (i >= own.size()) return Particle(bucket.ghosts[i - own.size()]);
    const Domain::Place place = domain_.locate(own[i]);
    return Particle{place.particles.id[place.index], place.particles.type[place.index]};
  };
  particles.id = [&](size_t i) { return particle(i).id; };
  for (size_t i = 0; rules_.mixed && i < count; ++i) particles.softening[i] = rules_.class_of_type[particle(i).type];

  const KdTree tree = build_kd_tree(rules_, particles, memory.kd, memory.tree);
  const Cell& root = tree.root;
  const QuantizedBox quantized_box =
      QuantizedBox::around(separation(root.centre, tree.box.low), separation(root.centre, tree.box.high), root.radius);
  bucket.summary = {bucket.own.name, count, quantized_box, root};
}

}  // namespace driftwell::fmm
