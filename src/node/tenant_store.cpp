#include "node/tenant_store.h"

#include <algorithm>

#include "base/checksum.h"
#include "runtime/record_file.h"

namespace cirrus::node {
namespace {

constexpr uint64_t kPageTenantCount = 4096;
constexpr size_t kSliceTenantCount = 256;  // In one turn of the event loop.
// These space the comparisons with the metadata, each of which reads all tenants.
constexpr Duration kMinComparisonInterval = 250ms;
constexpr Duration kComparisonIntervalPerTenant = 10us;
constexpr Duration kRetryDelay = 10s;
constexpr DiskLane kLane = DiskLane::storage_background;

uint64_t get_page_index(TenantId id) { return get_tenant_number(id) / kPageTenantCount; }

std::string get_page_path(uint64_t page_index) {
  return fmt::format("{}/{:016x}", kTenantDirectoryName, page_index);
}

TenantPage collect_page(const Metadata& metadata, Version position, uint64_t page_index) {
  TenantPage page{position};
  for (uint64_t offset = 0; offset < kPageTenantCount; ++offset) {
    const TenantId id = make_tenant_id(page_index * kPageTenantCount + offset);
    if (const TenantInfo* tenant = metadata.find_tenant(id)) page.tenants.push_back(*tenant);
  }
  return page;
}

// Blocking. An empty page has no file.
Status write_page(FileSystem& file_system, uint64_t page_index, const TenantPage& page) {
  if (page.tenants.empty()) {
    CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(get_page_path(page_index)));
    return file_system.sync_directory(kTenantDirectoryName);
  }
  CIRRUS_RETURN_IF_ERROR(file_system.create_directory(kTenantDirectoryName));
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(""));
  return write_record_file(file_system, get_page_path(page_index), page);
}

// Blocking. The tenants of a page that has become unreadable are omitted.
std::vector<TenantInfo> read_tenants(FileSystem& file_system,
                                     const std::vector<uint64_t>& page_indexes,
                                     uint64_t min_tenant_number) {
  std::vector<TenantInfo> tenants;
  for (const uint64_t page_index : page_indexes) {
    Result<TenantPage> page = read_record_file<TenantPage>(file_system, get_page_path(page_index));
    if (!page.is_ok()) continue;
    for (TenantInfo& tenant : page->tenants) {
      if (get_tenant_number(tenant.id) >= min_tenant_number) tenants.push_back(std::move(tenant));
    }
  }
  return tenants;
}

}  // namespace

void TenantStore::PageSummary::add_tenant(const TenantInfo& tenant) {
  max_tenant_number = std::max(max_tenant_number, get_tenant_number(tenant.id));
  checksum += compute_checksum(serialize(tenant));
}

TenantStore::TenantStore(const RoleContext& context)
    : context_(context), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(follow_metadata());
}

Task<Result<KnownTenants>> TenantStore::list_known_tenants(ListKnownTenantsRequest request) {
  co_await has_read_summaries_;
  KnownTenants stored;
  std::vector<uint64_t> page_indexes;
  for (const auto& [page_index, summary] : summaries_) {
    if (!request.includes_position(summary.position) ||
        summary.max_tenant_number < request.min_tenant_number)
      continue;
    stored.position = std::max(stored.position, summary.position);
    page_indexes.push_back(page_index);
  }
  KnownTenants known = context_.metadata.list_known_tenants(request);
  if (stored.position <= known.position) co_return known;
  if (request.is_position_only) co_return stored;
  Disk& disk = context_.runtime.get_disk();
  const Future<std::vector<TenantInfo>> tenants =
      disk.run(kLane, [&file_system = disk.get_file_system(), page_indexes, request] {
        return read_tenants(file_system, page_indexes, request.min_tenant_number);
      });
  stored.tenants = std::move(co_await tenants);
  co_return stored;
}

