#include "client/writes/write_buffer.h"

#include <ranges>

#include "client/read_options.h"

namespace cirrus::client {
namespace {

Error make_reserved_key_error(BytesView key) {
  return make_error(ErrorCode::key_outside_legal_range,
                    "key {} is reserved; applications use the keys below \\xff", escape_bytes(key));
}

Status check_metadata_version_write(const MutationView& mutation) {
  const Bytes operand(kVersionstampBytes + sizeof(uint32_t), '\0');
  if (mutation.type == MutationType::set_versionstamped_value && mutation.value == operand) {
    return {};
  }
  return make_error(ErrorCode::client_invalid_operation,
                    "the metadata version key accepts only set_versionstamped_value with an "
                    "operand of {} zero bytes",
                    operand.size());
}

bool has_maximum_capacity(const MutationList& mutations) {
  return mutations.get_encoded().capacity() >= kMaxTransactionBytes;
}

// Drops each mutation of a key that a later mutation sets or clears.
void remove_overwritten_mutations(CommitRequest& request) {
  struct ExpiringMutation : MutationView {
    Expiry expiry;
  };
  const MutationList list = std::exchange(request.mutations, {});
  const std::vector<ExpirySpan> spans = std::exchange(request.expiry_spans, {});
  ExpiryCursor expiries(spans);
  std::vector<ExpiringMutation> mutations;
  for (const MutationView& mutation : list) {
    mutations.push_back({mutation, is_set(mutation.type) ? expiries.take_next_expiry() : Expiry()});
  }
  RangeSet overwritten;
  std::vector<ExpiringMutation> kept;
  for (auto mutation = mutations.rbegin(); mutation != mutations.rend(); ++mutation) {
    if (mutation->type == MutationType::clear_range) {
      overwritten.insert(mutation->key, mutation->value);
    } else if (mutation->type != MutationType::set_versionstamped_key) {
      if (overwritten.contains(mutation->key)) continue;
      if (!is_atomic_operation(mutation->type)) {
        overwritten.insert(mutation->key, get_key_after(mutation->key));
      }
    }
    kept.push_back(*mutation);
  }
  uint32_t set_count = 0;
  for (const ExpiringMutation& mutation : std::views::reverse(kept)) {
    request.mutations.push_back(mutation);
    if (is_set(mutation.type)) append_expiry(request.expiry_spans, set_count++, mutation.expiry);
  }
}

}  // namespace

Status check_user_bound(BytesView bound, BytesView legal_end) {
  if (bound > legal_end) return make_reserved_key_error(bound);
  return {};
}

Status check_readable_key(BytesView key) {
  if (key >= kUserKeyEnd && key != kMetadataVersionKey) return make_reserved_key_error(key);
  return {};
}

WriteBuffer::~WriteBuffer() {
  if (spare_mutations_ == nullptr || !has_maximum_capacity(request_.mutations)) return;
  // A buffer that grew beyond the transaction size limit is freed, which bounds the spare's size.
  if (request_.mutations.get_encoded().capacity() >= 2 * kMaxTransactionBytes) return;
  request_.mutations.clear();
  *spare_mutations_ = std::move(request_.mutations);
}

Status WriteBuffer::add_mutation(MutationView mutation, Version read_version) {
  const bool is_conflict_skipped = std::exchange(is_next_conflict_skipped_, false) &&
                                   mutation.type != MutationType::set_versionstamped_key;
  if (mutation.type == MutationType::clear_range) {
    CIRRUS_RETURN_IF_ERROR(check_user_bound(mutation.value, writable_end_));
    mutation = {mutation.type, truncate_bound(mutation.key), truncate_bound(mutation.value)};
    if (mutation.key == mutation.value) return {};
  } else if (mutation.key == kMetadataVersionKey && mutation.type != MutationType::clear) {
    CIRRUS_RETURN_IF_ERROR(check_metadata_version_write(mutation));
  } else if (mutation.key >= writable_end_) {
    return make_reserved_key_error(mutation.key);
  } else if (mutation.type == MutationType::clear && mutation.key.size() > kMaxKeyBytes) {
    return {};
  }
  CIRRUS_RETURN_IF_ERROR(check_mutation(mutation));

  if (is_conflict_skipped) {
    make_conflicts_explicit(read_version);
  } else if (!request_.do_mutations_conflict) {
    add_mutation_conflict(mutation, read_version);
  }
  constexpr size_t kLargeTransactionBytes = 512 * kKibibyte;
  if (request_.mutations.get_byte_size() > kLargeTransactionBytes &&
      !has_maximum_capacity(request_.mutations)) {
    reserve_maximum_size();
  }
  request_.mutations.push_back(mutation);
  if (is_set(mutation.type)) append_expiry(request_.expiry_spans, set_count_++, expiry_);
  return {};
}

// Doubling would copy a large transaction several times, into pages that are new each time.
// Reserved pages cost nothing until they are written.
void WriteBuffer::reserve_maximum_size() {
  MutationList mutations;
  if (spare_mutations_ != nullptr) std::swap(mutations, *spare_mutations_);
  mutations.reserve_bytes(kMaxTransactionBytes);
  mutations.append(request_.mutations);
  request_.mutations = std::move(mutations);
}

void WriteBuffer::make_conflicts_explicit(Version read_version) {
  if (!std::exchange(request_.do_mutations_conflict, false)) return;
  for (const MutationView& mutation : request_.mutations) {
    add_mutation_conflict(mutation, read_version);
  }
}

void WriteBuffer::add_mutation_conflict(const MutationView& mutation, Version read_version) {
  if (mutation.type == MutationType::clear_range) {
    add_write_conflict(mutation.key, mutation.value);
  } else if (mutation.type == MutationType::set_versionstamped_key) {
    const KeyRange range = get_versionstamp_range(mutation.key, read_version);
    add_write_conflict(range.begin, std::min<BytesView>(range.end, kRelativeKeyEnd));
  } else {
    add_write_conflict(mutation.key, get_key_after(mutation.key));
  }
}

KeyRangeList WriteBuffer::list_write_conflicts(Version read_version) const {
  WriteBuffer copy;
  copy.request_.write_ranges = request_.write_ranges;
  if (request_.do_mutations_conflict) {
    for (const MutationView& mutation : request_.mutations) {
      copy.add_mutation_conflict(mutation, read_version);
    }
  }
  return std::move(copy.request_.write_ranges);
}

void WriteBuffer::add_read_conflict(BytesView begin, BytesView end, const WriteIndex* writes) {
  if (begin >= end) return;
  if (writes == nullptr) return request_.read_ranges.push_back({begin, end});
  writes->append_dependent_ranges(begin, end, request_.read_ranges);
}

void WriteBuffer::add_read_conflict(BytesView key) {
  // Unlike get_key_after(), this does not allocate for a usual key.
  fmt::memory_buffer end;
  end.append(key);
  end.push_back('\0');
  request_.read_ranges.push_back({key, {end.data(), end.size()}});
}

void WriteBuffer::add_write_conflict(BytesView begin, BytesView end) {
  if (begin < end) request_.write_ranges.push_back({begin, end});
}

std::shared_ptr<const WriteIndex> WriteBuffer::get_index(Version read_version) {
  const BytesView encoded = request_.mutations.get_encoded();
  if (indexed_byte_count_ >= encoded.size()) return index_;
  if (index_ == nullptr) {
    index_ = std::make_shared<WriteIndex>();
  } else if (index_.use_count() > 1) {
    // A running range read must not see the newer writes.
    index_ = std::make_shared<WriteIndex>(*index_);
  }
  MutationList::Iterator mutation(encoded.substr(indexed_byte_count_));
  for (; mutation != std::default_sentinel; ++mutation) index_->apply(*mutation, read_version);
  indexed_byte_count_ = encoded.size();
  return index_;
}

void WriteBuffer::record_read_result(const MutationView& result, const WriteIndex& writes) {
  // A newer index may have later writes to the same keys.
  if (index_.get() != &writes) return;
  index_ = std::make_shared<WriteIndex>(writes);
  index_->apply(result, 0);
}

size_t WriteBuffer::get_byte_size() const {
  return request_.mutations.get_byte_size() + request_.read_ranges.get_byte_size() +
         request_.write_ranges.get_byte_size();
}

void WriteBuffer::merge_read_ranges() { request_.read_ranges = merge_ranges(request_.read_ranges); }

void WriteBuffer::merge_tenant_map_reads() {
  constexpr size_t kMaxNameBytes = 100'000;
  KeyRangeList& names = request_.tenant_map_read_names;
  if (!names.empty()) names = merge_ranges(names);
  if (names.get_byte_size() > kMaxNameBytes) names = {};
}

Status WriteBuffer::fit_size_limit(size_t limit_bytes) {
  if (get_byte_size() <= limit_bytes && request_.mutations.size() <= kMaxMutationCount) return {};
  merge_read_ranges();
  request_.write_ranges = merge_ranges(request_.write_ranges);
  remove_overwritten_mutations(request_);
  index_ = nullptr;
  indexed_byte_count_ = 0;
  if (request_.mutations.size() > kMaxMutationCount) {
    return make_error(ErrorCode::transaction_too_large,
                      "the transaction has {} mutations, above the limit of {}; split it",
                      request_.mutations.size(), kMaxMutationCount);
  }
  if (get_byte_size() <= limit_bytes) return {};
  return make_error(ErrorCode::transaction_too_large,
                    "the mutations and conflict ranges have {} bytes, above the limit of {}; split "
                    "the transaction",
                    get_byte_size(), limit_bytes);
}

}  // namespace cirrus::client
