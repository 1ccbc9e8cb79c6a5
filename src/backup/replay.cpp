#include "backup/replay.h"

#include "backup/manifest_scanner.h"
#include "backup/manifest_validation.h"
#include "backup/page_versions.h"

namespace cirrus::backup {
namespace {

// The mutations of this many manifests are read together, which hides the latency of the store.
constexpr size_t kManifestGroupSize = 32;
// Each of these is an object of pages, or about as much of mutations. They overlap with the writes.
constexpr size_t kConcurrentReadCount = 8;
constexpr size_t kMutationReadBytes = 8 * kMebibyte;

template <typename List>
Result<List> decode_block(BytesView content) {
  List list;
  if (list.assign_encoded(content)) return list;
  return make_error(ErrorCode::malformed_message, "a block cannot be decoded");
}

// Reads ahead, and applies the reads in the order of the calls that have started them.
class Replay {
 public:
  Replay(const Repository& repository, const RestorePlan& plan, std::vector<TenantId> tenants,
         ReplayTarget& target)
      : repository_(repository), plan_(plan), page_owners_(std::move(tenants)), target_(target) {
    page_owners_.push_back(kNoTenant);
    std::ranges::sort(page_owners_);
  }

  Task<Status> add_pages(const PageObject& pages) {
    if (pages.newest_version > plan_.version) {
      co_return make_error(ErrorCode::data_corrupt,
                           "object {} has pages of version {}, but its pass restores version {}",
                           pages.object.name, pages.newest_version, plan_.version);
    }
    if (!has_tenant_keys(pages.range)) co_return Status();
    Read& read = reads_.emplace_back(repository_.get_runtime().get_scheduler());
    read.pages = pages;
    read.task.spawn(store_result(read_pages(read), read.status));
    co_return co_await apply_reads(kConcurrentReadCount - 1);
  }

  // Removes the first `count` manifests.
  Task<Status> add_mutations(std::deque<Manifest>& manifests, size_t count) {
    const Version end_version = manifests[count - 1].end_version;
    const auto objects = std::make_shared<std::deque<DataObject>>();
    std::vector<const DataObject*> pointers;
    for (; count > 0; --count, manifests.pop_front()) {
      for (DataObject& object : manifests.front().mutation_objects)
        pointers.push_back(&objects->emplace_back(std::move(object)));
    }
    auto blocks = co_await find_blocks_while_applying(std::move(pointers));
    CIRRUS_CO_RETURN_IF_ERROR(blocks);
    std::erase_if(*blocks, [this](const LocatedBlock& block) {
      return block.entry.first_version > plan_.version;
    });
    // An object has its blocks in the order of their tenants, so most reads are adjacent.
    std::ranges::stable_sort(*blocks, {}, [](const LocatedBlock& block) {
      return std::pair(block.entry.tenant, block.entry.first_version);
    });
    std::span<const LocatedBlock> remaining = *blocks;
    do {
      Read& read = reads_.emplace_back(repository_.get_runtime().get_scheduler());
      read.mutation_objects = objects;
      std::ranges::copy(take_blocks(remaining, kMutationReadBytes),
                        std::back_inserter(read.blocks));
      if (remaining.empty()) read.end_version = end_version;
      read.task.spawn(store_result(read_contents(read), read.status));
      const Status status = co_await apply_reads(kConcurrentReadCount - 1);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    } while (!remaining.empty());
    co_return Status();
  }

