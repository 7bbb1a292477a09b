#include "tests/sim/day/modelled_gravity.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "tests/sim/core.h"

namespace driftwell::sim {
namespace {

// CPU time for each particle. Together they make the bare step of 0.36 s for two million.
constexpr double kDriftS = 10e-9, kTreeS = 40e-9, kForcesS = 110e-9, kKickS = 20e-9;
constexpr double kLongestTurnS = 0.012;
constexpr double kShareWithoutCells = 0.6;  // Of the forces, which can be computed before any peer has answered.
constexpr size_t kParticlesPerRequest = 8;  // That gives a server of 256 particles about 25 peers.
constexpr uint32_t kCellBytes = 180'000;    // In one answer. It includes the usual migrants.
constexpr uint32_t kSummaryBytes = 12'000;  // Of one server.
constexpr uint32_t kPruning = 20;
constexpr double kSummaryByteS = 10e-9;  // To encode or decode, which is an estimate.

enum class Kind : uint8_t { border, request, cells, summaries };

Bytes encode(Kind kind, uint32_t bytes) {
  ByteWriter writer;
  writer.put(bytes);
  writer.put(kind);
  return writer.take();
}

Kind kind_of(ByteView bytes) { return static_cast<Kind>(bytes.back()); }

void spend(double cpu_s) {
  if (Core* core = Core::current()) core->spend(cpu_s);
}

size_t rank_of(const Key& key) {
  const std::vector<Key>& keys = modelled_world().keys;
  return std::lower_bound(keys.begin(), keys.end(), key) - keys.begin();
}

// The particle whose cells this one needs: mostly near on the curve, and now and then far away.
size_t partner_of(size_t rank) {
  const ModelledWorld& world = modelled_world();
  const uint64_t draw = checksum(std::to_string(rank));
  const size_t count = world.keys.size();
  const auto servers = static_cast<double>(world.servers);
  const double domains = std::pow(servers / 2, static_cast<double>(draw >> 11) * 0x1p-53);
  const auto distance = static_cast<size_t>(domains * static_cast<double>(count) / servers);
  return (draw % 2 == 0 ? rank + distance : rank + count - distance) % count;
}

class ModelledPass final : public ForcePass {
 public:
  ModelledPass(ServerId self, std::shared_ptr<const Decomposition> decomposition, std::vector<OwnedRange> owned)
      : self_(self), decomposition_(std::move(decomposition)), owned_(std::move(owned)) {
    const std::vector<ServerId>& owners = decomposition_->owners;
    for (const auto& [range, particles] : owned_) {
      ranges_.push_back({modelled_world().particle_weight * static_cast<double>(particles->size())});
      count_ += ranges_.back().count;
      zeros_.resize(std::max(zeros_.size(), particles->size()));
      if (range > 0) neighbours_.insert(owners[range - 1]);
      if (range + 1 < owners.size()) neighbours_.insert(owners[range + 1]);
    }
    neighbours_.erase(self);
    spend(kDriftS * count_);
  }

  void receive_cell_message(ServerId from, Bytes bytes) override {
    const Kind kind = kind_of(bytes);
    if (kind == Kind::border) ++borders_;
    if (kind == Kind::request) askers_.push_back(from);
    if (kind == Kind::cells) --awaited_;
  }

  bool build_early() override { return false; }
  void admit(std::span<const Latecomers>) override {}  // No particle moves.
  std::vector<uint32_t> doubtful_forces(size_t) const override { return {}; }

  Output advance() override {
    Output output;
    if (stage_ >= Stage::awaiting_top) {
      for (const ServerId to : std::exchange(askers_, {})) {
        output.cell_messages.push_back({to, encode(Kind::cells, kCellBytes)});
      }
    }
    if (stage_ == Stage::sorting) {
      Core::current()->hold(count_);
      spend(kTreeS * count_ / 2);
      for (const ServerId to : neighbours_) output.cell_messages.push_back({to, encode(Kind::border, 0)});
      stage_ = Stage::building;
      output.more = true;
    } else if (stage_ == Stage::building && borders_ >= neighbours_.size()) {
      spend(kTreeS * count_ / 2);
      stage_ = Stage::awaiting_top;
    } else if (stage_ == Stage::planting) {
      for (const ServerId to : peers()) output.cell_messages.push_back({to, encode(Kind::request, 0)});
      awaited_ = peers().size();
      stage_ = Stage::walking;
      output.more = true;
    } else if (stage_ == Stage::walking) {
      output.more = !output.cell_messages.empty() || walk();
    }
    return output;
  }

  Stage stage() const override { return stage_; }
  double cost_so_far() const override { return 1e9 * walked_s_; }
  Bytes summaries() const override { return encode(Kind::summaries, kSummaryBytes); }
  Bytes targets() const override { return "targets"; }
  Bytes audit_sample(double, uint64_t) const override { return {}; }

  std::vector<GridBox> boxes(size_t i) const override {
    std::vector<GridBox> points;
    for (size_t index = 0; index < owned_[i].particles->size(); ++index) {
      const GridVector position = owned_[i].particles->get(index).position;
      points.push_back({position, position});
    }
    return points;
  }

  void receive_top(std::vector<Bytes> summaries, uint64_t) override {
    for (const Bytes& each : summaries) spend(kSummaryByteS * modelled_bytes(each));
    stage_ = Stage::planting;
  }

