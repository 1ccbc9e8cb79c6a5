#include "support/descriptor_limit.h"

#include <gtest/gtest.h>

#include "roles/log/log_store.h"
#include "runtime/real/real_runtime.h"
#include "support/temporary_directory.h"

namespace cirrus::log_role {
namespace {

TEST(LogOnDisk, ReadAtTheDescriptorLimitDoesNotMarkTheLogDamaged) {
  const TemporaryDirectory root;
  RealRuntime runtime;
  ASSERT_TRUE(runtime.open_data_directory(root.get_path()).is_ok());
  FileSystem& file_system = runtime.get_disk().get_file_system();
  ASSERT_TRUE(LogDirectory::list_logs(file_system).is_ok());
  const LogDirectory directory(file_system, {1, 1000});
  ASSERT_TRUE(directory.create().is_ok());
  const LogOptions options;
  FrameBuilder builder;
  builder.add_record({0, 1, 0, {{7, "payload"}}});
  const EncodedFrame frame = builder.encode(directory.get_segment_key(0), 0, options.block_bytes);
  ASSERT_TRUE((*directory.create_segment(0))->write(0, frame.bytes).is_ok());
  ScannedLog scanned{SegmentIndex(0, options.extent_bytes)};
  scanned.index.add_frame(0, frame.info);
  // A reopened store prepares no segment, so only the reads open files.
  LogStore store(runtime, options, directory, std::move(scanned));

  const EntryQuery query{{0, 7}, 0, 1};
  ASSERT_TRUE(runtime.run(store.read_from_disk(query)).is_ok());
  {
    const ScopedDescriptorLimit limit(0);
    EXPECT_TRUE(runtime.run(store.read_from_disk(query)).has_error(ErrorCode::unavailable));
  }
  EXPECT_FALSE(store.get_damage().has_value());
  EXPECT_EQ(runtime.run(store.read_from_disk(query))->entries.at(0).payload, "payload");
}

}  // namespace
}  // namespace cirrus::log_role
