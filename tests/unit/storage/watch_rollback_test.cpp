#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

using WatchRollback = StorageFixture;

Task<Result<WatchFired>> wait_for_notification(rpc::Stream<WatchFired> stream) {
  co_return co_await stream.read_next();
}

TEST_F(WatchRollback, ReplayOfAnEarlierWriteDoesNotFireTheWatch) {
  start_cluster();
  log_.hold_commits();
  set("key", "first");
  const Version watched_version = set("key", "second");
  const WatchRequest request{{tenant_, watched_version}, "key", "second"};
  const auto watch = world_.start(client_, wait_for_notification(transport_.open_stream(
                                               nodes_[0].info.get_storage_endpoint(), request)));
  world_.run_for(100ms);
  recover(watched_version);
  world_.run_for(kPersistenceDelay);
  ASSERT_FALSE(watch.is_ready());
  const Version change_version = set("key", "third");
  EXPECT_EQ(wait_for_result(watch)->version, change_version);
}

}  // namespace
}  // namespace cirrus::storage
