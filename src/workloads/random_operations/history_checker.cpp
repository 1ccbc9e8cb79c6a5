#include "workloads/random_operations/history_checker.h"

#include <algorithm>
#include <limits>
#include <map>

#include "workloads/random_operations/serial_model.h"

namespace cirrus::random_operations {
namespace {

void check_marker(History& history, const Attempt& reader, const Row& marker,
                  Violations& violations) {
  const uint64_t writer_id = decode_big_endian(marker.value);
  const Bytes versionstamp = marker.key.substr(kMarkerPrefix.size());
  if (writer_id >= history.attempts.size() || history.attempts[writer_id].tenant != reader.tenant) {
    return violations.add("tenant isolation: {} read the marker of attempt {} of another tenant",
                          reader.to_string(), writer_id);
  }
  Attempt& writer = history.attempts[writer_id];
  if (writer.outcome == Outcome::unknown) {
    writer.outcome = Outcome::committed;
    writer.versionstamp = versionstamp;
  }
  if (writer.versionstamp == versionstamp) return;
  violations.add(
      "{}: {} read the marker of {} at version {}",
      writer.outcome == Outcome::committed ? "repeated commit" : "aborted commit applied",
      reader.to_string(), writer.to_string(), decode_big_endian(versionstamp));
}

void resolve_outcomes(History& history, Violations& violations) {
  for (const Attempt& reader : history.attempts) {
    for (const Operation& operation : reader.operations) {
      if (operation.kind != OperationKind::get_range || !operation.result) continue;
      for (const Row& row : operation.result->rows) {
        if (row.key.starts_with(kMarkerPrefix)) check_marker(history, reader, row, violations);
      }
    }
  }
}

void check_real_time_order(const Attempt& attempt, Violations& violations) {
  if (attempt.read_version && !attempt.is_read_version_set &&
      *attempt.read_version < attempt.known_version_at_start) {
    violations.add("stale read version: {} began after a client had received version {}",
                   attempt.to_string(), attempt.known_version_at_start);
  }
  if (attempt.outcome == Outcome::committed &&
      attempt.get_commit_version() <= attempt.known_version_at_commit) {
    violations.add("stale commit version: {} began its commit after a client had received {}",
                   attempt.to_string(), attempt.known_version_at_commit);
  }
}

bool is_limit_reached(const Operation& read) {
  size_t byte_count = 0;
  for (const Row& row : read.result->rows) byte_count += get_row_bytes(row);
  return (read.row_limit != 0 && read.result->rows.size() == read.row_limit) ||
         (read.byte_limit != 0 && byte_count >= read.byte_limit);
}

std::string format_row(const std::vector<Row>& rows, size_t index) {
  if (index >= rows.size()) return "no row";
  const Row& row = rows[index];
  return fmt::format("\"{}\" = \"{}\" ({} bytes)", escape_bytes(row.key, 40),
                     escape_bytes(row.value, 24), row.value.size());
}

// Returns an empty string if the results agree. At a limit, has_more may be true needlessly, and
// is not covered by the conflict range.
std::string describe_difference(const Operation& read, const ReadResult& expected,
                                bool is_at_commit) {
  const ReadResult& actual = *read.result;
  if (actual.rows != expected.rows) {
    const size_t index =
        std::ranges::mismatch(actual.rows, expected.rows).in1 - actual.rows.begin();
    return fmt::format("row {} is {}, expected {}", index, format_row(actual.rows, index),
                       format_row(expected.rows, index));
  }
  if (actual.has_more == expected.has_more) return {};
  if (is_limit_reached(read) && (actual.has_more || is_at_commit)) return {};
  return fmt::format("has_more is {}, expected {}", actual.has_more, expected.has_more);
}

std::string describe_operations(const Attempt& attempt, const Operation& last) {
  std::string text;
  for (const Operation* operation = attempt.operations.data(); operation <= &last; ++operation) {
    text += "\n    " + operation->to_string();
  }
  return text;
}

// The ranges whose modification must abort the attempt even if no value that it read changes.
std::vector<KeyRange> get_required_read_conflicts(const Attempt& attempt) {
  std::vector<KeyRange> ranges;
  for (const Operation& operation : attempt.operations) {
    if (operation.kind == OperationKind::mutate) break;
    if (operation.kind == OperationKind::add_read_conflict) {
      ranges.push_back({operation.begin.key, operation.end.key});
    } else if (operation.kind == OperationKind::get && !operation.is_snapshot) {
      ranges.push_back(make_single_key_range(operation.begin.key));
    } else if (operation.kind == OperationKind::get_range && !operation.is_snapshot) {
      for (const Row& row : operation.result->rows)
        ranges.push_back(make_single_key_range(row.key));
    }
  }
  return ranges;
}

// Replays one tenant's attempts.
class TenantChecker {
 public:
  void add_attempt(const Attempt& attempt) {
    if (attempt.read_version) readers_.push_back(&attempt);
    if (attempt.outcome == Outcome::committed) commits_.push_back(&attempt);
    // The attempt that empties a tenant leaves no marker. If its outcome is unknown, so is the
    // tenant's state from then on.
    if (attempt.outcome == Outcome::unknown && !attempt.has_marker) {
      last_known_version_ = std::min(last_known_version_, *attempt.read_version);
    }
  }

