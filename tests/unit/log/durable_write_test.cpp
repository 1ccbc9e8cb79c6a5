#include <gtest/gtest.h>

#include "base/random.h"
#include "runtime/real/posix_file_system.h"
#include "support/temporary_directory.h"

namespace cirrus {
namespace {

TEST(DurableWrite, AlignedAndUnalignedWritesAreVisibleToCachedReads) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system(directory.get_path());
  const std::unique_ptr<File> writer = *file_system.open_file("segment", OpenMode::truncate);
  const std::unique_ptr<File> reader = *file_system.open_file("segment", OpenMode::existing);
  Random random(1);
  Bytes expected;
  for (int write_count = 0; write_count < 50; ++write_count) {
    const size_t unit_bytes = random.draw_boolean(0.7) ? 4 * kKibibyte : 100;
    const size_t offset = unit_bytes * random.draw_below(8);
    const Bytes bytes = random.draw_bytes(unit_bytes * (1 + random.draw_below(4)));
    ASSERT_TRUE(writer->write_durably(offset, bytes).is_ok());
    expected.resize(std::max(expected.size(), offset + bytes.size()));
    expected.replace(offset, bytes.size(), bytes);
    File& file = random.draw_boolean() ? *reader : *writer;
    ASSERT_TRUE(*file.read(0, kMebibyte) == expected);
  }
}

}  // namespace
}  // namespace cirrus
