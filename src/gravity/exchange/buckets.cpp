#include "gravity/exchange/buckets.h"

#include "gravity/threads.h"
#include "gravity/tree/admission.h"
#include "world/vectorized.h"

namespace driftwell::fmm {

Buckets::Buckets(const Rules& rules, const Domain& domain, std::span<const RangeForecast> forecasts,
                 Workspace& workspace)
    : rules_(rules),
      domain_(domain),
      workspace_(workspace),
      sorted_(sort_into_key_runs(rules, domain, workspace.sort)) {
  note_masses();
  lay_out(forecasts);
}

void Buckets::note_masses() {
  if (!rules_.shares_direct_sums) return;
  for (const OwnedRange& range : domain_.ranges()) lost_masses_.add(range.particles->mass);
  list_masses_beyond_the_table();
}

void Buckets::list_masses_beyond_the_table() {
  if (rules_.shares_direct_sums && !lost_masses_.is_complete())
    lost_masses_.list_by_slot(domain_, workspace_.lost_masses[workspace_.current]);
}

void Buckets::lay_out(std::span<const RangeForecast> forecasts) {
  claims_ = make_claims(domain_, sorted_.key_runs);
  buckets_.reserve(sorted_.key_runs.size());
  for (const KeyRun& key_run : sorted_.key_runs) buckets_.push_back({key_run});
  const Neighbours neighbours = find_neighbours(domain_, forecasts);
  counts_hold_ = neighbours.counts_hold;
  for (const ServerId neighbour : neighbours.servers) borders_[neighbour];
  if (borders_.empty()) join_shared_buckets();
}

Buckets::Buckets(const Rules& rules, const Domain& domain, BorderMessage edges, Workspace& workspace)
    : rules_(rules),
      domain_(domain),
      workspace_(workspace),
      sorted_(sort_into_key_runs(rules, domain, workspace.sort)),
      counts_hold_(true) {
  note_masses();
  for (const KeyRun& key_run : sorted_.key_runs) buckets_.push_back({key_run});
  join(borders_[domain.self()].emplace(std::move(edges)).claims);
}

// No particle has left, so a bucket with the same name and count has the same particles.
void Buckets::admit(std::span<const Latecomers> latecomers, std::span<const RangeForecast> forecasts) {
  const Admission admission(domain_, latecomers);
  admission.merge_into(sorted_, rules_);
  for (const Latecomers& some : latecomers)
    lost_masses_.add(std::span(domain_.ranges()[some.i].particles->mass).subspan(some.place, some.count));
  list_masses_beyond_the_table();
  const std::vector<Bucket> early = std::exchange(buckets_, {});
  lay_out(forecasts);

  std::vector<const Cell*> kept;
  for (Bucket& bucket : buckets_) {
    const auto old =
        std::ranges::lower_bound(early, bucket.own.name, {}, [](const Bucket& each) { return each.own.name; });
    if (old == early.end() || old->own.name != bucket.own.name || !old->summary ||
        old->summary->count != slots(bucket).size()) {
      continue;
    }
    bucket.box = old->box;
    kept.push_back(&bucket.summary.emplace(*old->summary).cell);
  }
  deal(kept.size(), [&](size_t i) { admission.renumber(*kept[i]); });
  built_ = kept.size();
}

std::vector<ForcePass::CellMessage> Buckets::border_messages() const {
  std::vector<ForcePass::CellMessage> messages;
  for (const auto& entry : borders_) messages.push_back({entry.first});
  deal(messages.size(), [&](size_t i) { messages[i].bytes = border_message(messages[i].to).encode(); });
  return messages;
}

BorderMessage Buckets::border_message(ServerId neighbour) const {
  BorderMessage message{counts_hold_, claims_};
  for (const KeyRun& key_run : key_runs_near(domain_, sorted_.key_runs, neighbour)) {
    message.ghost_runs.push_back({key_run.name, key_run.end - key_run.begin});
    for (const uint32_t slot : slots({key_run})) {
      const Domain::Place place = domain_.locate(slot);
      const Particles& from = place.particles;
      message.ghosts.push_back(
          {from.id[place.index], from.type[place.index], from.mass[place.index], place.position()});
    }
  }
  return message;
}

void Buckets::receive_border(ServerId from, ByteView bytes) {
  const auto border = borders_.find(from);
  if (border == borders_.end() || border->second) throw DataError("a message about a border was not awaited");
  border->second = BorderMessage::decode(bytes);
  counts_hold_ &= border->second->counts_hold;
  const auto has_come = [](const auto& entry) { return entry.second.has_value(); };
  if (counts_hold_ && std::all_of(borders_.begin(), borders_.end(), has_come)) join_shared_buckets();
}

void Buckets::join_shared_buckets() {
  std::vector<Claim> claims = claims_;
  for (const auto& entry : borders_) {
    claims.insert(claims.end(), entry.second->claims.begin(), entry.second->claims.end());
  }
  join(find_shared_buckets(std::move(claims)));
}

void Buckets::join(std::span<const Claim> shared_buckets) {
  std::vector<Bucket> joined;
  joined.reserve(buckets_.size());
  auto next = buckets_.begin();
  for (const Claim& shared : shared_buckets) {
    for (; next != buckets_.end() && next->own.name.first < shared.name.first; ++next) {
      joined.push_back(std::move(*next));
    }
    const auto first = next;
    while (next != buckets_.end() && shared.name.contains(next->own.name) && !next->own.is_bucket) ++next;
    if (next == first) continue;  // It is shared between the neighbours.

    const Bucket& bucket =
        joined.emplace_back(Bucket{{shared.name, first->own.begin, (next - 1)->own.end}, ghosts_in(shared.name)});
    if (slots(bucket).size() + bucket.ghosts.size() != shared.count) {
      throw DataError("the parts of a shared bucket do not add up");
    }
  }
  std::move(next, buckets_.end(), std::back_inserter(joined));
  buckets_ = std::move(joined);
  borders_known_ = true;
}

std::vector<Particle> Buckets::ghosts_in(const Prefix& node) const {
  std::vector<Particle> ghosts;
  for (const auto& entry : borders_) {
    size_t first = 0;
    for (const Claim& run : entry.second->ghost_runs) {
      const size_t count = node.contains(run.name) ? run.count : 0;
      for (size_t i = 0; i < count; ++i) ghosts.push_back(entry.second->ghosts.get(first + i));
      first += run.count;
    }
  }
  return ghosts;
}

bool Buckets::build(size_t particles) {
  std::vector<Bucket*> batch;
  size_t taken = 0;
  auto next = buckets_.begin();
  for (; next != buckets_.end() && taken < particles; ++next) {
    if (next->summary || !(borders_known_ || next->own.is_bucket)) continue;
    batch.push_back(&*next);
    taken += slots(*next).size() + next->ghosts.size();
  }
  deal(batch.size(), [&](size_t i) { build_one(*batch[i]); });
  built_ += batch.size();
  return next != buckets_.end() && !complete();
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
#pragma omp simd
    for (size_t i = 0; i < count; ++i) {
      x[i] = corner[0] | staged[i].low_bits[0];
      y[i] = corner[1] | staged[i].low_bits[1];
      z[i] = corner[2] | staged[i].low_bits[2];
      mass[i] = staged[i].mass;
    }
  });
}

