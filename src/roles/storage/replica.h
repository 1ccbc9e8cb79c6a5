#pragma once

#include "protocol/log_space_messages.h"
#include "protocol/salvage_messages.h"
#include "roles/storage/conversion/converter.h"
#include "roles/storage/expiry/expiry_sweeper.h"
#include "roles/storage/persistence/engine_maintenance.h"
#include "roles/storage/persistence/former_copies.h"
#include "roles/storage/persistence/persister.h"
#include "roles/storage/reads/read_service.h"
#include "roles/storage/reads/row_size_service.h"
#include "roles/storage/transfer/checkpoint_sender.h"
#include "roles/storage/transfer/dropped_row_deleter.h"
#include "roles/storage/transfer/shard_fetcher.h"
#include "roles/storage/transfer/shard_service.h"

namespace cirrus::storage {

// An open copy of a team's data: it follows the team's stream and serves the node's storage
// endpoint until it is destroyed.
class Replica {
 public:
  Replica(const RoleContext& context, const StorageOptions& options, const StoredReplica& stored,
          FormerCopyService& former_copies);

  // Returns data_corrupt, the error of a failed write, or, once the copy is stranded,
  // stream_trimmed, history_diverged or operation_cancelled.
  Task<Error> wait_for_failure() { return state_.termination.wait_for_failure(); }

  void request_durability(Version version) { state_.versions.request_durability(version); }

  // Stops following the stream, and fails once the committed versions are durable.
  void strand(std::string reason) {
    state_.termination.strand({ErrorCode::history_diverged, std::move(reason)});
  }

  // Like strand(), for a node that has left its team. The error is operation_cancelled.
  void stop_following() {
    state_.termination.strand({ErrorCode::operation_cancelled, "the node has left its team"});
  }

  // Ends the read window, and starts to persist it at full speed. Clients would get
  // transaction_too_old, so the replica first leaves the endpoint, which sends them to a teammate.
  void prepare_for_exit();

  HistoryPoint get_committed_point() const {
    return state_.versions.locate_version(state_.versions.get_committed());
  }
  CopyDescription describe_copy() const;
  StorageProgress get_progress() const;
  bool is_awaiting_space() const { return persister_.is_awaiting_space(); }
  std::vector<Metric> get_metrics() const;

 private:
  Task<> detect_lost_logs();
  void handle_persist_early(const PersistEarlyMessage& message);
  Result<CopyDescription> handle_describe_copy(const DescribeCopyRequest& request);

  ReplicaState state_;
  RowReader reader_{state_};
  FetchTracker fetch_tracker_{state_};
  StreamApplier applier_{state_, reader_, fetch_tracker_};
  DroppedRowDeleter dropped_row_deleter_{state_, applier_};
  Scrubber scrubber_{state_};
  Persister persister_;
  EngineMaintenance maintenance_{state_};
  Converter converter_{state_};
  ShardFetcher fetcher_{state_, applier_, fetch_tracker_};
  RowSizeService row_sizes_{reader_};
  ShardService shard_service_{state_, reader_, row_sizes_};
  CheckpointSender checkpoint_sender_{state_};
  ReadService read_service_{state_, reader_};
  ExpirySweeper sweeper_{state_, reader_};
  TaskGroup tasks_;
  std::optional<rpc::Service> service_;
};

}  // namespace cirrus::storage
