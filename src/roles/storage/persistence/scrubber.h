#pragma once

#include "protocol/shard_messages.h"
#include "roles/storage/replica_state.h"
#include "roles/storage/transfer/byte_pacer.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "rpc/service.h"

namespace cirrus::storage {

// Reads the engine's files from the disk, to find damage in data that nobody reads while the
// teammates' copies are still intact. Damage ends the replica.
class Scrubber {
 public:
  explicit Scrubber(ReplicaState& state);

  void add_handlers(rpc::Service& service);

  // Verifies one file after another, spread evenly over `scrub_interval`. It resumes at the
  // position of the last batch, and needs no clock that survives a restart.
  Task<> scrub_continuously();
  void add_position(EngineBatch& batch) const;

 private:
  Task<Result<VerifyFileReply>> handle_verify_file(VerifyFileRequest request);
  void handle_suspect_damage(const SuspectDamageMessage& message);
  Task<Result<VerifiedFile>> verify_file(uint64_t position);

  ReplicaState& state_;
  BytePacer pacer_;
  std::optional<uint64_t> position_;  // Empty until it is loaded.
  bool is_damage_suspected_ = false;
  Condition damage_suspected_;
};

}  // namespace cirrus::storage
