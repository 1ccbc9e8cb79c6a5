#pragma once

#include <absl/container/btree_map.h>

#include "protocol/storage_messages.h"

namespace cirrus::read_version_proxy {

// The outcome records of one bucket in the versions (begin_version, end_version], collected from
// the stream of the bucket's team.
//
// Invariant: the records are complete if the team owns the bucket at a version of at least
// end_version, and add_entry() has accepted every entry after begin_version through that version.
class LoggedOutcomes {
 public:
  LoggedOutcomes(TenantId bucket, Version begin_version, Version end_version)
      : bucket_(bucket), begin_version_(begin_version), end_version_(end_version) {}

  // Fails with unavailable if the entry changes whether the team receives or owns the bucket.
  Status add_entry(Version version, BytesView payload);

  bool covers_request(const FindOutcomeRequest& request) const {
    return begin_version_ <= request.after_version && request.expiry_version <= end_version_;
  }

  // Requires: covers_request(request).
  FindOutcomeReply find_outcome(const FindOutcomeRequest& request) const;

 private:
  TenantId bucket_;
  Version begin_version_;
  Version end_version_;
  absl::btree_map<CommitId, CommitReply> commits_;
};

}  // namespace cirrus::read_version_proxy
