#pragma once

// A quarantined engine is a FormerCopy while its directory has a file with that description. The
// functions with a FileSystem block.

#include <set>

#include "protocol/moved_row_messages.h"
#include "protocol/salvage_messages.h"
#include "roles/storage/persistence/disk_format.h"
#include "rpc/service.h"
#include "runtime/file_system.h"
#include "runtime/mutex.h"

namespace cirrus::storage {

// Requires: until remove_copy_description(), only a continuation changes the engine in `directory`.
Status write_copy_description(FileSystem& file_system, const std::string& directory,
                              const FormerCopy& copy);
Status remove_copy_description(FileSystem& file_system, const std::string& directory);

struct OpenedFormerCopy {
  FormerCopy copy;  // After an interrupted continuation, its ranges may trail those of `stored`.
  EngineOptions options;
  StoredReplica stored;
};

// Opens the copy with `id` and `version`. Fails with file_not_found if it has no description. See
// open_damaged_copy() for `is_damaged`.
Result<OpenedFormerCopy> open_former_copy(FileSystem& file_system, const EngineOpener& open_engine,
                                          const StorageOptions& options, uint64_t id,
                                          Version version, bool is_damaged = false);

// Reads the descriptions for each request, because an operator may move a directory at any time.
class FormerCopyService {
 public:
  explicit FormerCopyService(Disk& disk) : disk_(disk) {}

  void add_handlers(rpc::Service& service) {
    service.add_handler(this, &FormerCopyService::handle_list_copies);
    service.add_handler(this, &FormerCopyService::handle_continue_copy);
  }

  // Replies omit the copy with `id` until the node restarts.
  void mark_unreadable(uint64_t id) { unreadable_ids_.insert(id); }

  // Handles an error of the engine with `id` and `version`. After damage, the copy stays listed
  // until its readable rows have been extracted.
  void record_failure(uint64_t id, Version version, const Error& error);
  // Returns the id and the version of each damaged copy, and waits for one if there is none.
  Task<std::pair<uint64_t, Version>> take_damaged_copy();

  // Returns the last received message once, and waits for one if there is none.
  Task<ContinueFormerCopyMessage> take_continuation();

  // The engine of a former copy may be open only under this lock.
  Task<Mutex::Guard> lock_engines() { return engine_mutex_.lock(); }

 private:
  void handle_continue_copy(ContinueFormerCopyMessage message);
  Task<Result<FormerCopies>> handle_list_copies(ListFormerCopiesRequest request);

  Disk& disk_;
  std::set<uint64_t> unreadable_ids_;
  std::optional<ContinueFormerCopyMessage> continuation_;
  std::set<std::pair<uint64_t, Version>> damaged_copies_;
  Condition work_added_;
  Mutex engine_mutex_;
};

}  // namespace cirrus::storage
