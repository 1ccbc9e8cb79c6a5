#pragma once

#include <memory>

#include "cluster/role.h"
#include "roles/storage/persistence/engine.h"
#include "roles/storage/storage_options.h"

namespace cirrus {

class StorageRole : public Role {
 public:
  virtual StorageProgress get_progress() const = 0;

  // Stops serving, and makes the committed versions of an open copy durable. The process must exit
  // afterwards. It waits for the disk without limit, but not for disk space.
  virtual Task<> persist_before_exit() = 0;
};

// Runs for the life of a storage-capable node. It follows the metadata to learn its team, and is
// a spare while it has none. Fails with unsupported_format.
Task<Result<std::unique_ptr<StorageRole>>> open_storage(RoleContext context, StorageOptions options,
                                                        EngineOpener open_engine);

}  // namespace cirrus
