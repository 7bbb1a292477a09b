#include "query/groups/sampler.h"

#include <numeric>

#include "dynamics/migration.h"
#include "query/answers/parameters.h"

namespace driftwell {

RoundRunner runner_of(const StepReader& reader) {
  return [&reader](size_t particles, const auto& round) { reader.compute(kItemsInAPass * particles, round); };
}

Sample Sample::where(const Mask& mask, bool value) const {
  DW_CHECK(mask.size() == size());
  std::vector<uint32_t> indices;
  Sample some{.is_whole = is_whole};
  for (uint32_t i = 0; i < size(); ++i) {
    if (mask[i] != value) continue;
    indices.push_back(i);
    some.stands_for.push_back(stands_for[i]);
  }
  some.particles = gather(particles, indices);
  return some;
}

Mask Sample::among(const Particles& others) const {
  Mask mask(size());
  auto other = others.id.begin();
  for (size_t i = 0; i < size(); ++i) {
    other = std::find_if(other, others.id.end(), [&](uint64_t id) { return id >= particles.id[i]; });
    mask[i] = other != others.id.end() && *other == particles.id[i];
  }
  return mask;
}

void Sample::add(const Sample& other) {
  const auto own = static_cast<ptrdiff_t>(size());
  particles.append(other.particles);
  stands_for.insert(stands_for.end(), other.stands_for.begin(), other.stands_for.end());
  is_whole &= other.is_whole;
  if (std::ranges::is_sorted(particles.id)) return;
  std::vector<uint32_t> order(size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::inplace_merge(order, order.begin() + own, {}, [&](uint32_t i) { return particles.id[i]; });
  particles = gather(particles, order);
  std::ranges::transform(order, stands_for.begin(), [before = stands_for](uint32_t i) { return before[i]; });
}

Sampler::Sampler(StepReader& reader, pb::Selection selection, uint64_t count)
    : reader_(reader), selection_(std::move(selection)), count_(count) {}

const Cells& Sampler::types() {
  if (!types_) types_.emplace(count_types(reader_, selection_));
  selection_.clear_galaxy();  // It exists, so a part of it that is empty need not raise that question again.
  return *types_;
}

const Sample& Sampler::whole() {
  if (!whole_) whole_ = fetch(selection_, types(), count_);
  return *whole_;
}

bool Sampler::is_small() {
  if (selection_.ByteSizeLong() == 0) return reader_.commit().tally().count() <= count_;
  const std::vector<uint64_t> counts = types().counts();
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0}) <= count_;
}

Sample Sampler::draw(const Region& region, uint64_t count) {
  if (count == count_ && region.ids == IdRange{} && !region.ball) return whole();
  if (is_small()) {
    if (Sample all = within(whole(), region); all.size() <= count) return all;
  }
  const pb::Selection selection = selection_of(region);
  return within(fetch(selection, count_types(reader_, selection), count), region);
}

Sample Sampler::draw_roughly(const Region& region, uint64_t count) {
  Sample known = within(whole(), region);
  if ((known.is_whole || known.size() >= count / 2) && known.size() <= 4 * count) return known;
  return draw(region, count);
}

Particles Sampler::find(std::span<const uint64_t> ids) {
  Particles found;
  if (is_small()) {
    const Particles& all = whole().particles;
    for (const uint64_t id : ids) {
      const auto at = std::ranges::lower_bound(all.id, id);
      if (at != all.id.end() && *at == id) found.push_back(all.get(at - all.id.begin()));
    }
    return found;
  }
  DW_CHECK(selection_.ids().empty());
  for (size_t begin = 0; begin < ids.size(); begin += kMaxIds) {
    const std::span some = ids.subspan(begin, std::min(kMaxIds, ids.size() - begin));
    pb::Selection selection = selection_;
    selection.mutable_ids()->Assign(some.begin(), some.end());
    found.append(reader_.pick_all(selection));
  }
  return found;
}

// A selection has one sphere and one frame, and the request may have taken them.
pb::Selection Sampler::selection_of(const Region& region) const {
  pb::Selection selection = with_ids(selection_, region.ids);
  if (!region.ball) return selection;
  const auto& [centre, velocity] = region.ball->middle;
  if (selection.sphere().empty()) {
    selection.mutable_sphere()->Assign(centre.begin(), centre.end());
    selection.add_sphere(region.ball->radius);
  } else {
    selection = within_cube(std::move(selection), centre, region.ball->radius);
  }
  if (selection.cuts().empty() && std::isfinite(region.ball->speed)) {
    selection.mutable_centre()->Assign(centre.begin(), centre.end());
    selection.mutable_velocity()->Assign(velocity.begin(), velocity.end());
    pb::Selection::Cut& cut = *selection.add_cuts();
    cut.set_quantity(pb::QUANTITY_SPEED);
    cut.set_high(region.ball->speed);
  }
  return selection;
}

Sample Sampler::within(const Sample& sample, const Region& region) const {
  Mask mask(sample.size());
  for (size_t i = 0; i < mask.size(); ++i) {
    mask[i] = region.ids.holds(sample.particles.id[i]) &&
              (!region.ball || region.ball->holds(body_of(physics(), sample.particles, i)));
  }
  return sample.where(mask);
}

Sample Sampler::fetch(const pb::Selection& selection, const Cells& types, uint64_t count) {
  WeightedSample drawn = draw_weighted_sample(reader_, selection, types, count);
  Sample sample{std::move(drawn.particles), {}, drawn.is_whole};
  std::array<double, kTypes> sampled{};
  for (const uint8_t type : sample.particles.type) ++sampled[type];
  for (size_t i = 0; i < sample.size(); ++i) {
    const uint8_t type = sample.particles.type[i];
    sample.stands_for.push_back(drawn.own_masses[i] > 0 ? sample.particles.mass[i] / drawn.own_masses[i]
                                                        : static_cast<double>(types.count(type)) / sampled[type]);
  }
  return sample;
}

}  // namespace driftwell
