#include "platform/control_groups.h"

#include <algorithm>
#include <fstream>

namespace driftwell {
namespace {

namespace fs = std::filesystem;

// A file that is missing or says "max" reads as 0, and version 1 writes -1 for no limit.
void heed_group(const fs::path& folder, GroupLimits& limits) {
  for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    int64_t bytes = 0;
    std::ifstream(folder / file) >> bytes;
    if (bytes > 0) limits.memory_bytes = std::min<uint64_t>(limits.memory_bytes, bytes);
  }
  int64_t quota_us = 0, period_us = 0;
  std::ifstream(folder / "cpu.max") >> quota_us >> period_us;
  std::ifstream(folder / "cpu.cfs_quota_us") >> quota_us;
  std::ifstream(folder / "cpu.cfs_period_us") >> period_us;
  if (quota_us > 0 && period_us > 0) limits.cores = std::min<uint64_t>(limits.cores, (quota_us - 1) / period_us + 1);
}

}  // namespace

GroupLimits read_group_limits(const fs::path& root) {
  GroupLimits limits;
  // Each line is "number:controllers:path", with no controllers in version 2.
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string number, controllers, path;
       std::getline(lines, number, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path);) {
    fs::path folder = root / "sys/fs/cgroup" / controllers;
    heed_group(folder, limits);
    for (const fs::path& name : fs::path(path).relative_path()) heed_group(folder /= name, limits);
  }
  return limits;
}

}  // namespace driftwell
