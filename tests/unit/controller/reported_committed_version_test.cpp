#include "roles/controller/recovery/log_fence.h"
#include "unit/controller/registry_fixture.h"

namespace cirrus::controller {
namespace {

using ReportedCommittedVersion = RegistryFixture;

TEST_F(ReportedCommittedVersion, IncludesStorageReportsOfTheCurrentTimeline) {
  const Generation generation{.start_version = 100};
  auto& storage = reports[add_node(kStorage)].storage.emplace();
  storage.durable_version = 150;
  storage.committed_version = 200;
  const auto find_version = [&](Version timeline) {
    storage.timeline = timeline;
    run_for(options.tick_interval);
    return find_committed_version(registry, generation);
  };
  EXPECT_EQ(find_version(generation.start_version), storage.committed_version);
  EXPECT_EQ(find_version(0), storage.committed_version);
  EXPECT_EQ(find_version(generation.start_version - 1), generation.start_version);
}

}  // namespace
}  // namespace cirrus::controller
