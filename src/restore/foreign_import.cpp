#include "restore/foreign_import.h"

#include "base/checksum.h"
#include "protocol/prefix_range.h"
#include "protocol/stored_value.h"
#include "restore/staging.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace {

// Well below the source's limit on the age of a transaction.
constexpr Duration kConflictCheckInterval = 250ms;
constexpr TenantId kSourceTenant = 1;

class ForeignImport {
 public:
  ForeignImport(ForeignDatabase& source, const ForeignImportRequest& request, Random& random)
      : source_(source),
        request_(request),
        range_(make_prefix_range(request.prefix)),
        write_range_(make_single_key_range(
            fmt::format("\xfe/cirruskv-import/{:016x}", random.draw_bits()))) {}

  Task<Result<restore::WrittenData>> copy_rows(backup::ReplayTarget& target) {
    const Result<Version> first_version = co_await source_.get_read_version();
    CIRRUS_CO_RETURN_IF_ERROR(first_version);
    unmodified_version_ = *first_version;
    std::optional<Status> result;
    co_await race(store_result(check_conflicts_periodically(), result),
                  store_result(read_both_passes(target), result));
    CIRRUS_CO_RETURN_IF_ERROR(result.value_or(Status()));
    const Status status = co_await check_conflicts();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    co_return restore::WrittenData{unmodified_version_};
  }

 private:
  Error make_modification_error() const {
    return make_error(
        ErrorCode::source_modified,
        "a key in {} of the source was written during the import; stop its writers, or "
        "run `lock` in fdbcli, and repeat the command",
        range_.to_string());
  }

  // The transaction does not read its own write range, so that a repeated commit cannot conflict.
  Task<Status> check_conflicts() {
    std::vector<KeyRange> read_ranges{range_.intersect({{}, write_range_.begin}),
                                      range_.intersect({write_range_.end, Bytes(kUserKeyEnd)})};
    std::erase_if(read_ranges, [](const KeyRange& range) { return range.is_empty(); });
    const Result<Version> version = co_await source_.commit_conflict_ranges(
        unmodified_version_, std::move(read_ranges), write_range_);
    if (version.has_error(ErrorCode::not_committed)) co_return make_modification_error();
    if (version.has_error(ErrorCode::transaction_too_old)) {
      co_return make_error(ErrorCode::transaction_too_old,
                           "after a recovery or a pause, the source cannot prove that no key was "
                           "written since version {}; repeat the command",
                           unmodified_version_);
    }
    CIRRUS_CO_RETURN_IF_ERROR(version);
    // A later transaction of the same batch may have written the range at the commit version.
    unmodified_version_ = *version - 1;
    co_return Status();
  }

  // Returns only an error.
  Task<Status> check_conflicts_periodically() {
    for (;; co_await sleep_for(kConflictCheckInterval)) {
      const Status status = co_await check_conflicts();
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
  }

  Task<Status> read_both_passes(backup::ReplayTarget& target) {
    const Result<uint64_t> first_digest = co_await read_pass(&target);
    CIRRUS_CO_RETURN_IF_ERROR(first_digest);
    const Result<uint64_t> second_digest = co_await read_pass(nullptr);
    CIRRUS_CO_RETURN_IF_ERROR(second_digest);
    co_return *first_digest == *second_digest ? Status() : make_modification_error();
  }

  // Returns the digest of the rows. `target` may be null.
  Task<Result<uint64_t>> read_pass(backup::ReplayTarget* target) {
    const size_t stripped_size = request_.should_strip_prefix ? request_.prefix.size() : 0;
    uint64_t digest = 0;
    for (KeyRange remaining = range_;;) {
      const Result<RangeResult> page = co_await source_.read_first_rows(remaining);
      CIRRUS_CO_RETURN_IF_ERROR(page);
      KeyValueList rows;
      BytesView last_key;
      for (const auto& [key, value] : page->rows) {
        if (key.substr(stripped_size) >= kUserKeyEnd) {
          co_return make_error(ErrorCode::key_outside_legal_range,
                               "without its prefix, key {} would begin with \\xff",
                               escape_bytes(key));
        }
        digest = compute_checksum(value, compute_checksum(key, digest));
        if (target != nullptr) {
          rows.push_back({key.substr(stripped_size), StoredValue{value}.encode()});
        }
        last_key = key;
      }
      if (target != nullptr) {
        const Status status = co_await target->write_rows(kSourceTenant, std::move(rows));
        CIRRUS_CO_RETURN_IF_ERROR(status);
      }
      if (!page->has_more) co_return digest;
      if (!page->rows.empty()) remaining.begin = get_key_after(last_key);
    }
  }

  ForeignDatabase& source_;
  const ForeignImportRequest& request_;
  KeyRange range_;
  // A transaction without a write conflict range would commit without any check.
  KeyRange write_range_;
  // No commit has written the range between the first read version and this one.
  Version unmodified_version_ = 0;
};

}  // namespace

Task<Status> import_foreign_range(Database& database, ForeignDatabase& source,
                                  ForeignImportRequest request, RestoreProgress& progress) {
  if (request.prefix >= kUserKeyEnd || request.prefix.size() > kMaxKeyBytes) {
    co_return make_error(ErrorCode::invalid_argument,
                         "prefix {} must not begin with \\xff, and may have {} bytes",
                         escape_bytes(request.prefix), kMaxKeyBytes);
  }
  ForeignImport foreign_import(source, request, database.get_runtime().get_random());
  restore::TenantSource tenant_source{
      .tenants = {{kSourceTenant, request.tenant_name}},
      .write_data = [&](backup::ReplayTarget& target) { return foreign_import.copy_rows(target); }};
  const Result<TenantQuota> quota = co_await database.get_default_quota();
  CIRRUS_CO_RETURN_IF_ERROR(quota);
  tenant_source.tenants.front().quota = *quota;
  co_return co_await restore::create_tenants(database, std::move(tenant_source), request.options,
                                             progress);
}

}  // namespace cirrus
