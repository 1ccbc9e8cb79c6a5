#pragma once

#include <map>
#include <set>

#include "roles/commit_proxy/batch.h"

namespace cirrus::commit_proxy {

// Holds the not_committed replies until a retry can succeed: the resolvers have found the keys
// free, and their last write is committed. This paces clients whether or not they back off.
//
// Under contention the reply goes out before that commit. The client then fetches its read version
// meanwhile, and waits for the commit with an AwaitCommitRequest.
//
// A blind write of reserved keys is held too. It then gets an error on which the client resends it.
// So does a first attempt whose reads are still current, until its read version is 3 s old.
class HeldConflicts {
 public:
  // Each reply is appended to `answers` when it is due.
  HeldConflicts(size_t max_held_count, std::vector<Answer>& answers)
      : max_held_count_(max_held_count), answers_(answers) {}

  void add_batch(Version version, const BatchDecision& decision);
  void apply_release(const RetryRelease& release, Version committed_version);
  void answer_through(Version committed_version);
  void answer_all();

  size_t get_held_count() const { return unreleased_.size() + released_.size(); }

  // Whether many transactions wait for keys, and they are a large part of the traffic.
  bool is_contended() const {
    return get_held_count() >= 4 && conflict_count_ * 4 > accepted_count_;
  }

 private:
  using Position = std::pair<Version, uint32_t>;  // The version and the batch index.

  std::optional<Conflict> take_unreleased(Position position);
  void answer_conflict(const Conflict& conflict);

  size_t max_held_count_;
  std::vector<Answer>& answers_;
  std::map<Position, Conflict> unreleased_;
  std::set<std::pair<Version, Position>> deadlines_;  // Of the resent commits in unreleased_.
  std::multimap<Version, Conflict> released_;         // By the version that must commit first.
  // Both decay with each batch.
  double accepted_count_ = 0;
  double conflict_count_ = 0;
};

}  // namespace cirrus::commit_proxy
