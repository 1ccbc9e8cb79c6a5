#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

class UndecodableEntry : public StorageFixture {
 protected:
  void expect_stop_before(MutationType type, BytesView value) {
    start_cluster();
    const Version last_version = set("key", "old");
    world_.run_for(100ms);
    write(type, "key", value);
    set("key", "new");
    for (const size_t index : {0, 1}) {
      EXPECT_EQ(get(index, "key"), "future_version");
      EXPECT_EQ(get(index, "key", last_version), "old");
      EXPECT_TRUE(nodes_[index].process->is_running());
    }
  }
};

TEST_F(UndecodableEntry, AMalformedControlStopsOnlyTheStream) {
  expect_stop_before(MutationType::control, "\xff");
}

TEST_F(UndecodableEntry, AnUnknownControlKindStopsOnlyTheStream) {
  expect_stop_before(MutationType::control, serialize(TeamControl{TeamControl::Kind{99}}));
}

TEST_F(UndecodableEntry, AnUnknownMutationTypeStopsOnlyTheStream) {
  expect_stop_before(MutationType{99}, "");
}

}  // namespace
}  // namespace cirrus::storage
