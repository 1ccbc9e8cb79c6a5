#pragma once

#include <string>

#include "protocol/identifiers.h"

namespace cirrus {

struct BackupDestination {
  std::string url;
  // Of the store's identity object. A node that finds another one, or none, writes nothing.
  uint64_t store_id = 0;
  CIRRUS_STORED_FIELDS((1, url), (2, store_id));

  friend bool operator==(const BackupDestination&, const BackupDestination&) = default;
};

// The part of the metadata that keeps a backup running. The progress is in the object store.
struct BackupConfiguration {
  BackupDestination destination;
  // Versions of this age stay restorable.
  Duration retention{};
  CIRRUS_STORED_FIELDS((1, destination), (2, retention));

  friend bool operator==(const BackupConfiguration&, const BackupConfiguration&) = default;
};

}  // namespace cirrus
