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
// whose name has a digest of the listing and of the checked sequence numbers. While a later listing
// has that digest, the segment has lost no object, and no manager reads its manifests again.
class ListingCheck {
 public:
  static constexpr size_t kConcurrentSegmentCount = 4;

  ListingCheck(ManagerContext& context, const Repository& repository)
      : context_(context), repository_(repository) {}

  // Returns the manifests of the segment that are unreadable, or that the listing lacks or lacks an
  // object of, in ascending order. It omits those that no window needs, and the known losses.
  Task<Result<std::vector<SequenceNumber>>> find_suspect_manifests(uint64_t segment_index);

 private:
  struct Listing {
    HashSet<uint64_t> name_hashes;
    uint64_t digest = 0;
    std::vector<std::string> marker_names;
  };

  std::vector<SequenceNumber> list_audited_sequences(SequenceNumber begin, SequenceNumber end);
  // Adds the names with `prefix` in (start_after, end_name].
  Task<Status> extend_listing(Listing& listing, std::string prefix, std::string start_after,
                              std::string end_name) const;
  Task<> read_expected_hashes(std::vector<SequenceNumber> sequences);
  Task<> read_expected_hashes(SequenceNumber sequence);

  ManagerContext& context_;
  const Repository& repository_;
  // The hashes of the names of a manifest's objects, until its segment can have a marker.
  std::map<SequenceNumber, std::vector<uint64_t>> expected_hashes_;
  Semaphore read_permits_{1};
};

}  // namespace cirrus::backup
