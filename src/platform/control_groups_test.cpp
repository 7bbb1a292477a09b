#include "platform/control_groups.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "platform/test_bed.h"

namespace driftwell {
namespace {

GroupLimits limits_with(const std::string& groups, std::map<std::string, std::string> files) {
  const TestBed bed;
  files["../../../proc/self/cgroup"] = groups;
  for (const auto& [name, text] : files) {
    const std::filesystem::path path = (bed.folder / "sys/fs/cgroup" / name).lexically_normal();
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  }
  return read_group_limits(bed.folder);
}

TEST(ControlGroups, TheTightestAncestorCountsInVersion2) {
  const GroupLimits limits = limits_with("0::/job/step", {{"job/cpu.max", "350000 100000"},
                                                          {"job/memory.max", "9000"},
                                                          {"job/step/cpu.max", "max 100000"},
                                                          {"job/step/memory.max", "max"},
                                                          {"job/step/memory.high", "7000"}});
  EXPECT_EQ(limits.cores, 4U);
  EXPECT_EQ(limits.memory_bytes, 7000U);
}

TEST(ControlGroups, AContainerSeesItsOwnGroupAsTheRootInVersion1) {
  const std::string groups = "4:cpu,cpuacct:/docker/1\n3:memory:/docker/1";
  std::map<std::string, std::string> files{{"cpu,cpuacct/cpu.cfs_quota_us", "20000"},
                                           {"cpu,cpuacct/cpu.cfs_period_us", "100000"},
                                           {"memory/memory.limit_in_bytes", "5000"}};
  EXPECT_EQ(limits_with(groups, files).cores, 1U);
  EXPECT_EQ(limits_with(groups, files).memory_bytes, 5000U);
  files["cpu,cpuacct/cpu.cfs_quota_us"] = "-1";
  EXPECT_EQ(limits_with(groups, files).cores, UINT64_MAX);
}

}  // namespace
}  // namespace driftwell
