#include "gravity/exchange/lost_masses.h"

#include "world/chunks.h"
#include "world/vectorized.h"

namespace driftwell::fmm {
namespace {

constexpr size_t kMostMasses = 16;

using MassBits [[gnu::may_alias]] = uint64_t;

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
      if (known == entries_.end())
        entries_.push_back({mass, rounded, static_cast<float>(mass * rules_.mass_factor[0] - rounded)});
    }
  }
}

// A mass that is not in the table is the zero of an unused lane, or of a black hole that has substeps.
void LostMasses::restore(const Cell& cell) {
  if (!cell.is_leaf) return restore(cell.children[0]), restore(cell.children[1]);
  if (cell.lost_mass != nullptr) return;
  Lanes<float> lost{};
  for (const Entry& entry : entries_) {
    for (int i = 0; i < cell.count; ++i) lost[i] = cell.leaf->mass[i] == entry.rounded ? entry.lost : lost[i];
  }
  if (restored_.empty() || restored_.back() != lost) restored_.push_back(lost);
  const_cast<Cell&>(cell).lost_mass = &restored_.back();  // No walk runs meanwhile.
}

}  // namespace driftwell::fmm
