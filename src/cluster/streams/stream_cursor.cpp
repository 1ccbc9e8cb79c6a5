#include "cluster/streams/stream_cursor.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/streams/kept_version.h"
#include "cluster/streams/stream_cursor_failover.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace {

constexpr Duration kHeartbeatInterval = 100ms;
constexpr Duration kCommittedOnlyHeartbeatInterval = 250ms;

Task<> wait_for_view_change(ViewHolder& views, const ClusterView* known_view) {
  if (views.get().get() == known_view) co_await views.wait_for_change();
}

}  // namespace

class StreamCursor::Implementation {
 public:
  Implementation(rpc::Transport& transport, ViewHolder& views, StreamId stream, Version position,
                 StreamCursorOptions options)
      : transport_(transport),
        runtime_(transport.get_runtime()),
        views_(views),
        stream_(stream),
        options_(std::move(options)),
        position_(position),
        known_committed_version_(position),
        last_subscription_id_(runtime_.get_random().draw_bits()),
        failover_(options_.local_node, last_subscription_id_, options_.fails_at_first_trim) {}

  Task<Result<CursorBatch>> read_next() {
    if (views_.get() == nullptr) co_await views_.wait_for_generation(0);
    while (true) {
      if (std::optional<CursorBatch> commit = commit_kept_versions()) co_return *std::move(commit);
      CIRRUS_CO_RETURN_IF_ERROR(check_history());
      if (std::optional<CursorBatch> rollback = adopt_view()) co_return *std::move(rollback);
      if (!subscription_.has_value()) {
        if (const Duration delay = retry_time_ - runtime_.get_time(); delay > 0s) {
          co_await views_.wait_for_change(delay);
          retry_time_ = {};
          continue;
        }
        if (std::optional<CursorBatch> gap = skip_lost_versions()) co_return *std::move(gap);
        const Status status = subscribe();
        CIRRUS_CO_RETURN_IF_ERROR(status);
      }
      if (subscription_->received.has_value()) {
        if (std::optional<CursorBatch> batch = consume_received()) co_return *std::move(batch);
      } else if (subscription_->stream.is_ready()) {
        co_await receive();
      } else {
        co_await race(receive(), wait_for_view_change(views_, view_.get()));
      }
    }
  }

  Task<Version> wait_for_unavailable_generation() {
    while (true) {
      co_await replica_failed_.wait();
      const auto next = find_next_generation();
      if (failover_.has_failed_round() && next != view_->state.generations.end()) {
        co_return next->begin_version;
      }
    }
  }

  bool mark_committed(const HistoryPoint& point) {
    if (view_ == nullptr || view_->get_generation().start_version != point.timeline) return false;
    known_committed_version_ =
        std::max(known_committed_version_, std::min(position_, point.version));
    return true;
  }

  void set_demand(StreamDemand demand) {
    CIRRUS_ASSERT(options_.reports_demand);
    demand_ = demand;
    send_demand();
  }

  NodeId get_last_node() const { return last_node_; }
  const std::shared_ptr<const ClusterView>& get_view() const { return view_; }

 private:
  struct Subscription {
    rpc::Stream<StreamBatch> stream;
    NodeId node = 0;
    std::optional<Version> end_version;
    // When the next item is due, before the failover's grace period.
    Instant due_time;
    rpc::Endpoint endpoint;
    uint64_t id = 0;
    std::optional<Result<StreamBatch>> received;
    bool is_paused = false;  // By the last batch, unless a request has followed it.
    bool has_reported_watches = false;
  };

  void send_demand() {
    if (!subscription_.has_value() || !subscription_->is_paused) return;
    if (!demand_.has_waiter && demand_.has_watches == subscription_->has_reported_watches) return;
    transport_.send(subscription_->endpoint, StreamDemandMessage{subscription_->id, demand_});
    subscription_->is_paused = !demand_.has_waiter;
    subscription_->has_reported_watches = demand_.has_watches;
  }

  Duration get_heartbeat_interval() const {
    return options_.is_committed_only ? kCommittedOnlyHeartbeatInterval : kHeartbeatInterval;
  }

  // Returns an empty batch that commits the delivered versions that the logs may have lost.
  std::optional<CursorBatch> commit_kept_versions() {
    if (view_ == nullptr || position_ <= known_committed_version_) return std::nullopt;
    const ClusterState& state = views_.get()->state;
    if (state.history.branch_version == view_->state.history.branch_version) return std::nullopt;
    const HistoryPoint committed{view_->get_generation().start_version, known_committed_version_};
    known_committed_version_ = find_kept_version(state, stream_, committed, position_);
    if (known_committed_version_ == committed.version) return std::nullopt;
    return CursorBatch{std::nullopt, {{}, position_, known_committed_version_}};
  }

