#include "roles/log/stream_cache.h"

#include <gtest/gtest.h>

namespace cirrus::log_role {
namespace {

// Versions 11 to 14, each with one entry for each of the streams 0, 1, 3 and 4.
class StreamCachePage : public testing::Test {
 protected:
  StreamCachePage() {
    for (Version version = 11; version <= 14; ++version) {
      LogRecord record{version - 1, version, 10, {}};
      for (const StreamId stream : {0, 1, 3, 4}) record.payloads.push_back({stream, "data"});
      cache_.append(std::move(record));
    }
  }

  // Returns "VERSION.STREAM " for each entry of the odd streams, and then the page's end version.
  std::string describe_page(Version position, Version end_version, size_t max_bytes = kMebibyte) {
    const std::optional<EntryPage> page =
        cache_.read_page({{2, 1}, position, end_version}, max_bytes);
    if (!page.has_value()) return "not cached";
    std::string text;
    for (const LogEntry& entry : page->entries) {
      text += fmt::format("{}.{} ", entry.version, entry.stream);
    }
    return fmt::format("{}end {}", text, page->end_version);
  }

  StreamCache cache_{10};
};

TEST_F(StreamCachePage, HasTheSelectedStreamsAndVersions) {
  EXPECT_EQ(describe_page(11, 13), "12.1 12.3 13.1 13.3 end 13");
  EXPECT_EQ(describe_page(14, 20), "end 20");
}

TEST_F(StreamCachePage, ByteLimitNeverDividesAVersion) {
  EXPECT_EQ(describe_page(10, 14, 1), "11.1 11.3 end 11");
}

TEST_F(StreamCachePage, RequiresEverySelectedEntry) {
  EXPECT_EQ(describe_page(9, 14), "not cached");
  // Evicts version 11 of the streams 0 and 1.
  cache_.evict(cache_.get_byte_count() / 16 * 14, 14);
  EXPECT_EQ(describe_page(10, 12), "not cached");
  EXPECT_EQ(describe_page(11, 12), "12.1 12.3 end 12");
}

}  // namespace
}  // namespace cirrus::log_role
