#include "roles/storage/rocksdb/reader/run_cursor.h"

#include <algorithm>

namespace cirrus::rocksdb_engine {
namespace {

constexpr uint64_t kMaxReadAheadBytes = 256 * kKibibyte;

// A scan leaves this many bytes of each run in the cache.
constexpr uint64_t kMaxCachedBytes = 32 * kKibibyte;

}  // namespace

RunCursor::RunCursor(const SortedRun& run, const ScanRequest& request, bool is_dense)
    : request_(request), is_dense_(is_dense), tables_(run.tables) {
  skip_to(request.is_reverse ? request.range.end : request.range.begin);
}

bool RunCursor::has_passed_range() const {
  if (request_.is_reverse && has_entry()) return get_key() < request_.range.begin;
  return tables_.empty() || !request_.has_keys_beyond(get_key());
}

void RunCursor::move_to_next() {
  if (!(request_.is_reverse ? rows_->move_to_previous() : rows_->move_to_next())) leave_block();
}

void RunCursor::skip_to(BytesView bound) {
  bound_ = bound;
  if (request_.is_reverse) {
    tables_ = {tables_.begin(),
               std::ranges::lower_bound(tables_, bound_, {}, &FilteredTable::get_first_key)};
  } else {
    tables_ = {std::ranges::lower_bound(tables_, bound_, {}, &FilteredTable::get_last_key),
               tables_.end()};
  }
  advance_bound();
}

void RunCursor::leave_block() {
  if (next_bound_.has_value()) return skip_to(*next_bound_);
  drop_table();
  advance_bound();
}

void RunCursor::advance_bound() {
  rows_.reset();
  is_block_in_range_ = false;
  next_bound_.reset();
  while (!tables_.empty() && !advance_bound_in_table()) drop_table();
}

// Returns false if the current table has no further key.
bool RunCursor::advance_bound_in_table() {
  const auto& [table, filters] = get_table();
  if (request_.is_reverse) {
    if (bound_ > table->get_last_key()) bound_ = get_key_after(table->get_last_key());
  } else if (bound_ < table->get_first_key()) {
    bound_ = table->get_first_key();
  }
  return filters == nullptr || filters->advance_bound(bound_, request_.is_reverse);
}

Status RunCursor::load_block() {
  Result<BlockPosition> position =
      get_table().table->find_block(bound_, request_.is_reverse, request_.mode);
  CIRRUS_RETURN_IF_ERROR(position);
  next_bound_ = std::move(position->next_bound);
  if (position->handle.has_value()) {
    Result<CachedBlock> block = read_rows(*position->handle);
    CIRRUS_RETURN_IF_ERROR(block);
    block_ = *std::move(block);
    if (read_bytes_ > kMaxCachedBytes) block_.discard_after_use();
    is_block_in_range_ = continues_after_block();
    rows_.emplace(block_.get_bytes(), BlockFormat::rows);
    if (request_.is_reverse ? rows_->seek_before(bound_) : rows_->seek_at_or_after(bound_))
      return {};
  }
  leave_block();
  return {};
}

// A blocking scan reads ahead as much as it has read so far. A memory_only scan that misses a block
// of a dense run adds the next one to the same device read.
Result<CachedBlock> RunCursor::read_rows(BlockHandle handle) {
  const Table& table = *get_table().table;
  const auto read_ahead = [&](uint64_t byte_count) {
    if (!continues_after_block()) return;
    table.get_file().read_ahead(handle, byte_count, request_.is_reverse, request_.mode);
    announced_bytes_ = read_bytes_ + byte_count;
  };
  read_bytes_ += handle.size;
  if (request_.mode == ReadMode::blocking &&
      read_bytes_ > std::max(announced_bytes_, handle.size)) {
    read_ahead(std::min(read_bytes_, kMaxReadAheadBytes));
  }
  Result<CachedBlock> block = table.read_rows(handle, request_.mode);
  if (is_dense_ && block.has_error(ErrorCode::would_block)) read_ahead(kDataBlockBytes);
  return block;
}

}  // namespace cirrus::rocksdb_engine
