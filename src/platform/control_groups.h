// The limits that containers, systemd and batch systems put on a process, in control groups of version 1 or 2.
#pragma once

#include <cstdint>
#include <filesystem>

namespace driftwell {

struct GroupLimits {
  uint64_t memory_bytes = UINT64_MAX;  // The least of the hard limit and the one above which the process is throttled.
  uint64_t cores = UINT64_MAX;         // Rounded up.
};

// The tightest limits of this process's groups and their ancestors. `root` holds `proc` and `sys`.
GroupLimits read_group_limits(const std::filesystem::path& root = "/");

}  // namespace driftwell