// Blocking. A damaged page counts as absent, so the node writes it again.
TenantStore::PageSummaries TenantStore::read_summaries(FileSystem& file_system) {
  PageSummaries summaries;
  const Result<std::vector<std::string>> names = file_system.list_directory(kTenantDirectoryName);
  if (!names.is_ok()) return summaries;
  for (const std::string& name : *names) {
    const std::string path = fmt::format("{}/{}", kTenantDirectoryName, name);
    const Result<TenantPage> page = read_record_file<TenantPage>(file_system, path);
    if (!page.is_ok() || page->tenants.empty()) continue;
    const uint64_t page_index = get_page_index(page->tenants.front().id);
    if (path != get_page_path(page_index)) continue;
    PageSummary& summary = summaries[page_index] = {page->position};
    for (const TenantInfo& tenant : page->tenants) summary.add_tenant(tenant);
  }
  return summaries;
}

// The files are no condition of any commit, so a failed write is only repeated.
Task<> TenantStore::follow_metadata() {
  Disk& disk = context_.runtime.get_disk();
  const Future<PageSummaries> summaries = disk.run(
      kLane, [&file_system = disk.get_file_system()] { return read_summaries(file_system); });
  summaries_ = std::move(co_await summaries);
  has_read_summaries_.set_value(true);

  MetadataFollower& follower = context_.metadata;
  for (MetadataVersion stored_version = 0;;) {
    const MetadataVersion version = follower.get_metadata().get_version();
    if (version == stored_version || !is_metadata_settled()) {
      co_await follower.wait_for_change(version == stored_version ? kNoTimeout : kRetryDelay);
      continue;
    }
    const Status status = co_await store_tenants(follower.get_metadata(), follower.get_position());
    if (!status.is_ok()) {
      context_.runtime.log(Severity::warning, "tenants_not_stored", "{}",
                           status.get_error().to_string());
      co_await sleep_for(kRetryDelay);
      continue;
    }
    stored_version = version;
    const auto tenant_count =
        static_cast<int64_t>(follower.get_metadata().get_tenant_names().size());
    co_await sleep_for(kMinComparisonInterval + tenant_count * kComparisonIntervalPerTenant);
  }
}

// Before a lossy recovery is applied, the metadata may lack tenants that it will restore.
bool TenantStore::is_metadata_settled() const {
  const Metadata& metadata = context_.metadata.get_metadata();
  const ClusterView* view = context_.views.get().get();
  return view != nullptr && !metadata.get_teams().empty() &&
         !metadata.is_salvage_pending(view->state.history);
}

Task<Status> TenantStore::store_tenants(Metadata metadata, Version position) {
  PageSummaries current_summaries;
  for (const auto& [page_index, summary] : summaries_) current_summaries[page_index] = {};
  size_t count = 0;
  for (const auto& [name, id] : metadata.get_tenant_names()) {
    current_summaries[get_page_index(id)].add_tenant(*metadata.find_tenant(id));
    if (++count % kSliceTenantCount == 0) co_await wait_for_phase(TurnPhase::next_turn);
  }
  for (auto& [page_index, current] : current_summaries) {
    if (const auto entry = summaries_.find(page_index); entry != summaries_.end()) {
      const PageSummary& stored = entry->second;
      const bool lacks_creation = stored.max_tenant_number >= metadata.get_next_tenant_number() &&
                                  stored.position >= metadata.get_salvage_version();
      if (stored.checksum == current.checksum || stored.position > position || lacks_creation)
        continue;
    }
    const Status status =
        co_await store_page(page_index, collect_page(metadata, position, page_index));
    CIRRUS_CO_RETURN_IF_ERROR(status);
    current.position = position;
    summaries_[page_index] = current;
    if (current.max_tenant_number == 0) summaries_.erase(page_index);
  }
  co_return Status();
}

Task<Status> TenantStore::store_page(uint64_t page_index, TenantPage page) {
  Disk& disk = context_.runtime.get_disk();
  const Future<Status> status =
      disk.run(kLane, [&file_system = disk.get_file_system(), page_index, page = std::move(page)] {
        return write_page(file_system, page_index, page);
      });
  co_return co_await status;
}

}  // namespace cirrus::node
