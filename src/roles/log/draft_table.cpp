#include "roles/log/draft_table.h"

#include <algorithm>
#include <utility>

namespace cirrus::log_role {

std::optional<AppendMessage> DraftTable::add_draft(StageDraftRequest request) {
  const DraftId id = request.id;
  entries_[id].request = std::move(request);
  return take_if_complete(id);
}

std::optional<AppendMessage> DraftTable::add_order(DraftOrder order) {
  const DraftId id = order.id;
  entries_[id].order = std::move(order);
  return take_if_complete(id);
}

std::optional<AppendMessage> DraftTable::take_if_complete(DraftId id) {
  auto& [request, order] = entries_.at(id);
  if (!request.has_value() || !order.has_value()) return std::nullopt;
  AppendMessage message{
      {order->previous_version, order->version,
       std::max(order->known_committed_version, request->known_committed_version),
       complete_draft(std::move(request->draft), order->version, order->rejections)},
      order->is_contended,
      id};
  entries_.erase(id);
  return message;
}

}  // namespace cirrus::log_role
