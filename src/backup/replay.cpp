#include "backup/replay.h"

#include "backup/manifest_scanner.h"
#include "backup/manifest_validation.h"
#include "backup/page_versions.h"

namespace cirrus::backup {
namespace {

// The mutations of this many manifests are read together, which hides the latency of the store.
constexpr size_t kManifestGroupSize = 32;
// Each object of pages takes three reads in sequence, so several overlap with the writes.
constexpr size_t kPageReadCount = 4;
constexpr size_t kReadBytes = 8 * kMebibyte;

template <typename List>
Result<List> decode_block(BytesView content) {
  List list;
  if (list.assign_encoded(content)) return list;
  return make_error(ErrorCode::malformed_message, "a block cannot be decoded");
}

class Replay {
 public:
  Replay(const Repository& repository, const RestorePlan& plan,
         std::span<const TenantId> sorted_tenants, ReplayTarget& target)
      : repository_(repository), plan_(plan), tenants_(sorted_tenants), target_(target) {}

  // Starts to read the pages. A later call of either function applies them.
  Task<Status> add_pages(const PageObject& pages) {
    if (pages.newest_version > plan_.version) {
      co_return make_error(ErrorCode::data_corrupt,
                           "object {} has pages of version {}, but its pass restores version {}",
                           pages.object.name, pages.newest_version, plan_.version);
    }
    if (!has_tenant_keys(pages.range)) co_return Status();
    PageRead& read = page_reads_.emplace_back(pages, repository_.get_runtime().get_scheduler());
    read.task.spawn(store_result(read_pages(read), read.status));
    co_return co_await apply_pages(kPageReadCount - 1);
  }

  // Applies and removes the first `count` manifests.
  Task<Status> apply_mutations(std::deque<Manifest>& manifests, size_t count) {
    const Status page_status = co_await apply_pages(0);
    CIRRUS_CO_RETURN_IF_ERROR(page_status);
    std::vector<const DataObject*> objects;
    for (size_t index = 0; index < count; ++index) {
      for (const DataObject& object : manifests[index].mutation_objects) objects.push_back(&object);
    }
    auto blocks = co_await find_blocks(repository_, std::move(objects), tenants_);
    CIRRUS_CO_RETURN_IF_ERROR(blocks);
    std::erase_if(*blocks, [this](const LocatedBlock& block) {
      return block.entry.first_version > plan_.version;
    });
    // An object has its blocks in the order of their tenants, so most reads are adjacent.
    std::ranges::stable_sort(*blocks, {}, [](const LocatedBlock& block) {
      return std::pair(block.entry.tenant, block.entry.first_version);
    });
    const Status status = co_await apply_mutation_blocks(*blocks);
    page_versions_.merge_pages(manifests[count - 1].end_version);
    for (; count > 0; --count) manifests.pop_front();
    co_return status;
  }

 private:
  struct PageRead {
    PageRead(PageObject page_object, Scheduler& scheduler)
        : pages(std::move(page_object)), task(scheduler) {}

    PageObject pages;
    PageTable table;
    std::vector<LocatedBlock> blocks;
    std::vector<Bytes> contents;  // Of `blocks`.
    std::optional<Status> status;
    TaskGroup task;
  };

  bool has_tenant_keys(const KeyRange& range) const {
    const auto tenant = std::ranges::lower_bound(tenants_, get_tenant_of_key(range.begin));
    return tenant != tenants_.end() && make_absolute_key(*tenant, {}) < range.end;
  }

  Task<Status> read_pages(PageRead& read) const {
    const Result<Bytes> description = co_await read_description(repository_, read.pages.object);
    CIRRUS_CO_RETURN_IF_ERROR(description);
    Result<PageTable> table = deserialize<PageTable>(*description);
    CIRRUS_CO_RETURN_IF_ERROR(table);
    CIRRUS_CO_RETURN_IF_ERROR(validate_page_table(*table, read.pages));
    read.table = *std::move(table);
    std::vector<const DataObject*> objects{&read.pages.object};
    auto blocks = co_await find_blocks(repository_, std::move(objects), tenants_);
    CIRRUS_CO_RETURN_IF_ERROR(blocks);
    read.blocks = *std::move(blocks);
    Result<std::vector<Bytes>> contents = co_await read_blocks(repository_, read.blocks);
    CIRRUS_CO_RETURN_IF_ERROR(contents);
    read.contents = *std::move(contents);
    co_return Status();
  }