void Buckets::load_originals(const Bucket& bucket, BucketParticles& particles) const {
  const std::span<const uint32_t> own = slots(bucket);
  int64_t *x = particles.position[0].data(), *y = particles.position[1].data(), *z = particles.position[2].data();
  float* mass = particles.mass.data();
  size_t i = 0;
  while (i < own.size()) {
    // Nearly all lie in one range. Their loop is short, so that many of its cache misses overlap.
    const Domain::Place place = domain_.locate(own[i]);
    const Particles& from = place.particles;
    const size_t first = domain_.first_slot(place.range), size = from.size();
    const int64_t *xs = from.position[0].data(), *ys = from.position[1].data(), *zs = from.position[2].data();
    for (; i < own.size() && own[i] - first < size; ++i) {
      const size_t index = own[i] - first;
      x[i] = xs[index];
      y[i] = ys[index];
      z[i] = zs[index];
      mass[i] = rules_.mass_of(from.mass[index], from.type[index]);
    }
  }
  for (const Particle& ghost : bucket.ghosts) {
    for (int axis = 0; axis < 3; ++axis) particles.position[axis][i] = ghost.position[axis];
    mass[i++] = rules_.mass_of(ghost.mass, ghost.type);
  }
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
    return Particle{place.particles.id[place.index], place.particles.type[place.index],
                    place.particles.mass[place.index]};
  };
  particles.id = [&](size_t i) { return particle(i).id; };
  for (size_t i = 0; rules_.mixed && i < count; ++i) particles.softening[i] = rules_.class_of_type[particle(i).type];
  // The size of the whole run is not known yet. If that allows a direct sum, so does the size of every part.
  const bool may_be_summed =
      (rules_.shares_direct_sums && !bucket.ghosts.empty()) || rules_.allows_direct_sum_of(domain_.size());
  particles.lost_mass.resize(rules_.sums_whole_masses && may_be_summed ? count : 0);
  for (size_t i = 0; i < particles.lost_mass.size(); ++i) {
    const Particle whole = particle(i);
    particles.lost_mass[i] = static_cast<float>(whole.mass * rules_.mass_factor[whole.type] - particles.mass[i]);
  }

  const KdTree tree = build_kd_tree(rules_, particles, memory.kd, memory.tree);
  const Cell& root = tree.root;
  const QuantizedBox quantized_box =
      QuantizedBox::around(separation(root.centre, tree.box.low), separation(root.centre, tree.box.high), root.radius);
  bucket.summary = {bucket.own.name, count, quantized_box, root};
  if (bucket.ghosts.empty()) bucket.box = tree.box;
  for (size_t i = 0; !bucket.ghosts.empty() && i < own.size(); ++i) {
    const GridVector position{particles.position[0][i], particles.position[1][i], particles.position[2][i]};
    bucket.box += {position, position};
  }
}

}  // namespace driftwell::fmm
