#include "unit/controller/cluster_fixture.h"

#include <algorithm>

#include "roles/controller/controller.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kTransactionInterval = 10ms;

Bytes make_key(size_t index) { return fmt::format("key-{}", index); }

}  // namespace

void ClusterFixture::start_cluster(ClusterOptions options, uint64_t seed) {
  const Duration settling_time = options.roles.controller->placement_improvement_delay + 2s;
  cluster.emplace(seed, std::move(options));
  get_world().get_trace().add_observer([this](const TraceEvent& event) {
    if (event.name == "recovery_completed") ++recovery_count;
  });
  commit_count = 0;
  run_transactions(100ms);
  get_world().run_for(settling_time);
  ASSERT_TRUE(cluster->wait_until_fully_replicated().is_ok());
  run_transactions(100ms);
  recovery_count = 0;
}

Duration ClusterFixture::run_transactions(Duration duration) {
  Duration longest{};
  for (const Duration end_time = get_world().get_time() + duration;
       get_world().get_time() < end_time;) {
    const Duration start_time = get_world().get_time();
    const Bytes key = make_key(commit_count);
    const Status status = cluster->set_value(key, key);
    if (!status.is_ok()) {
      ADD_FAILURE() << status.get_error().to_string();
      return kNoTimeout;
    }
    ++commit_count;
    const Result<std::optional<Bytes>> value = cluster->get_value(key);
    EXPECT_TRUE(value.is_ok() && *value == key) << key;
    longest = std::max(longest, get_world().get_time() - start_time);
    get_world().run_for(kTransactionInterval);
  }
  return longest;
}

bool ClusterFixture::run_transactions_until(absl::FunctionRef<bool()> is_done, Duration timeout) {
  for (const Duration deadline = get_world().get_time() + timeout; !is_done();) {
    if (get_world().get_time() >= deadline) return false;
    run_transactions(250ms);
  }
  return true;
}

void ClusterFixture::check_acknowledged_commits() {
  for (size_t index = 0; index < commit_count; ++index) {
    const Result<std::optional<Bytes>> value = cluster->get_value(make_key(index));
    ASSERT_TRUE(value.is_ok()) << value.get_error().to_string();
    ASSERT_EQ(*value, make_key(index));
  }
}

ClusterStatus ClusterFixture::fetch_status() {
  return cluster->run(fetch_cluster_status(cluster->get_transport(), cluster->get_cluster_file()));
}

bool ClusterFixture::has_problem(std::string_view text) {
  return std::ranges::any_of(fetch_status().problems, [&](const std::string& problem) {
    return problem.find(text) != std::string::npos;
  });
}

Result<ClusterConfiguration> ClusterFixture::configure(ConfigureRequest request) {
  request.configuration_version = cluster->inspect().view->state.configuration.version;
  return call_controller(request);
}

void ClusterFixture::call_on_event(std::string name, std::string prefix,
                                   std::function<void(Process&)> action) {
  get_world().get_trace().add_observer(
      [name = std::move(name), prefix = std::move(prefix),
       action = std::move(action)](const TraceEvent& event) mutable {
        if (!action || event.name != name || !event.message.starts_with(prefix)) return;
        std::exchange(action, nullptr)(*event.process);
      });
}

Process& ClusterFixture::find_worker(RoleKind role) {
  ProcessList nodes = cluster->find_roles(role);
  std::erase(nodes, &cluster->find_role(RoleKind::controller));
  return *nodes.at(0);
}

NodeId ClusterFixture::get_node_id(const Process& node) {
  for (const auto& [id, report] : cluster->inspect().reports) {
    if (report.node.address == node.get_address()) return id;
  }
  return 0;
}

bool ClusterFixture::has_role(const Process& node, RoleKind role) {
  return std::ranges::count(cluster->find_roles(role), &node) > 0;
}

ProcessList ClusterFixture::get_other_nodes(const ProcessList& excluded) {
  ProcessList nodes = cluster->get_nodes();
  for (Process* node : excluded) std::erase(nodes, node);
  return nodes;
}

}  // namespace cirrus::simulator
