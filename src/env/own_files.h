// Clearing away files in a folder that may also hold those of the machine's owner.
#pragma once

#include <filesystem>
#include <vector>

namespace driftwell {

// The entries of `folder` whose whole names match this regular expression. Whoever tidies a folder takes only these,
// with a pattern that no other program's names would match. A folder that cannot be read has none.
std::vector<std::filesystem::path> entries_named(const std::filesystem::path& folder, const char* pattern);

}  // namespace driftwell
