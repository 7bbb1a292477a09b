#include "env/own_files.h"

#include <regex>

namespace driftwell {

std::vector<std::filesystem::path> entries_named(const std::filesystem::path& folder, const char* pattern) {
  const std::regex expression(pattern);
  std::vector<std::filesystem::path> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    if (std::regex_match(entry->path().filename().string(), expression)) entries.push_back(entry->path());
  }
  return entries;
}

}  // namespace driftwell
