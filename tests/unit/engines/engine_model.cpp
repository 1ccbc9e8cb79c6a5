#include "unit/engines/engine_model.h"

namespace cirrus::simulator {
namespace {

size_t draw_size(Random& random, std::initializer_list<size_t> sizes) {
  return random.draw_element(sizes);
}

// Few distinct bytes make one key the prefix or the successor of another.
Bytes draw_key_bytes(Random& random, size_t size) {
  static constexpr BytesView kAlphabet("\x00\x01\x61\x7f\x80\xff", 6);
  Bytes bytes;
  while (bytes.size() < size) bytes.push_back(random.draw_element(kAlphabet));
  return bytes;
}

std::string describe_key(BytesView key) {
  return fmt::format("{} ({} bytes)", escape_bytes(key.substr(0, 60)), key.size());
}

std::optional<Bytes> find_value(const Rows& rows, const Bytes& key) {
  const auto row = rows.find(key);
  return row == rows.end() ? std::nullopt : std::optional(row->second);
}

void erase_range(Rows& rows, const KeyRange& range) {
  rows.erase(rows.lower_bound(range.begin), rows.lower_bound(range.end));
}

}  // namespace

RowGenerator::RowGenerator(Random& random, ModelSize size)
    : max_value_bytes_(size == ModelSize::large ? 1000
                                                : draw_size(random, {1, 20, 200, 200, 1500})) {
  std::vector<Bytes> prefixes(draw_size(random, {1, 3, 30}));
  for (Bytes& prefix : prefixes) {
    prefix = draw_key_bytes(random, draw_size(random, {0, 8, 8, 9, 40, 300}));
  }
  std::set<Bytes> keys = {"", "\xff\xff\xffmarker"};
  const size_t key_count =
      size == ModelSize::large ? 12'000 : draw_size(random, {10, 100, 600, 2000});
  for (size_t index = 0; index < key_count; ++index) {
    const size_t suffix_bytes = random.draw_boolean(0.002) ? 9000 : random.draw_below(9);
    Bytes key = random.draw_element(prefixes) + draw_key_bytes(random, suffix_bytes);
    if (key + '\0' < kEngineKeyEnd) keys.insert(std::move(key));
  }
  keys_.assign(keys.begin(), keys.end());
}

Bytes RowGenerator::draw_boundary(Random& random) const {
  if (random.draw_boolean(0.03)) return Bytes(random.draw_boolean() ? "" : kEngineKeyEnd);
  const Bytes& key = random.draw_element(keys_);
  if (random.draw_boolean(0.7)) return key;
  return random.draw_boolean() ? key + '\0' : key.substr(0, random.draw_below(key.size() + 1));
}

KeyRange RowGenerator::draw_range(Random& random) const {
  if (random.draw_boolean(0.7)) {
    const size_t first_index = random.draw_below(keys_.size());
    const size_t last_index = std::min(keys_.size() - 1, first_index + random.draw_below(30));
    return {keys_[first_index],
            random.draw_boolean() ? keys_[last_index] : keys_[last_index] + '\0'};
  }
  KeyRange range{draw_boundary(random), draw_boundary(random)};
  if (range.begin > range.end) std::swap(range.begin, range.end);
  return range;
}

Bytes RowGenerator::draw_value(Random& random) const {
  if (random.draw_boolean(0.01)) return Bytes(rocksdb_engine::kAbsentValue);
  const size_t max_bytes = random.draw_boolean(0.002) ? 100'000 : max_value_bytes_;
  const size_t size = random.draw_below(max_bytes + 1);
  Bytes value = random.draw_bytes(random.draw_boolean() ? size : std::min<size_t>(size, 4));
  value.resize(size, 'c');
  return value;
}

EngineModel::EngineModel(uint64_t seed, ModelSize size)
    : random_(seed),
      generator_(random_, size),
      cache_bytes_(draw_size(random_, {0, 16 * kKibibyte, 256 * kKibibyte, 64 * kMebibyte})),
      batch_bytes_(size == ModelSize::large
                       ? 32 * kKibibyte
                       : draw_size(random_, {kKibibyte, 4 * kKibibyte, 32 * kKibibyte, kMebibyte})),
      max_batch_row_count_(size == ModelSize::large ? 20'000 : 400),
      maintenance_probability_(0.1 + 0.6 * random_.draw_fraction()) {}

EngineOptions EngineModel::make_options(const std::string& directory,
                                        bool create_if_missing) const {
  return {.directory = directory,
          .create_if_missing = create_if_missing,
          .block_cache_bytes = cache_bytes_,
          .write_buffer_bytes = batch_bytes_};
}

std::vector<Rows> EngineModel::get_allowed_states() const {
  if (!attempted_rows_.has_value()) return {rows_};
  return {rows_, *attempted_rows_};
}

Status EngineModel::adopt_state(Engine& engine) {
  loads_ = {};
  Result<Rows> rows = read_key_space(engine);
  CIRRUS_RETURN_IF_ERROR(rows);
  for (const auto& row : std::exchange(attempted_load_, {})) {
    if (!rows->contains(row.first)) break;
    rows_.insert(row);
  }
  if (*rows != attempted_rows_) EXPECT_EQ(describe_difference(*rows, rows_), "");
  rows_ = *std::move(rows);
  attempted_rows_.reset();
  return {};
}

Status EngineModel::run_random_change(Engine& engine) {
  if (random_.draw_boolean(maintenance_probability_)) {
    const bool is_compaction = random_.draw_boolean(0.6);
    return (is_compaction ? engine.run_compaction_step() : engine.delete_obsolete_file())
        .to_status();
  }
  const size_t loader_index = random_.draw_below(kRangeLoaderCount);
  if (loads_[loader_index].has_value() && random_.draw_boolean(0.7)) {
    const Status status =
        continue_load(engine.get_range_loader(loader_index), loads_[loader_index]);
    if (!status.is_ok()) loads_[loader_index].reset();
    return status;
  }
  if (random_.draw_boolean(0.1)) return begin_load(engine, loader_index);
  Rows rows = rows_;
  const MutationList batch = draw_batch(rows);
  return write_batch(engine, batch, std::move(rows));
}

bool EngineModel::overlaps_load(const KeyRange& range) const {
  return std::ranges::any_of(loads_, [&](const std::optional<Load>& load) {
    return load.has_value() && range.begin < load->range.end && load->range.begin < range.end;
  });
}

MutationList EngineModel::draw_batch(Rows& rows) {
  std::map<Bytes, Bytes> candidate_ends;
  for (size_t count = draw_size(random_, {0, 0, 0, 1, 1, 8}); count > 0; --count) {
    KeyRange range = generator_.draw_range(random_);
    if (range.begin == kEngineKeyEnd || overlaps_load(range)) continue;
    candidate_ends[range.begin] = std::move(range.end);
  }
  MutationList batch;
  std::vector<KeyRange> cleared_ranges;
  for (const auto& [begin, end] : candidate_ends) {
    if (!cleared_ranges.empty() && begin < cleared_ranges.back().end) continue;
    erase_range(rows, cleared_ranges.emplace_back(begin, end));
    batch.push_back({MutationType::clear_range, begin, end});
  }
  const size_t key_count = generator_.get_key_count();
  const size_t max_stride = draw_size(random_, {1, 4, 40, key_count});
  const bool is_only_clears = random_.draw_boolean(0.1);
  size_t remaining_count = draw_size(random_, {0, 1, 30, 30, max_batch_row_count_});
  for (size_t index = random_.draw_boolean(0.3) ? 0 : random_.draw_below(key_count);
       index < key_count && remaining_count-- > 0; index += 1 + random_.draw_below(max_stride)) {
    const Bytes& key = generator_.get_key(index);
    if (overlaps_load(make_single_key_range(key))) continue;
    if (is_only_clears || random_.draw_boolean(0.15)) {
      batch.push_back({MutationType::clear, key, {}});
      rows.erase(key);
      continue;
    }
    const auto contains_key = [&](const KeyRange& range) { return range.contains(key); };
    add_point_mutation(key, std::ranges::any_of(cleared_ranges, contains_key), batch, rows);
  }
  return batch;
}

void EngineModel::add_point_mutation(const Bytes& key, bool is_cleared, MutationList& batch,
                                     Rows& rows) {
  if (is_cleared || random_.draw_boolean(0.7)) {
    rows[key] = generator_.draw_value(random_);
    batch.push_back({MutationType::set, key, rows[key]});
    return;
  }
  static constexpr std::array kTypes = {MutationType::add, MutationType::append_if_fits,
                                        MutationType::byte_max, MutationType::compare_and_clear};
  const std::optional<Bytes> old_value = find_value(rows, key);
  AtomicOperationList operations;
  for (size_t count = 1 + random_.draw_below(3); count > 0; --count) {
    const MutationType type = random_.draw_element(kTypes);
    const bool is_matching = type == MutationType::compare_and_clear && random_.draw_boolean();
    operations.push_back(type, is_matching ? operations.apply_to(old_value).value_or("")
                                           : random_.draw_bytes(random_.draw_below(9)));
  }
  batch.push_back({MutationType::merge, key, operations.get_encoded()});
  rows.erase(key);
  if (std::optional<Bytes> value = operations.apply_to(old_value)) rows[key] = *std::move(value);
}

Status EngineModel::finish_change(Status status, Rows rows) {
  if (status.is_ok()) {
    rows_ = std::move(rows);
  } else if (!status.has_error(ErrorCode::disk_full)) {
    attempted_rows_ = std::move(rows);
  }
  return status;
}

Status EngineModel::write_batch(Engine& engine, const MutationList& batch, Rows rows) {
  return finish_change(write_without_maintenance(engine, batch), std::move(rows));
}

// As before a move, a batch clears the range, so older rows may remain below the loaded ones.
Status EngineModel::begin_load(Engine& engine, size_t loader_index) {
  const KeyRange range = generator_.draw_range(random_);
  if (range.is_empty() || overlaps_load(range)) return {};
  Rows rows = rows_;
  erase_range(rows, range);
  if (rows.size() != rows_.size()) {
    MutationList batch;
    batch.push_back({MutationType::clear_range, range.begin, range.end});
    CIRRUS_RETURN_IF_ERROR(write_batch(engine, batch, std::move(rows)));
  }
  loads_[loader_index].reset();
  CIRRUS_RETURN_IF_ERROR(engine.get_range_loader(loader_index).begin(range.end));
  loads_[loader_index] = Load{range};
  return {};
}

Status EngineModel::continue_load(RangeLoader& loader, std::optional<Load>& load) {
  if (random_.draw_boolean(0.05)) {
    load.reset();
    return loader.discard();
  }
  KeyValueList added_rows;
  for (size_t count = draw_size(random_, {0, 5, 300});
       count > 0 && load->next_key_index < generator_.get_key_count(); ++load->next_key_index) {
    const Bytes& key = generator_.get_key(load->next_key_index);
    if (!load->range.contains(key)) continue;
    load->rows[key] = generator_.draw_value(random_);
    added_rows.push_back({key, load->rows[key]});
    --count;
  }
  CIRRUS_RETURN_IF_ERROR(loader.add_rows(added_rows));
  if (random_.draw_boolean()) return {};
  Rows rows = rows_;
  Rows loaded_rows = std::move(load->rows);
  rows.insert(loaded_rows.begin(), loaded_rows.end());
  load.reset();
  Status status = finish_change(loader.commit(), std::move(rows));
  if (allows_partial_loads_ && attempted_rows_.has_value())
    attempted_load_ = std::move(loaded_rows);
  return status;
}

Status EngineModel::check_random_read(Engine& engine, const Rows& rows, Random& random) const {
  if (random.draw_boolean(0.05)) {
    const KeyRange range = generator_.draw_range(random);
    engine.estimate_bytes(range);
    engine.estimate_live_bytes(range, 1 + random.draw_below(8));
    Bytes previous_key = range.begin;
    for (const Bytes& key : engine.find_split_keys(range, 2 + random.draw_below(8))) {
      EXPECT_TRUE(previous_key < key && key < range.end) << "split key " << describe_key(key);
      previous_key = key;
    }
    return {};
  }
  const ReadMode mode = random.draw_boolean(0.7) ? ReadMode::blocking : ReadMode::memory_only;
  const Status status = random.draw_boolean() ? check_get(engine, rows, mode, random)
                                              : check_scan(engine, rows, mode, random);
  return mode == ReadMode::memory_only && status.has_error(ErrorCode::would_block) ? Status()
                                                                                   : status;
}

Status EngineModel::check_get(Engine& engine, const Rows& rows, ReadMode mode,
                              Random& random) const {
  const Bytes key = generator_.draw_boundary(random);
  if (key == kEngineKeyEnd) return {};
  const Result<std::optional<Bytes>> value = engine.get(key, mode);
  CIRRUS_RETURN_IF_ERROR(value);
  EXPECT_TRUE(*value == find_value(rows, key))
      << "get of " << describe_key(key) << ": is_present " << value->has_value() << ", expected "
      << rows.contains(key);
  return {};
}

// Even the rows before an error must be right, and none may be skipped.
Status EngineModel::check_scan(Engine& engine, const Rows& rows, ReadMode mode,
                               Random& random) const {
  const KeyRange range = generator_.draw_range(random);
  const bool is_reverse = random.draw_boolean();
  const size_t row_limit = draw_size(random, {1, 2, 12, 100, 100'000});
  auto first = rows.lower_bound(range.begin);
  auto last = rows.lower_bound(range.end);
  const auto describe_scan = [&] {
    return fmt::format("scan from {} to {}, is_reverse {}", describe_key(range.begin),
                       describe_key(range.end), is_reverse);
  };
  size_t row_count = 0;
  bool is_correct = true;
  const auto check_row = [&](BytesView key, BytesView value) {
    is_correct = first != last && row_count < row_limit;
    if (is_correct) {
      const auto expected = is_reverse ? --last : first++;
      is_correct = key == expected->first && value == expected->second;
    }
    EXPECT_TRUE(is_correct) << describe_scan() << ": row " << row_count << ", "
                            << describe_key(key);
    return is_correct && ++row_count < row_limit;
  };
  CIRRUS_RETURN_IF_ERROR(engine.scan(range.begin, range.end, is_reverse, mode, check_row));
  EXPECT_TRUE(!is_correct || row_count == row_limit || first == last)
      << describe_scan() << " has ended after " << row_count << " rows";
  return {};
}

Result<Rows> read_key_space(Engine& engine) {
  Rows rows;
  CIRRUS_RETURN_IF_ERROR(engine.scan(
      "", kEngineKeyEnd, false, ReadMode::blocking, [&](BytesView key, BytesView value) {
        EXPECT_TRUE(rows.empty() || rows.rbegin()->first < key) << describe_key(key);
        rows.emplace_hint(rows.end(), key, value);
        return true;
      }));
  return rows;
}

std::string describe_difference(const Rows& actual, const Rows& expected) {
  const auto [actual_row, expected_row] = std::ranges::mismatch(actual, expected);
  const bool has_actual = actual_row != actual.end();
  const bool has_expected = expected_row != expected.end();
  if (!has_actual && !has_expected) return "";
  if (!has_expected || (has_actual && actual_row->first < expected_row->first)) {
    return "unexpected row " + describe_key(actual_row->first);
  }
  const bool is_missing = !has_actual || actual_row->first != expected_row->first;
  return (is_missing ? "missing row " : "wrong value of ") + describe_key(expected_row->first);
}

}  // namespace cirrus::simulator
