#include "client/view_follower.h"

#include "base/backoff.h"
#include "base/probe.h"

namespace cirrus::client {

ViewFollower::ViewFollower(rpc::Transport& transport, ClusterFile cluster_file,
                           const DatabaseOptions& options)
    : transport_(transport),
      runtime_(transport.get_runtime()),
      options_(options),
      discovery_(transport, std::move(cluster_file), options.on_cluster_file_change),
      stream_task_(runtime_.get_scheduler()),
      tasks_(runtime_.get_scheduler()) {
  tasks_.spawn(follow_controllers());
}

Task<Status> ViewFollower::wait_for_view(Duration timeout) {
  const Instant start_time = runtime_.get_time();
  while (!view_.has_value()) {
    const Duration elapsed = runtime_.get_time() - start_time;
    const bool is_refused = connection_error_.get_class() == ErrorClass::permanent;
    if (is_refused || elapsed >= timeout) co_return connection_error_;
    co_await view_changed_.wait(timeout == kNoTimeout ? timeout : timeout - elapsed);
  }
  co_return Status();
}

Status ViewFollower::check_cluster() const {
  const bool is_replaced = connection_error_.code == ErrorCode::wrong_cluster && !is_stream_live_;
  return is_replaced ? connection_error_ : Status();
}

void ViewFollower::suspect_view() {
  is_view_suspected_ = true;
  view_suspected_.notify_all();
}

Suspension ViewFollower::back_off(uint32_t failure_count) {
  suspect_view();
  return view_changed_.wait(draw_backoff(runtime_.get_random(), failure_count, options_.min_backoff,
                                         options_.max_backoff));
}

Task<> ViewFollower::follow_controllers() {
  // Checks slow down while they find nothing new, to spare the coordinators in a long outage.
  constexpr uint32_t kChecksPerDoubling = 16;
  constexpr int kMaxSlowdown = 4;
  // A deposed controller may still answer, so some checks ask the coordinators regardless.
  constexpr uint32_t kChecksPerSearch = 8;
  Random& random = runtime_.get_random();
  const Duration max_delay = kMaxSlowdown * options_.stall_timeout;
  while (true) {
    is_view_suspected_ = false;
    const bool is_search = ++check_count_ % kChecksPerSearch == 0 || !is_stream_live_;
    if (is_search) {
      co_await search_controller();
    } else {
      open_stream();
    }
    co_await sleep_for(
        draw_backoff(random, check_count_ / kChecksPerDoubling, options_.stall_timeout, max_delay));
    if (!is_search && !is_stream_live_) continue;

    // A controller that answers announces each change, so slow proxies are no reason to hurry.
    if (is_stream_live_) co_await stream_ended_.wait(max_delay);
    if (view_.has_value() && !is_view_suspected_) {
      const Duration interval = options_.idle_view_check_interval;
      co_await view_suspected_.wait(random.draw_duration(interval / 2, interval));
    }
  }
}

Task<> ViewFollower::search_controller() {
  Result<Address> controller = co_await discovery_.find_controller();
  if (controller.is_ok()) {
    controller_ = *std::move(controller);
    co_return open_stream();
  }
  connection_error_ = controller.get_error();
  if (!view_.has_value()) view_changed_.notify_all();
}

void ViewFollower::open_stream() {
  is_stream_live_ = false;
  stream_task_.cancel_all();
  stream_task_.spawn(read_views(controller_));
}

Task<> ViewFollower::read_views(Address controller) {
  connection_error_ = make_error(ErrorCode::unavailable,
                                 "the controller at {} has no view yet; see `cirruskv status`",
                                 controller.to_string());
  rpc::Stream<ClientView> stream =
      transport_.open_stream({controller, kControllerService}, WatchClientViewRequest{});
  while (true) {
    Result<ClientView> view = co_await stream.read_next();
    is_stream_live_ = view.is_ok();
    if (!view.is_ok()) {
      CIRRUS_PROBE("client loses the view stream");
      stream_ended_.notify_all();
      if (view.has_error(ErrorCode::permission_denied)) {
        connection_error_ = view.get_error();
        view_changed_.notify_all();
      }
      suspect_view();
      co_return;
    }
    if (!view_.has_value() || view->id > view_->id) adopt_view(*std::move(view));
  }
}

void ViewFollower::adopt_view(ClientView view) {
  runtime_.log(Severity::debug, "client_view_changed", "generation {}, view {}.{}", view.generation,
               view.id.ballot, view.id.sequence);
  transport_.bind_to_instance(view.instance_id);
  discovery_.update_coordinators(view.coordinators);
  view_ = std::move(view);
  check_count_ = 0;
  view_changed_.notify_all();
}

}  // namespace cirrus::client
