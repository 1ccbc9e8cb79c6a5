#pragma once

// A quarantined engine is a FormerCopy while its directory has a file with that description. The
// functions with a FileSystem block.

#include <set>

#include "protocol/salvage_messages.h"
#include "rpc/service.h"
#include "runtime/file_system.h"

namespace cirrus::storage {

// Requires: the engine in `directory` is closed, and changes only after remove_copy_description().
Status write_copy_description(FileSystem& file_system, const std::string& directory,
                              const FormerCopy& copy);
Status remove_copy_description(FileSystem& file_system, const std::string& directory);

// Returns the quarantine directory of the copy with `id` and `version`, or file_not_found.
Result<std::string> find_former_copy_directory(FileSystem& file_system, uint64_t id,
                                               Version version);

// Reads the descriptions for each request, because an operator may move a directory at any time.
class FormerCopyService {
 public:
  explicit FormerCopyService(Disk& disk) : disk_(disk) {}

  void add_handlers(rpc::Service& service) {
    service.add_handler(this, &FormerCopyService::handle_list_copies);
  }

  // Replies omit the copy with `id` until the node restarts.
  void mark_unreadable(uint64_t id) { unreadable_ids_.insert(id); }

 private:
  Task<Result<FormerCopies>> handle_list_copies(ListFormerCopiesRequest request);

  Disk& disk_;
  std::set<uint64_t> unreadable_ids_;
};

}  // namespace cirrus::storage
