#include <gtest/gtest.h>

#include <set>

#include "cluster/register/register_quorum.h"
#include "unit/coordination/coordinator_world.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kNodeCount = 7;
constexpr size_t kClientCount = 3;
constexpr int kFaultCount = 40;

// Competing clients append to the register and change its membership, while nodes crash, pause and
// are partitioned. Node 0 also returns with old, damaged and empty disks.
class RandomRegisterRun {
 public:
  explicit RandomRegisterRun(uint64_t seed)
      : member_count_(seed % 2 == 0 ? 3 : 5),
        test_(seed, kNodeCount, member_count_),
        random_(test_.world.get_random()) {}

  void run() {
    ASSERT_TRUE(test_.create_cluster().is_ok());
    const std::vector<size_t> all_indexes{0, 1, 2, 3, 4, 5, 6};
    candidates_ = test_.identify_nodes(all_indexes);
    wiped_node_id_ = candidates_.front().id;
    old_disks_.push_back(test_.get_node(0).snapshot_disk());
    ProcessList clients;
    for (size_t index = 0; index < kClientCount; ++index) {
      const auto client = test_.add_client(test_.get_addresses(all_indexes));
      client.process.spawn(append_entries(client.register_client));
      clients.push_back(&client.process);
    }
    for (int index = 0; index < kFaultCount; ++index) {
      test_.world.run_for(random_.draw_duration(0ms, random_.draw_boolean() ? 3ms : 400ms));
      inject_fault();
    }

    for (Process* client : clients) client->crash();
    repair_all();
    test_.world.run_for(5s);
    const auto reader = test_.add_client(test_.get_addresses(all_indexes));
    auto entries = test_.read_entries(reader);
    if (!entries.is_ok() && may_need_operator(reader)) {
      Task<Status> change = force_coordinators(reader.transport, test_.get_addresses(all_indexes),
                                               test_.get_addresses({1, 2, 3, 4, 5}));
      ASSERT_TRUE(test_.world.run(reader.process, std::move(change)).is_ok());
      entries = test_.read_entries(reader);
    }
    ASSERT_TRUE(entries.is_ok()) << entries.get_error().to_string();
    EXPECT_TRUE(is_prefix(committed_, *entries));
    check_liveness_after_permanent_failures();
  }

  size_t get_committed_count() const { return committed_.size(); }

 private:
  static bool is_prefix(const std::vector<uint64_t>& prefix, const std::vector<uint64_t>& list) {
    return std::ranges::mismatch(prefix, list).in1 == prefix.end();
  }

  // Two restarted coordinators of five wait for the disk of a wiped one.
  bool may_need_operator(const CoordinatorWorld::Client& reader) {
    if (!is_disk_wiped_) return false;
    Task<RegisterInventory> inventory = collect_register_inventory(
        reader.transport, get_addresses(candidates_), InventoryExtent::all);
    const RegisterState newest_state =
        test_.world.run(reader.process, std::move(inventory)).newest_state;
    const auto has_restarted = [this](const NodeInfo& voter) {
      return voter.id != wiped_node_id_ &&
             test_.world.find_process(voter.address.host)->get_start_count() > 1;
    };
    return std::ranges::any_of(newest_state.value->get_voter_sets(), [&](const VoterSet& voters) {
      return contains_node(voters, wiped_node_id_) &&
             std::ranges::count_if(voters, has_restarted) >= 2;
    });
  }

  // No change of the membership may make the register depend on a minority that stays down.
  void check_liveness_after_permanent_failures() {
    const auto client = test_.add_client(get_addresses(candidates_));
    client.process.spawn(append_entries(client.register_client));
    test_.world.run_for(1s);
    client.process.pause();
    test_.world.run_for(1s);
    // Node 0 is always among them, because it may be a stranger.
    test_.get_node(0).crash();
    if (member_count_ == 5) test_.get_node(1 + random_.draw_below(kNodeCount - 1)).crash();
    client.process.resume();
    test_.world.run_for(3s);
    client.process.crash();
    const auto entries = test_.read_entries(test_.add_client(get_addresses(candidates_)));
    ASSERT_TRUE(entries.is_ok()) << entries.get_error().to_string();
    EXPECT_TRUE(is_prefix(committed_, *entries));
  }

