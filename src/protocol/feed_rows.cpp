#include "protocol/feed_rows.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace cirrus {
namespace {

constexpr BytesView kFeedKeyPrefix =
    "\xff\xfe"
    "f";
static_assert(kFeedKeyPrefix.starts_with(kServerKeyBegin));

}  // namespace

Bytes make_position(BytesView versionstamp, uint32_t index) {
  Bytes position(versionstamp);
  Writer(position).write_fixed(boost::endian::native_to_big(index));
  return position;
}

Bytes make_last_position(Version version) {
  return make_position(make_versionstamp(version, UINT16_MAX), UINT32_MAX);
}

Status check_feed_name(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxFeedNameBytes && name.find('/') == name.npos) return {};
  return make_error(ErrorCode::invalid_argument,
                    "feed name '{}' must have 1 to {} bytes and must not contain '/'",
                    escape_bytes(name, kMaxFeedNameBytes), kMaxFeedNameBytes);
}

Status check_feed(const FeedInfo& feed) {
  CIRRUS_RETURN_IF_ERROR(check_feed_name(feed.name));
  if (feed.prefix.size() > kMaxFeedPrefixBytes || feed.prefix >= kUserKeyEnd) {
    return make_error(ErrorCode::invalid_argument,
                      "prefix '{}' must have at most {} bytes and must not begin with \\xff",
                      escape_bytes(feed.prefix, 40), kMaxFeedPrefixBytes);
  }
  if (feed.retention >= 1s) return {};
  return make_error(ErrorCode::invalid_argument, "retention {} s is below 1 s",
                    to_seconds(feed.retention));
}

Error make_feed_not_found_error(std::string_view name) {
  return make_error(ErrorCode::feed_not_found,
                    "the tenant has no feed '{}'; see `cirruskv feed list`",
                    escape_bytes(name, kMaxFeedNameBytes));
}

std::string_view get_operation_name(MutationType type) {
  using enum MutationType;
  constexpr auto kNames = std::to_array<std::pair<MutationType, std::string_view>>({
      {set, "set"},
      {clear, "clear"},
      {clear_range, "clear_range"},
      {add, "add"},
      {bit_and, "bit_and"},
      {bit_or, "bit_or"},
      {bit_xor, "bit_xor"},
      {append_if_fits, "append_if_fits"},
      {max, "max"},
      {min, "min"},
      {byte_min, "byte_min"},
      {byte_max, "byte_max"},
      {compare_and_clear, "compare_and_clear"},
  });
  const auto* entry = std::ranges::find(kNames, type, [](const auto& pair) { return pair.first; });
  CIRRUS_ASSERT(entry != kNames.end(), "mutation type {}", static_cast<int>(type));
  return entry->second;
}

bool is_feed_key(BytesView key) { return key.starts_with(kFeedKeyPrefix); }

FeedKeys::FeedKeys(std::string_view name) : prefix_(concatenate(kFeedKeyPrefix, name) + '/') {}

Bytes FeedKeys::make_key(char tag, BytesView suffix) const {
  Bytes key;
  key.reserve(prefix_.size() + 1 + suffix.size());
  key.append(prefix_).append(1, tag).append(suffix);
  return key;
}

Bytes FeedKeys::make_second_key(int64_t service_second) const {
  return make_key('a', encode_big_endian(static_cast<uint64_t>(service_second)));
}

int64_t FeedKeys::get_second(BytesView key) const {
  return static_cast<int64_t>(decode_big_endian(key.substr(prefix_.size() + 1)));
}

std::optional<BytesView> FeedKeys::find_position(BytesView key) const {
  if (!key.substr(prefix_.size()).starts_with('c')) return std::nullopt;
  return key.substr(prefix_.size() + 1);
}

Bytes FeedState::encode() const {
  CIRRUS_ASSERT(trimmed_position.size() == kPositionBytes);
  return trimmed_position + encode_big_endian(static_cast<uint64_t>(start_version)) + prefix;
}

Result<FeedState> FeedState::decode(BytesView value) {
  constexpr size_t kPrefixOffset = kPositionBytes + sizeof(Version);
  if (value.size() < kPrefixOffset) {
    return make_error(ErrorCode::data_corrupt, "the state of a feed has only {} bytes",
                      value.size());
  }
  return FeedState{Bytes(value.substr(0, kPositionBytes)),
                   static_cast<Version>(decode_big_endian(value.substr(kPositionBytes))),
                   Bytes(value.substr(kPrefixOffset))};
}

}  // namespace cirrus
