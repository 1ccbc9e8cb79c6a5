#include "roles/backup/page_copy.h"

namespace cirrus::backup {
namespace {

constexpr Duration kPageTimeout = 3s;
// A task ends after this many manifest intervals, so that its pages arrive within kMaxPageDelay.
constexpr int kTaskIntervalCount = 4;

void add_rows(const KeyValueList& rows, DataObjectBuilder& builder) {
  KeyValueList block;
  for (auto row = rows.begin(); row != rows.end(); block.clear()) {
    const TenantId tenant = get_tenant_of_key(row->key);
    for (; row != rows.end() && get_tenant_of_key(row->key) == tenant; ++row) {
      block.push_back({get_relative_key(row->key), row->value});
    }
    if (!is_outcome_bucket(tenant)) builder.add_block(tenant, block.get_encoded());
  }
}

// An outcome bucket grows with every commit, and no backup needs its rows.
Bytes skip_outcome_bucket(const Bytes& key, const Bytes& end_key) {
  const TenantId tenant = get_tenant_of_key(key);
  if (!is_outcome_bucket(tenant)) return key;
  return std::clamp(get_tenant_range(tenant).end, key, end_key);
}

}  // namespace

Task<Result<FetchPageReply>> fetch_page(RoleContext context, FetchPageRequest request,
                                        uint32_t& replica_index) {
  const Metadata& metadata = context.metadata.get_metadata();
  const TeamId team = metadata.get_shards().find(request.range.begin).value.owner;
  const std::vector<rpc::Endpoint> replicas = metadata.get_ready_replicas(team);
  std::string cause = "it has no ready member";
  for (size_t attempt = 0; attempt < replicas.size(); ++attempt, ++replica_index) {
    auto call = context.transport.call(replicas[replica_index % replicas.size()], request);
    Result<FetchPageReply> page = co_await call.get_result(kPageTimeout);
    if (page.is_ok()) co_return page;
    cause = page.get_error().to_string();
  }
  co_return make_error(ErrorCode::unavailable, "team {} does not serve key {}: {}", team,
                       escape_bytes(request.range.begin), cause);
}

Task<Result<PageObject>> copy_pages(RoleContext context, const BackupOptions& options,
                                    const Repository& repository, ObjectSizeLimit& size_limit,
                                    CopyPagesRequest request) {
  const KeyRange& range = request.range;
  if (range.is_empty() || range.end > kAbsoluteKeyEnd) {
    co_return make_error(ErrorCode::invalid_argument, "{} has no absolute keys", range.to_string());
  }
  Runtime& runtime = context.runtime;
  const Instant deadline = runtime.get_time() + kTaskIntervalCount * options.manifest_interval;
  auto replica_index = static_cast<uint32_t>(runtime.get_random().draw_below(UINT16_MAX));
  PageObject result{.range = {range.begin, range.begin}};
  PageTable table;
  DataObjectBuilder builder;
  do {
    const FetchPageRequest fetch{{result.range.end, range.end},
                                 std::max(request.min_version, context.metadata.get_position()),
                                 options.page_bytes};
    const Result<FetchPageReply> page = co_await fetch_page(context, fetch, replica_index);
    if (!page.is_ok() && !table.pages.empty()) break;
    CIRRUS_CO_RETURN_IF_ERROR(page);
    CIRRUS_ASSERT(page->version >= request.min_version);
    add_rows(page->rows, builder);
    result.range.end = skip_outcome_bucket(page->end_key, range.end);
    result.newest_version = std::max(result.newest_version, page->version);
    table.pages.push_back({result.range.end, page->version});
  } while (result.range.end < range.end && builder.get_byte_size() < size_limit.get_bytes() &&
           runtime.get_time() < deadline);

  builder.add_block(kNoTenant, serialize(table));
  const UploadTimer timer{runtime, size_limit, builder.get_byte_size()};
  Result<DataObject> object =
      co_await builder.write_object(repository, request.context.sequence, "pages");
  CIRRUS_CO_RETURN_IF_ERROR(object);
  result.object = *std::move(object);
  co_return result;
}

}  // namespace cirrus::backup
