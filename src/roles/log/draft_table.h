#pragma once

#include <optional>

#include "base/hash_map.h"
#include "protocol/record_draft.h"

namespace cirrus::log_role {

// Joins the drafts of the commit proxies with the orders of the sequencer, whichever arrives first.
// Each entry belongs to an uncommitted batch, so the proxies' limits on those bound its size.
class DraftTable {
 public:
  // Both return the record once it is complete.
  std::optional<AppendMessage> add_draft(StageDraftRequest request);
  std::optional<AppendMessage> add_order(DraftOrder order);

  void remove_draft(DraftId id) { entries_.erase(id); }
  void clear() { entries_.clear(); }
  size_t get_entry_count() const { return entries_.size(); }

 private:
  struct Entry {
    std::optional<StageDraftRequest> request;
    std::optional<DraftOrder> order;
  };

  std::optional<AppendMessage> take_if_complete(DraftId id);

  HashMap<DraftId, Entry> entries_;
};

}  // namespace cirrus::log_role
