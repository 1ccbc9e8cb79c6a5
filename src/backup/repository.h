#pragma once

// The objects of one backup:
//
//   identity                                  StoreIdentity
//   manifests/<inverted sequence number>      Manifest; a listing begins with the newest
//   data/<sequence number>-<kind>-<random>    pages, mutations or a catalog
//   data/<sequence number>-audit-<digest>     empty; see roles/backup/listing_check.h
//   exports/<inverted sequence number>        empty; that manifest has completed an export
//
// A sequence number has 16 hexadecimal digits, with a '/' before the last three.

#include <functional>
#include <memory>

#include "backup/manifest.h"
#include "backup/retrying_store.h"
#include "runtime/runtime.h"

namespace cirrus::backup {

inline constexpr uint32_t kBackupFormatVersion = 1;
inline constexpr std::string_view kManifestPrefix = "manifests/";
inline constexpr std::string_view kDataPrefix = "data/";

// Who may write to a store.
struct StoreOwner {
  uint64_t instance_id = 0;              // Of the cluster.
  TenantId exported_tenant = kNoTenant;  // Set if the store holds exports instead of a backup.
  CIRRUS_FIELDS((1, instance_id), (2, exported_tenant));
};

struct StoreIdentity {
  uint64_t store_id = 0;  // Random.
  StoreOwner owner;
  Bytes key_check;  // Empty unless the other objects are encrypted.
  CIRRUS_FIELDS((1, store_id), (2, owner), (3, key_check));
};

// What a command needs to use a store.
struct StoreAccess {
  ObjectStoreLocation location;
  Bytes user_key;  // Empty without encryption.
};

std::string make_manifest_name(SequenceNumber sequence);

// The objects that a restore needs from the manifests of a pass and from later ones have names at
// or above that of the pass's first sequence number.
std::string make_data_name_prefix(SequenceNumber sequence);
std::string draw_data_name(SequenceNumber sequence, std::string_view kind, Random& random);
// False for the files of other programs.
bool is_data_name(std::string_view name);

// Where the manifests of a store end.
struct ChainEnd {
  std::optional<Manifest> manifest;  // The newest readable one.
  SequenceNumber next_sequence = 0;
  std::vector<Error> errors;  // Of the later manifests, which are damaged or missing.
};

// Reads and writes the identity and the manifests. A read fails with file_not_found, data_corrupt
// or unsupported_format, and names the object. A copy shares the store.
//
// Invariant: a backup creates an object only after it has found its identity in the store again,
// and a manifest only after it has also found the previous manifest and the objects that it lists.
class Repository {
 public:
  // Fails with backup_not_found unless the store has an identity, and with wrong_key.
  static Task<Result<Repository>> open_existing(Runtime& runtime, StoreAccess access);

  // For a node, which reports an outage of the store soon, and repeats its work itself. Fails with
  // backup_not_found unless the store has the identity that `destination` names.
  static Task<Result<Repository>> open_destination(Runtime& runtime, BackupDestination destination);

  // Writes an identity unless the store has one. Fails with wrong_cluster or invalid_argument for
  // that of another owner, and with unsupported_operation if the store overwrites objects.
  static Task<Result<Repository>> open_or_create(Runtime& runtime, StoreAccess access,
                                                 StoreOwner owner);

  Runtime& get_runtime() const { return *runtime_; }
  ObjectStore& get_store() const { return *store_; }
  const StoreIdentity& get_identity() const { return identity_; }
  const BackupDestination& get_destination() const { return destination_; }
  const Bytes& get_backup_key() const { return destination_.backup_key; }

  // Fails with backup_not_found if the store has lost its identity, or has another one.
  Task<Status> check_identity() const;
  // Fails if the store refuses writes, unless it is only full, and with unsupported_operation if it
  // overwrites objects.
  Task<Status> check_conditional_writes() const;
  // Checks that the data objects of `manifest` exist and have their sizes.
  Task<Status> check_objects(const Manifest& manifest) const;

  // Fails with data_corrupt if this object keeps failing with io_error while the identity is
  // readable, as with a bad sector or an archived object.
  Task<Result<Bytes>> read_object(std::string name, uint64_t offset, size_t size) const;
  Task<Status> create_object(std::string name, Bytes content) const;

  // `previous` is the manifest that `manifest` continues. Fails with object_exists if another
  // writer, or an earlier attempt, was first.
  Task<Status> write_manifest(Manifest manifest, const std::optional<Manifest>& previous) const;
  // The same without the checks, for an export, which checks its whole pass at the end.
  Task<Status> create_manifest(Manifest manifest) const;
  // Records that manifest `sequence` has completed an export, so that its loss is an error.
  Task<Status> mark_export_complete(SequenceNumber sequence) const;

  Task<Result<Manifest>> read_manifest(SequenceNumber sequence) const;
  // Returns the successor of the newest manifest below `sequence` that the store lists, or 0.
  Task<Result<SequenceNumber>> find_first_absent_manifest(SequenceNumber sequence) const;
  Task<Result<ChainEnd>> find_chain_end() const;
  // Fails if that manifest is damaged.
  Task<Result<std::optional<Manifest>>> read_newest_manifest() const;

  // Returns the first manifest of `window` that satisfies `is_reached`, which must be monotonic and
  // true for the last one. The search needs no manifest after its result to be readable.
  Task<Result<Manifest>> find_manifest(Window window,
                                       std::function<bool(const Manifest&)> is_reached) const;

 private:
  Repository() = default;

  // It does not read the identity.
  static Result<Repository> open_store(Runtime& runtime, const ObjectStoreLocation& location,
                                       Duration retry_timeout);

  Task<Result<StoreIdentity>> fetch_identity() const;
  Task<Status> read_identity();
  Task<Status> check_object(const DataObject& object) const;
  Task<Result<std::vector<SequenceNumber>>> list_newest_manifests() const;
  Task<Status> check_stored_manifest(const Manifest& manifest) const;
  Task<Status> check_previous_manifest(SequenceNumber sequence,
                                       const std::optional<Manifest>& previous) const;
  // Returns the highest sequence numbers in the names with `prefix`, in descending order.
  Task<Result<std::vector<SequenceNumber>>> list_sequences(std::string_view prefix,
                                                           std::string start_after = {}) const;
  Task<Status> create_identity() const;
  Status adopt_user_key(BytesView user_key);

  Runtime* runtime_ = nullptr;
  std::shared_ptr<RetryingStore> store_;
  BackupDestination destination_;
  StoreIdentity identity_;
};

// Whether the error says that an object is missing or damaged, as opposed to a failure of the
// store.
inline bool is_damage(const Error& error) {
  return error.code == ErrorCode::file_not_found || error.code == ErrorCode::data_corrupt;
}

}  // namespace cirrus::backup
