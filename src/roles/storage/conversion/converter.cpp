#include "roles/storage/conversion/converter.h"

#include <set>

#include "base/probe.h"
#include "protocol/zone_label.h"
#include "runtime/ticks.h"

namespace cirrus::storage {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr Duration kQueryTimeout = 1s;

// A step delays the next batch, so it converts only this fraction of a full one: one table.
constexpr uint64_t kStepsPerBatch = 4;

}  // namespace

Status check_full_replication(const Team* team, NodeId node, uint32_t replica_count) {
  if (team == nullptr || team->find_member(node) == nullptr)
    return make_error(kConversionDeferred, "the node is not a member of the copy's team");
  ZoneViewSet zones;
  for (const TeamMember& member : team->members) {
    if (!member.is_ready || member.is_released()) {
      return make_error(kConversionDeferred, "member {} of team {} has no current copy",
                        member.node.address.to_string(), team->id);
    }
    zones.insert(member.node.zone);
  }
  if (zones.size() >= replica_count) return {};
  return make_error(kConversionDeferred, "team {} has copies in {} zones, expected {}", team->id,
                    zones.size(), replica_count);
}

void Converter::add_handlers(rpc::Service& service) {
  service.add_handler(this, &Converter::handle_describe_conversion);
}

std::optional<uint64_t> Converter::get_unconverted_bytes() const {
  return conversion_ == nullptr ? std::nullopt : conversion_->get_unconverted_bytes();
}

Result<DescribeConversionReply> Converter::handle_describe_conversion(
    const DescribeConversionRequest& request) {
  if (request.team != state_.team)
    return make_error(ErrorCode::unavailable, "the node has no copy of team {}", request.team);
  const Status status = check_own_copy();
  if (!status.is_ok()) return Error{ErrorCode::unavailable, status.get_error().message};
  return DescribeConversionReply{get_unconverted_bytes().has_value()};
}

Status Converter::check_own_copy() const {
  if (state_.versions.is_following_stream() && !state_.versions.is_lagging() &&
      !state_.termination.is_stranded() && state_.shards.is_owned_data_recoverable()) {
    return {};
  }
  return make_error(kConversionDeferred, "the copy is incomplete, or behind its stream");
}

Task<Status> Converter::check_turn() {
  const RoleContext& context = state_.context;
  CIRRUS_CO_RETURN_IF_ERROR(check_own_copy());
  const Team* team = context.metadata.get_metadata().find_team(state_.team);
  CIRRUS_CO_RETURN_IF_ERROR(check_full_replication(
      team, context.node.id, context.views.get()->state.configuration.replica_count));
  const std::vector<TeamMember> members = team->members;
  for (const TeamMember& member : members) {
    if (member.node.id == context.node.id) continue;
    auto call = context.transport.call(member.node.get_storage_endpoint(),
                                       DescribeConversionRequest{state_.team});
    const Result<DescribeConversionReply> reply = co_await call.get_result(kQueryTimeout);
    if (!reply.is_ok()) {
      CIRRUS_PROBE("a conversion waits for a failed teammate");
      co_return make_error(kConversionDeferred, "member {} confirms no current copy",
                           member.node.address.to_string());
    }
    if (reply->is_pending && member.node.id < context.node.id) {
      co_return make_error(kConversionDeferred, "member {} converts its copy first",
                           member.node.address.to_string());
    }
  }
  co_return Status();
}

Task<Result<uint64_t>> Converter::run_step() {
  const Status turn = co_await check_turn();
  CIRRUS_CO_RETURN_IF_ERROR(turn);
  // A step needs a batch since the opening, which an idle node would write only much later.
  if (!is_converting_) state_.versions.request_durability(state_.versions.get_window_start());
  const uint64_t max_bytes =
      MemoryBudget(state_.options.memory_bytes).get_batch_bytes() / kStepsPerBatch;
  const auto step = state_.get_runtime().get_disk().run(
      DiskLane::storage_compaction, [engine = state_.engine, max_bytes] {
        return engine->get_conversion()->run_conversion_step(max_bytes);
      });
  co_return co_await step;
}

Task<> Converter::convert_copy() {
  if (!get_unconverted_bytes().has_value()) co_return;
  Runtime& runtime = state_.get_runtime();
  co_await state_.context.views.wait_for_generation(0);
  std::string logged_cause;
  while (get_unconverted_bytes().has_value()) {
    const Instant start_time = runtime.get_time();
    const Result<uint64_t> byte_count = co_await run_step();
    if (byte_count.is_ok()) {
      if (!std::exchange(is_converting_, true)) {
        runtime.log(Severity::info, "storage_converting", "{} bytes remain in RocksDB",
                    get_unconverted_bytes().value_or(0));
      }
      logged_cause.clear();
      co_await sleep_for(runtime.get_time() - start_time);
      continue;
    }
    is_converting_ = false;
    const Error& error = byte_count.get_error();
    if (error.code != kConversionDeferred) co_return state_.termination.fail(error);
    if (std::exchange(logged_cause, error.message) != error.message)
      runtime.log(Severity::info, "storage_conversion_deferred", "{}", error.message);
    co_await sleep_until_tick(runtime, kRetryInterval);
  }
  is_converting_ = false;
  runtime.log(Severity::info, "storage_converted", "the native engine holds the copy of team {}",
              state_.team);
}

}  // namespace cirrus::storage
