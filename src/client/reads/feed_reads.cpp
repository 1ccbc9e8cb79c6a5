#include "client/reads/feed_reads.h"

#include "client/reads/reads.h"
#include "protocol/feed_rows.h"
#include "protocol/prefix_range.h"

namespace cirrus::client {
namespace {

// What a scan has found of one feed.
struct FeedRows {
  ChangePage page;
  Bytes head;
  std::optional<FeedState> state;
};

Version get_version(BytesView position) {
  return static_cast<Version>(std::min<uint64_t>(decode_big_endian(position), INT64_MAX));
}

Status decode_row(const FeedKeys& keys, const KeyValueView& row, FeedRows& rows) {
  if (const std::optional<BytesView> position = keys.find_position(row.key)) {
    Reader reader(row.value);
    const auto [type, key, value] = MutationView::decode(reader);
    if (reader.has_failed()) {
      return make_error(ErrorCode::data_corrupt, "cannot decode the change at position {}",
                        escape_bytes(*position));
    }
    rows.page.changes.push_back({Bytes(*position), type, Bytes(key), Bytes(value)});
  } else if (row.key == keys.get_head_key()) {
    rows.head = row.value;
  } else {
    Result<FeedState> state = FeedState::decode(row.value);
    CIRRUS_RETURN_IF_ERROR(state);
    rows.state = *std::move(state);
  }
  return {};
}

using SharedRows = Result<std::shared_ptr<const RangeResult>>;

Task<SharedRows> run_scan(Attempt& attempt, const FeedScan& scan) {
  const RangeOptions options{scan.row_limit, scan.byte_limit, scan.is_reverse, Isolation::snapshot};
  Result<RangeResult> result = co_await scan_range(attempt, scan.range, options, nullptr);
  CIRRUS_CO_RETURN_IF_ERROR(result);
  co_return std::make_shared<const RangeResult>(*std::move(result));
}

// Requires: the attempt is prepared.
Task<SharedRows> share_scan(Attempt& attempt, KeyRange range, const RangeOptions& options) {
  const FeedScan scan{attempt.get_tenant()->id, *attempt.get_read_version(), std::move(range),
                      options.row_limit,        options.byte_limit,          options.is_reverse};
  return attempt.get_context().feed_scans.run_shared(
      scan, [&attempt, scan] { return run_scan(attempt, scan); });
}

// Adds the rows of `range` to `rows`, and returns whether a limit has ended the scan.
Task<Result<bool>> scan_rows(Attempt& attempt, const FeedKeys& keys, KeyRange range,
                             RangeOptions options, FeedRows& rows) {
  const SharedRows result = co_await share_scan(attempt, std::move(range), options);
  CIRRUS_CO_RETURN_IF_ERROR(result);
  for (const KeyValueView& row : (*result)->rows) {
    CIRRUS_CO_RETURN_IF_ERROR(decode_row(keys, row, rows));
  }
  co_return (*result)->has_more;
}

// A salvage writes the state of each feed that the metadata has. It may also bring back the rows
// of another one, to which no proxy adds changes.
Status check_feed_exists(Attempt& attempt, std::string_view feed, const FeedRows& rows) {
  const Version forced_version = attempt.get_context().follower.get_view()->forced_version;
  if (rows.state.has_value() && rows.state->start_version > forced_version) return {};
  if (*attempt.get_read_version() > forced_version) return make_feed_not_found_error(feed);
  return make_error(ErrorCode::transaction_too_old, "read version {} precedes a forced recovery",
                    *attempt.get_read_version());
}

// Returns the changes in `positions`, the head and the state. Those follow the last change, so a
// subscriber that is up to date needs one request.
Task<Result<FeedRows>> read_feed(Attempt& attempt, std::string_view feed, const KeyRange& positions,
                                 RangeOptions options) {
  if (!check_feed_name(feed).is_ok()) co_return make_feed_not_found_error(feed);
  const Result<Version> version = co_await attempt.obtain_read_version();
  CIRRUS_CO_RETURN_IF_ERROR(version);
  const Status prepared = co_await attempt.prepare_reads();
  CIRRUS_CO_RETURN_IF_ERROR(prepared);

  const FeedKeys keys(feed);
  const uint32_t row_limit = options.row_limit;
  KeyRange range{keys.make_change_key(positions.begin), keys.make_change_key(positions.end)};
  if (!positions.is_empty() && !options.is_reverse && get_version(positions.end) > *version) {
    range.end = keys.get_range().end;
    if (row_limit != 0) options.row_limit = std::min(row_limit, UINT32_MAX - 3) + 3;
  }
  FeedRows rows;
  Result<bool> is_limited = co_await scan_rows(attempt, keys, std::move(range), options, rows);
  CIRRUS_CO_RETURN_IF_ERROR(is_limited);
  std::vector<Change>& changes = rows.page.changes;
  rows.page.has_more = *is_limited && rows.head.empty();
  if (row_limit != 0 && changes.size() >= row_limit) {
    changes.resize(row_limit);
    rows.page.has_more = true;
  }
  if (!rows.state.has_value()) {
    is_limited =
        co_await scan_rows(attempt, keys, {keys.get_head_key(), keys.get_range().end}, {}, rows);
    CIRRUS_CO_RETURN_IF_ERROR(is_limited);
  }
  CIRRUS_CO_RETURN_IF_ERROR(check_feed_exists(attempt, feed, rows));
  co_return rows;
}

Error make_trimmed_error(std::string_view feed, BytesView position, std::string_view cause) {
  return make_error(ErrorCode::feed_position_trimmed,
                    "feed '{}' cannot continue at position {} of version {}, because {}; read the "
                    "prefix again, and continue after that read's version",
                    escape_bytes(feed), escape_bytes(position), get_version(position), cause);
}

// The newest version that a subscriber has seen if it continues at `begin`.
Version get_seen_version(BytesView begin) {
  const Version version = get_version(begin);
  return begin <= make_position(make_versionstamp(version, 0), 0) ? version - 1 : version;
}

// Requires: `begin` is not empty.
Status check_begin(const ClientView& view, std::string_view feed, const FeedState& state,
                   BytesView begin) {
  if (begin <= state.trimmed_position) {
    const Version version = get_version(state.trimmed_position);
    const char* cause =
        version == state.start_version ? "it starts after" : "it is trimmed through";
    return make_trimmed_error(feed, begin, fmt::format("{} version {}", cause, version));
  }
  const Version seen_version = get_seen_version(begin);
  for (const VersionJump& jump : view.skipped_versions) {
    if (jump.from_version < seen_version && seen_version < jump.to_version) {
      return make_trimmed_error(feed, begin, "a recovery has lost that version");
    }
  }
  return {};
}

// A position above the read version may come from a later transaction. One above every committed
// version comes from a history that a restore has lost, and would skip the next changes.
Task<Status> check_begin_has_committed(Attempt& attempt, std::string_view feed, BytesView begin) {
  const Future<Result<Version>> request =
      attempt.get_context().read_versions.request_read_version();
  const Result<Version>& version = co_await request;
  CIRRUS_CO_RETURN_IF_ERROR(version);
  if (get_seen_version(begin) <= *version) co_return Status();
  co_return make_trimmed_error(feed, begin, fmt::format("the cluster is at version {}", *version));
}

void add_prefix_conflict(Attempt& attempt, const FeedState& state) {
  const KeyRange range = make_prefix_range(state.prefix);
  attempt.get_writes().add_read_conflict(range.begin, range.end, nullptr);
}

}  // namespace

Task<Result<ChangePage>> read_changes(Attempt& attempt, std::string feed, KeyRange positions,
                                      RangeOptions options) {
  // A longer bound selects the same positions.
  for (Bytes* bound : {&positions.begin, &positions.end}) {
    bound->resize(std::min(bound->size(), kPositionBytes + 1));
  }
  // No history has a position from kPositionEnd on, so such a part of the range is empty.
  if (positions.end > kPositionEnd) positions.end = kPositionEnd;
  Result<FeedRows> rows = co_await read_feed(attempt, feed, positions, options);
  CIRRUS_CO_RETURN_IF_ERROR(rows);
  if (!positions.begin.empty()) {
    // The view that names the proxy of a read version lists every loss before that version.
    CIRRUS_CO_RETURN_IF_ERROR(check_begin(*attempt.get_context().follower.get_view(), feed,
                                          *rows->state, positions.begin));
  }
  if (!positions.is_empty() && get_seen_version(positions.begin) > *attempt.get_read_version()) {
    const Status status = co_await check_begin_has_committed(attempt, feed, positions.begin);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  // Later commits only append, so they cannot change a full page.
  const bool is_final = rows->page.has_more && !options.is_reverse;
  if (options.isolation == Isolation::serializable && !is_final) {
    add_prefix_conflict(attempt, *rows->state);
  }
  co_return std::move(rows->page);
}

Task<Result<std::optional<Bytes>>> read_feed_row(Attempt& attempt, Bytes key) {
  const SharedRows result = co_await share_scan(attempt, make_single_key_range(key), {});
  CIRRUS_CO_RETURN_IF_ERROR(result);
  if ((*result)->rows.empty()) co_return std::nullopt;
  co_return Bytes((*result)->rows.begin()->value);
}

Task<Result<Bytes>> read_feed_head(Attempt& attempt, std::string feed, Isolation isolation) {
  Result<FeedRows> rows = co_await read_feed(attempt, feed, {}, {});
  CIRRUS_CO_RETURN_IF_ERROR(rows);
  if (isolation == Isolation::serializable) add_prefix_conflict(attempt, *rows->state);
  co_return std::move(rows->head);
}

}  // namespace cirrus::client
