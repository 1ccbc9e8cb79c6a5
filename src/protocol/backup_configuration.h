#pragma once

#include <optional>

#include "protocol/incarnation.h"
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

// An operator's permission to continue the chain of another copy of the cluster, which had written
// no manifest after `last_sequence`.
struct BackupTakeover {
  IncarnationId incarnation = 0;
  uint64_t last_sequence = 0;
  CIRRUS_STORED_FIELDS((1, incarnation), (2, last_sequence));

  friend bool operator==(const BackupTakeover&, const BackupTakeover&) = default;
};

// What keeps a backup running. It is in the register, so it survives the loss of all logs. The
// progress is in the object store.
struct BackupConfiguration {
  BackupDestination destination;
  // Versions of this age stay restorable.
  Duration retention{};
  // Random for each start of a stopped or suspended backup; 0 if release 0.4.0 has started it.
  uint64_t run_id = 0;
  // Lineage::get_restore_id() at the last `backup start`. A later restore suspends the backup.
  std::optional<IncarnationId> restore_id;
  std::optional<BackupTakeover> takeover;
  CIRRUS_STORED_FIELDS((1, destination), (2, retention), (3, run_id), (4, restore_id),
                       (5, takeover));

  const std::string& get_url() const { return destination.location.url; }

  // Whether no `backup stop` lies between the two. A `run_id` of 0 matches any other.
  bool is_same_run(const BackupConfiguration& other) const {
    return destination.store_id == other.destination.store_id &&
           (run_id == other.run_id || run_id == 0 || other.run_id == 0);
  }

  friend bool operator==(const BackupConfiguration&, const BackupConfiguration&) = default;
};

// A full store may have no manifest with the retention that its backup had when it was stopped.
struct StoppedBackup {
  uint64_t store_id = 0;
  Duration retention{};
  CIRRUS_STORED_FIELDS((1, store_id), (2, retention));

  friend bool operator==(const StoppedBackup&, const StoppedBackup&) = default;
};

struct BackupChange {
  std::optional<BackupConfiguration> configuration;  // Empty to stop the backup.
  CIRRUS_FIELDS((1, configuration));

  friend bool operator==(const BackupChange&, const BackupChange&) = default;
};

}  // namespace cirrus
