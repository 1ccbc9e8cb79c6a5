#include "workloads/traffic/feed_traffic.h"

#include "base/probe.h"
#include "client/transaction.h"
#include "protocol/feed_rows.h"
#include "protocol/prefix_range.h"
#include "runtime/combinators.h"
#include "workloads/traffic/feed_ledger.h"

namespace cirrus::traffic {
namespace {

constexpr const char* kFeedName = "bench";
constexpr Duration kMaxWaitDuration = 1s;
constexpr double kComparisonProbability = 0.02;
constexpr double kPauseProbability = 0.05;
// A full disk or quota shortens the retention to this.
constexpr Duration kShortestRetention = 5s;

struct SharedState {
  explicit SharedState(const TrafficOptions& traffic_options)
      : options(traffic_options), ledger(options.seed, options.value_bytes) {}

  const TrafficOptions options;
  FeedLedger ledger;
  SharedValue<std::atomic<uint64_t>> client_count;
};

Task<Result<RangeResult>> read_prefix(Transaction& transaction) {
  return transaction.get_range(make_prefix_range(kFeedPrefix), {.isolation = Isolation::snapshot});
}

Task<> sleep_once(Duration duration) { co_await sleep_for(duration); }

// What writers and subscribers share.
class FeedClient : public TrafficClient {
 public:
  FeedClient(SharedState& state, ClientContext context)
      : state_(state), context_(std::move(context)) {}

  Task<Status> prepare_chunk(size_t) override {
    Database* database = context_.session.find_native_database();
    if (database == nullptr) {
      co_return make_error(ErrorCode::invalid_argument,
                           "change-feed needs the native client; omit --library");
    }
    const Bytes tenant = state_.options.get_tenant_name();
    Result<Version> version = co_await database->delete_feed(tenant, kFeedName);
    if (!version.has_error(ErrorCode::feed_not_found)) CIRRUS_CO_RETURN_IF_ERROR(version);
    context_.session.clear_range({}, kUserKeyEnd);
    const Status status = co_await context_.session.commit();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    version = co_await database->create_feed(
        tenant, {kFeedName, Bytes(kFeedPrefix), state_.options.feed_retention});
    co_return version.to_status();
  }

  Task<Status> audit_chunk(size_t) override {
    const uint64_t min_count = state_.ledger.get_acknowledged_count();
    const Result<RangeResult> prefix = co_await read_prefix(get_transaction());
    CIRRUS_CO_RETURN_IF_ERROR(prefix);
    check_commit_count(PrefixCopy(prefix->rows, 0), min_count);
    co_return Status();
  }

 protected:
  Transaction& get_transaction() const { return *context_.session.find_native_transaction(); }

  // `min_count` commits were acknowledged before `copy` got its read version.
  void check_commit_count(const PrefixCopy& copy, uint64_t min_count) {
    const uint64_t count = copy.get_commit_count();
    const uint64_t max_count = state_.ledger.get_possible_count();
    if (min_count <= count && count <= max_count && !copy.is_within_write()) return;
    context_.violations.add("a current copy of the prefix has {}{} commits, expected {} to {}",
                            copy.is_within_write() ? "a part of the last of " : "", count,
                            min_count, max_count);
  }

  SharedState& state_;
  ClientContext context_;
};

class FeedWriter final : public FeedClient {
 public:
  using FeedClient::FeedClient;

  std::optional<Task<>> make_wait() override {
    const double rate = state_.options.commits_per_writer_second;
    if (rate == 0 || std::exchange(has_waited_, true)) return std::nullopt;
    return sleep_once(from_seconds((0.5 + context_.random.draw_fraction()) / rate));
  }

  TransactionPlan draw_transaction() override {
    has_waited_ = false;
    return {.is_writing = true};
  }

  // Each attempt is a new write, so that the retry of an unknown outcome repeats none.
  Task<Status> run_attempt() override {
    Transaction& transaction = get_transaction();
    const FeedLedger::WriteId id = state_.ledger.begin_write(context_.read_clock());
    const MutationList mutations = state_.ledger.make_mutations(id);
    for (const auto& [type, key, value] : mutations) {
      if (type == MutationType::set) {
        transaction.set(key, value);
      } else if (type == MutationType::clear) {
        transaction.clear(key);
      } else if (type == MutationType::clear_range) {
        transaction.clear_range(key, value);
      } else {
        transaction.apply_atomic(type, key, value);
      }
    }
    const Status status = co_await context_.session.commit();
    if (status.is_ok()) {
      state_.ledger.record_acknowledgment(id, transaction.get_commit_position()->version,
                                          context_.violations);
    } else if (!is_outcome_unknown(status)) {
      state_.ledger.record_abort(id, context_.violations);
    }
    co_return status;
  }

 private:
  bool has_waited_ = false;
};

class Subscriber final : public FeedClient {
 public:
  using FeedClient::FeedClient;

  std::optional<Task<>> make_wait() override {
    if (remaining_pause_ > 0s) {
      const Duration duration = std::min(remaining_pause_, kMaxWaitDuration);
      remaining_pause_ -= duration;
      return sleep_once(duration);
    }
    if (watch_.has_value()) return wait_for_watch();
    return std::nullopt;
  }

  TransactionPlan draw_transaction() override {
    if (context_.random.draw_boolean(kPauseProbability)) {
      remaining_pause_ = context_.random.draw_duration(0s, state_.options.max_subscriber_pause);
    }
    return {};
  }