  std::span<const Force> forces(size_t i) const override {
    spend(kKickS * ranges_[i].count);
    if (i + 1 == ranges_.size()) modelled_world().on_kick(self_);
    return std::span(zeros_).first(owned_[i].particles->size());
  }

  std::vector<Piece> profile(size_t i, size_t pieces) const override {
    const ModelledWorld& world = modelled_world();
    const Key& start = decomposition_->cuts.starts()[owned_[i].range];
    const size_t first = rank_of(start);
    const size_t count = owned_[i].particles->size();
    pieces = std::clamp<size_t>(count, 1, pieces);
    std::vector<Piece> result;
    for (size_t piece = 0; piece < pieces; ++piece) {
      const size_t before = count * piece / pieces;
      const size_t size = count * (piece + 1) / pieces - before;
      result.push_back({piece == 0 ? start : world.keys[first + before], size,
                        1e9 * kForcesS * world.force_cost * world.particle_weight * static_cast<double>(size)});
    }
    return result;
  }

  Bytes brief(size_t) const override { throw Error("outside walks are not modelled"); }
  Bytes answer_outside_walk(uint64_t, ByteView) override { throw Error("outside walks are not modelled"); }

 private:
  struct Range {
    double count = 0;
    double walked_s = 0;
  };

  std::set<ServerId> peers() const {
    const Cuts& cuts = decomposition_->cuts;
    std::set<ServerId> found;
    for (const auto& [range, particles] : owned_) {
      const size_t first = rank_of(cuts.starts()[range]);
      for (size_t rank = first; rank < first + particles->size(); ++rank) {
        if (rank % kParticlesPerRequest != 0) continue;
        found.insert(decomposition_->owners[cuts.range_of(modelled_world().keys[partner_of(rank)])]);
      }
    }
    found.erase(self_);
    return found;
  }

  // Returns whether there is more to do without another message.
  bool walk() {
    const double particle_s = kForcesS * modelled_world().force_cost * (awaited_ == 0 ? 1 : kShareWithoutCells);
    const auto next =
        std::ranges::find_if(ranges_, [&](const Range& range) { return range.walked_s < particle_s * range.count; });
    if (next == ranges_.end()) {
      if (awaited_ == 0) stage_ = Stage::finished;
      return false;
    }
    const double until_s = std::min(next->walked_s + kLongestTurnS, particle_s * next->count);
    const double turn_s = until_s - std::exchange(next->walked_s, until_s);
    walked_s_ += turn_s;
    spend(turn_s);
    return true;
  }

  ServerId self_;
  std::shared_ptr<const Decomposition> decomposition_;
  std::vector<OwnedRange> owned_;
  std::vector<Range> ranges_;
  double count_ = 0;
  std::vector<Force> zeros_;
  std::set<ServerId> neighbours_;  // On the curve.
  size_t borders_ = 0;
  std::vector<ServerId> askers_;
  size_t awaited_ = 0;
  double walked_s_ = 0;
  Stage stage_ = Stage::sorting;
};

}  // namespace

ModelledWorld& modelled_world() {
  static ModelledWorld world;
  return world;
}

double ModelledWorld::count_between(const Key& from, const Key* to) const {
  return particle_weight * static_cast<double>((to ? rank_of(*to) : keys.size()) - rank_of(from));
}

double modelled_bytes(ByteView bytes) { return bytes.empty() ? 0 : ByteReader(bytes).get<uint32_t>(); }

}  // namespace driftwell::sim

// ---- All that gravity/force_pass.cpp and gravity/exchange/group_summaries.cpp define ----

namespace driftwell {

ForceUnits force_units(const Physics&) { return {1, 1}; }

std::vector<Force> compute_forces(const Physics&, const Particles& particles) {
  return std::vector<Force>(particles.size());
}

std::vector<Force> compute_potentials(const Physics&, const Particles&, std::span<const uint32_t> chosen) {
  return std::vector<Force>(chosen.size());
}

void finish_alone(ForcePass&, uint64_t) { DW_CHECK(false); }

const std::map<uint32_t, uint64_t>& known_answers() {
  static const std::map<uint32_t, uint64_t> answers{{kPhysicsVersion, 1}};
  return answers;
}

struct Gravity::Memory {};

Gravity::Gravity(const Physics&, const std::atomic<bool>*) {}

Gravity::~Gravity() = default;

std::unique_ptr<ForcePass> Gravity::begin(ServerId self, std::shared_ptr<const Decomposition> decomposition,
                                          std::vector<OwnedRange> owned, std::vector<RangeForecast>) {
  return std::make_unique<sim::ModelledPass>(self, std::move(decomposition), std::move(owned));
}

class GroupSummaries::Tree {
 public:
  uint32_t bytes = 0;
};

GroupSummaries::GroupSummaries(const Physics&, const Decomposition&, std::span<const ServerId> members,
                               std::span<const Bytes>)
    : tree_(new Tree{static_cast<uint32_t>(sim::kSummaryBytes * members.size())}) {}

GroupSummaries::~GroupSummaries() = default;

Bytes GroupSummaries::pruned_for(ByteView targets) const {
  const uint32_t bytes = targets.empty() ? tree_->bytes : tree_->bytes / sim::kPruning;
  sim::spend(sim::kSummaryByteS * bytes);
  return sim::encode(sim::Kind::summaries, bytes);
}

}  // namespace driftwell
