// The mark that a snapshot carries if its particles are not sound (docs/reference/api.md, "Steps that are not sound").
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace driftwell {

// The worse ones come later. False energies cast no doubt on the particles.
enum class Doubt : uint8_t { none, unconfirmed, in_doubt, wrong };

// The word with which the mark begins.
inline const char* name_of(Doubt doubt) {
  return doubt == Doubt::wrong         ? "wrong"
         : doubt == Doubt::in_doubt    ? "in_doubt"
         : doubt == Doubt::unconfirmed ? "unconfirmed"
                                       : "";
}

// The mark of all that is computed from an input with this doubt. It is empty for none.
inline std::string mark_of_results(Doubt doubt) {
  return doubt == Doubt::none ? "" : name_of(doubt) + std::string(": It was computed from a file that had this mark.");
}

// Gives one of Driftwell's own snapshots this mark in place of any other, or none if it is empty. Throws DataError.
void mark_snapshot(const std::filesystem::path& path, const std::string& mark);
// Whether such a snapshot has any mark. Throws DataError.
bool has_mark(const std::filesystem::path& path);

}  // namespace driftwell
