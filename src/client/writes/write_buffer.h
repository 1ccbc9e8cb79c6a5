#pragma once

#include <memory>

#include "client/writes/write_index.h"
#include "protocol/proxy_messages.h"

namespace cirrus::client {

// Shortens a range bound to an equivalent one that the servers accept.
inline BytesView truncate_bound(BytesView bound) { return bound.substr(0, kMaxKeyBytes + 1); }

// Fails with key_outside_legal_range if `bound` is above `legal_end`.
Status check_user_bound(BytesView bound, BytesView legal_end);

// Accepts the application's keys and the metadata version key.
Status check_readable_key(BytesView key);

// The mutations and conflict ranges of one attempt, in their wire encoding. Writes only append;
// the index for read-your-writes is built when a read follows a write.
class WriteBuffer {
 public:
  // A large transaction borrows the buffer of `spare_mutations`, which must outlive this object.
  explicit WriteBuffer(MutationList* spare_mutations = nullptr)
      : spare_mutations_(spare_mutations) {}
  WriteBuffer(const WriteBuffer&) = delete;
  WriteBuffer& operator=(const WriteBuffer&) = delete;
  ~WriteBuffer();

  // Validates and appends. `read_version` is 0 while unknown.
  Status add_mutation(MutationView mutation, Version read_version);
  void skip_next_write_conflict() { is_next_conflict_skipped_ = true; }
  void set_expiry(const Expiry& expiry) { expiry_ = expiry; }
  void enable_system_key_writes() { writable_end_ = kRelativeKeyEnd; }

  // Leaves out the keys whose value `writes` determines. `writes` may be null.
  void add_read_conflict(BytesView begin, BytesView end, const WriteIndex* writes);
  void add_read_conflict(BytesView key);
  void add_write_conflict(BytesView begin, BytesView end);
  // Includes those that the mutations imply.
  KeyRangeList list_write_conflicts(Version read_version) const;

  // Returns a snapshot of the writes so far, or null if there are none.
  std::shared_ptr<const WriteIndex> get_index(Version read_version);

  // Lets later reads use the result of a read with `writes`, stated as a mutation that changes
  // nothing. They would otherwise pass over the same cleared keys and atomic operations again.
  // Requires: the read has added its conflict ranges.
  void record_read_result(const MutationView& result, const WriteIndex& writes);

  bool is_read_only() const { return request_.mutations.empty() && request_.write_ranges.empty(); }
  size_t get_byte_size() const;

  // Removes duplicate conflict ranges and overwritten mutations if that is needed to fit. Fails
  // with transaction_too_large.
  Status fit_size_limit(size_t limit_bytes);
  void merge_read_ranges();
  // Sorts and merges tenant_map_read_names. A very long list is replaced by all names.
  void merge_tenant_map_reads();

  CommitRequest& get_request() { return request_; }

 private:
  void reserve_maximum_size();
  void add_mutation_conflict(const MutationView& mutation, Version read_version);
  void make_conflicts_explicit(Version read_version);

  MutationList* spare_mutations_;
  CommitRequest request_;
  BytesView writable_end_ = kUserKeyEnd;
  bool is_next_conflict_skipped_ = false;
  Expiry expiry_;  // Of the next set.
  uint32_t set_count_ = 0;
  std::shared_ptr<WriteIndex> index_;
  size_t indexed_byte_count_ = 0;
};

}  // namespace cirrus::client
