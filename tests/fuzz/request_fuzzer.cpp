// Sends arbitrary requests of the kinds that a tenant's credential permits to a simulated cluster.
// None may crash a node, end the generation, or change another tenant. The cluster lives across
// inputs, so a failure may need the whole run to reproduce: repeat it with the printed -seed.

#include <fuzzer/FuzzedDataProvider.h>

#include "protocol/storage_messages.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kMaxStringBytes = 40;
constexpr int kInputsPerCheck = 500;

class RequestFuzzer {
 public:
  RequestFuzzer() {
    CIRRUS_ASSERT(cluster_.wait_until_fully_replicated().is_ok());
    CIRRUS_ASSERT(cluster_.set_value("key", "value").is_ok());
    CIRRUS_ASSERT(cluster_.run(cluster_.get_database().create_tenant("fuzzed")).is_ok());
    tenant_ = *cluster_.run(cluster_.get_database().find_tenant_id("fuzzed"));
    view_ = *cluster_.inspect().view;
  }

  void run_input(FuzzedDataProvider& input) {
    input_ = &input;
    const rpc::Endpoint proxy = view_.read_version_proxies.front().get_endpoint();
    const rpc::Endpoint storage = view_.state.coordinators.front().get_storage_endpoint();
    version_ = call(proxy, ReadVersionRequest{})->version;
    switch (input.ConsumeIntegralInRange(0, 9)) {
      case 0:
        return send(proxy, ReadVersionRequest{draw<uint32_t>()});
      case 1:
        return send(proxy, LocateRequest{tenant_, draw_range(), draw_flag()});
      case 2:
        return send(proxy, FindTenantRequest{draw_bytes()});
      case 3:
        return send(storage, GetValueRequest{draw_context(), draw_bytes()});
      case 4:
        return send(storage, GetRangeRequest{draw_context(), draw_range(), draw<uint32_t>(),
                                             draw<uint32_t>(), draw_flag()});
      case 5:
        return send(storage,
                    FindOutcomeRequest{{get_outcome_bucket(0), draw_version(), draw_flag()},
                                       {draw<uint8_t>(), draw<uint8_t>()},
                                       draw_version(),
                                       draw_version()});
      case 6:
        return send(storage, EstimateSizeRequest{tenant_, draw_range(), draw<uint64_t>()});
      case 7: {
        const auto watch = cluster_.get_transport().open_stream(
            storage, WatchRequest{draw_context(), draw_bytes(), draw_bytes()});
        return cluster_.get_world().run_for(1ms);
      }
      default:
        return send(view_.transaction_roles.commit_proxies.front().get_endpoint(), draw_commit());
    }
  }

  void check_cluster() {
    if (++input_count_ % kInputsPerCheck != 0) return;
    CIRRUS_ASSERT(*cluster_.get_value("key") == "value");
    CIRRUS_ASSERT(cluster_.inspect().view->get_generation().id == view_.get_generation().id);
  }

 private:
  template <typename Request>
  Result<typename Request::Reply> call(const rpc::Endpoint& endpoint, const Request& request) {
    using Outcome = Result<typename Request::Reply>;
    return cluster_.run(make_task<Outcome>(cluster_.get_transport().call(endpoint, request)));
  }

  // Leaves a slow request pending, as a client that has given up would.
  template <typename Request>
  void send(const rpc::Endpoint& endpoint, const Request& request) {
    using Outcome = Result<typename Request::Reply>;
    cluster_.get_world().try_run(
        cluster_.get_client(), make_task<Outcome>(cluster_.get_transport().call(endpoint, request)),
        10ms);
  }

  template <typename Integer>
  Integer draw() {
    return input_->ConsumeIntegral<Integer>();
  }
  bool draw_flag() { return input_->ConsumeBool(); }
  Bytes draw_bytes() { return input_->ConsumeRandomLengthString(kMaxStringBytes); }
  KeyRange draw_range() { return {draw_bytes(), draw_bytes()}; }
  ReadContext draw_context() { return {tenant_, draw_version(), draw_flag()}; }

  Version draw_version() {
    if (!draw_flag()) return version_;
    return draw_flag() ? draw<Version>() : version_ + draw<int16_t>() * 200;
  }

  CommitRequest draw_commit() {
    CommitRequest request{.tenant = tenant_, .id = {draw<uint8_t>(), draw<uint8_t>()}};
    request.read_version = draw_version();
    request.expiry_version = draw_flag() ? draw_version() : version_ + kVersionsPerSecond;
    request.transaction_id = draw<uint8_t>();
    request.conflict_count = draw<uint32_t>();
    request.do_mutations_conflict = draw_flag();
    while (input_->remaining_bytes() > 0) {
      const uint8_t kind = draw<uint8_t>();
      const auto [first, second] = draw_range();
      if (kind < 200) {
        request.mutations.push_back({static_cast<MutationType>(kind % 32), first, second});
      } else {
        (kind % 2 == 0 ? request.read_ranges : request.write_ranges).push_back({first, second});
      }
    }
    return request;
  }

  SimulatedCluster cluster_{
      1, {.machines = std::vector<MachineLayout>(3, {kAnyRole}), .coordinator_count = 3}};
  TenantId tenant_ = 0;
  ClusterView view_;
  Version version_ = 0;
  FuzzedDataProvider* input_ = nullptr;
  int input_count_ = 0;
};

}  // namespace
}  // namespace cirrus::simulator

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static cirrus::simulator::RequestFuzzer fuzzer;
  FuzzedDataProvider input(data, size);
  fuzzer.run_input(input);
  fuzzer.check_cluster();
  return 0;
}
