#include "cli/shell/data_commands.h"

#include <charconv>

#include "cli/shell/tokenizer.h"
#include "protocol/feed_rows.h"
#include "protocol/prefix_range.h"

namespace cirrus::cli {
namespace {

using Arguments = std::span<const Bytes>;

constexpr uint32_t kDefaultRowLimit = 25;

template <typename Integer>
Result<Integer> parse_integer(const Bytes& text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc() && end == text.data() + text.size()) return value;
  return make_error(ErrorCode::invalid_argument, "{} is not a valid number here",
                    quote_bytes(text));
}

Task<Result<std::string>> read_rows(Transaction& transaction, Arguments arguments,
                                    bool is_reverse) {
  const KeyRange range = arguments.size() >= 2
                             ? KeyRange{arguments[0], arguments[1]}
                             : make_prefix_range(arguments.empty() ? "" : arguments[0]);
  CIRRUS_CO_RETURN_IF_ERROR(check_range(range.begin, range.end));
  const Result<uint32_t> row_limit =
      arguments.size() == 3 ? parse_integer<uint32_t>(arguments[2]) : kDefaultRowLimit;
  CIRRUS_CO_RETURN_IF_ERROR(row_limit);
  const Result<RangeResult> result =
      co_await transaction.get_range(range, {.row_limit = *row_limit, .is_reverse = is_reverse});
  CIRRUS_CO_RETURN_IF_ERROR(result);
  std::string output;
  for (const auto& [key, value] : result->rows) {
    output += fmt::format("{} {}\n", quote_bytes(key), quote_bytes(value));
  }
  if (result->has_more) output += fmt::format("# stopped at the limit of {} rows\n", *row_limit);
  co_return output;
}

}  // namespace

Task<Result<std::string>> get_value(Transaction& transaction, Arguments arguments) {
  const Result<std::optional<Bytes>> value = co_await transaction.get(arguments[0]);
  CIRRUS_CO_RETURN_IF_ERROR(value);
  co_return value->has_value() ? quote_bytes(**value) + "\n" : "# not found\n";
}

Task<Result<std::string>> get_range(Transaction& transaction, Arguments arguments) {
  return read_rows(transaction, arguments, false);
}

Task<Result<std::string>> get_reverse_range(Transaction& transaction, Arguments arguments) {
  return read_rows(transaction, arguments, true);
}

Task<Result<std::string>> set_value(Transaction& transaction, Arguments arguments) {
  const Result<Duration> time_to_live =
      arguments.size() == 3 ? parse_time_to_live(arguments[2]) : Duration::zero();
  CIRRUS_CO_RETURN_IF_ERROR(time_to_live);
  transaction.set_time_to_live(*time_to_live);
  transaction.set(arguments[0], arguments[1]);
  co_return "";
}

Task<Result<std::string>> get_time_to_live(Transaction& transaction, Arguments arguments) {
  const Result<std::optional<Duration>> time_to_live =
      co_await transaction.get_time_to_live(arguments[0]);
  CIRRUS_CO_RETURN_IF_ERROR(time_to_live);
  co_return time_to_live->has_value() ? fmt::format("{}\n", **time_to_live / 1ms)
                                      : "# no deadline\n";
}

Task<Result<std::string>> add_number(Transaction& transaction, Arguments arguments) {
  const Result<int64_t> amount = parse_integer<int64_t>(arguments[1]);
  CIRRUS_CO_RETURN_IF_ERROR(amount);
  Bytes operand;
  Writer(operand).write_fixed(*amount);
  transaction.apply_atomic(MutationType::add, arguments[0], operand);
  co_return "";
}

Task<Result<std::string>> clear_key(Transaction& transaction, Arguments arguments) {
  transaction.clear(arguments[0]);
  co_return "";
}

Task<Result<std::string>> clear_range(Transaction& transaction, Arguments arguments) {
  transaction.clear_range(arguments[0], arguments[1]);
  co_return "";
}

Task<Result<std::string>> get_changes(Transaction& transaction, Arguments arguments) {
  KeyRange positions{{}, Bytes(kPositionEnd)};
  if (arguments.size() >= 2) {
    const Result<Version> version = parse_integer<Version>(arguments[1]);
    CIRRUS_CO_RETURN_IF_ERROR(version);
    positions.begin = get_key_after(make_last_position(std::max<Version>(*version, 0)));
  }
  const Result<uint32_t> row_limit =
      arguments.size() == 3 ? parse_integer<uint32_t>(arguments[2]) : kDefaultRowLimit;
  CIRRUS_CO_RETURN_IF_ERROR(row_limit);
  const Result<ChangePage> page =
      co_await transaction.read_changes(arguments[0], positions, {.row_limit = *row_limit});
  CIRRUS_CO_RETURN_IF_ERROR(page);
  std::string output;
  for (const auto& [position, type, key, value] : page->changes) {
    output +=
        fmt::format("{} {} {}{}\n", decode_big_endian(position), get_operation_name(type),
                    quote_bytes(key), type == MutationType::clear ? "" : " " + quote_bytes(value));
  }
  if (page->has_more) output += fmt::format("# stopped at the limit of {} rows\n", *row_limit);
  co_return output;
}

}  // namespace cirrus::cli
