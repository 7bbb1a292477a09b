// Slices that take real steps under made-up forces, for the store's tests and benchmarks.
#pragma once

#include <algorithm>
#include <map>
#include <random>
#include <vector>

#include "dynamics/leapfrog.h"
#include "dynamics/model.h"
#include "dynamics/substeps.h"
#include "store/base_record.h"
#include "store/store.h"

namespace driftwell {

class SampleRun {
 public:
  static constexpr RunId kRun = 7;

  // A merger, cut into slices of about equal size.
  SampleRun(size_t slices, size_t particles, uint64_t seed, const std::function<void(Physics&)>& adjust = {})
      : random_(seed) {
    const auto model = Model::parse(fmt::format("merger:n={},seed={}", particles, seed));
    physics_ = model->physics();
    if (adjust) adjust(physics_);
    Particles all;
    for (size_t block = 0; block < model->blocks(); ++block) model->generate(physics_, block, all);
    for (size_t i = 0; physics_.has_hole_substeps() && i < all.size(); i += all.size() / 5)
      all.type[i] = kBlackHoleType;
    std::vector<Key> keys;
    for (size_t i = 0; i < all.size(); ++i) keys.push_back(key_of(all.get(i).position, all.id[i]));
    std::sort(keys.begin(), keys.end());
    for (size_t i = 0; i < slices; ++i) starts_.push_back(i == 0 ? Key{} : keys[i * keys.size() / slices]);
    slices_.resize(slices);
    last_kicks_.resize(slices);
    for (const auto stray : Cuts(starts_).strays(all, slices)) slices_[stray.range].push_back(all.get(stray.index));
    for (SliceId slice = 0; slice < slices; ++slice) infos_.push_back(info(slice));
  }

  const Physics& physics() const { return physics_; }
  const Version& version() const { return version_; }
  const Particles& particles(SliceId slice) const { return slices_.at(slice); }
  const Bytes& last_kicks(SliceId slice) const { return last_kicks_.at(slice); }

  // The present state, whole.
  std::vector<SliceRecord> bases() const {
    std::vector<SliceRecord> records;
    for (SliceId slice = 0; slice < slices_.size(); ++slice) {
      records.push_back({infos_[slice], std::nullopt, share(base_payload(pack(slices_[slice]), last_kicks_[slice]))});
    }
    return records;
  }

  // Takes a step in that epoch, and returns its changes.
  std::vector<SliceRecord> step(Epoch epoch = {1}) {
    const Version parent = std::exchange(version_, {kRun, version_.step + 1, epoch});
    std::vector<std::vector<SharedBytes>> changes(slices_.size());
    for (uint32_t substep = 0; substep < physics_.substeps; ++substep) take_substep(changes);
    std::vector<SliceRecord> records;
    for (SliceId slice = 0; slice < slices_.size(); ++slice) {
      infos_[slice] = info(slice);
      records.push_back({infos_[slice], parent, join_changes(changes[slice])});
    }
    return records;
  }

 private:
  void take_substep(std::vector<std::vector<SharedBytes>>& changes) {
    std::vector<SliceStepper> steppers;
    for (size_t i = 0; i < slices_.size(); ++i) steppers.emplace_back(physics_, std::move(slices_[i]), last_kicks_[i]);
    if (physics_.has_hole_substeps()) {
      Particles holes;
      for (const SliceStepper& stepper : steppers) holes.append(black_holes_among(stepper.particles()));
      BlackHoleStep black_holes(physics_, holes);
      const auto recoil = [&] {  // Any pulls will do, as any forces do.
        while (!black_holes.next_drift().is_complete())
          black_holes.recoil(std::array{black_holes.next_drift().near_pulls_of(std::array{&steppers[0].particles()})});
      };
      recoil();
      black_holes.kick({});
      recoil();
      for (SliceStepper& stepper : steppers) stepper.set_paths(black_holes.paths());
    }
    std::vector<std::map<size_t, Particles>> departures;
    for (size_t i = 0; i < steppers.size(); ++i) departures.push_back(steppers[i].depart(Cuts(starts_), i));
    for (auto& by_range : departures) {
      for (auto& [range, migrants] : by_range) steppers[range].arrive(std::move(migrants));
    }
    for (SliceId slice = 0; slice < slices_.size(); ++slice) {
      changes[slice].push_back(steppers[slice].finish(forces(steppers[slice].particles().size())).change);
      slices_[slice] = steppers[slice].particles();
      last_kicks_[slice] = steppers[slice].last_kicks();
    }
  }

  SliceInfo info(SliceId slice) const {
    return {slice, version_, starts_[slice], tally(slices_[slice]), bounds(slices_[slice])};
  }

  std::vector<Force> forces(size_t count) {
    constexpr double kTypicalAcceleration = 3000;  // (km/s)^2 a kpc: 200 km/s at 13 kpc.
    const auto typical = static_cast<float>(kTypicalAcceleration / force_units(physics_).acceleration);
    std::uniform_real_distribution<float> draw(-typical, typical);
    std::vector<Force> forces(count);
    for (Force& force : forces) force = {{draw(random_), draw(random_), draw(random_)}, 0};
    return forces;
  }

  std::mt19937_64 random_;
  Physics physics_;
  Version version_{kRun, Step{0}, Epoch{0}};
  std::vector<Key> starts_;
  std::vector<Particles> slices_;
  std::vector<Bytes> last_kicks_;
  std::vector<SliceInfo> infos_;
};

}  // namespace driftwell
