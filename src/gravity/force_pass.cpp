// Forces by direct summation: every particle goes up the relay tree and down again.
#include "gravity/force_pass.h"

#include <algorithm>

#include "gravity/direct.h"

namespace driftwell {
namespace {

std::vector<Particle> rows(const Particles& particles) {
  std::vector<Particle> all;
  for (size_t i = 0; i < particles.size(); ++i) all.push_back(particles.get(i));
  return all;
}

std::vector<Force> forces_on(const Physics& physics, const Particles& targets, std::vector<Particle> all) {
  std::sort(all.begin(), all.end(), [](const Particle& a, const Particle& b) { return a.id < b.id; });
  Particles sources;
  for (const Particle& particle : all) sources.push_back(particle);
  std::vector<Probe> probes;
  for (const Particle& particle : rows(targets)) probes.push_back(probe_of(physics, particle));
  const ForceUnits units = force_units(physics);
  std::vector<Force> forces;
  for (const Field& field : direct_field(physics, sources, probes)) {
    Force& force = forces.emplace_back();
    for (int axis = 0; axis < 3; ++axis)
      force.acceleration[axis] = float(field.acceleration[axis] / units.acceleration);
    force.potential = float(field.potential / units.potential);
  }
  return forces;
}

class DirectPass : public ForcePass {
 public:
  DirectPass(const Physics& physics, std::shared_ptr<const Territory> territory, std::vector<OwnedRange> owned)
      : physics_(physics), territory_(std::move(territory)), owned_(std::move(owned)) {}

  void receive_down(Bytes bytes) override { everything_ = std::move(bytes); }
  void receive_letter(ServerId, Bytes) override {}

  Output advance() override {
    if (!sent_) {
      sent_ = true;
      ByteWriter writer;
      for (const OwnedRange& range : owned_)
        for (const Particle& particle : rows(*range.particles)) writer.put(particle);
      return {writer.take()};
    }
    if (!everything_ || finished_) return {};
    std::vector<Particle> all;
    for (ByteReader reader(*everything_); !reader.done();) all.push_back(reader.get<Particle>());
    for (const OwnedRange& range : owned_) forces_.push_back(forces_on(physics_, *range.particles, all));
    finished_ = true;
    return {};
  }

  bool finished() const override { return finished_; }
  double progress() const override { return finished_ ? 1 : 0; }
  std::span<const Force> forces(size_t i) const override { return forces_[i]; }
  Bytes audit_sample(double, uint64_t) const override { return {}; }

  std::vector<Piece> profile(size_t i, size_t pieces) const override {
    std::vector<Key> keys;
    for (const Particle& particle : rows(*owned_[i].particles)) keys.push_back(key_of(particle.position, particle.id));
    std::sort(keys.begin(), keys.end());
    std::vector<Piece> result{{territory_->cuts.starts()[owned_[i].range]}};
    const size_t each = keys.size() / pieces + 1;
    for (const Key& key : keys) {
      if (result.back().count == each) result.push_back({key});
      result.back().count += 1;
      result.back().cost += 200;
    }
    return result;
  }

 private:
  Physics physics_;
  std::shared_ptr<const Territory> territory_;
  std::vector<OwnedRange> owned_;
  std::optional<Bytes> everything_;
  std::vector<std::vector<Force>> forces_;
  bool sent_ = false;
  bool finished_ = false;
};

}  // namespace

ForceUnits force_units(const Physics& physics) {
  const double length = physics.grid.position_unit * 0x1p39;
  const double potential = physics.G * physics.grid.mass_scale / length;
  return {potential / length, potential};
}

std::vector<Force> compute_forces(const Physics& physics, const Particles& particles) {
  return forces_on(physics, particles, rows(particles));
}

uint64_t known_answer() { return kPhysicsVersion; }
bool audit(const Physics&, ByteView) { return true; }

struct Gravity::Memory {
  Physics physics;
};
Gravity::Gravity(const Physics& physics) : memory_(new Memory{physics}) {}
Gravity::~Gravity() = default;
void Gravity::set_dear_region(const DearRegion&) {}
std::unique_ptr<ForcePass> Gravity::begin(ServerId, std::shared_ptr<const Territory> territory,
                                          std::vector<OwnedRange> owned) {
  return std::make_unique<DirectPass>(memory_->physics, std::move(territory), std::move(owned));
}

struct ForceRelay::Merged {
  Bytes particles;
  size_t branches;
};
ForceRelay::ForceRelay(const Physics&, std::shared_ptr<const Territory>, std::vector<Bytes> branches)
    : merged_(new Merged{{}, branches.size()}) {
  for (const Bytes& branch : branches) merged_->particles += branch;
}
ForceRelay::~ForceRelay() = default;
Bytes ForceRelay::up() const { return merged_->particles; }
std::vector<Bytes> ForceRelay::down(std::optional<ByteView> from_parent) const {
  return std::vector<Bytes>(merged_->branches, from_parent ? Bytes(*from_parent) : merged_->particles);
}

}  // namespace driftwell
