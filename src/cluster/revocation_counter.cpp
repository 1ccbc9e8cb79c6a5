#include "cluster/revocation_counter.h"

#include <algorithm>

namespace cirrus {
namespace {

// Leaves `sorted_ids` in ascending order and without duplicates.
void merge_ids(const std::vector<uint64_t>& ids, std::vector<uint64_t>& sorted_ids) {
  sorted_ids.insert(sorted_ids.end(), ids.begin(), ids.end());
  std::ranges::sort(sorted_ids);
  sorted_ids.erase(std::ranges::unique(sorted_ids).begin(), sorted_ids.end());
}

auto make_id_predicate(const std::vector<uint64_t>& sorted_ids) {
  return [&sorted_ids](uint64_t id) { return std::ranges::binary_search(sorted_ids, id); };
}

}  // namespace

std::vector<uint64_t> RevocationCounter::list_refused_ids() const {
  std::vector<uint64_t> ids = confirmed_ids_;
  for (const PendingList& list : pending_lists_) merge_ids(list.ids, ids);
  return ids;
}

bool RevocationCounter::are_ids_confirmed(const std::vector<uint64_t>& ids) const {
  return std::ranges::all_of(ids, make_id_predicate(confirmed_ids_));
}

void RevocationCounter::confirm_ids(const std::vector<uint64_t>& ids) {
  if (!are_ids_confirmed(ids)) merge_ids(ids, confirmed_ids_);
  std::erase_if(pending_lists_, [this](const PendingList& list) {
    return std::ranges::any_of(list.source_ids, make_id_predicate(confirmed_ids_)) ||
           are_ids_confirmed(list.ids);
  });
}

void RevocationCounter::record_list(const Address& address, const rpc::Credential& credential,
                                    std::vector<uint64_t> ids) {
  std::set<uint64_t> source_ids{credential.id, credential.serial_id};
  if (std::ranges::any_of(source_ids, make_id_predicate(confirmed_ids_))) return;
  std::erase_if(pending_lists_, [&](const PendingList& list) {
    return list.address == address && list.source_ids == source_ids;
  });
  std::ranges::sort(ids);
  pending_lists_.push_back({address, std::move(source_ids), std::move(ids)});
}

void RevocationCounter::resolve_lists(const std::set<Address>& coordinators) {
  // Each iteration removes at least one list.
  while (true) {
    std::vector<uint64_t> ids = find_revoked_source_ids(coordinators);
    if (ids.empty()) {
      const auto undisputed_list = std::ranges::find_if_not(
          pending_lists_, [this](const PendingList& list) { return is_disputed(list); });
      if (undisputed_list == pending_lists_.end()) return;
      ids = undisputed_list->ids;
    }
    confirm_ids(ids);
  }
}

std::vector<Address> RevocationCounter::list_disputed_sources() const {
  std::vector<Address> sources;
  for (const PendingList& list : pending_lists_) {
    if (is_disputed(list)) sources.push_back(list.address);
  }
  return sources;
}

std::set<Address> RevocationCounter::find_sources_that_list(uint64_t id) const {
  std::set<Address> sources;
  for (const PendingList& list : pending_lists_) {
    if (std::ranges::binary_search(list.ids, id)) sources.insert(list.address);
  }
  return sources;
}

bool RevocationCounter::is_disputed(const PendingList& list) const {
  return std::ranges::any_of(list.source_ids,
                             [this](uint64_t id) { return !find_sources_that_list(id).empty(); });
}

std::vector<uint64_t> RevocationCounter::find_revoked_source_ids(
    const std::set<Address>& coordinators) const {
  const auto is_coordinator = [&](const Address& source) { return coordinators.contains(source); };
  std::vector<uint64_t> revoked_ids;
  for (const PendingList& list : pending_lists_) {
    for (const uint64_t id : list.source_ids) {
      const std::set<Address> sources = find_sources_that_list(id);
      const size_t coordinator_count = std::ranges::count_if(sources, is_coordinator);
      if (sources.contains(list.address) || 2 * coordinator_count > coordinators.size()) {
        revoked_ids.push_back(id);
      }
    }
  }
  return revoked_ids;
}

}  // namespace cirrus
