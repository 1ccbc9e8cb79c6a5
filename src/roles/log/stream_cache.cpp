#include "roles/log/stream_cache.h"

#include <algorithm>
#include <queue>

namespace cirrus::log_role {
namespace {

size_t compute_entry_bytes(const StreamEntry& entry) {
  return sizeof(entry) + sizeof(void*) + entry.payload.size();
}

auto find_entry_after(const std::deque<StreamEntry>& entries, Version position) {
  // Most readers lack only the newest entry, or none.
  auto first = entries.end();
  if (first != entries.begin() && std::prev(first)->version > position) --first;
  if (first == entries.begin() || std::prev(first)->version <= position) return first;
  return std::ranges::upper_bound(entries, position, {}, &StreamEntry::version);
}

}  // namespace

void StreamCache::append(LogRecord record) {
  for (StreamPayload& part : record.payloads) {
    Queue& queue = queues_[part.stream];
    queue.appended_byte_count += part.payload.size();
    queue.entries.push_back({record.version, std::move(part.payload)});
    byte_count_ += compute_entry_bytes(queue.entries.back());
    eviction_order_.push_back(&queue);
    queue.appended.notify_all();
  }
}

void StreamCache::evict(size_t max_bytes, Version durable_version) {
  while (byte_count_ > max_bytes) {
    Queue& queue = *eviction_order_.front();
    const StreamEntry& entry = queue.entries.front();
    if (entry.version > durable_version) return;
    queue.evicted_version = entry.version;
    byte_count_ -= compute_entry_bytes(entry);
    queue.entries.pop_front();
    eviction_order_.pop_front();
  }
}

bool StreamCache::covers(StreamId stream, Version position) const {
  const auto queue = queues_.find(stream);
  return position >= begin_version_ &&
         (queue == queues_.end() || position >= queue->second.evicted_version);
}

StreamBatch StreamCache::read(StreamId stream, Version position, Version end_version,
                              size_t max_bytes) const {
  StreamBatch batch{.end_version = end_version};
  const auto queue = queues_.find(stream);
  if (queue == queues_.end()) return batch;
  const std::deque<StreamEntry>& entries = queue->second.entries;
  size_t batch_bytes = 0;
  for (auto entry = find_entry_after(entries, position);
       entry != entries.end() && entry->version <= end_version; ++entry) {
    if (batch_bytes >= max_bytes) {
      batch.end_version = batch.entries.back().version;
      break;
    }
    batch.entries.push_back(*entry);
    batch_bytes += compute_entry_bytes(*entry);
  }
  return batch;
}

std::optional<EntryPage> StreamCache::read_page(const EntryQuery& query, size_t max_bytes) const {
  if (query.position < begin_version_) return std::nullopt;
  // The streams are merged, so that the cost follows the page, and not the rest of the cache.
  struct Remainder {
    StreamId stream = 0;
    std::deque<StreamEntry>::const_iterator next;
    std::deque<StreamEntry>::const_iterator end;
  };
  const auto is_later = [](const Remainder& left, const Remainder& right) {
    return std::pair(left.next->version, left.stream) >
           std::pair(right.next->version, right.stream);
  };
  std::priority_queue<Remainder, std::vector<Remainder>, decltype(is_later)> remainders;
  const auto add_remainder = [&](const Remainder& remainder) {
    if (remainder.next != remainder.end && remainder.next->version <= query.end_version) {
      remainders.push(remainder);
    }
  };
  for (const auto& [stream, queue] : queues_) {
    if (!query.streams.matches(stream)) continue;
    if (query.position < queue.evicted_version) return std::nullopt;
    add_remainder({stream, find_entry_after(queue.entries, query.position), queue.entries.end()});
  }
  EntryPage page{.end_version = query.end_version};
  for (size_t page_bytes = 0; !remainders.empty();) {
    const auto [stream, entry, end] = remainders.top();
    remainders.pop();
    if (page_bytes >= max_bytes && entry->version > page.entries.back().version) {
      page.end_version = page.entries.back().version;
      break;
    }
    page.entries.push_back({stream, entry->version, entry->payload});
    page_bytes += compute_entry_bytes(*entry);
    add_remainder({stream, std::next(entry), end});
  }
  return page;
}

std::optional<Version> StreamCache::find_next_version(StreamId stream, Version position) const {
  const auto queue = queues_.find(stream);
  if (queue == queues_.end()) return std::nullopt;
  const auto entry = find_entry_after(queue->second.entries, position);
  if (entry == queue->second.entries.end()) return std::nullopt;
  return entry->version;
}

uint64_t StreamCache::count_appended_bytes(StreamId stream) const {
  const auto queue = queues_.find(stream);
  return queue == queues_.end() ? 0 : queue->second.appended_byte_count;
}

Suspension StreamCache::wait_for_entry(StreamId stream, Duration timeout) {
  return queues_[stream].appended.wait(timeout);
}

void StreamCache::wake_waiters() {
  for (auto& [stream, queue] : queues_) queue.appended.notify_all();
}

}  // namespace cirrus::log_role
