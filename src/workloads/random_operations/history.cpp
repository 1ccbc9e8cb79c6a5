#include "workloads/random_operations/history.h"

#include <array>

namespace cirrus::random_operations {
namespace {

std::string format_key(BytesView key) { return fmt::format("\"{}\"", escape_bytes(key, 40)); }

std::string format_selector(const KeySelector& selector) {
  return fmt::format("{}{}{:+}", selector.or_equal ? "<=" : "<", format_key(selector.key),
                     selector.offset);
}

}  // namespace

std::string Operation::to_string() const {
  const char* prefix = is_snapshot ? "snapshot " : "";
  switch (kind) {
    case OperationKind::get:
      return fmt::format("{}get({})", prefix, format_key(begin.key));
    case OperationKind::get_key:
      return fmt::format("{}get_key({})", prefix, format_selector(begin));
    case OperationKind::get_range:
      return fmt::format("{}get_range({}, {}, row_limit {}, byte_limit {}, is_reverse {})", prefix,
                         format_selector(begin), format_selector(end), row_limit, byte_limit,
                         is_reverse);
    case OperationKind::mutate:
      return fmt::format(
          "mutate(type {}, {}, {})", static_cast<int>(mutation_type), format_key(begin.key),
          format_key(mutation_type == MutationType::clear_range ? end.key : operand));
    case OperationKind::add_read_conflict:
      return fmt::format("add_read_conflict({}, {})", format_key(begin.key), format_key(end.key));
    case OperationKind::add_write_conflict:
      return fmt::format("add_write_conflict({}, {})", format_key(begin.key), format_key(end.key));
  }
  return {};
}

Operation make_mutation(MutationType type, BytesView key, BytesView operand) {
  return {.kind = OperationKind::mutate,
          .begin = {Bytes(key)},
          .mutation_type = type,
          .operand = Bytes(operand)};
}

Operation make_clear_range(BytesView begin, BytesView end) {
  Operation operation = make_mutation(MutationType::clear_range, begin);
  operation.end.key = end;
  return operation;
}

Operation make_range_read(BytesView begin, BytesView end) {
  return {.kind = OperationKind::get_range, .begin = {Bytes(begin)}, .end = {Bytes(end)}};
}

Operation make_marker(uint64_t attempt_id) {
  Bytes key(kMarkerPrefix);
  key.append(kVersionstampBytes, '\0');
  Writer(key).write_fixed(static_cast<uint32_t>(kMarkerPrefix.size()));
  return make_mutation(MutationType::set_versionstamped_key, key, encode_big_endian(attempt_id));
}

std::string Attempt::to_string() const {
  constexpr std::array kOutcomeNames = {"not submitted", "unknown", "aborted", "committed"};
  std::string text =
      fmt::format("attempt {} (tenant {}, read_version {}{}, {}", id, format_key(tenant),
                  read_version.value_or(-1), is_read_version_set ? " set by the application" : "",
                  kOutcomeNames[static_cast<size_t>(outcome)]);
  if (outcome == Outcome::committed) text += fmt::format(" at {}", get_commit_version());
  if (!is_read_your_writes) text += ", read-your-writes off";
  if (!is_snapshot_read_your_writes) text += ", snapshot read-your-writes off";
  return text + ")";
}

Attempt& History::add_attempt(Attempt attempt) {
  attempt.id = attempts.size();
  attempt.known_version_at_start = known_version;
  return attempts.emplace_back(std::move(attempt));
}

}  // namespace cirrus::random_operations
