#include "protocol/salvage_messages.h"
#include "roles/storage/native/native_engine.h"
#include "roles/storage/persistence/readable_rows.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

using storage::UnreadableRanges;

// Fails each read of a table that includes one of `unreadable_offsets`.
class BadSectorEnvironment final : public native_engine::Environment {
 public:
  using Environment::Environment;

  Result<std::unique_ptr<native_engine::TableInput>> open_table(const std::string& path) override {
    return std::make_unique<Input>(*Environment::open_table(path), unreadable_offsets[path]);
  }

  std::map<std::string, std::set<uint64_t>> unreadable_offsets;

 private:
  class Input final : public native_engine::TableInput {
   public:
    Input(std::unique_ptr<TableInput> input, const std::set<uint64_t>& offsets)
        : input_(std::move(input)), offsets_(offsets) {}

    Result<BytesView> read(uint64_t offset, size_t size, native_engine::Access access,
                           native_engine::ReadBuffer& buffer) const override {
      if (offsets_.lower_bound(offset) == offsets_.lower_bound(offset + size)) {
        return input_->read(offset, size, access, buffer);
      }
      return make_error(ErrorCode::io_error, "the read at offset {} has a bad sector", offset);
    }

   private:
    std::unique_ptr<TableInput> input_;
    const std::set<uint64_t>& offsets_;
  };
};

// Scans all of `engine` into `rows`, and returns the unreadable ranges.
std::vector<KeyRange> scan_damaged_engine(Engine& engine, Rows& rows) {
  const auto add_row = [&](BytesView key, BytesView value) {
    return rows.emplace(key, value).second;
  };
  std::vector<KeyRange> ranges;
  Bytes position;
  while (const auto range = engine.scan_to_unreadable_range({position, "\xff"}, add_row)) {
    EXPECT_TRUE(position <= range->begin && !range->is_empty()) << range->to_string();
    position = ranges.emplace_back(*range).end;
  }
  return ranges;
}

TEST(UnreadableRange, NativeEngineReportsExactlyTheKeysThatItCannotRead) {
  constexpr uint64_t kKeyCount = 1000;
  const auto accept_row = [](BytesView /*key*/, BytesView /*value*/) { return true; };
  size_t single_key_range_count = 0;
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    DiskDevice device;
    SimulatedFileSystem file_system(device);
    const auto environment = std::make_shared<BadSectorEnvironment>(file_system);
    const EngineOptions options{"engine", true, 0, 32 * kKibibyte << random.draw_below(6)};
    const std::shared_ptr<Engine> engine = *open_native_engine_in(environment, options);
    Rows expected_rows;
    for (int64_t count = random.draw_between(1, 30); count > 0; --count) {
      const auto write_batch = random.draw_boolean(0.1) ? write_list : write_without_maintenance;
      ASSERT_TRUE(write_batch(*engine, draw_batch(random, kKeyCount, expected_rows)).is_ok());
    }
    for (auto& [path, offsets] : environment->unreadable_offsets) {
      const auto file = file_system.open_file(path, OpenMode::existing);
      while (file.is_ok() && random.draw_boolean(0.3)) {
        offsets.insert(random.draw_below(*(*file)->get_size()));
      }
    }

    Rows rows;
    const std::vector<KeyRange> ranges = scan_damaged_engine(*engine, rows);
    for (const KeyRange& range : ranges) {
      expected_rows.erase(expected_rows.lower_bound(range.begin),
                          expected_rows.lower_bound(range.end));
      single_key_range_count += range == make_single_key_range(range.begin) ? 1 : 0;
      for (uint64_t number = 0; number < kKeyCount; ++number) {
        const Bytes key = make_key(number);
        if (!range.contains(key)) continue;
        // The row of a newer run may lie next to keys that are unknown.
        const Bytes begin = number == 0 ? Bytes() : make_key(number - 1) + "\xff";
        ASSERT_FALSE(
            engine->scan(begin, key + "\x01", false, ReadMode::blocking, accept_row).is_ok())
            << key << " in " << range.to_string();
      }
    }
    ASSERT_EQ(rows, expected_rows);
  }
  EXPECT_GT(single_key_range_count, 100);
}

