#include "simulator/scripts/fault_script.h"

#include <gtest/gtest.h>

#include "simulator/faults/fault_injector.h"

namespace cirrus::simulator {
namespace {

constexpr const char* kTrimmedFileName = "trimmed";

Task<> remove_trimmed_file(DiskImage& image) {
  while (!image.find("filler")) co_await sleep_for(1ms);
  image.remove(kTrimmedFileName);
}

TEST(FaultScript, LowLogSpaceOutlastsATrim) {
  SimulatedCluster cluster(1);
  FaultInjector injector(cluster, {}, {});
  ASSERT_TRUE(cluster.wait_until_fully_replicated().is_ok());
  for (Process* node : cluster.get_nodes()) {
    DiskImage& image = node->get_device().image;
    (*image.create(kTrimmedFileName, false))->content.resize(8 * kMebibyte);
    node->spawn(remove_trimmed_file(image));
  }
  const std::vector<FaultScript> scripts = list_fault_scripts();
  Violations violations;
  ASSERT_TRUE(injector.try_run_script(
      *std::ranges::find(scripts, "low_log_space", &FaultScript::name), violations));
  EXPECT_EQ(violations.get_messages(), std::vector<std::string>());
}

}  // namespace
}  // namespace cirrus::simulator