  Task<> append_entries(RegisterClient& client) {
    while (true) {
      co_await sleep_for(random_.draw_duration(0ms, 100ms));
      const std::vector<uint64_t> committed_before = committed_;
      const uint64_t ballot_before = ballots_.empty() ? 0 : *ballots_.rbegin();
      Result<ClusterState> state = co_await client.claim();
      if (!state.is_ok()) continue;
      EXPECT_TRUE(is_prefix(committed_before, get_entries(*state))) << "a claim lost a write";
      EXPECT_GT(client.get_ballot(), ballot_before);
      EXPECT_TRUE(ballots_.insert(client.get_ballot()).second) << "two claims share a ballot";
      while (co_await write_entry(client, *state)) {
        if (random_.draw_boolean()) break;
      }
    }
  }

  Task<bool> write_entry(RegisterClient& client, ClusterState& state) {
    co_await sleep_for(random_.draw_duration(0ms, 20ms));
    get_entries(state).push_back(++last_entry_);
    if (random_.draw_boolean(0.2)) {
      random_.shuffle(candidates_);
      state.coordinators.assign(candidates_.begin(), candidates_.begin() + member_count_);
    }
    const bool is_superseded = *ballots_.rbegin() > client.get_ballot();
    const Status status = co_await client.write(state);
    if (!status.is_ok()) co_return false;
    EXPECT_FALSE(is_superseded) << "a write succeeded after a later claim";
    if (is_prefix(committed_, get_entries(state))) committed_ = get_entries(state);
    EXPECT_TRUE(is_prefix(get_entries(state), committed_)) << "two acknowledged writes diverge";
    co_return true;
  }

  void inject_fault() {
    Process& node = *random_.draw_element(test_.nodes);
    const ProcessList processes = test_.world.get_processes();
    Process& peer = *random_.draw_element(processes);
    SimulatedNetwork& network = test_.world.get_network();
    switch (random_.draw_below(10)) {
      case 0:
        return node.restart();
      case 1:
        if (node.is_running()) node.lose_power();
        return;
      case 2:
        if (node.is_running() && !node.is_paused()) node.pause();
        return;
      case 3:
        if (&peer != &node) network.partition_one_way({&peer}, {&node});
        return;
      case 4:
        return network.delay_traffic(peer, node, random_.draw_duration(1ms, 200ms));
      case 5:
        return old_disks_.push_back(test_.get_node(0).snapshot_disk());
      case 6:
      case 7:
        return damage_disk(test_.get_node(0));
      default:
        return repair_all();
    }
  }

  void damage_disk(Process& node) {
    if (node.is_running()) node.crash();
    if (random_.draw_boolean(0.7)) {
      node.restore_disk(random_.draw_element(old_disks_));
    } else if (member_count_ == 5 && random_.draw_boolean(0.2)) {
      // Three coordinators cannot tolerate a stranger and a restart together.
      node.wipe_disk();
      is_disk_wiped_ = true;
    } else {
      node.corrupt_disk(kCoordinatorFileName);
    }
    node.restart();
  }

  void repair_all() {
    test_.world.get_network().heal();
    for (Process* node : test_.nodes) {
      if (node->is_paused()) node->resume();
      if (!node->is_running()) node->restart();
    }
  }

  int64_t member_count_;
  CoordinatorWorld test_;
  Random& random_;
  VoterSet candidates_;
  std::vector<DiskImage> old_disks_;
  std::vector<uint64_t> committed_;
  std::set<uint64_t> ballots_;
  uint64_t last_entry_ = 0;
  bool is_disk_wiped_ = false;
  NodeId wiped_node_id_ = 0;  // The first id of node 0.
};

TEST(RandomRegister, AcknowledgedWritesFormOneHistory) {
  constexpr uint64_t kSeedCount = 200;
  size_t committed_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomRegisterRun run(seed);
    run.run();
    committed_count += run.get_committed_count();
  }
  EXPECT_GT(committed_count, 20 * kSeedCount);
}

}  // namespace
}  // namespace cirrus::simulator
