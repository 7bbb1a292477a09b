#include "gravity/exchange/lost_masses.h"

#include "world/chunks.h"
#include "world/vectorized.h"

namespace driftwell::fmm {
namespace {

constexpr size_t kMostMasses = 16;

using MassBits [[gnu::may_alias]] = uint64_t;

float lost_by_rounding(double mass) { return static_cast<float>(mass - static_cast<float>(mass)); }

// The different masses, or one more than kMostMasses of them. Each takes one pass, which finds the least that is left.
std::vector<double> kinds_of(std::span<const double> masses) {
  std::vector<double> kinds;
  for (uint64_t from = 0; kinds.size() <= kMostMasses;) {
    const auto [least, most] = vectorized([masses, from] {
      const auto* words = reinterpret_cast<const MassBits*>(masses.data());
      uint64_t above = UINT64_MAX, high = 0;
      for (size_t i = 0; i < masses.size(); ++i) {
        const uint64_t bits = words[i];
        above = std::min(above, bits - from);  // Those below `from` wrap around.
        high = std::max(high, bits);
      }
      return std::pair(from + above, high);
    });
    kinds.push_back(std::bit_cast<double>(least));
    if (least == most) break;
    from = least + 1;
  }
  return kinds;
}

}  // namespace

void LostMasses::list_by_slot(const Domain& domain, Buffer& memory) {
  by_slot_ = memory.hold<float>(domain.size());
  for (size_t range = 0; range < domain.ranges().size(); ++range) {
    const Particles& particles = *domain.ranges()[range].particles;
    for_chunks(particles.size(), [&](Chunk chunk) {
      vectorized([chunk, masses = particles.mass.data(), factor = rules_.mass_factor[0],
                  lost = by_slot_.data() + domain.first_slot(range)] {
        for (size_t i = chunk.begin; i < chunk.end; ++i) lost[i] = lost_by_rounding(masses[i] * factor);
      });
    });
  }
}

void LostMasses::add(std::span<const double> masses) {
  if (!is_complete_) return;
  const auto in_chunks =
      map_chunks(masses.size(), [&](Chunk chunk) { return kinds_of(masses.subspan(chunk.begin, chunk.size())); });
  for (const std::vector<double>& kinds : in_chunks) {
    for (const double mass : kinds) {
      const float rounded = rules_.mass_of(mass, 0);
      const auto known = std::ranges::find(entries_, rounded, &Entry::rounded);
      is_complete_ = known != entries_.end() ? known->given == mass : entries_.size() < kMostMasses;
      if (!is_complete_) return;
      if (known == entries_.end()) entries_.push_back({mass, rounded, lost_by_rounding(mass * rules_.mass_factor[0])});
    }
  }
}

// A black hole that has substeps has no mass in the tree, and so has lost none.
void LostMasses::restore(const Cell& cell) {
  if (!cell.is_leaf) return restore(cell.children[0]), restore(cell.children[1]);
  if (cell.lost_mass != nullptr) return;
  Lanes<float> lost{};
  for (int i = 0; i < cell.count; ++i) {
    const float mass = cell.leaf->mass[i];
    if (mass == 0) continue;
    if (!is_complete_) {
      lost[i] = by_slot_[cell.leaf->slot[i]];
    } else if (const auto entry = std::ranges::find(entries_, mass, &Entry::rounded); entry != entries_.end()) {
      lost[i] = entry->lost;
    }
  }
  if (restored_.empty() || restored_.back() != lost) restored_.push_back(lost);
  const_cast<Cell&>(cell).lost_mass = &restored_.back();  // No walk runs meanwhile.
}

}  // namespace driftwell::fmm
