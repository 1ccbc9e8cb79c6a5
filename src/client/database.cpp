#include "client/database.h"

#include "client/database_context.h"
#include "client/writes/tenant_committer.h"
#include "protocol/feed_messages.h"
#include "rpc/tls/tls_context.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace {

// Looks up many names per round trip. A missing name is an error only if `is_strict`.
Task<Result<std::vector<TenantId>>> find_tenant_ids(Database& database,
                                                    const std::vector<Bytes>& names,
                                                    bool is_strict) {
  constexpr size_t kMaxConcurrentLookups = 256;
  std::vector<TenantId> ids;
  for (size_t index = 0; index < names.size();) {
    std::vector<Task<Result<TenantId>>> lookups;
    while (index < names.size() && lookups.size() < kMaxConcurrentLookups) {
      lookups.push_back(database.find_tenant_id(names[index++]));
    }
    const std::vector<Result<TenantId>> results = co_await run_all(std::move(lookups));
    for (const Result<TenantId>& id : results) {
      if (id.has_error(ErrorCode::tenant_not_found) && !is_strict) continue;
      CIRRUS_CO_RETURN_IF_ERROR(id);
      ids.push_back(*id);
    }
  }
  co_return ids;
}

Error make_missing_tenant_error(BytesView name) {
  return make_error(ErrorCode::tenant_not_found, "tenant {} does not exist", escape_bytes(name));
}

Task<Result<Version>> change_feed(client::DatabaseContext& context, Bytes tenant_name,
                                  ChangeFeedRequest request) {
  const auto prepare = [&](const ListTenantsReply& listing) -> Status {
    if (listing.tenants.empty()) return make_missing_tenant_error(tenant_name);
    request.tenant = listing.tenants.front().id;
    return {};
  };
  co_return co_await client::commit_tenant_request(context, request,
                                                   make_single_key_range(tenant_name), prepare);
}

}  // namespace

const Bytes& Tenant::get_name() const { return entry_->name; }

Database::Database(Runtime& runtime, ClusterFile cluster_file, DatabaseOptions options) {
  options.transport.cluster_id = cluster_file.cluster_id;
  if (options.default_tenant_name.empty() && options.transport.tls != nullptr) {
    options.default_tenant_name = options.transport.tls->get_credential().tenant_name;
  }
  if (options.default_tenant_name.empty()) options.default_tenant_name = kDefaultTenantName;
  context_ = std::make_unique<client::DatabaseContext>(runtime, std::move(cluster_file),
                                                       std::move(options));
}

Database::~Database() = default;

const ClusterFile& Database::get_cluster_file() const {
  return context_->follower.get_cluster_file();
}

Status Database::check_health() const { return context_->follower.check_health(); }

Task<Status> Database::wait_until_connected(Duration timeout) {
  return context_->follower.wait_for_view(timeout);
}

Tenant Database::open_tenant(BytesView name) { return Tenant(context_->locations.get_entry(name)); }

Tenant Database::get_default_tenant() const { return Tenant(context_->default_tenant); }

Task<Result<TenantId>> Database::find_tenant_id(Bytes name) {
  const Result<FindTenantReply> reply = co_await context_->call_and_confirm_history(
      context_->read_version_proxies, FindTenantRequest{std::move(name)});
  CIRRUS_CO_RETURN_IF_ERROR(reply);
  co_return reply->tenant;
}

Task<Status> Database::create_tenant(Bytes name) {
  return change_tenants({.created_names = {std::move(name)}});
}

Task<Status> Database::delete_tenant(Bytes name) {
  return change_tenants({.deleted_names = {std::move(name)}});
}

Task<Status> Database::change_tenants(TenantChanges changes) {
  const Result<Version> version = co_await commit_tenant_changes(std::move(changes));
  co_return version.to_status();
}

Task<Result<Version>> Database::commit_tenant_changes(TenantChanges changes,
                                                      size_t size_limit_bytes) {
  Result<std::vector<TenantId>> deleted_ids = std::move(changes.deleted_ids);
  if (deleted_ids->empty()) {
    deleted_ids = co_await find_tenant_ids(*this, changes.deleted_names, changes.is_strict);
  }
  CIRRUS_CO_RETURN_IF_ERROR(deleted_ids);

  ChangeTenantsRequest request{.deleted_tenants = *std::move(deleted_ids),
                               .created_names = std::move(changes.created_names),
                               .is_exclusive = changes.is_strict,
                               .are_deletions_strict = changes.is_strict,
                               .tenant_reads = std::move(changes.tenant_reads),
                               .key_reads = std::move(changes.key_reads)};
  CIRRUS_CO_RETURN_IF_ERROR(validate_tenant_changes(request, size_limit_bytes));
  const auto prepare = [&request](const ListTenantsReply& listing) {
    request.removed_tenant_count = listing.removed_tenant_count;
    return Status();
  };
  const bool has_reads = !request.tenant_reads.empty() || request.key_reads.has_value();
  while (true) {
    const Result<Version> version =
        co_await client::commit_tenant_request(*context_, request, {}, prepare);
    if (version.has_error(ErrorCode::not_committed) && !has_reads) continue;
    for (const Bytes& name : changes.deleted_names) context_->locations.forget_tenant(name);
    co_return version;
  }
}

