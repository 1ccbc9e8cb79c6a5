#include "backup/replay.h"

#include "backup/manifest_scanner.h"
#include "backup/page_versions.h"

namespace cirrus::backup {
namespace {

constexpr size_t kConcurrentBlockCount = 16;

struct LocatedBlock {
  const DataObject* object = nullptr;
  BlockEntry entry;
};

template <typename List>
Result<List> decode_block(BytesView content) {
  List list;
  if (list.assign_encoded(content)) return list;
  return make_error(ErrorCode::malformed_message, "a block cannot be decoded");
}

class Replay {
 public:
  Replay(ObjectStore& store, const RestorePlan& plan, std::span<const TenantId> sorted_tenants,
         ReplayTarget& target)
      : store_(store), plan_(plan), tenants_(sorted_tenants), target_(target) {}

  Task<Status> apply_pages(const PageObject& pages) {
    CIRRUS_ASSERT(pages.newest_version <= plan_.version);
    if (!has_tenant_keys(pages.range)) co_return Status();
    const Result<Bytes> description = co_await read_description(store_, pages.object);
    CIRRUS_CO_RETURN_IF_ERROR(description);
    const Result<PageTable> table = deserialize<PageTable>(*description);
    CIRRUS_CO_RETURN_IF_ERROR(table);
    KeyRange range{{}, pages.range.begin};
    for (const PageBound& page : table->pages) {
      range = {range.end, page.end_key};
      page_versions_.add_page(range, page.version);
    }
    std::vector<LocatedBlock> blocks;
    const Status status = co_await locate_blocks(pages.object, blocks);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    co_return co_await apply_blocks(blocks, &Replay::apply_row_block);
  }

  Task<Status> apply_mutations(const Manifest& manifest) {
    std::vector<LocatedBlock> blocks;
    for (const DataObject& object : manifest.mutation_objects) {
      const Status status = co_await locate_blocks(object, blocks);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    std::ranges::stable_sort(blocks, {},
                             [](const LocatedBlock& block) { return block.entry.first_version; });
    const Status status = co_await apply_blocks(blocks, &Replay::apply_mutation_block);
    page_versions_.merge_pages(manifest.end_version);
    co_return status;
  }

 private:
  using BlockHandler = Task<Status> (Replay::*)(TenantId, BytesView);

  bool has_tenant_keys(const KeyRange& range) const {
    const auto tenant = std::ranges::lower_bound(tenants_, get_tenant_of_key(range.begin));
    return tenant != tenants_.end() && make_absolute_key(*tenant, {}) < range.end;
  }

  Task<Status> locate_blocks(const DataObject& object, std::vector<LocatedBlock>& blocks) {
    const Result<std::vector<BlockEntry>> entries = co_await find_blocks(store_, object, tenants_);
    CIRRUS_CO_RETURN_IF_ERROR(entries);
    for (const BlockEntry& entry : *entries) {
      if (entry.first_version <= plan_.version) blocks.push_back({&object, entry});
    }
    co_return Status();
  }

  Task<Status> apply_blocks(std::span<const LocatedBlock> blocks, BlockHandler apply_block) {
    while (!blocks.empty()) {
      std::vector<Task<Result<Bytes>>> reads;
      for (const auto& [object, entry] :
           blocks.first(std::min(blocks.size(), kConcurrentBlockCount))) {
        reads.push_back(read_block(store_, object->name, entry));
      }
      const std::vector<Result<Bytes>> contents = co_await run_all(std::move(reads));
      for (const Result<Bytes>& content : contents) {
        CIRRUS_CO_RETURN_IF_ERROR(content);
        const Status status = co_await (this->*apply_block)(blocks.front().entry.tenant, *content);
        CIRRUS_CO_RETURN_IF_ERROR(status);
        blocks = blocks.subspan(1);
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
      page_versions_.filter_mutation(tenant, versioned, mutations);
    }
    co_return co_await target_.write_mutations(tenant, std::move(mutations));
  }

  ObjectStore& store_;
  const RestorePlan& plan_;
  std::span<const TenantId> tenants_;
  ReplayTarget& target_;
  PageVersions page_versions_;
};

}  // namespace

Task<Status> replay_tenants(const Repository& repository, RestorePlan plan,
                            std::vector<TenantId> tenants, ReplayTarget& target) {
  std::ranges::sort(tenants);
  Replay replay(repository.get_store(), plan, tenants, target);
  ManifestScanner scanner(repository, plan.pass.first_sequence, plan.last_sequence);
  // The mutations trail the pages by kMaxPageDelay manifests, so each page precedes all newer ones.
  std::deque<Manifest> trailing_manifests;
  while (scanner.has_next() || !trailing_manifests.empty()) {
    if (!scanner.has_next() || trailing_manifests.size() > kMaxPageDelay) {
      const Status status = co_await replay.apply_mutations(trailing_manifests.front());
      CIRRUS_CO_RETURN_IF_ERROR(status);
      trailing_manifests.pop_front();
      continue;
    }
    Result<Manifest> manifest = co_await scanner.read_next();
    CIRRUS_CO_RETURN_IF_ERROR(manifest);
    if (!trailing_manifests.empty()) {
      CIRRUS_CO_RETURN_IF_ERROR(check_succession(trailing_manifests.back(), *manifest));
    }
    if (manifest->sequence > plan.pass.last_sequence) manifest->page_objects.clear();
    for (const PageObject& pages : manifest->page_objects) {
      const Status status = co_await replay.apply_pages(pages);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    trailing_manifests.push_back(*std::move(manifest));
  }
  co_return Status();
}

}  // namespace cirrus::backup
