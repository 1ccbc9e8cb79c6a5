#pragma once

// A change feed is a set of ordinary rows in its tenant's server keys, below `\xff\xfe f <name> /`:
//
//   a <service second>   the last position that was recorded in that second
//   c <position>         one change, as an encoded MutationView
//   h                    the head: the last position
//   s                    the FeedState
//
// Invariant: at every version, the `c` rows are exactly the committed changes of the feed's prefix
// with positions above FeedState::trimmed_position. Commit proxies keep it, because they write a
// change in the version of its commit, and raise that position in the version that clears rows.

#include <optional>

#include "protocol/metadata.h"
#include "protocol/mutation.h"

namespace cirrus {

inline constexpr size_t kMaxFeedNameBytes = 64;
inline constexpr size_t kMaxFeedPrefixBytes = 256;
inline constexpr size_t kMaxTenantFeedCount = 16;
// A salvage restarts all feeds in one version.
inline constexpr size_t kMaxClusterFeedCount = 50'000;

inline constexpr size_t kPositionBytes = kVersionstampBytes + sizeof(uint32_t);

// Every position is below this bound.
inline constexpr BytesView kPositionEnd = "\xff";

Bytes make_position(BytesView versionstamp, uint32_t index);

// The greatest position that a commit at `version` can have.
Bytes make_last_position(Version version);

Status check_feed_name(std::string_view name);
Status check_feed(const FeedInfo& feed);
Error make_feed_not_found_error(std::string_view name);

// The name that subscribers see. Requires: a feed can have a change of `type`.
std::string_view get_operation_name(MutationType type);

// Whether the tenant-relative `key` belongs to any feed.
bool is_feed_key(BytesView key);

// The tenant-relative keys of one feed.
class FeedKeys {
 public:
  // Requires: check_feed_name(name) succeeds.
  explicit FeedKeys(std::string_view name);

  Bytes make_second_key(int64_t service_second) const;
  // `position` may be any bound of positions.
  Bytes make_change_key(BytesView position) const { return make_key('c', position); }
  Bytes get_head_key() const { return make_key('h'); }
  Bytes get_state_key() const { return make_key('s'); }
  KeyRange get_range() const { return {prefix_, get_key_after(get_state_key())}; }

  // Requires: `key` is a result of make_second_key().
  int64_t get_second(BytesView key) const;
  // Returns nothing unless `key`, which must be in get_range(), is that of a change.
  std::optional<BytesView> find_position(BytesView key) const;

 private:
  Bytes make_key(char tag, BytesView suffix = {}) const;

  Bytes prefix_;
};

// Encoded states are ordered by `trimmed_position`, so a trim is a blind byte_max.
struct FeedState {
  // Of the last removed change, or else the last position of `start_version`.
  Bytes trimmed_position;
  Version start_version = 0;
  Bytes prefix;

  Bytes encode() const;
  static Result<FeedState> decode(BytesView value);
};

}  // namespace cirrus
