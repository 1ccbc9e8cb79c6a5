#pragma once

#include <optional>

#include "protocol/identifiers.h"
#include "runtime/object_store_location.h"

namespace cirrus {

// It has secrets, so only nodes and administrators receive it.
struct BackupDestination {
  ObjectStoreLocation location;
  // Of the store's identity object. A node that finds another one, or none, writes nothing.
  uint64_t store_id = 0;
  Bytes backup_key;  // Empty without encryption.
  CIRRUS_STORED_FIELDS((1, location), (2, store_id), (3, backup_key));

  friend bool operator==(const BackupDestination&, const BackupDestination&) = default;
};

// What keeps a backup running. It is in the register, so it survives the loss of all logs. The
// progress is in the object store.
struct BackupConfiguration {
  BackupDestination destination;
  // Versions of this age stay restorable.
  Duration retention{};
  CIRRUS_STORED_FIELDS((1, destination), (2, retention));

  const std::string& get_url() const { return destination.location.url; }

  friend bool operator==(const BackupConfiguration&, const BackupConfiguration&) = default;
};

struct BackupChange {
  std::optional<BackupConfiguration> configuration;  // Empty to stop the backup.
  CIRRUS_FIELDS((1, configuration));

  friend bool operator==(const BackupChange&, const BackupChange&) = default;
};

}  // namespace cirrus