  void check_history(Violations& violations) {
    std::ranges::sort(readers_, {}, &Attempt::read_version);
    std::ranges::sort(commits_, {}, &Attempt::versionstamp);
    for (const Attempt* reader : readers_) {
      apply_commits(std::min(*reader->read_version, last_known_version_), violations);
      if (*reader->read_version > last_known_version_) return;
      check_reads(*reader, false, violations);
    }
    apply_commits(last_known_version_, violations);
  }

 private:
  void apply_commits(Version last_version, Violations& violations) {
    for (; applied_count_ < commits_.size(); ++applied_count_) {
      const Attempt& attempt = *commits_[applied_count_];
      if (attempt.get_commit_version() > last_version) return;
      if (applied_count_ > 0 &&
          commits_[applied_count_ - 1]->versionstamp == attempt.versionstamp) {
        violations.add("duplicate versionstamp: {} and {}", attempt.to_string(),
                       commits_[applied_count_ - 1]->to_string());
      }
      check_reads(attempt, true, violations);
      check_conflicts(attempt, violations);
      for (const Operation& operation : attempt.operations) {
        if (operation.kind == OperationKind::mutate)
          model_.apply_mutation(operation, attempt.versionstamp);
      }
      model_.commit();
    }
  }

  void check_reads(const Attempt& attempt, bool is_at_commit, Violations& violations) {
    for (const Operation& read : attempt.operations) {
      if (!read.result || (is_at_commit && read.is_snapshot)) continue;
      const std::string difference =
          describe_difference(read, compute_expected_result(attempt, read), is_at_commit);
      if (difference.empty()) continue;
      return violations.add("{}: {}: {} in the last of these operations:{}\n  {}",
                            is_at_commit ? "read invalid at commit" : "wrong read",
                            attempt.to_string(), difference, describe_operations(attempt, read),
                            describe_last_commit());
    }
  }

  ReadResult compute_expected_result(const Attempt& attempt, const Operation& read) {
    if (attempt.is_read_your_writes &&
        (!read.is_snapshot || attempt.is_snapshot_read_your_writes)) {
      for (const Operation* earlier = attempt.operations.data(); earlier != &read; ++earlier) {
        if (earlier->kind == OperationKind::mutate) model_.apply_mutation(*earlier, {});
      }
    }
    ReadResult expected = model_.read(read);
    model_.roll_back();
    return expected;
  }

  void check_conflicts(const Attempt& attempt, Violations& violations) const {
    if (!attempt.read_version) return;
    const std::vector<KeyRange> read_ranges = get_required_read_conflicts(attempt);
    for (size_t index = applied_count_; index-- > 0 && !read_ranges.empty();) {
      const Attempt& earlier = *commits_[index];
      if (earlier.get_commit_version() <= *attempt.read_version) return;
      for (const Operation& write : earlier.operations) {
        if (write.is_read() || write.kind == OperationKind::add_read_conflict) continue;
        const KeyRange written_range = get_written_range(write, earlier.versionstamp);
        for (const KeyRange& read_range : read_ranges) {
          if (!read_range.intersects(written_range)) continue;
          return violations.add("missed conflict: {} read {}, but {} ran {}", attempt.to_string(),
                                read_range.to_string(), earlier.to_string(), write.to_string());
        }
      }
    }
  }

  std::string describe_last_commit() const {
    if (applied_count_ == 0) return "no commit precedes it";
    return "the preceding commit is " + commits_[applied_count_ - 1]->to_string();
  }

  std::vector<const Attempt*> readers_;
  std::vector<const Attempt*> commits_;
  Version last_known_version_ = std::numeric_limits<Version>::max();
  size_t applied_count_ = 0;
  SerialModel model_;
};

}  // namespace

void check_history(History& history, Violations& violations) {
  resolve_outcomes(history, violations);
  std::map<Bytes, TenantChecker> checkers;
  for (const Attempt& attempt : history.attempts) {
    check_real_time_order(attempt, violations);
    checkers[attempt.tenant].add_attempt(attempt);
  }
  for (auto& [tenant, checker] : checkers) checker.check_history(violations);
}

}  // namespace cirrus::random_operations