  // Applies the oldest reads in order, until `remaining_count` are left.
  Task<Status> apply_pages(size_t remaining_count) {
    for (; page_reads_.size() > remaining_count; page_reads_.pop_front()) {
      PageRead& read = page_reads_.front();
      co_await read.task.join();
      CIRRUS_ASSERT(read.status.has_value());
      CIRRUS_CO_RETURN_IF_ERROR(*read.status);
      KeyRange range{{}, read.pages.range.begin};
      for (const PageBound& page : read.table.pages) {
        range = {range.end, page.end_key};
        page_versions_.add_page(range, page.version);
      }
      for (size_t index = 0; index < read.blocks.size(); ++index) {
        const Status status =
            co_await apply_row_block(read.blocks[index].entry.tenant, read.contents[index]);
        CIRRUS_CO_RETURN_IF_ERROR(status);
      }
    }
    co_return Status();
  }

  Task<Status> apply_mutation_blocks(std::span<const LocatedBlock> remaining) {
    while (!remaining.empty()) {
      const std::span<const LocatedBlock> blocks = take_blocks(remaining, kReadBytes);
      const Result<std::vector<Bytes>> contents = co_await read_blocks(repository_, blocks);
      CIRRUS_CO_RETURN_IF_ERROR(contents);
      for (size_t index = 0; index < blocks.size(); ++index) {
        const Status status =
            co_await apply_mutation_block(blocks[index].entry.tenant, (*contents)[index]);
        CIRRUS_CO_RETURN_IF_ERROR(status);
      }
    }
    co_return Status();
  }

  Task<Status> apply_row_block(TenantId tenant, BytesView content) {
    Result<KeyValueList> rows = decode_block<KeyValueList>(content);
    CIRRUS_CO_RETURN_IF_ERROR(rows);
    co_return co_await target_.write_rows(tenant, *std::move(rows));
  }

  Task<Status> apply_mutation_block(TenantId tenant, BytesView content) {
    const Result<VersionedMutationList> block = decode_block<VersionedMutationList>(content);
    CIRRUS_CO_RETURN_IF_ERROR(block);
    MutationList mutations;
    for (const VersionedMutation& versioned : *block) {
      if (versioned.version > plan_.version) break;
      CIRRUS_CO_RETURN_IF_ERROR(validate_mutation(versioned.mutation));
      page_versions_.filter_mutation(tenant, versioned, mutations);
    }
    co_return co_await target_.write_mutations(tenant, std::move(mutations));
  }

  const Repository& repository_;
  const RestorePlan& plan_;
  std::span<const TenantId> tenants_;
  ReplayTarget& target_;
  PageVersions page_versions_;
  std::deque<PageRead> page_reads_;
};

}  // namespace

Task<Status> replay_tenants(const Repository& repository, RestorePlan plan,
                            std::vector<TenantId> tenants, ReplayTarget& target) {
  std::ranges::sort(tenants);
  Replay replay(repository, plan, tenants, target);
  ManifestScanner scanner(repository, plan.pass.first_sequence, plan.last_sequence);
  // The mutations trail the pages by kMaxPageDelay manifests, so each page precedes all newer ones.
  std::deque<Manifest> trailing_manifests;
  while (scanner.has_next() || !trailing_manifests.empty()) {
    if (!scanner.has_next() || trailing_manifests.size() >= kMaxPageDelay + kManifestGroupSize) {
      const Status status = co_await replay.apply_mutations(
          trailing_manifests, std::min(trailing_manifests.size(), kManifestGroupSize));
      CIRRUS_CO_RETURN_IF_ERROR(status);
      continue;
    }
    Result<Manifest> manifest = co_await scanner.read_next();
    CIRRUS_CO_RETURN_IF_ERROR(manifest);
    if (!trailing_manifests.empty()) {
      CIRRUS_CO_RETURN_IF_ERROR(check_succession(trailing_manifests.back(), *manifest));
    }
    if (manifest->sequence > plan.pass.last_sequence) manifest->page_objects.clear();
    for (const PageObject& pages : manifest->page_objects) {
      const Status status = co_await replay.add_pages(pages);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    trailing_manifests.push_back(*std::move(manifest));
  }
  co_return Status();
}

}  // namespace cirrus::backup