  // Applies the oldest reads, until `remaining_count` are left.
  Task<Status> apply_reads(size_t remaining_count) {
    for (; reads_.size() > remaining_count; reads_.pop_front()) {
      Read& read = reads_.front();
      co_await read.task.join();
      CIRRUS_ASSERT(read.status.has_value());
      CIRRUS_CO_RETURN_IF_ERROR(*read.status);
      const Status status = co_await apply_read(read);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

 private:
  // Of the pages of one object, or else of mutations.
  struct Read {
    explicit Read(Scheduler& scheduler) : task(scheduler) {}

    std::optional<PageObject> pages;
    std::shared_ptr<const std::deque<DataObject>> mutation_objects;
    std::optional<Version> end_version;  // All later reads have only newer mutations.
    std::vector<LocatedBlock> blocks;    // Of pages, the first is their PageTable.
    std::vector<Bytes> contents;         // Of `blocks`.
    std::optional<Status> status;
    TaskGroup task;
  };

  std::span<const TenantId> get_tenants() const { return std::span(page_owners_).subspan(1); }

  bool has_tenant_keys(const KeyRange& range) const {
    const auto tenant = std::ranges::lower_bound(get_tenants(), get_tenant_of_key(range.begin));
    return tenant != get_tenants().end() && make_absolute_key(*tenant, {}) < range.end;
  }

  // A slow read of the indexes of `objects` must not delay the writes of earlier reads.
  Task<Result<std::vector<LocatedBlock>>> find_blocks_while_applying(
      std::vector<const DataObject*> objects) {
    std::optional<Result<std::vector<LocatedBlock>>> blocks;
    TaskGroup lookup(repository_.get_runtime().get_scheduler());
    lookup.spawn(store_result(find_blocks(repository_, std::move(objects), get_tenants()), blocks));
    while (!blocks.has_value() && !reads_.empty()) {
      const Status status = co_await apply_reads(reads_.size() - 1);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_await lookup.join();
    CIRRUS_ASSERT(blocks.has_value());
    co_return *std::move(blocks);
  }

  Task<Status> read_pages(Read& read) const {
    std::vector<const DataObject*> objects{&read.pages->object};
    auto blocks = co_await find_blocks(repository_, std::move(objects), page_owners_);
    CIRRUS_CO_RETURN_IF_ERROR(blocks);
    CIRRUS_CO_RETURN_IF_ERROR(check_description(repository_, read.pages->object, *blocks));
    read.blocks = *std::move(blocks);
    co_return co_await read_contents(read);
  }

  Task<Status> read_contents(Read& read) const {
    Result<std::vector<Bytes>> contents = co_await read_blocks(repository_, read.blocks);
    CIRRUS_CO_RETURN_IF_ERROR(contents);
    read.contents = *std::move(contents);
    co_return Status();
  }

  Task<Status> apply_read(Read& read) {
    if (read.pages.has_value())
      CIRRUS_CO_RETURN_IF_ERROR(apply_page_table(*read.pages, read.contents.front()));
    for (size_t index = read.pages.has_value() ? 1 : 0; index < read.blocks.size(); ++index) {
      const TenantId tenant = read.blocks[index].entry.tenant;
      const Bytes content = std::move(read.contents[index]);
      Task<Status> step = read.pages.has_value() ? apply_row_block(tenant, content)
                                                 : apply_mutation_block(tenant, content);
      const Status status = co_await std::move(step);
      CIRRUS_CO_RETURN_IF_ERROR(status);
      // Each running transaction needs several turns of the event loop.
      turn_bytes_ += content.size();
      if (turn_bytes_ >= kMebibyte) {
        turn_bytes_ = 0;
        co_await wait_for_phase(TurnPhase::next_turn);
      }
    }
    if (read.end_version.has_value()) page_versions_.merge_pages(*read.end_version);
    co_return Status();
  }

  Status apply_page_table(const PageObject& pages, BytesView content) {
    const Result<PageTable> table = deserialize<PageTable>(content);
    CIRRUS_RETURN_IF_ERROR(table);
    CIRRUS_RETURN_IF_ERROR(validate_page_table(*table, pages));
    KeyRange range{{}, pages.range.begin};
    for (const PageBound& page : table->pages) {
      range = {range.end, page.end_key};
      page_versions_.add_page(range, page.version);
    }
    return {};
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
  std::vector<TenantId> page_owners_;  // kNoTenant, and the tenants in ascending order.
  ReplayTarget& target_;
  PageVersions page_versions_;
  size_t turn_bytes_ = 0;
  std::deque<Read> reads_;
};

}  // namespace

Task<Status> replay_tenants(const Repository& repository, RestorePlan plan,
                            std::vector<TenantId> tenants, ReplayTarget& target) {
  Replay replay(repository, plan, std::move(tenants), target);
  ManifestScanner scanner(repository, plan.pass.first_sequence, plan.last_sequence);
  // The mutations trail the pages by kMaxPageDelay manifests, so each page precedes all newer ones.
  std::deque<Manifest> trailing_manifests;
  while (scanner.has_next() || !trailing_manifests.empty()) {
    if (!scanner.has_next() || trailing_manifests.size() >= kMaxPageDelay + kManifestGroupSize) {
      const Status status = co_await replay.add_mutations(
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
  co_return co_await replay.apply_reads(0);
}

}  // namespace cirrus::backup
