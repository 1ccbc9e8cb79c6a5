#include "workloads/traffic/table_access.h"

namespace cirrus::traffic {

std::optional<uint32_t> TableAccess::check_value(BytesView key, std::optional<BytesView> value) {
  if (!value) {
    report_violation(key, "the key is missing");
    return std::nullopt;
  }
  const std::optional<uint32_t> sequence = ValueCodec::decode(tenant_, key, *value);
  if (!sequence) report_violation(key, "the value is damaged, or belongs to another key");
  return sequence;
}

std::optional<uint32_t> TableAccess::consume_row(RowCursor& rows, BytesView expected_key) {
  if (rows == std::default_sentinel) return check_value(expected_key, std::nullopt);
  const KeyValueView row = *rows;
  ++rows;
  if (row.key == expected_key) return check_value(row.key, row.value);
  report_violation(expected_key, "the range read returned " + escape_bytes(row.key) + " instead");
  return std::nullopt;
}

void TableAccess::check_sequence(BytesView key, uint32_t sequence, uint32_t minimum,
                                 Counter& counter) {
  const uint32_t maximum = counter.submitted;
  if (sequence < minimum) {
    report_violation(key, fmt::format("stale read or lost write: sequence {}, but {} was "
                                      "acknowledged before the transaction began",
                                      sequence, minimum));
  } else if (maximum == 0) {
    counter.raise_acknowledged(sequence);
  } else if (sequence > maximum) {
    report_violation(key, fmt::format("repeated or aborted write applied: sequence {}, but the "
                                      "commits that may have applied give at most {}",
                                      sequence, maximum));
  }
}

void TableAccess::check_exhausted(const RowCursor& rows) {
  if (rows != std::default_sentinel) report_violation((*rows).key, "the key must not exist");
}

void TableAccess::report_violation(BytesView key, std::string_view problem) {
  context_.violations.add("tenant {} of dataset {}, key {}: {}", tenant_, table_.options.dataset,
                          escape_bytes(key), problem);
}

void TableAccess::write_value(BytesView key, uint32_t sequence) {
  table_.codec.encode(tenant_, key, sequence, context_.random, value_);
  context_.session.set(key, value_);
}

void TableAccess::stage_increment(Counter& counter, uint32_t sequence, uint32_t amount) {
  increments_.push_back({&counter, sequence, amount});
  if (table_.is_write_shared) return;
  counter.start_tracking(sequence);
  counter.submitted += amount;
}

Task<Status> TableAccess::commit() {
  const Status status = co_await context_.session.commit();
  for (const auto& [counter, sequence, amount] : increments_) {
    if (table_.is_write_shared) {
      if (status.is_ok()) counter->raise_acknowledged(sequence + amount);
    } else if (status.is_ok()) {
      counter->acknowledged += amount;
    } else if (!is_outcome_unknown(status)) {
      counter->submitted -= amount;
    }
  }
  increments_.clear();
  co_return status;
}

}  // namespace cirrus::traffic
