#include "formats/zero_rows.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <span>

namespace driftwell {
namespace {

constexpr uint64_t kLeastRows = 16;     // A few bodies are typed in, and often end with massless or resting ones.
constexpr uint64_t kLeastZeroRows = 2;  // One is a central body, or a test particle.
constexpr uint64_t kMostPrimaries = 2;  // The restricted problem has one or two bodies, and then tracers.
constexpr double kLeastChance = 1e-6;   // Zeros that are scattered over a table may also fall at its end.

}  // namespace

void ZeroRowFinder::Table::add(const std::vector<double>& values, size_t columns) {
  for (size_t first = 0; first < values.size(); first += columns) {
    const bool is_zero = std::ranges::all_of(std::span(&values[first], columns), [](double x) { return x == 0; });
    ++rows;
    zero_rows += is_zero ? 1 : 0;
    last_zero_rows = is_zero ? last_zero_rows + 1 : 0;
  }
}

bool ZeroRowFinder::Table::ends_in_unexpected_zeros() const {
  if (last_zero_rows < kLeastZeroRows || is_all_zeros()) return false;
  const double earlier_share =
      static_cast<double>(zero_rows - last_zero_rows) / static_cast<double>(rows - last_zero_rows);
  return std::pow(earlier_share, static_cast<double>(last_zero_rows)) < kLeastChance;
}

void ZeroRowFinder::add(const Batch& batch) {
  coordinates_[batch.type].add(batch.position, 3);
  velocities_[batch.type].add(batch.velocity, 3);
  masses_[batch.type].add(batch.mass, 1);
}

std::optional<std::string> ZeroRowFinder::find() const {
  const bool all_at_origin = std::ranges::all_of(coordinates_, &Table::is_all_zeros);
  for (int type = 0; type < kTypes; ++type) {
    if (masses_[type].rows < kLeastRows) continue;
    const auto describe = [type](const char* name, const Table& table) {
      return fmt::format("the {} of the last {} of {} particles of type {} are all zeros", name, table.last_zero_rows,
                         table.rows, type);
    };
    // A whole type at the origin is meant only if the snapshot is one heap with mass.
    const bool is_blank = coordinates_[type].is_all_zeros() && (!all_at_origin || masses_[type].is_all_zeros());
    if (is_blank || coordinates_[type].ends_in_unexpected_zeros()) return describe("Coordinates", coordinates_[type]);
    const auto has_only_primaries = [](const Table& table) {
      return table.rows - table.last_zero_rows <= kMostPrimaries;
    };
    for (const auto& [name, table] : {std::pair("Velocities", velocities_[type]), std::pair("Masses", masses_[type])}) {
      const bool is_restricted_problem = has_only_primaries(masses_[type]) && has_only_primaries(table);
      if (!is_restricted_problem && table.ends_in_unexpected_zeros()) return describe(name, table);
    }
  }
  return std::nullopt;
}

}  // namespace driftwell
