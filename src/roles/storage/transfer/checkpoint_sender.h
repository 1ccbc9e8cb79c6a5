#pragma once

#include <set>

#include "roles/storage/replica_state.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "rpc/service.h"

namespace cirrus::storage {

// Sends checkpoints of the engine to teammates that rebuild their copy.
class CheckpointSender {
 public:
  explicit CheckpointSender(ReplicaState& state) : state_(state) {}

  void add_handlers(rpc::Service& service);

  // The logs must keep the stream after this version for the receivers; kNever if there is none.
  Version get_retained_version() const {
    return retained_versions_.empty() ? kNever : *retained_versions_.begin();
  }

 private:
  using Writer = rpc::StreamWriter<CheckpointChunk>;

  Task<> handle_copy_checkpoint(CopyCheckpointRequest request, Writer writer);
  Task<Status> remove_checkpoint(std::string directory);
  Task<Status> send_checkpoint(std::string directory, const CopyCheckpointRequest& request,
                               Writer& writer);
  // Returns the size of the file.
  Task<Result<uint64_t>> send_file(std::string directory, std::string name, Writer& writer);

  ReplicaState& state_;
  std::multiset<Version> retained_versions_;
  size_t transfer_count_ = 0;
};

}  // namespace cirrus::storage