TEST(UnreadableRange, RowsBetweenTruncatedKeysOfADamagedBlockAreReadable) {
  DiskDevice device;
  SimulatedFileSystem file_system(device);
  const auto environment = std::make_shared<BadSectorEnvironment>(file_system);
  const auto engine = *open_native_engine_in(environment, {"engine", true, 0, 32 * kKibibyte});
  const Bytes suffix(100, 'x');
  for (const BytesView first_bytes : {"ace", "bd"}) {
    MutationList batch;
    for (const char byte : first_bytes)
      batch.push_back({MutationType::set, byte + suffix, "value"});
    ASSERT_TRUE(write_without_maintenance(*engine, batch).is_ok());
  }
  environment->unreadable_offsets.rbegin()->second.insert(0);

  Rows rows;
  const std::vector<KeyRange> ranges = scan_damaged_engine(*engine, rows);
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_TRUE(ranges[0].contains('b' + suffix) && ranges[1].contains('d' + suffix));
  EXPECT_EQ(rows,
            (Rows{{'a' + suffix, "value"}, {'c' + suffix, "value"}, {'e' + suffix, "value"}}));
}

TEST(UnreadableRange, AdjacentRangesCountAsOne) {
  UnreadableRanges ranges;
  for (const KeyRange& range : {KeyRange{"a", "b"}, {"b", "c"}, {"d", "e"}})
    ranges.add_range(range);
  EXPECT_EQ(ranges.take_ranges(), (std::vector<KeyRange>{{"a", "c"}, {"d", "e"}}));
}

TEST(UnreadableRange, LimitGivesUpTheGapsWithTheFewestBytes) {
  constexpr uint64_t kGroupSize = 5;
  UnreadableRanges ranges;
  std::vector<KeyRange> expected;
  for (uint64_t number = 0; number < kGroupSize * UnreadableRanges::kMaxRangeCount; ++number) {
    const bool is_first = number % kGroupSize == 0;
    ranges.add_readable_bytes(is_first ? 1000 : 10);
    ranges.add_range(make_single_key_range(make_key(number)));
    if (is_first)
      expected.push_back({make_key(number), get_key_after(make_key(number + kGroupSize - 1))});
  }
  EXPECT_EQ(ranges.take_ranges(), expected);
}

TEST(UnreadableRange, ExtractionKeepsTheRowsBetweenMergedRanges) {
  constexpr size_t kRowCount = 3 * UnreadableRanges::kMaxRangeCount;
  constexpr size_t kValueBytes = 5000;
  DiskDevice device;
  SimulatedFileSystem file_system(device);
  const auto environment = std::make_shared<BadSectorEnvironment>(file_system);
  const auto source = *open_native_engine_in(environment, {"source", true, 0, 128 * kMebibyte});
  const TenantId tenant = make_tenant_id(kOutcomeBucketCount);
  Random random(1);
  MutationList batch;
  for (size_t index = 0; index < kRowCount; ++index) {
    batch.push_back({MutationType::set, make_absolute_key(tenant, fmt::format("{:04}", index)),
                     random.draw_bytes(kValueBytes)});
  }
  ASSERT_TRUE(write_without_maintenance(*source, batch).is_ok());
  for (auto& [path, offsets] : environment->unreadable_offsets) {
    const Bytes content =
        *(*file_system.open_file(path, OpenMode::existing))->read(0, kGibibyte / 32);
    size_t offset = 0;
    for (size_t index = 0; const MutationView& row : batch) {
      const size_t found = content.find(row.value.substr(0, 16), offset);
      if (found != Bytes::npos && index++ % 2 == 0) offsets.insert(offset = found);
    }
  }
  Rows readable_rows;
  ASSERT_GT(scan_damaged_engine(*source, readable_rows).size(), UnreadableRanges::kMaxRangeCount);

  const auto destination = *open_native_engine_in(environment, {"copy", true, 0, 128 * kMebibyte});
  const storage::ShardRecord shard{{{}, Bytes(kAbsoluteKeyEnd)},
                                   {storage::CopyState::complete, true}};
  storage::ReadableRowScan scan({source, {kFirstTeamId, 100}, {shard}, {tenant}}, destination,
                                /*should_align_ranges=*/true);
  while (!scan.is_finished()) ASSERT_TRUE(scan.run_step(kMebibyte).is_ok());
  for (const auto& [key, value] : readable_rows)
    ASSERT_EQ(*destination->get(key, ReadMode::blocking), value) << escape_bytes(key);
  for (const auto& [range, state] : scan.get_shards().list_records()) {
    EXPECT_EQ(state.dropped_version,
              state.copy == storage::CopyState::complete ? 0 : kUnknownAgeVersion);
  }
}

}  // namespace
}  // namespace cirrus::simulator
