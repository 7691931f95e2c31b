#include "core/cpus.h"

#include <gtest/gtest.h>

#include "core/file.h"
#include "core/temporary_directory.h"

namespace peerex {
namespace {

class CpuQuota : public testing::Test {
 protected:
  void write_file(const std::string& relative_path, std::string_view content) const {
    const std::filesystem::path path = root_.get_path() / relative_path;
    create_directories(path.parent_path());
    replace_file(path, content);
  }
  [[nodiscard]] std::optional<double> find_quota(const std::string& membership) const {
    return find_cpu_quota(membership, root_.get_path());
  }

 private:
  TemporaryDirectory root_;
};

TEST_F(CpuQuota, IsTheLowestOfAllAncestorsInVersion2) {
  write_file("pods/cpu.max", "250000 100000\n");
  write_file("pods/a/cpu.max", "max 100000\n");
  write_file("pods/a/job:1/cpu.max", "400000 100000\n");
  write_file("pods/b/cpu.max", "50000 100000\n");
  EXPECT_EQ(find_quota("0::/pods/a/job:1\n"), 2.5);
  EXPECT_EQ(find_quota("0::/pods/b\n"), 0.5);
  EXPECT_EQ(find_quota("0::/\n"), std::nullopt);
}

TEST_F(CpuQuota, IsReadFromTheMountPointOfAVersion1Container) {
  write_file("cpu,cpuacct/cpu.cfs_quota_us", "150000\n");
  write_file("cpu,cpuacct/cpu.cfs_period_us", "50000\n");
  EXPECT_EQ(find_quota("4:cpuset:/docker/7\n3:cpu,cpuacct:/docker/7\n0::/\n"), 3.0);
}

TEST_F(CpuQuota, IsAbsentWithoutALimit) {
  write_file("cpu.max", "max 100000\n");
  write_file("cpu/cpu.cfs_quota_us", "-1\n");
  write_file("cpu/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(find_quota("1:cpu:/\n0::/\n"), std::nullopt);
  EXPECT_EQ(find_quota(""), std::nullopt);
}

}  // namespace
}  // namespace peerex
