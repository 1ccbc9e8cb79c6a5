#pragma once

#include <map>
#include <optional>
#include <set>

#include "client/options.h"
#include "cluster/register/controller_discovery.h"
#include "protocol/view_messages.h"

namespace cirrus::client {

// Keeps the newest ClientView, which any node streams. The streams are not monitored. When requests
// fail or stall, and at long intervals otherwise, the follower checks its view: it opens streams
// until one delivers. It tries connected nodes first, then one coordinator after another, and last
// the controller, so that no node has all clients and a failover causes few handshakes.
//
// Invariant: the follower adopts only views that pass both checks of history_check.h, and only an
// adopted view changes its cluster file.
class ViewFollower {
 public:
  ViewFollower(rpc::Transport& transport, ClusterFile cluster_file, const DatabaseOptions& options);

  // Null until the first view arrives. The pointer is invalid after a suspension.
  const ClientView* get_view() const { return view_.has_value() ? &*view_ : nullptr; }

  const ClusterFile& get_cluster_file() const { return discovery_.get_cluster_file(); }

  // The node that confirmed the view last, and streams the next ones.
  const Address& get_source() const { return source_; }

  // Fails with a permanent connection error, or after `timeout` with the last cause.
  Task<Status> wait_for_view(Duration timeout = kNoTimeout);

  // Fails while a majority of the coordinators refuses this client, or belongs to another instance
  // than the view. Once there is a view, no other refusal of a connection reaches the application.
  // The follower never changes its instance, because the client's ids and versions cannot.
  // Also fails with history_diverged while the only controller that it finds runs another
  // history than its own.
  Status check_cluster() const;

  // Also fails while there is no view, or no node has confirmed it since a check has failed.
  Status check_health() const;

  Suspension wait_for_change(Duration timeout) { return view_changed_.wait(timeout); }

  // Reports that a role in the view failed or stalled.
  void suspect_view();

  // Reports the same, and sleeps for a backoff delay or until the view changes.
  Suspension back_off(uint32_t failure_count);

 private:
  Task<> run_checks();
  // Returns whether a node has confirmed the view.
  Task<bool> check_view(bool is_suspected);
  // Follows coordinators that have moved, and finds the cause of an outage.
  Task<Result<Address>> query_coordinators();
  std::vector<Address> choose_connected_nodes(bool is_suspected) const;
  // Also returns, with false, once no stream that this check has opened remains.
  Task<bool> wait_for_confirmation(Duration timeout);
  size_t count_connecting_streams() const;
  void open_stream(const Address& node);
  void open_stream_to_former_proxy();
  void open_stream_to_stored_coordinator();
  Task<> read_stored_coordinators();
  Task<> read_views(Address node);
  Task<Status> check_history(ClientView view, bool is_first_view);
  bool should_adopt(const ClientView& view) const;
  void adopt_view(ClientView view);
  void update_cluster_file(const ClientView& view);
  // Waits a limited time for the write, unless `view` will not be adopted.
  Task<> store_cluster_file(const ClientView& view);
  void request_file_write();
  Task<> write_cluster_file();

  rpc::Transport& transport_;
  Runtime& runtime_;
  const DatabaseOptions& options_;
  ControllerDiscovery discovery_;
  std::optional<ClientView> view_;
  // The result of the latest query of the coordinators, and the transport's refusal count after it.
  Error connection_error_;
  uint64_t queried_refusal_count_ = 0;
  // The coordinators to which that query was forwarded. They may be those of another history.
  std::vector<Address> forwarded_coordinators_;
  std::optional<Address> controller_;
  Status history_status_;  // Of the last view from `controller_`, until any view is confirmed.
  bool is_view_suspected_ = false;
  // Whether the latest check began because of a failure or a stall.
  bool is_checking_suspicion_ = false;
  // The node that confirmed the view last.
  Address source_;
  // Whether it did so in the latest check, and its stream has not ended.
  bool is_confirmed_ = false;
  bool has_check_failed_ = false;  // Since the last confirmation.
  // The open streams of the latest check that have delivered nothing yet.
  std::set<Address> pending_nodes_;
  Condition stream_changed_;
  Condition view_changed_;
  Condition view_suspected_;
  bool is_file_outdated_ = false;
  Instant file_write_deadline_;
  // Each has at most one task, so that a stalled volume blocks no further threads.
  TaskGroup file_writer_{runtime_.get_scheduler()};
  TaskGroup file_reader_{runtime_.get_scheduler()};
  std::map<Address, TaskGroup> streams_;
  TaskGroup tasks_;
};

}  // namespace cirrus::client
