#include "gravity/exchange/lost_masses.h"

#include "world/chunks.h"
#include "world/vectorized.h"

namespace driftwell::fmm {
namespace {

constexpr size_t kMostMasses = 16;

// The different masses, or one more than kMostMasses of them. Each takes one pass, which finds the least that is left.
std::vector<double> kinds_of(std::span<const double> masses) {
  std::vector<double> kinds;
  for (int64_t from = INT64_MIN; kinds.size() <= kMostMasses;) {
    const auto [least, most] = vectorized([masses, from] {
      int64_t low = INT64_MAX, high = INT64_MIN;
      for (const double mass : masses) {
        const auto bits = std::bit_cast<int64_t>(mass);
        low = std::min(low, bits < from ? INT64_MAX : bits);
        high = std::max(high, bits);
      }
      return std::pair(low, high);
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