  Task<Status> run_attempt() override {
    watch_.reset();
    Transaction& transaction = get_transaction();
    const uint64_t min_count = state_.ledger.get_acknowledged_count();
    const Result<bool> is_current =
        co_await (copy_.has_value() ? follow_feed(transaction) : copy_prefix(transaction));
    CIRRUS_CO_RETURN_IF_ERROR(is_current);
    if (*is_current) {
      check_commit_count(*copy_, min_count);
      watch_ = transaction.watch_feed_head(kFeedName);
    }
    co_return co_await context_.session.commit();
  }

 private:
  Task<> wait_for_watch() {
    const std::optional<Status> status =
        co_await run_with_timeout(watch_->wait_for_change(), kMaxWaitDuration);
    if (!status.has_value()) co_return;
    context_.violations.add_if_error("the watch of a feed's head", *status);
    watch_.reset();
  }

  // Both return whether the copy has reached the read version.
  Task<Result<bool>> copy_prefix(Transaction& transaction) {
    const Result<RangeResult> prefix = co_await read_prefix(transaction);
    CIRRUS_CO_RETURN_IF_ERROR(prefix);
    PrefixCopy copy(prefix->rows, *transaction.find_read_version());
    if (trimmed_copy_.has_value() && !has_lacked_expired_change(copy)) {
      const Result<bool> has_restarted = co_await has_feed_restarted();
      CIRRUS_CO_RETURN_IF_ERROR(has_restarted);
      if (!*has_restarted) {
        context_.violations.add("position {} with {} of {} commits is trimmed at version {}",
                                escape_bytes(trimmed_copy_->get_next_position()),
                                trimmed_copy_->get_commit_count(), copy.get_commit_count(),
                                *transaction.find_read_version());
      }
    }
    trimmed_copy_.reset();
    copy_ = std::move(copy);
    co_return true;
  }

  Task<Result<bool>> follow_feed(Transaction& transaction) {
    const Result<ChangePage> page = co_await transaction.read_changes(
        kFeedName, {copy_->get_next_position(), Bytes(kPositionEnd)},
        {.row_limit = state_.options.scan_row_count, .isolation = Isolation::snapshot});
    if (page.has_error(ErrorCode::feed_position_trimmed)) {
      CIRRUS_PROBE("a subscriber falls behind the retention");
      trimmed_copy_ = std::exchange(copy_, std::nullopt);
      context_.session.begin(0);
      co_return false;
    }
    CIRRUS_CO_RETURN_IF_ERROR(page);
    const Instant now = context_.read_clock();
    for (const Change& change : page->changes) {
      if (const auto write = copy_->apply_change(change, state_.ledger, context_.violations)) {
        context_.statistics->delivery_latency.record(now - state_.ledger.get_submit_time(*write));
      }
    }
    if (page->has_more || !context_.random.draw_boolean(kComparisonProbability)) {
      co_return !page->has_more;
    }
    const Result<RangeResult> prefix = co_await read_prefix(transaction);
    CIRRUS_CO_RETURN_IF_ERROR(prefix);
    if (!copy_->has_rows(prefix->rows)) {
      context_.violations.add("a subscriber's copy differs from the prefix at version {}",
                              *transaction.find_read_version());
    }
    co_return true;
  }

  // Whether a forced recovery after the trimmed position has started the feed again. That is the
  // only change of the start version during a run, and it follows a jump of the version.
  Task<Result<bool>> has_feed_restarted() {
    const auto tenants = co_await context_.session.find_native_database()->list_tenants(
        make_single_key_range(state_.options.get_tenant_name()));
    CIRRUS_CO_RETURN_IF_ERROR(tenants);
    const FeedInfo* feed = tenants->empty() ? nullptr : tenants->front().find_feed(kFeedName);
    const auto version =
        static_cast<Version>(decode_big_endian(trimmed_copy_->get_next_position()));
    co_return feed != nullptr && feed->start_version > version + kUnprovenJump;
  }

  // Whether the trimmed copy lacks a change that may be past the retention.
  bool has_lacked_expired_change(const PrefixCopy& current) const {
    const auto age = static_cast<Version>(decode_big_endian(current.get_next_position()) -
                                          decode_big_endian(trimmed_copy_->get_next_position()));
    const Duration retention = std::min(state_.options.feed_retention, kShortestRetention);
    const bool has_lacked_change = trimmed_copy_->is_within_write() ||
                                   trimmed_copy_->get_commit_count() < current.get_commit_count();
    return has_lacked_change && age >= retention / 1s * kVersionsPerSecond;
  }

  std::optional<PrefixCopy> copy_;
  std::optional<PrefixCopy> trimmed_copy_;
  std::optional<Watch> watch_;
  Duration remaining_pause_{};
};

class FeedTraffic final : public Traffic {
 public:
  explicit FeedTraffic(const TrafficOptions& options) : state_(options) {}

  std::vector<Bytes> get_tenant_names() const override {
    return {state_.options.get_tenant_name()};
  }
  size_t get_chunk_count() const override { return 1; }
  uint32_t get_chunk_tenant(size_t) const override { return 0; }

  std::unique_ptr<TrafficClient> make_client(ClientContext context) override {
    const uint64_t period = uint64_t{state_.options.subscribers_per_writer} + 1;
    if (context.statistics == nullptr || (*state_.client_count)++ % period == 0) {
      return std::make_unique<FeedWriter>(state_, std::move(context));
    }
    return std::make_unique<Subscriber>(state_, std::move(context));
  }

 private:
  SharedState state_;
};

}  // namespace

std::unique_ptr<Traffic> make_feed_traffic(const TrafficOptions& options) {
  return std::make_unique<FeedTraffic>(options);
}

}  // namespace cirrus::traffic
