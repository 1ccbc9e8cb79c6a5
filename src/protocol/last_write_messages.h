#pragma once

// A client sends its first reads before it has their read version. The resolvers then tell it
// whether the results hold at that version too.

#include <algorithm>
#include <vector>

#include "base/packed_list.h"
#include "protocol/identifiers.h"

namespace cirrus {

// The limits of one ReadVersionRequest.
inline constexpr size_t kMaxFirstReadCount = 1024;
inline constexpr size_t kMaxFirstReadBoundBytes = 512;

struct FirstRead {
  TenantId tenant = 0;
  KeyRangeView range;      // Tenant-relative.
  bool is_cached = false;  // Whether the client sends no request for it to a storage node.

  size_t get_max_bound_bytes() const { return std::max(range.begin.size(), range.end.size()); }

  void encode(Writer& writer) const {
    writer.write(tenant);
    range.encode(writer);
    writer.write(is_cached);
  }
  static FirstRead decode(Reader& reader) {
    return {reader.read<TenantId>(), KeyRangeView::decode(reader), reader.read<bool>()};
  }
};

using FirstReadList = PackedList<FirstRead>;

// No version in (versions[i], resolved_version] changes the result of read i.
struct LastWrites {
  static constexpr Version kUnknown = INT64_MAX;

  Version resolved_version = 0;
  std::vector<Version> versions;  // Empty if nothing is known.
  CIRRUS_FIELDS((1, resolved_version), (2, versions));
};

// A resolver that does not own all of a range answers with kUnknown.
struct FindLastWritesRequest {
  static constexpr rpc::MessageSpec kSpec{"resolver.find_last_writes"};
  using Reply = LastWrites;

  FirstReadList reads;
  // The highest one that the proxy knows, or 0. The reads are at most slightly older.
  Version committed_version = 0;
  CIRRUS_FIELDS((1, reads), (2, committed_version));
};

}  // namespace cirrus
