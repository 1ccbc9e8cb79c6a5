#pragma once

#include <map>

#include "backup/repository.h"
#include "base/hash_map.h"
#include "roles/backup/manager_context.h"
#include "runtime/semaphore.h"

namespace cirrus::backup {

// Compares the store's listing with what a segment of consecutive manifests refers to.
//
// It reads the manifests of a segment once, and then creates an empty object, the audit marker,
// whose name has a digest of the listed names and sizes, and of the checked sequence numbers. While
// a later listing has that digest, no object of the segment is lost or truncated, and no manager
// reads its manifests again.
class ListingCheck {
 public:
  static constexpr size_t kConcurrentSegmentCount = 4;

  ListingCheck(ManagerContext& context, const Repository& repository)
      : context_(context), repository_(repository) {}

  // Returns the manifests of the segment that are unreadable, or that the listing lacks, shows with
  // another size, or does so for an object of, in ascending order. It omits those that no window
  // needs, and the known losses.
  Task<Result<std::vector<SequenceNumber>>> find_suspect_manifests(uint64_t segment_index);

 private:
  struct ExpectedObject {
    uint64_t name_hash = 0;
    std::optional<uint64_t> size;
  };

  struct Listing {
    bool contains(const ExpectedObject& object) const;

    HashMap<uint64_t, std::optional<uint64_t>> sizes_by_name_hash;
    uint64_t digest = 0;
    std::vector<std::string> marker_names;
  };

  std::vector<SequenceNumber> list_audited_sequences(SequenceNumber begin, SequenceNumber end);
  // Adds the names with `prefix` in (start_after, end_name].
  Task<Status> extend_listing(Listing& listing, std::string prefix, std::string start_after,
                              std::string end_name) const;
  // Both require: `listing` has the manifests.
  Task<> read_expected_objects(const Listing& listing, std::vector<SequenceNumber> sequences);
  Task<> read_expected_objects(const Listing& listing, SequenceNumber sequence);

  ManagerContext& context_;
  const Repository& repository_;
  // Each manifest that has been read, and its objects, until its segment can have a marker.
  std::map<SequenceNumber, std::vector<ExpectedObject>> expected_objects_;
  Semaphore read_permits_{1};
};

}  // namespace cirrus::backup
