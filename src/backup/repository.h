#pragma once

// The objects of one backup:
//
//   identity                                  StoreIdentity
//   manifests/<inverted sequence number>      Manifest; a listing begins with the newest
//   data/<sequence number>-<kind>-<random>    pages, mutations or a catalog
//
// A sequence number has 16 hexadecimal digits, with a '/' before the last three.

#include <functional>
#include <memory>

#include "backup/manifest.h"
#include "runtime/runtime.h"

namespace cirrus::backup {

inline constexpr uint32_t kBackupFormatVersion = 1;
inline constexpr std::string_view kDataPrefix = "data/";

struct StoreIdentity {
  uint64_t store_id = 0;     // Random.
  uint64_t instance_id = 0;  // Of the only cluster that may write here.
  CIRRUS_FIELDS((1, store_id), (2, instance_id));
};

std::string make_manifest_name(SequenceNumber sequence);

// No manifest before `sequence` refers to an object whose name is at or above this one.
std::string make_data_name_prefix(SequenceNumber sequence);
std::string draw_data_name(SequenceNumber sequence, std::string_view kind, Random& random);
// False for the files of other programs.
bool is_data_name(std::string_view name);

// Reads and writes the identity and the manifests. A read fails with file_not_found, data_corrupt
// or unsupported_format, and names the object. A copy shares the store.
class Repository {
 public:
  // Fails with backup_not_found unless the store has an identity.
  static Task<Result<Repository>> open_existing(Runtime& runtime, std::string url);

  // The same, unless it has the identity that `destination` names.
  static Task<Result<Repository>> open_destination(Runtime& runtime, BackupDestination destination);

  // Writes an identity unless the store has one. Fails with wrong_cluster for another cluster's.
  static Task<Result<Repository>> open_or_create(Runtime& runtime, std::string url,
                                                 uint64_t instance_id);

  ObjectStore& get_store() const { return *store_; }
  const StoreIdentity& get_identity() const { return identity_; }
  BackupDestination get_destination() const { return {store_->get_url(), identity_.store_id}; }

  // Fails with object_exists if another writer was first.
  Task<Status> write_manifest(Manifest manifest) const;
  Task<Result<Manifest>> read_manifest(SequenceNumber sequence) const;
  Task<Result<std::optional<Manifest>>> read_newest_manifest() const;

  // Returns the first manifest of `window` that satisfies `is_reached`, which must be monotonic and
  // true for the last one. The search needs no manifest after its result to be readable.
  Task<Result<Manifest>> find_manifest(Window window,
                                       std::function<bool(const Manifest&)> is_reached) const;

 private:
  Repository(std::shared_ptr<ObjectStore> store, StoreIdentity identity)
      : store_(std::move(store)), identity_(identity) {}

  std::shared_ptr<ObjectStore> store_;
  StoreIdentity identity_;
};

// Whether the error says that an object is missing or damaged, as opposed to a failure of the
// store.
inline bool is_damage(const Error& error) {
  return error.code == ErrorCode::file_not_found || error.code == ErrorCode::data_corrupt;
}

}  // namespace cirrus::backup
