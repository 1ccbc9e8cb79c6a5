#include "simulator/engines/engine_openers.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

// Nodes 0, 1 and 4 hold RocksDB copies of kTeam, and have restarted with the native engine.
class TeamConversion : public StorageFixture {
 protected:
  static constexpr std::array<size_t, 3> kMemberIndexes = {0, 1, 4};
  static constexpr size_t kRowCount = 200;

  void SetUp() override {
    options_.memory_bytes = kMebibyte;
    open_engine_ = simulator::make_simulated_opener(EngineFormat::rocksdb, 1);
    start_cluster();
    assign_members(kTeam, {0, 1, 4});
    for (size_t number = 0; number < kRowCount; ++number) {
      set(make_key(number), Bytes(1000, 'v'));
      world_.run_for(10ms);
    }
    world_.run_for(kPersistenceDelay);
    open_engine_ = simulator::slow_down_conversions(
        simulator::make_simulated_converting_opener(EngineFormat::native, 1), 1);
    for (const size_t index : kMemberIndexes) restart_node(index);
  }

  static Bytes make_key(size_t number) { return fmt::format("key/{:04}", number); }

  void mark_members_ready() {
    Team team = *log_.get_metadata().find_team(kTeam);
    for (TeamMember& member : team.members) member.is_ready = true;
    log_.append_delta({PutTeam{team}});
  }

  bool has_file(size_t index, std::string_view suffix) const {
    return std::ranges::any_of(
        nodes_[index].process->get_device().image.list_files(), [&](const std::string& path) {
          return path.starts_with("storage/engine-") && path.ends_with(suffix);
        });
  }

  std::optional<uint64_t> get_unconverted_bytes(size_t index) const {
    return nodes_[index].role->get_progress().unconverted_bytes;
  }

  bool is_half_converted(size_t index) const {
    return get_unconverted_bytes(index).has_value() && has_file(index, ".table");
  }

  // Each append changes a row on both sides of most boundaries.
  void run_with_writes(Duration duration, const std::function<void()>& check_state = [] {}) {
    for (Duration time{}; time < duration && !HasFailure(); time += 100ms) {
      write(MutationType::append_if_fits, "a", "x");
      write(MutationType::append_if_fits, "z", "x");
      ++append_count_;
      world_.run_for(100ms);
      check_state();
    }
  }

  void expect_converted_copy(size_t index) {
    EXPECT_FALSE(has_file(index, "CURRENT") || has_file(index, ".sst"));
    empty_cache(index);
    EXPECT_EQ(get_unconverted_bytes(index), std::nullopt);
    EXPECT_EQ(get(index, "a"), Bytes(append_count_, 'x'));
    EXPECT_EQ(get(index, "z"), Bytes(append_count_, 'x'));
    for (size_t number = 0; number < kRowCount; ++number)
      ASSERT_EQ(get(index, make_key(number)), Bytes(1000, 'v'));
  }

  size_t append_count_ = 0;
};

TEST_F(TeamConversion, ConvertsOneMemberAtATime) {
  mark_members_ready();
  std::vector<size_t> order;
  run_with_writes(120s, [&] {
    ASSERT_LE(std::ranges::count_if(kMemberIndexes,
                                    [&](size_t index) { return is_half_converted(index); }),
              1);
    for (const size_t index : kMemberIndexes) {
      if (is_half_converted(index) && std::ranges::count(order, index) == 0) order.push_back(index);
    }
  });
  EXPECT_TRUE(std::ranges::equal(order, kMemberIndexes));
  for (const size_t index : kMemberIndexes) expect_converted_copy(index);
}

TEST_F(TeamConversion, WaitsUntilAllMembersAreReady) {
  run_with_writes(30s);
  EXPECT_FALSE(has_file(0, "manifest-a"));
  EXPECT_GT(get_unconverted_bytes(0), kRowCount * 1000 / 2);
  EXPECT_FALSE(nodes_[0].role->get_progress().is_converting);
}

TEST_F(TeamConversion, WaitsWhileTheTeamHasTooFewMembers) {
  assign_members(kTeam, {0, 1});
  mark_members_ready();
  run_with_writes(30s);
  EXPECT_FALSE(has_file(0, "manifest-a"));
}

TEST_F(TeamConversion, PausesWhileATeammateIsDown) {
  mark_members_ready();
  ASSERT_TRUE(world_.run_until([&] { return is_half_converted(0); }, 60s));
  nodes_[4].process->crash();
  run_with_writes(30s);
  EXPECT_TRUE(is_half_converted(0));
  restart_node(4);
  run_with_writes(120s);
  for (const size_t index : kMemberIndexes) expect_converted_copy(index);
}

TEST_F(TeamConversion, RebuildsAMemberFromAHalfConvertedCopy) {
  mark_members_ready();
  ASSERT_TRUE(world_.run_until([&] { return is_half_converted(0); }, 60s));
  for (const size_t index : {1, 4}) nodes_[index].process->crash();
  run_with_writes(10s);
  nodes_[4].process->get_device().image = {};
  restart_node(4);
  run_with_writes(20s);
  EXPECT_TRUE(is_half_converted(4));
  restart_node(1);
  run_with_writes(120s);
  for (const size_t index : kMemberIndexes) expect_converted_copy(index);
}

}  // namespace
}  // namespace cirrus::storage