Task<Status> Database::set_tenant_quota(Bytes name, TenantQuota quota) {
  return set_quota(std::move(name), std::move(quota));
}

Task<Status> Database::set_default_quota(TenantQuota quota) {
  return set_quota(std::nullopt, std::move(quota));
}

Task<Result<TenantQuota>> Database::get_default_quota() {
  const Result<ListTenantsReply> listing = co_await context_->call_and_confirm_history(
      context_->distributor, ListTenantsRequest{.limit = 1});
  CIRRUS_CO_RETURN_IF_ERROR(listing);
  co_return listing->default_quota;
}

Task<Result<std::vector<TenantSize>>> Database::measure_tenants(std::vector<TenantId> tenants) {
  std::vector<TenantSize> sizes;
  for (std::span<const TenantId> remaining = tenants; !remaining.empty();) {
    const size_t count = std::min(remaining.size(), MeasureTenantsRequest::kMaxTenantCount);
    const MeasureTenantsRequest request{{remaining.begin(), remaining.begin() + count}};
    Result<TenantSizesReply> reply =
        co_await context_->call_and_confirm_history(context_->distributor, request);
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    std::ranges::move(reply->tenants, std::back_inserter(sizes));
    remaining = remaining.subspan(count);
  }
  co_return sizes;
}

Task<Status> Database::set_quota(std::optional<Bytes> name, TenantQuota quota) {
  const Result<TenantQuota> result =
      co_await update_quota(std::move(name), [&quota](TenantQuota& current) { current = quota; });
  co_return result.to_status();
}

Task<Result<TenantQuota>> Database::update_quota(std::optional<Bytes> name,
                                                 std::function<void(TenantQuota&)> edit) {
  SetTenantQuotaRequest request{.name = name.value_or(""), .is_default = !name.has_value()};
  const auto prepare = [&](const ListTenantsReply& listing) -> Status {
    if (request.is_default) {
      request.quota = listing.default_quota;
    } else if (listing.tenants.empty()) {
      return make_missing_tenant_error(request.name);
    } else {
      request.quota = listing.tenants.front().quota;
      request.tenant = listing.tenants.front().id;
    }
    edit(request.quota);
    return {};
  };
  const KeyRange names = make_single_key_range(request.name);
  while (true) {
    const Result<Version> version =
        co_await client::commit_tenant_request(*context_, request, names, prepare);
    if (version.is_ok()) co_return request.quota;
    if (!version.has_error(ErrorCode::not_committed)) co_return version.get_error();
  }
}

Task<Result<Version>> Database::create_feed(Bytes tenant_name, FeedInfo feed) {
  return change_feed(*context_, std::move(tenant_name), {.feed = std::move(feed)});
}

Task<Result<Version>> Database::delete_feed(Bytes tenant_name, std::string feed_name) {
  return change_feed(*context_, std::move(tenant_name),
                     {.feed = {std::move(feed_name)}, .is_deletion = true});
}

Task<Result<std::vector<TenantInfo>>> Database::list_tenants(KeyRange names, uint32_t limit,
                                                             Version read_version) {
  // No name is longer, so the shortened bounds select the same tenants.
  for (Bytes* bound : {&names.begin, &names.end}) {
    bound->resize(std::min(bound->size(), kMaxTenantNameBytes + 1));
  }
  std::vector<TenantInfo> tenants;
  while (!names.is_empty() && (limit == 0 || tenants.size() < limit)) {
    const uint32_t remaining_count = limit == 0 ? 0 : limit - tenants.size();
    Result<ListTenantsReply> reply = co_await context_->call_and_confirm_history(
        context_->distributor, ListTenantsRequest{names, remaining_count, read_version});
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    std::ranges::move(reply->tenants, std::back_inserter(tenants));
    if (!reply->has_more || tenants.empty()) break;
    names.begin = get_key_after(tenants.back().name);
  }
  co_return tenants;
}

DatabaseOptions& Database::get_options() { return context_->options; }

Runtime& Database::get_runtime() { return context_->runtime; }

rpc::Transport& Database::get_transport() { return context_->transport; }

}  // namespace cirrus