  Status check_history() const {
    if (view_ == views_.get() || (view_ == nullptr && !options_.timeline.has_value())) return {};
    const Version version = std::min(position_, known_committed_version_);
    const HistoryPoint point = view_ == nullptr
                                   ? HistoryPoint{*options_.timeline, version}
                                   : view_->state.history.locate_version(version, stream_);
    if (views_.get()->state.history.contains(point, stream_)) return {};
    return make_error(ErrorCode::history_diverged,
                      "a recovery has lost the committed version {} of stream {}", version,
                      stream_);
  }

  // Returns a rollback if the newest view ends a generation of which uncommitted versions were
  // delivered. The recovery may have discarded them.
  std::optional<CursorBatch> adopt_view() {
    if (view_ == views_.get()) return std::nullopt;
    const GenerationId previous_generation = view_ == nullptr ? 0 : view_->get_generation().id;
    const bool is_first_view = view_ == nullptr;
    const bool is_in_ended_generation =
        !is_first_view && position_ < view_->get_generation().begin_version &&
        view_->state.history.branch_version == views_.get()->state.history.branch_version;
    view_ = views_.get();
    if (!is_first_view && view_->get_generation().id == previous_generation) return std::nullopt;

    const Version delivered_version = position_;
    position_ = std::min(position_, known_committed_version_);
    known_committed_version_ =
        std::max(known_committed_version_, view_->get_generation().start_version);
    // A new generation changes nothing for a reader of an ended one. Its failover must continue,
    // because it may take longer than each of a series of generations.
    if (!is_in_ended_generation) end_subscription();
    if (position_ == delivered_version) return std::nullopt;
    CIRRUS_PROBE("stream cursor rolls back at a generation change");
    runtime_.log(Severity::debug, "stream_rolled_back", "stream {} from version {} to {}", stream_,
                 delivered_version, position_);
    return CursorBatch{position_, {{}, position_, known_committed_version_}};
  }

  void end_subscription() {
    subscription_.reset();
    retry_time_ = {};
    failover_.reset_attempts();
  }

  // The generation that follows the one with the position. That may be the oldest one, or none.
  std::vector<Generation>::const_iterator find_next_generation() const {
    return std::ranges::upper_bound(view_->state.generations, position_, {},
                                    &Generation::begin_version);
  }

  const LogGroup& get_log_group(const Generation& generation) const {
    return generation.log_groups[generation.get_group_index(stream_)];
  }

  // Returns an empty batch for the versions whose loss an operator has accepted.
  std::optional<CursorBatch> skip_lost_versions() {
    if (options_.skips_trimmed_versions) {
      position_ = std::max(position_, view_->state.generations.front().begin_version);
    }
    const auto next = find_next_generation();
    if (next == view_->state.generations.begin()) return std::nullopt;
    const LogGroup& group = get_log_group(*std::prev(next));
    const std::optional<Version>& last_version =
        options_.skips_trimmed_versions && group.last_readable_version.has_value()
            ? group.last_readable_version
            : group.last_surviving_version;
    if (!last_version.has_value() || position_ < *last_version) return std::nullopt;
    CIRRUS_ASSERT(next != view_->state.generations.end(),
                  "the newest generation has lost versions");
    position_ = next->begin_version;
    return CursorBatch{std::nullopt, {{}, position_, known_committed_version_}};
  }

