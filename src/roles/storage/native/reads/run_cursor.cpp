#include "roles/storage/native/reads/run_cursor.h"

namespace cirrus::native_engine {
namespace {

// The read-ahead starts at the first size, and doubles with each read.
constexpr uint64_t kMinReadAheadBytes = 5 * kKibibyte;
constexpr uint64_t kMaxMemoryOnlyReadAheadBytes = 32 * kKibibyte;
constexpr uint64_t kMaxReadAheadBytes = 256 * kKibibyte;
// A compaction reads a whole section of the middle or base run at once.
constexpr uint64_t kMaxLowerRunCompactionBytes = 1 * kMebibyte;

// A range that ends within this many further blocks is read at once, whatever their size.
constexpr size_t kShortRangeBlockCount = 2;

// A scan uses the block cache for this many reads of a run, so a long one displaces little.
constexpr size_t kCachedWindowCount = 2;

// Each hidden row that the cursor skips without its block costs a search of the key list.
constexpr size_t kMaxUnloadedSkipCount = 16;

// The first key above all keys with `prefix`, if there is one.
std::optional<Bytes> find_prefix_end(BytesView prefix) {
  Bytes end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (end.empty()) return std::nullopt;
  end.back() = static_cast<char>(end.back() + 1);
  return end;
}

}  // namespace

RunCursor::RunCursor(const Run& run, Stream stream, const ScanOptions& options)
    : run_(run), options_(options), stream_(stream) {
  set_position(options.get_start());
}

void RunCursor::set_position(BytesView position) {
  position_.assign(position);
  stage_ = options_.is_before(position, options_.get_stop()) ? Stage::seeking : Stage::finished;
}

// The check keeps a file with valid checksums and unsorted keys from causing an endless loop.
void RunCursor::advance_position(BytesView position) {
  if (options_.is_before(position_.get_view(), position)) return set_position(position);
  stage_ = Stage::malformed;
}

Status RunCursor::resolve() {
  if (stage_ == Stage::malformed) return table_->make_damage_error("a malformed block");
  if (stage_ == Stage::filtered) return load_block();
  if (index_ == nullptr || !options_.is_before(position_.get_view(), limit_)) {
    CIRRUS_RETURN_IF_ERROR(enter_section());
    if (index_ == nullptr) return {};
  }
  if (stream_ == Stream::cleared_ranges) {
    seek_cleared_range();
    return {};
  }
  if (index_->get_keys().is_empty() || options_.access == Access::compaction) return load_block();
  if (unloaded_skip_count_ > kMaxUnloadedSkipCount) {
    // The scan may need no row of this block, so its damage is no failure yet.
    const Status status = load_block();
    if (status.is_ok() || status.has_error(ErrorCode::would_block)) return status;
    unloaded_skip_count_ = 0;
  }
  apply_key_list();
  return {};
}

Bytes RunCursor::get_unreadable_end() const {
  if (stage_ == Stage::malformed || index_ == nullptr) return Bytes(limit_);
  Bytes end(separators_.is_valid() ? std::min(separators_.get_key(), limit_) : limit_);
  if (stage_ != Stage::filtered) return end;
  // The key list names the unreadable row, so the block has no other before the next listed key.
  EntryCursor keys(index_->get_keys());
  keys.seek_after(position_.get_view());
  if (keys.is_valid() && keys.get_key() < end) end = keys.get_key();
  keys.move_to_previous();
  if (!keys.is_valid()) return end;
  if (keys.get_kind() != EntryKind::key_prefix) return get_key_after(keys.get_key());
  return std::min(end, find_prefix_end(keys.get_key()).value_or(end));
}

// Leaves `index_` null if it has advanced the position instead.
Status RunCursor::enter_section() {
  const bool is_reverse = options_.is_reverse;
  const BytesView position = position_.get_view();
  index_ = nullptr;
  window_last_block_.reset();
  auto slice = run_.slices.begin() + static_cast<ptrdiff_t>(run_.count_slices_ending_by(position));
  if (is_reverse && slice != run_.slices.end() && slice->begin < position) ++slice;
  if (slice == (is_reverse ? run_.slices.begin() : run_.slices.end())) {
    stage_ = Stage::finished;
    return {};
  }
  if (is_reverse) --slice;
  table_ = slice->table.get();
  if (const BytesView start = is_reverse ? slice->end : slice->begin;
      options_.is_before(position, start)) {
    set_position(start);
    return {};
  }
  section_ =
      is_reverse ? table_->count_sections_before(position) - 1 : table_->find_section(position);
  const SectionRecord& section = table_->get_section(section_);
  limit_ =
      is_reverse
          ? std::max<BytesView>({options_.range.begin, slice->begin, section.begin_key}, is_less)
          : std::min<BytesView>(
                {options_.range.end, slice->end, table_->get_section_end_key(section_)}, is_less);
  if ((stream_ == Stream::rows ? section.row_count : section.cleared_range_count) == 0) {
    set_position(limit_);
    return {};
  }
  Result<std::shared_ptr<const SectionIndex>> index = table_->load_index(section_, options_.access);
  CIRRUS_RETURN_IF_ERROR(index);
  index_ = *std::move(index);
  separators_.reset(index_->get_separators());
  has_sought_separator_ = false;
  return {};
}

// Moves the position to the next row that the key list allows.
void RunCursor::apply_key_list() {
  const BytesView position = position_.get_view();
  EntryCursor& keys = entries_;
  keys.reset(index_->get_keys());
  stage_ = Stage::filtered;
  if (keys.seek(position) == SeekResult::after_prefix) return;
  if (options_.is_reverse) {
    keys.move_to_previous();
    const bool is_prefix = keys.is_valid() && keys.get_kind() == EntryKind::key_prefix;
    if (is_prefix && position.starts_with(keys.get_key())) return;
  }
  if (keys.is_malformed()) return;
  if (!keys.is_valid()) return set_position(limit_);

  position_.assign(keys.get_key());
  if (options_.is_reverse && keys.get_kind() == EntryKind::key_prefix) {
    // The position was above all keys with this prefix, so the prefix has a byte below 0xff.
    const std::optional<Bytes> end = find_prefix_end(keys.get_key());
    if (!end.has_value()) return set_position(limit_);
    position_.assign(*end);
  } else if (options_.is_reverse) {
    position_.append_zero_byte();
  }
  if (!options_.is_before(position_.get_view(), limit_)) set_position(limit_);
}

Status RunCursor::load_block() {
  has_needed_entries_ = true;
  const BytesView position = position_.get_view();
  if (options_.is_reverse) {
    separators_.seek(position);
  } else if (std::exchange(has_sought_separator_, true) && separators_.is_valid() &&
             separators_.get_key() == position) {
    separators_.move_to_next();
  } else {
    separators_.seek_after(position);
  }
  block_ = separators_.get_index();
  const FileExtent block = get_block_extent(*table_, section_, *index_, block_, block_);
  const FileExtent window = reader_.is_in_window(*table_, block) ? block : choose_window();
  const bool is_cacheable =
      options_.access != Access::compaction && window_count_ <= kCachedWindowCount;
  const Result<BytesView> payload =
      reader_.read_block(*table_, block, window, options_.access, is_cacheable);
  CIRRUS_RETURN_IF_ERROR(payload);
  unloaded_skip_count_ = 0;
  entries_.reset(*payload);
  entries_.seek(position);
  if (options_.is_reverse) entries_.move_to_previous();
  accept_row();
  return {};
}

uint64_t RunCursor::choose_read_ahead_bytes(bool is_short_range) const {
  const bool has_key_list = !index_->get_keys().is_empty();
  if (options_.access == Access::compaction) {
    return has_key_list ? kMaxReadAheadBytes : kMaxLowerRunCompactionBytes;
  }
  const uint64_t max_bytes =
      options_.access == Access::memory_only ? kMaxMemoryOnlyReadAheadBytes : kMaxReadAheadBytes;
  if (is_short_range) return max_bytes;
  // A scan with a low row limit finds few rows in a run with a key list.
  if (window_count_ == 0 && has_key_list) return 0;
  return std::min(kMinReadAheadBytes << std::min<size_t>(window_count_, 8), max_bytes);
}

FileExtent RunCursor::choose_window() {
  const bool is_reverse = options_.is_reverse;
  EntryCursor separators(index_->get_separators());
  if (is_reverse) {
    separators.seek_after(limit_);
  } else {
    separators.seek(limit_);
  }
  const size_t limit_block = is_reverse ? std::min(separators.get_index(), block_)
                                        : std::max(separators.get_index(), block_);
  const auto get_window = [&](size_t last_block) {
    return get_block_extent(*table_, section_, *index_, std::min(block_, last_block),
                            std::max(block_, last_block));
  };
  const auto get_read_ahead_bytes = [&](size_t last_block) {
    const FileExtent window = get_window(last_block);
    const FileExtent block = get_window(block_);
    return (window.end - window.begin) - (block.end - block.begin);
  };
  const bool is_range_limit = limit_ == options_.get_stop();
  const size_t distance = is_reverse ? block_ - limit_block : limit_block - block_;
  const uint64_t budget_bytes =
      choose_read_ahead_bytes(is_range_limit && distance <= kShortRangeBlockCount);
  ++window_count_;
  size_t last_block = block_;
  while (last_block != limit_block) {
    const size_t next_block = is_reverse ? last_block - 1 : last_block + 1;
    if (get_read_ahead_bytes(next_block) > budget_bytes) break;
    last_block = next_block;
  }
  window_last_block_ = last_block;
  is_window_final_ = is_range_limit && last_block == limit_block;
  return get_window(last_block);
}

std::optional<BytesView> RunCursor::find_read_horizon() {
  constexpr uint64_t kMaxSmallBlockBytes = 2 * kMinReadAheadBytes;
  if (!window_last_block_.has_value()) return std::nullopt;
  if (is_window_final_) return options_.get_stop();
  // Large blocks have many more rows than a short scan reads.
  if (index_->get_block_offset(block_ + 1) - index_->get_block_offset(block_) >
      kMaxSmallBlockBytes) {
    return std::nullopt;
  }
  separators_.seek_to_index(*window_last_block_ - (options_.is_reverse ? 1 : 0));
  return separators_.is_valid() ? separators_.get_key() : limit_;
}

void RunCursor::accept_row() {
  if (entries_.is_valid()) {
    key_ = entries_.get_key();
    stage_ = Stage::loaded;
    if (is_less(key_, limit_) == options_.is_reverse) advance_position(limit_);
    return;
  }
  if (entries_.is_malformed()) {
    stage_ = Stage::malformed;
    return;
  }
  const size_t separator = block_ - (options_.is_reverse ? 1 : 0);
  if (separators_.get_index() != separator) separators_.seek_to_index(separator);
  const bool has_next_block =
      separators_.is_valid() && options_.is_before(separators_.get_key(), limit_);
  const BytesView position = has_next_block ? separators_.get_key() : limit_;
  // `key_` still has the block's last row.
  if (is_loaded() && !options_.is_reverse && position <= key_) {
    stage_ = Stage::malformed;
    return;
  }
  advance_position(position);
}

void RunCursor::seek_cleared_range() {
  const BytesView position = position_.get_view();
  entries_.reset(index_->get_cleared_ranges());
  entries_.seek_after(position);
  if (options_.is_reverse && (!entries_.is_valid() || entries_.get_value() >= position)) {
    entries_.move_to_previous();
  }
  accept_cleared_range();
}

void RunCursor::accept_cleared_range() {
  if (!entries_.is_valid()) return advance_position(limit_);
  key_ = options_.is_reverse ? std::min(entries_.get_key(), position_.get_view())
                             : std::max(entries_.get_value(), position_.get_view());
  stage_ = Stage::loaded;
  if (!options_.is_before(key_, limit_)) return advance_position(limit_);
  has_needed_entries_ = true;
}

BytesView RunCursor::get_cleared_range_stop() const {
  return options_.is_reverse ? std::max(entries_.get_value(), limit_)
                             : std::min(entries_.get_key(), limit_);
}

void RunCursor::move_to_next() {
  options_.is_reverse ? entries_.move_to_previous() : entries_.move_to_next();
  stream_ == Stream::rows ? accept_row() : accept_cleared_range();
}

void RunCursor::skip_row(BytesView key) {
  if (is_loaded()) return move_to_next();
  if (options_.is_reverse || stage_ == Stage::malformed) return;
  ++unloaded_skip_count_;
  position_.assign(key);
  position_.append_zero_byte();
  stage_ = position_.get_view() < options_.range.end ? Stage::seeking : Stage::finished;
}

void RunCursor::skip_to(BytesView bound) {
  if (is_finished() || stage_ == Stage::malformed) return;
  // A reverse scan has yet to visit a loaded row, but nothing at the position of another stage.
  const bool is_key_included = options_.is_reverse && is_loaded() && stream_ == Stream::rows;
  if (is_key_included ? key_ >= bound : options_.is_before(get_key(), bound)) set_position(bound);
}

}  // namespace cirrus::native_engine
