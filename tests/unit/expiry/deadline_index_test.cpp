#include "roles/storage/expiry/deadline_index.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace cirrus::storage {
namespace {

const TenantId kTenant = make_tenant_id(100);

TEST(DeadlineIndex, ItReturnsEveryDueKeyInBoundedMemory) {
  constexpr size_t kMaxBytes = 64 * kKibibyte;
  DeadlineIndex index(kMaxBytes);
  index.track_tenant(kTenant);
  Random random(1);
  std::map<Bytes, UnixTime> deadlines;
  for (UnixTime now = 1s; now < 100s; now += 1s) {
    for (size_t count = 0; count < 1000 && now < 50s; ++count) {
      const Bytes key = make_absolute_key(kTenant, random.draw_bytes(2));
      index.add_key(key, deadlines[key] = now + random.draw_duration(1s, 40s));
    }
    EXPECT_LE(index.get_memory_bytes(), kMaxBytes);
    for (const KeyRange& range : index.take_due_ranges(kTenant, now, SIZE_MAX)) {
      for (auto row = deadlines.lower_bound(range.begin);
           row != deadlines.end() && row->first < range.end;) {
        if (row->second <= now) {
          row = deadlines.erase(row);
        } else {
          index.add_key(row->first, row->second);
          ++row;
        }
      }
    }
    for (const auto& [key, deadline] : deadlines) ASSERT_GT(deadline, now);
  }
  EXPECT_EQ(index.get_memory_bytes(), 0);
  EXPECT_TRUE(index.get_pending_tenants().empty());
}

TEST(DeadlineIndex, ItIgnoresUntrackedTenants) {
  DeadlineIndex index(kMebibyte);
  index.track_tenant(kTenant);
  index.add_key(make_absolute_key(make_tenant_id(101), "key"), 1s);
  index.add_unscanned_range({{}, Bytes(kAbsoluteKeyEnd)});
  EXPECT_EQ(index.get_pending_tenants(), std::set{kTenant});
  EXPECT_EQ(index.take_due_ranges(kTenant, 0s, 1),
            std::vector{make_absolute_range(kTenant, {}, kUserKeyEnd)});
}

}  // namespace
}  // namespace cirrus::storage
