// Files that hold only what can be made again. A Disk may count their room as free, and then deletes them by itself
// whenever it needs that room, in the order of their names.
#pragma once

#include <string_view>

namespace driftwell {

inline constexpr std::string_view kCacheFilePrefix = "driftwell-cache-";

inline bool is_cache_file(std::string_view name) { return name.starts_with(kCacheFilePrefix); }

}  // namespace driftwell
