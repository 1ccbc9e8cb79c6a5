#include "client/reads/mapped_reads.h"

#include <boost/algorithm/string/replace.hpp>
#include <charconv>

#include "client/reads/claimed_reads.h"
#include "client/reads/tuple.h"
#include "runtime/combinators.h"

namespace cirrus::client {
namespace {

constexpr size_t kMaxConcurrentLookupCount = 128;
// Under a byte limit, a round of lookups has at most this many for each row that has been measured.
constexpr size_t kLookupGrowthFactor = 12;
constexpr BytesView kRangeMarker = "{...}";

// A parsed template for the key, or the key prefix, to which an index row points.
class Mapper {
 public:
  static Result<Mapper> parse(BytesView encoded) {
    const std::optional<std::vector<BytesView>> elements = split_tuple(encoded);
    if (!elements.has_value()) {
      return make_error(ErrorCode::mapper_not_tuple, "mapper {} is not a tuple",
                        escape_bytes(encoded));
    }
    Mapper mapper;
    for (const BytesView element : *elements) {
      if (mapper.is_range_) return Error{ErrorCode::mapper_bad_range_descriptor, {}};
      CIRRUS_RETURN_IF_ERROR(mapper.add_element(element));
    }
    return mapper;
  }

  Result<KeyRange> map_row(KeyValueView row) const {
    Bytes key;
    for (const Element& element : elements_) {
      if (element.source == Source::literal) {
        key += element.literal;
        continue;
      }
      const bool is_key = element.source == Source::key;
      const std::optional<std::vector<BytesView>> fields =
          split_tuple(is_key ? row.key : row.value);
      if (!fields.has_value()) {
        return make_error(is_key ? ErrorCode::key_not_tuple : ErrorCode::value_not_tuple,
                          "the {} of row {} is not a tuple", is_key ? "key" : "value",
                          escape_bytes(row.key));
      }
      if (element.index >= fields->size()) {
        return make_error(ErrorCode::mapper_bad_index, "row {} has no element {}",
                          escape_bytes(row.key), element.index);
      }
      key += (*fields)[element.index];
    }
    if (!is_range_) return make_single_key_range(key);
    // No tuple begins with \xff, so only the empty prefix has no successor.
    Bytes end = key.substr(0, key.find_last_not_of('\xff') + 1);
    if (end.empty()) return KeyRange{{}, Bytes(kUserKeyEnd)};
    ++end.back();
    return KeyRange{std::move(key), std::move(end)};
  }

 private:
  enum class Source : uint8_t { literal, key, value };

  struct Element {
    Source source = Source::literal;
    Bytes literal;  // Encoded.
    uint32_t index = 0;
  };

  Status add_element(BytesView encoded) {
    const Bytes text = decode_tuple_text(encoded).value_or(Bytes());
    const bool is_reference =
        (text.starts_with("{K[") || text.starts_with("{V[")) && text.ends_with("]}");
    const Bytes unescaped =
        boost::replace_all_copy(boost::replace_all_copy(text, "{{", "{"), "}}", "}");
    if (unescaped != text) {
      // FoundationDB makes such a literal a byte string, whatever its type in the mapper.
      append_tuple_element(elements_.emplace_back().literal, kTupleBytesCode, unescaped);
    } else if (is_reference) {
      Element& element = elements_.emplace_back(text[1] == 'K' ? Source::key : Source::value);
      const char* digits_end = &text[text.size() - 2];
      const auto [end, error] = std::from_chars(&text[3], digits_end, element.index);
      if (error != std::errc() || end != digits_end) {
        return make_error(ErrorCode::mapper_bad_index, "{} has no valid index", escape_bytes(text));
      }
    } else if (text == kRangeMarker) {
      is_range_ = true;
    } else {
      elements_.push_back({.literal = Bytes(encoded)});
    }
    return {};
  }

  std::vector<Element> elements_;
  bool is_range_ = false;
};

Task<Status> read_mapped_rows(Attempt& attempt, MappedRow& row, Isolation isolation,
                              WriteSnapshot writes) {
  KeyRange range{Bytes(truncate_bound(row.mapped_range.begin)),
                 Bytes(truncate_bound(row.mapped_range.end))};
  Result<RangeResult> result =
      co_await read_range(attempt, std::move(range), {.isolation = isolation}, std::move(writes));
  if (result.is_ok()) row.mapped_rows = std::move(result->rows);
  co_return result.to_status();
}

// Returns the number of further rows that are expected to fit, after `row_count` rows with
// `byte_count` bytes. Requires: `byte_count` is below a `byte_limit` other than 0.
size_t choose_lookup_count(size_t row_count, size_t byte_count, size_t byte_limit) {
  if (byte_limit == 0) return kMaxConcurrentLookupCount;
  const size_t fitting_count =
      (byte_limit - byte_count) * row_count / std::max<size_t>(byte_count, 1);
  return std::min(
      {1 + fitting_count, 1 + kLookupGrowthFactor * row_count, kMaxConcurrentLookupCount});
}

}  // namespace

Task<Result<MappedRangeResult>> read_mapped_range(Attempt& attempt, KeySelector begin,
                                                  KeySelector end, Bytes mapper,
                                                  RangeOptions options, WriteSnapshot writes) {
  const Result<Mapper> parsed_mapper = Mapper::parse(mapper);
  CIRRUS_CO_RETURN_IF_ERROR(parsed_mapper);
  const bool is_claiming = is_claiming_read(attempt, options);
  const auto read_index = is_claiming ? read_unclaimed_range : read_selected_range;
  const Result<RangeResult> index =
      co_await read_index(attempt, std::move(begin), std::move(end), options, writes);
  CIRRUS_CO_RETURN_IF_ERROR(index);
  MappedRangeResult result{.has_more = index->has_more};
  // The lookups refer to its elements.
  result.rows.reserve(index->rows.size());
  size_t byte_count = 0;
  for (auto row = index->rows.begin(); row != index->rows.end();) {
    const size_t first_index = result.rows.size();
    const size_t lookup_count = choose_lookup_count(first_index, byte_count, options.byte_limit);
    std::vector<Task<Status>> lookups;
    for (; row != index->rows.end() && lookups.size() < lookup_count; ++row) {
      Result<KeyRange> range = parsed_mapper->map_row(*row);
      CIRRUS_CO_RETURN_IF_ERROR(range);
      result.rows.push_back({Bytes(row->key), Bytes(row->value), *std::move(range)});
      lookups.push_back(read_mapped_rows(attempt, result.rows.back(), options.isolation, writes));
    }
    const std::vector<Status> statuses = co_await run_all(std::move(lookups));
    for (const Status& status : statuses) CIRRUS_CO_RETURN_IF_ERROR(status);
    for (size_t position = first_index; position < result.rows.size(); ++position) {
      const MappedRow& mapped = result.rows[position];
      if (is_claiming) add_row_conflicts(attempt, mapped.mapped_rows, writes);
      byte_count += mapped.key.size() + mapped.value.size() + mapped.mapped_rows.get_byte_size();
    }
    if (options.byte_limit != 0 && byte_count >= options.byte_limit) break;
  }
  result.has_more |= result.rows.size() < index->rows.size();
  co_return result;
}

}  // namespace cirrus::client