  Status subscribe() {
    const std::vector<Generation>& generations = view_->state.generations;
    const auto next = find_next_generation();
    if (next == generations.begin() || failover_.is_position_trimmed() ||
        position_ >=
            get_log_group(*std::prev(next)).last_readable_version.value_or(position_ + 1)) {
      return make_error(ErrorCode::stream_trimmed,
                        "the logs no longer retain stream {} after version {}", stream_, position_);
    }
    const LogGroup& group = get_log_group(*std::prev(next));
    const RoleInstance& replica =
        failover_.choose_replica(group.replicas, generations.back(), runtime_.get_time(),
                                 std::exchange(options_.first_node, 0));

    SubscribeRequest request{.stream = stream_,
                             .position = position_,
                             .is_committed_only = options_.is_committed_only,
                             .skips_trimmed_versions = options_.skips_trimmed_versions,
                             .heartbeat_interval = get_heartbeat_interval()};
    if (next != generations.end()) {
      request.end_version = group.last_surviving_version.value_or(next->begin_version);
    }
    if (group.last_readable_version.has_value()) request.end_version = group.last_readable_version;
    const auto is_in_group = [&](StreamId stream) {
      return std::prev(next)->get_group_index(stream) == std::prev(next)->get_group_index(stream_);
    };
    if (options_.group.has_value() && std::ranges::all_of(options_.group->streams, is_in_group)) {
      request.group_end_version = options_.group->end_version;
    }
    if (options_.reports_demand) request.subscription_id = ++last_subscription_id_;
    subscription_.emplace(Subscription{transport_.open_stream(replica.get_endpoint(), request),
                                       replica.node.id, request.end_version, runtime_.get_time(),
                                       replica.get_endpoint(), request.subscription_id});
    return {};
  }

  Task<> receive() {
    const Instant deadline = subscription_->due_time + failover_.get_grace_period();
    Result<StreamBatch> item = co_await subscription_->stream.read_next(
        std::max<Duration>(deadline - runtime_.get_time(), 1ms));
    subscription_->received.emplace(std::move(item));
  }

  // Returns the received batch, unless it is a heartbeat or the end of the subscription.
  std::optional<CursorBatch> consume_received() {
    Result<StreamBatch> item = *std::exchange(subscription_->received, std::nullopt);
    if (!item.is_ok()) {
      fail_over(item.get_error());
      return std::nullopt;
    }
    failover_.record_success(subscription_->node);
    last_node_ = subscription_->node;
    subscription_->due_time = runtime_.get_time() + get_heartbeat_interval();
    const bool is_news =
        item->end_version > position_ || item->known_committed_version > known_committed_version_;
    subscription_->is_paused = item->is_paused;
    if (!is_news) {
      send_demand();
      return std::nullopt;
    }

    CIRRUS_ASSERT(item->end_version >= position_, "end_version {} is below position {}",
                  item->end_version, position_);
    position_ = item->end_version;
    known_committed_version_ = std::max(known_committed_version_, item->known_committed_version);
    item->known_committed_version = known_committed_version_;
    if (item->is_contended) runtime_.request_polling();
    if (position_ == subscription_->end_version) {
      end_subscription();
    } else {
      failover_.reset_attempts();
    }
    return CursorBatch{std::nullopt, *std::move(item)};
  }

  // The position stays where it is, so a replica that ends short causes no gap.
  void fail_over(const Error& error) {
    runtime_.log(Severity::debug, "stream_failover", "stream {} at version {}, node {:x}: {}",
                 stream_, position_, subscription_->node, error.to_string());
    const Instant now = runtime_.get_time();
    retry_time_ = now + failover_.record_failure(subscription_->node, error.code, now);
    subscription_.reset();
    replica_failed_.notify_all();
  }

  rpc::Transport& transport_;
  Runtime& runtime_;
  ViewHolder& views_;
  StreamId stream_;
  StreamCursorOptions options_;

  std::shared_ptr<const ClusterView> view_;
  Version position_;
  Version known_committed_version_;
  uint64_t last_subscription_id_;  // Starts at a random value, which also seeds the failover.
  ReplicaFailover failover_;
  NodeId last_node_ = options_.first_node;
  Condition replica_failed_;
  Instant retry_time_;
  StreamDemand demand_;
  std::optional<Subscription> subscription_;
};

StreamCursor::StreamCursor(rpc::Transport& transport, ViewHolder& views, StreamId stream,
                           Version position, StreamCursorOptions options)
    : implementation_(std::make_unique<Implementation>(transport, views, stream, position,
                                                       std::move(options))) {}

StreamCursor::~StreamCursor() = default;

Task<Result<CursorBatch>> StreamCursor::read_next() { return implementation_->read_next(); }

Task<Version> StreamCursor::wait_for_unavailable_generation() {
  return implementation_->wait_for_unavailable_generation();
}

bool StreamCursor::mark_committed(const HistoryPoint& point) {
  return implementation_->mark_committed(point);
}

void StreamCursor::set_demand(StreamDemand demand) { implementation_->set_demand(demand); }

NodeId StreamCursor::get_last_node() const { return implementation_->get_last_node(); }

const std::shared_ptr<const ClusterView>& StreamCursor::get_view() const {
  return implementation_->get_view();
}

}  // namespace cirrus
