#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/log_messages.h"
#include "roles/log/log_entries.h"
#include "runtime/wait.h"

namespace cirrus::log_role {

// The newest entries of each stream. Eviction is in version order across streams.
class StreamCache {
 public:
  // The cache will receive all versions after `begin_version`.
  explicit StreamCache(Version begin_version) : begin_version_(begin_version) {}

  void append(LogRecord record);

  // Evicts until at most `max_bytes` remain, but no version above `durable_version`.
  void evict(size_t max_bytes, Version durable_version);

  // Whether the cache has every entry of `stream` after `position`.
  bool covers(StreamId stream, Version position) const;

  // Returns the entries in (position, end_version], stopping after the one that reaches
  // `max_bytes`. Requires: covers(stream, position).
  StreamBatch read(StreamId stream, Version position, Version end_version, size_t max_bytes) const;

  // Returns the query's entries through the version that reaches `max_bytes`, or nothing if the
  // cache lacks one of them.
  std::optional<EntryPage> read_page(const EntryQuery& query, size_t max_bytes) const;

  // Returns the version of the first cached entry after `position`.
  std::optional<Version> find_next_version(StreamId stream, Version position) const;

  // Returns the size of all payloads that `stream` has received, evicted ones included.
  uint64_t count_appended_bytes(StreamId stream) const;

  // Resumes at the next entry of `stream`, or at wake_waiters().
  Suspension wait_for_entry(StreamId stream, Duration timeout);
  void wake_waiters();

  size_t get_byte_count() const { return byte_count_; }

 private:
  struct Queue {
    std::deque<StreamEntry> entries;
    Version evicted_version = 0;
    uint64_t appended_byte_count = 0;
    Condition appended;
  };

  Version begin_version_;
  std::map<StreamId, Queue> queues_;
  std::deque<Queue*> eviction_order_;  // One element for each entry.
  size_t byte_count_ = 0;
};

}  // namespace cirrus::log_role
