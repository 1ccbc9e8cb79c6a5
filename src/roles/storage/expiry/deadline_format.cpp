#include "roles/storage/expiry/deadline_format.h"

#include <algorithm>

namespace cirrus::storage {
namespace {

// Release 0.4.0 advances the marker of a copied checkpoint without this record.
struct IndexHeader {
  Version version = 0;
  HistoryPoint read_point;
  CIRRUS_FIELDS((1, version), (2, read_point));
};

constexpr BytesView kHeaderSuffix = "ttl";
constexpr BytesView kRecordSuffix = "ttl/";
constexpr BytesView kEntrySuffix = "x";
constexpr BytesView kIndexEndSuffix = "y";
constexpr size_t kQueuePrefixBytes =
    kAbsoluteKeyEnd.size() + kEntrySuffix.size() + sizeof(TenantId) + 1;

Bytes make_private_key(BytesView suffix) { return concatenate(kAbsoluteKeyEnd, suffix); }

Bytes make_record_key(TenantId tenant) {
  return make_private_key(kRecordSuffix) + encode_big_endian(tenant);
}

void append_entry_key(Bytes& output, DeadlineQueueId queue, const DeadlineEntry& entry) {
  output.append(kAbsoluteKeyEnd).append(kEntrySuffix);
  append_big_endian(output, queue.tenant);
  output.push_back(static_cast<char>(queue.index));
  append_big_endian(output, static_cast<uint64_t>(entry.time.count()));
  output.append(entry.key);
}

size_t get_entry_key_bytes(const DeadlineEntry& entry) {
  return kQueuePrefixBytes + sizeof(uint64_t) + entry.key.size();
}

Bytes make_entry_key(DeadlineQueueId queue, const DeadlineEntry& entry) {
  Bytes key;
  append_entry_key(key, queue, entry);
  return key;
}

std::optional<DeadlineEntry> decode_entry_key(BytesView key) {
  if (key.size() < kQueuePrefixBytes + sizeof(uint64_t)) return std::nullopt;
  key.remove_prefix(kQueuePrefixBytes);
  return DeadlineEntry{UnixTime(decode_big_endian(key)), Bytes(key.substr(sizeof(uint64_t)))};
}

bool is_valid_record(const DeadlineRecord& record) {
  return record.current_queue < kDeadlineQueueCount &&
         record.first_times.size() == kDeadlineQueueCount;
}

void clear_range(EngineBatch& batch, const KeyRange& range) {
  if (!range.is_empty()) batch.cleared_ranges.push_back({range.begin, range.end});
}

}  // namespace

KeyRange DeadlineQueueId::get_range_before(const DeadlineEntry& end) const {
  return {make_entry_key(*this, {UnixTime()}), make_entry_key(*this, end)};
}

bool DeadlineLimits::deduct_entry(const DeadlineEntry& entry) {
  if (entry.time > due_time || entry_count == 0 || key_bytes == 0) return false;
  --entry_count;
  key_bytes -= std::min(key_bytes, entry.key.size());
  return true;
}

KeyRange get_deadline_index_range() {
  return {make_private_key(kHeaderSuffix), make_private_key(kIndexEndSuffix)};
}

Result<StoredDeadlines> load_deadlines(Engine& engine, Version version) {
  const Bytes header_key = make_private_key(kHeaderSuffix);
  const Bytes record_prefix = make_private_key(kRecordSuffix);
  StoredDeadlines stored;
  const auto load_row = [&](BytesView key, BytesView value) {
    if (key == header_key) {
      const Result<IndexHeader> header = deserialize<IndexHeader>(value);
      stored.is_obsolete = !header.is_ok() || header->version != version;
      if (!stored.is_obsolete) stored.read_point = header->read_point;
    } else {
      Result<DeadlineRecord> record = deserialize<DeadlineRecord>(value);
      stored.is_obsolete = key.size() != record_prefix.size() + sizeof(TenantId) ||
                           !record.is_ok() || !is_valid_record(*record);
      if (stored.is_obsolete) return false;
      stored.records[decode_big_endian(key.substr(record_prefix.size()))] = *std::move(record);
    }
    return !stored.is_obsolete;
  };
  const Status status =
      engine.scan(header_key, make_private_key(kEntrySuffix), false, ReadMode::blocking, load_row);
  if (stored.is_obsolete || status.has_error(ErrorCode::data_corrupt)) {
    return StoredDeadlines{.is_obsolete = true};
  }
  CIRRUS_RETURN_IF_ERROR(status);
  return stored;
}

void add_deadline_records(EngineBatch& batch, const DeadlineBatch& deadlines) {
  if (deadlines.clears_index) clear_range(batch, get_deadline_index_range());
  for (const TenantId tenant : deadlines.removed_tenants) {
    clear_range(batch, make_single_key_range(make_record_key(tenant)));
    for (uint8_t index = 0; index < kDeadlineQueueCount; ++index) {
      clear_range(batch, DeadlineQueueId{tenant, index}.get_range());
    }
  }
  for (const KeyRange& range : deadlines.consumed_ranges) clear_range(batch, range);
  for (const DeadlineBatch::TenantChange& change : deadlines.changes) {
    batch.add_copied_row(MutationType::set, make_record_key(change.tenant),
                         serialize(change.record));
  }
  if (!deadlines.read_point.has_value()) return;
  batch.add_copied_row(MutationType::set, make_private_key(kHeaderSuffix),
                       serialize(IndexHeader{deadlines.version, *deadlines.read_point}));
}

// The entries are sorted, and follow all other keys of a batch.
Status write_batch_with_entries(Engine& engine, const EngineBatch& batch,
                                const DeadlineBatch& deadlines) {
  std::vector<MutationView> mutations = batch.to_sorted_mutations();
  size_t mutation_count = mutations.size();
  size_t key_bytes = 0;
  for (const DeadlineBatch::TenantChange& change : deadlines.changes) {
    mutation_count += change.entries.size();
    for (const DeadlineEntry& entry : change.entries) key_bytes += get_entry_key_bytes(entry);
  }
  mutations.reserve(mutation_count);
  Bytes keys;
  keys.reserve(key_bytes);  // The views into it stay valid.
  for (const DeadlineBatch::TenantChange& change : deadlines.changes) {
    for (const DeadlineEntry& entry : change.entries) {
      const size_t offset = keys.size();
      append_entry_key(keys, {change.tenant, change.record.current_queue}, entry);
      mutations.push_back({MutationType::set, BytesView(keys).substr(offset), {}});
    }
  }
  CIRRUS_ASSERT(keys.size() == key_bytes);
  return engine.write(mutations);
}

Result<DeadlinePage> read_deadline_page(Engine& engine, DeadlineQueueId queue,
                                        const DeadlineEntry& first, DeadlineLimits limits) {
  DeadlinePage page;
  bool is_malformed = false;
  const auto add_entry = [&](BytesView key, BytesView /*value*/) {
    std::optional<DeadlineEntry> entry = decode_entry_key(key);
    is_malformed = !entry.has_value();
    if (is_malformed) return false;
    const bool is_selected = limits.deduct_entry(*entry);
    (is_selected ? page.entries.emplace_back() : page.next) = *std::move(entry);
    return is_selected;
  };
  CIRRUS_RETURN_IF_ERROR(engine.scan(make_entry_key(queue, first), queue.get_range().end, false,
                                     ReadMode::blocking, add_entry));
  if (!is_malformed) return page;
  return make_error(ErrorCode::data_corrupt, "cannot decode a deadline entry of tenant {:016x}",
                    queue.tenant);
}

}  // namespace cirrus::storage
