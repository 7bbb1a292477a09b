#include "query/holder/picker.h"

#include "query/params.h"

namespace driftwell {
namespace {

class Counter final : public ScanVisitor {
 public:
  bool needs(ColumnGroup) const override { return false; }

  bool take_block(uint8_t number, const IndexedBlock& block, uint32_t whole_types) override {
    for (int type = 0; type < kTypes; ++type) counts[number] += (whole_types >> type & 1) * block.type_counts[type];
    return whole_types != 0;
  }

  void take(uint8_t number, const Particles&, IndexSpan indices) override { counts[number] += indices.size(); }

  std::array<uint64_t, kMaxIndexedBlocks> counts{};
};

class Collector final : public ScanVisitor {
 public:
  explicit Collector(const pb::Pick& pick) : pick_(pick) {}

  bool needs(ColumnGroup group) const override {
    return group != ColumnGroup::velocities || !pick_.without_velocities();
  }

  void take(uint8_t, const Particles& particles, IndexSpan indices) override {
    const size_t start = found.size();
    found.resize(start + indices.size());
    Particles::for_columns(
        [&](auto& to, const auto& from) {
          for (size_t i = 0; i < indices.size(); ++i) to[start + i] = from[indices[i]];
        },
        found, particles);
  }

  Particles found;

 private:
  const pb::Pick& pick_;
};

}  // namespace

pb::PartialResult::Picked pick_particles(const ServedSlice& slice, BlockRange range, const Selector& selector,
                                         const pb::Pick& pick) {
  pb::PartialResult::Picked picked;
  if (pick.max_per_part() < slice.count()) {
    Counter counter;
    selector.scan(slice, range, counter);
    uint64_t in_piece = 0;
    for (size_t number = 0; number < counter.counts.size(); ++number) {
      picked.set_count(picked.count() + counter.counts[number]);
      in_piece += counter.counts[number];
      if (in_piece < query_params::kPieceParticles) continue;
      picked.add_piece_ends(number + 1);
      in_piece = 0;
    }
    if (in_piece > 0) picked.add_piece_ends(kMaxIndexedBlocks);
    if (picked.count() == 0 || picked.count() > pick.max_per_part()) return picked;
    picked.clear_piece_ends();
  }

  Collector collector(pick);
  collector.found.reserve(picked.count());
  selector.scan(slice, range, collector);
  if (pick.without_positions()) blank(collector.found.position);
  if (pick.without_velocities()) blank(collector.found.velocity);
  picked.set_count(collector.found.size());
  picked.set_particles(pack(collector.found));
  return picked;
}

}  // namespace driftwell
