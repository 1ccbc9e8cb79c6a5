#pragma once

#include <map>
#include <optional>

#include "cluster/status/duration_histogram.h"
#include "protocol/log_messages.h"

namespace cirrus::log_role {

// Holds records that arrived before their predecessor in the version chain.
class ReorderBuffer {
 public:
  explicit ReorderBuffer(size_t max_bytes) : max_bytes_(max_bytes) {}

  bool is_empty() const { return records_.empty(); }

  // Ignores a duplicate. Returns false, and drops the record, if the buffer is full.
  bool insert(LogRecord record, Instant now) {
    const size_t record_bytes = compute_record_bytes(record);
    if (byte_count_ + record_bytes > max_bytes_) return false;
    const Version previous_version = record.previous_version;
    if (records_.try_emplace(previous_version, std::move(record), now).second) {
      byte_count_ += record_bytes;
    }
    return true;
  }

  // Removes and returns the record that follows `version`.
  std::optional<LogRecord> take_successor(Version version, Instant now) {
    auto node = records_.extract(version);
    if (node.empty()) return std::nullopt;
    auto& [record, arrival_time] = node.mapped();
    byte_count_ -= compute_record_bytes(record);
    waits_.record_duration(now - arrival_time);
    return std::move(record);
  }

  const DurationHistogram& get_waits() const { return waits_; }

  void clear() {
    records_.clear();
    byte_count_ = 0;
  }

 private:
  struct HeldRecord {
    LogRecord record;
    Instant arrival_time;
  };

  static size_t compute_record_bytes(const LogRecord& record) {
    size_t byte_count = sizeof(record);
    for (const StreamPayload& part : record.payloads) {
      byte_count += sizeof(part) + part.payload.size();
    }
    return byte_count;
  }

  size_t max_bytes_;
  size_t byte_count_ = 0;
  std::map<Version, HeldRecord> records_;  // By previous_version.
  DurationHistogram waits_;
};

}  // namespace cirrus::log_role
