#include "workloads/traffic/section_transactions.h"

namespace cirrus::traffic {
namespace {

KeyRange make_key_range(const Section& section, IndexRange indexes) {
  KeyRange range;
  section.make_key(indexes.first, range.begin);
  section.make_key(indexes.get_end(), range.end);
  return range;
}

}  // namespace

Task<Status> SectionTransactions::read_keys(const Section& section,
                                            std::span<const uint32_t> indexes) {
  const size_t count = indexes.size();
  keys_.resize(std::max(keys_.size(), count));
  values_.resize(count);
  sequences_.resize(count);
  for (size_t position = 0; position < count; ++position) {
    section.make_key(indexes[position], keys_[position]);
    sequences_[position] = get_counter(section, indexes[position]).acknowledged;
  }
  const Status status = co_await access_.get_session().get({keys_.data(), count}, values_);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  for (size_t position = 0; position < count; ++position) {
    const std::optional<uint32_t> sequence =
        access_.check_value(keys_[position], values_[position]);
    if (!sequence) continue;
    access_.check_sequence(keys_[position], *sequence, sequences_[position],
                           get_counter(section, indexes[position]));
    sequences_[position] = *sequence;
  }
  values_.clear();
  co_return Status();
}

Task<Status> SectionTransactions::scan_keys(const Section& section, IndexRange indexes,
                                            bool is_reverse) {
  sequences_.resize(indexes.count);
  for (uint32_t offset = 0; offset < indexes.count; ++offset) {
    sequences_[offset] = get_counter(section, indexes.first + offset).acknowledged;
  }
  const Result<RangeResult> result =
      co_await access_.get_session().get_range(make_key_range(section, indexes), 0, is_reverse);
  CIRRUS_CO_RETURN_IF_ERROR(result);
  RowCursor rows = result->rows.begin();
  const Counter* previous_counter = nullptr;
  uint32_t previous_sequence = 0;
  for (uint32_t position = 0; position < indexes.count; ++position) {
    const uint32_t offset = is_reverse ? indexes.count - 1 - position : position;
    section.make_key(indexes.first + offset, key_);
    const std::optional<uint32_t> sequence = access_.consume_row(rows, key_);
    if (!sequence) co_return Status();
    Counter& counter = get_counter(section, indexes.first + offset);
    if (&counter != previous_counter) {
      access_.check_sequence(key_, *sequence, sequences_[offset], counter);
    } else if (*sequence != previous_sequence) {
      access_.report_violation(key_, fmt::format("partial transaction: sequence {}, but {} in the "
                                                 "same group",
                                                 *sequence, previous_sequence));
    }
    previous_counter = &counter;
    previous_sequence = *sequence;
  }
  access_.check_exhausted(rows);
  co_return Status();
}

Task<Status> SectionTransactions::rewrite_keys(const Section& section,
                                               std::span<const uint32_t> indexes,
                                               uint32_t conflict_range_count) {
  const Status status = co_await read_keys(section, indexes);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  CIRRUS_CO_RETURN_IF_ERROR(add_conflict_ranges(conflict_range_count));
  for (size_t position = 0; position < indexes.size(); ++position) {
    const IndexRange group = section.get_group(indexes[position]);
    for (uint32_t index = group.first; index < group.get_end(); ++index) {
      section.make_key(index, key_);
      access_.write_value(key_, sequences_[position] + 1);
    }
    access_.stage_increment(get_counter(section, group.first), sequences_[position], 1);
  }
  co_return co_await access_.commit();
}

Task<Status> SectionTransactions::write_blindly(const Section& section,
                                                std::span<const uint32_t> indexes) {
  for (const uint32_t index : indexes) {
    section.make_key(index, key_);
    access_.write_value(key_, get_counter(section, index).submitted);
  }
  const Status status = co_await access_.get_session().commit();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  for (const uint32_t index : indexes) ++get_counter(section, index).acknowledged;
  co_return Status();
}

Task<Status> SectionTransactions::prepare_keys(const Section& section, IndexRange indexes) {
  const Result<RangeResult> result =
      co_await access_.get_session().get_range(make_key_range(section, indexes), 0, false);
  CIRRUS_CO_RETURN_IF_ERROR(result);
  RowCursor rows = result->rows.begin();
  for (uint32_t index = indexes.first; index < indexes.get_end(); ++index) {
    section.make_key(index, key_);
    if (result->rows.empty()) {
      access_.write_value(key_, kInitialSequence);
      get_counter(section, index).reset(kInitialSequence);
    } else {
      get_counter(section, index).reset(access_.consume_row(rows, key_).value_or(0));
    }
  }
  if (!result->rows.empty()) co_return Status();
  co_return co_await access_.commit();
}

Task<Status> SectionTransactions::audit_tracked(const Section& section, IndexRange indexes) {
  std::vector<uint32_t> tracked_indexes;
  for (uint32_t index = indexes.first; index < indexes.get_end(); ++index) {
    if (get_counter(section, index).is_tracked()) tracked_indexes.push_back(index);
  }
  if (tracked_indexes.empty()) co_return Status();
  co_return co_await read_keys(section, tracked_indexes);
}

// Reads and writes use different prefixes, so the ranges cost resolver work but never conflict.
Status SectionTransactions::add_conflict_ranges(uint32_t range_count) {
  for (uint32_t index = 0; index < range_count; ++index) {
    const bool is_write = index % 2 == 1;
    key_.assign(is_write ? "write-range/" : "read-range/");
    append_index(key_, static_cast<uint32_t>(access_.get_random().draw_bits()));
    CIRRUS_RETURN_IF_ERROR(access_.get_session().add_conflict_range(key_, key_ + "~", is_write));
  }
  return {};
}

}  // namespace cirrus::traffic
