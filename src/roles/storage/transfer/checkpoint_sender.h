#pragma once

#include "roles/storage/replica_state.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "rpc/service.h"

namespace cirrus::storage {

// Sends checkpoints of the engine to teammates that rebuild their copy. It does not hold the logs
// for them, so a release of the receiver permits a trim.
class CheckpointSender {
 public:
  explicit CheckpointSender(ReplicaState& state) : state_(state) {}

  void add_handlers(rpc::Service& service);

 private:
  using Writer = rpc::StreamWriter<CheckpointChunk>;

  Task<> handle_copy_checkpoint(CopyCheckpointRequest request, Writer writer);
  Task<Status> remove_checkpoint(std::string directory);
  Task<Status> send_checkpoint(std::string directory, const CopyCheckpointRequest& request,
                               Writer& writer);
  // Returns the size of the file.
  Task<Result<uint64_t>> send_file(std::string directory, std::string name, Version base_version,
                                   Writer& writer);

  ReplicaState& state_;
  size_t transfer_count_ = 0;
};

}  // namespace cirrus::storage
