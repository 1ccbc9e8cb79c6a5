#pragma once

#include "protocol/feed_messages.h"
#include "roles/distributor/metadata_editor.h"

namespace cirrus::distributor {

// Finds the changes that are past their feed's retention, and has a commit proxy remove them. It
// keeps no state, and the next trim of a feed includes a lost one.
//
// Invariant: a trim names the position of a recorded change. A subscriber that has received that
// change can therefore resume after any idle time.
class FeedTrimmer {
 public:
  FeedTrimmer(RoleContext context, MetadataEditor& editor);

 private:
  struct DueFeed {
    TenantId tenant = 0;
    FeedInfo feed;
    bool lacks_space = false;
  };

  Task<> trim_periodically();
  std::vector<DueFeed> list_due_feeds(int64_t previous_second, int64_t current_second) const;
  Task<> trim_feeds(std::vector<DueFeed> feeds, Version version, int64_t current_second);
  Task<std::optional<FeedTrim>> plan_trim(DueFeed due, Version version, int64_t current_second);
  // Returns the first or the last row of the feed's seconds below `end_second`.
  Task<std::optional<FeedTrim>> read_second(const DueFeed& due, Version version, int64_t end_second,
                                            bool is_reverse);

  RoleContext context_;
  MetadataEditor& editor_;
  TaskGroup tasks_;
};

}  // namespace cirrus::distributor
