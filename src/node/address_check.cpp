#include "node/address_check.h"

#include "base/backoff.h"
#include "base/probe.h"
#include "cluster/call_set.h"

namespace cirrus::node {
namespace {

constexpr Duration kAnswerTimeout = 2s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 200ms;
constexpr Duration kRecheckInterval = 2s;
constexpr Duration kReportInterval = 10s;

}  // namespace

void AddressCheck::add_handlers(rpc::Service& service) {
  service.add_handler(this, &AddressCheck::handle_identify);
  service.add_handler(this, &AddressCheck::handle_identify_peer);
}

Result<IdentifyReply> AddressCheck::handle_identify(const IdentifyRequest& /*request*/) {
  return IdentifyReply{context_.node.id, context_.boot_id, context_.node.address};
}

Task<Result<IdentifyReply>> AddressCheck::handle_identify_peer(IdentifyPeerRequest request) {
  co_return co_await context_.transport.call({request.address, kNodeService}, IdentifyRequest{});
}

Task<Status> AddressCheck::check_original_is_absent(Address previous_address) {
  const Result<IdentifyReply> owner =
      co_await context_.transport.call({previous_address, kNodeService}, IdentifyRequest{});
  const Status status =
      check_original_is_stopped(owner, previous_address, context_.node, context_.boot_id);
  if (!status.is_ok()) CIRRUS_PROBE("a moved node finds its original running");
  co_return status;
}

Task<Error> AddressCheck::wait_for_address_loss(std::function<bool()> is_registered) {
  while (true) {
    co_await sleep_for(kRecheckInterval);
    if (is_registered()) continue;
    const Result<IdentifyReply> owner = co_await ask_nodes(elector_.get_counter().get_contacts());
    if (!owner.is_ok() || owner->boot_id == context_.boot_id) continue;
    // A stale IP address can lead the coordinator to a node that does not claim this address.
    const Address& address = context_.node.address;
    if (owner->node != context_.node.id && owner->public_address != address) {
      CIRRUS_PROBE("a public address leads to a node that has another one");
      continue;
    }
    co_return make_error(ErrorCode::duplicate_node,
                         "{} now leads to another process, which is node {:x}; to keep node {:x}, "
                         "give it an address of this machine with `cirruskv move-node`",
                         context_.node.address.to_string(), owner->node, context_.node.id);
  }
}

Task<Status> AddressCheck::confirm_public_address(std::vector<Address> known_nodes) {
  while (!elector_.get_counter().get_membership().has_value()) co_await elector_.wait_for_change();
  Instant report_time = context_.runtime.get_time() + kReportInterval;
  for (uint32_t failure_count = 0;; ++failure_count) {
    std::set<Address> nodes = elector_.get_counter().get_contacts();
    const bool is_sole_coordinator = nodes == std::set{context_.node.address};
    if (is_sole_coordinator) nodes.insert(known_nodes.begin(), known_nodes.end());
    const Result<IdentifyReply> owner = co_await ask_nodes(std::move(nodes));
    const Status status = owner.is_ok()
                              ? check_address_owner(*owner, context_.node, context_.boot_id)
                              : owner.to_status();
    if (status.is_ok() || status.has_error(ErrorCode::duplicate_node)) co_return status;
    if (is_sole_coordinator) co_return Status();
    if (context_.runtime.get_time() >= report_time) {
      report_time = context_.runtime.get_time() + kReportInterval;
      context_.runtime.log(Severity::warning, "address_unconfirmed",
                           "no coordinator reaches this process at its public address {}: {}",
                           context_.node.address.to_string(), status.get_error().to_string());
    }
    co_await sleep_for(apply_backoff(kMinRetryDelay, failure_count, kMaxRetryDelay));
  }
}

// Answers itself if `nodes` has no other node.
Task<Result<IdentifyReply>> AddressCheck::ask_nodes(std::set<Address> nodes) {
  const Address& address = context_.node.address;
  CallSet<Address, IdentifyReply> calls(context_.runtime, kAnswerTimeout);
  for (const Address& contact : nodes) {
    if (contact == address) continue;
    calls.add(contact,
              context_.transport.call({contact, kNodeService}, IdentifyPeerRequest{address}));
  }
  Result<IdentifyReply> result = handle_identify({});
  while (const auto completion = co_await calls.read_next()) {
    const auto& [contact, owner] = *completion;
    if (owner.is_ok()) co_return owner;
    result = owner;
    // The coordinator's connection may have dated from before this node's restart.
    if (owner.has_error(ErrorCode::connection_failed)) break;
  }
  co_return result;
}

}  // namespace cirrus::node
