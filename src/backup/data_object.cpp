#include "backup/data_object.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/serialization.h"

namespace cirrus::backup {
namespace {

// The square root of the count of tenants that a busy second is expected to have.
constexpr size_t kBlocksPerPartition = 64;

}  // namespace

BlockEntry DataObjectBuilder::append_content(TenantId tenant, BytesView content,
                                             Version first_version) {
  CIRRUS_ASSERT(content_.size() + content.size() <= UINT32_MAX);
  const BlockEntry entry{tenant, static_cast<uint32_t>(content_.size()),
                         static_cast<uint32_t>(content.size()), compute_checksum(content),
                         first_version};
  content_ += content;
  return entry;
}

void DataObjectBuilder::add_block(TenantId tenant, BytesView content, Version first_version) {
  blocks_.push_back(append_content(tenant, content, first_version));
}

Task<Result<DataObject>> DataObjectBuilder::write_object(ObjectStore& store, std::string name) {
  DataObject object{name};
  std::ranges::stable_sort(blocks_, {}, &BlockEntry::tenant);
  for (std::span<const BlockEntry> remaining = blocks_; !remaining.empty();) {
    const auto blocks = remaining.first(std::min(remaining.size(), kBlocksPerPartition));
    const IndexPartition partition{{blocks.begin(), blocks.end()}};
    object.partitions.push_back(append_content(blocks.front().tenant, serialize(partition), 0));
    remaining = remaining.subspan(blocks.size());
  }
  blocks_.clear();
  object.size = static_cast<uint32_t>(content_.size());
  const Status status = co_await store.create_object(std::move(name), std::exchange(content_, {}));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return object;
}

Error describe_object_error(const ObjectStore& store, std::string_view name, const Error& cause) {
  if (cause.code == ErrorCode::file_not_found) {
    return make_error(cause.code, "object {}/{} is missing", store.get_url(), name);
  }
  if (cause.code != ErrorCode::data_corrupt && cause.code != ErrorCode::malformed_message) {
    return cause;
  }
  return make_error(ErrorCode::data_corrupt, "object {}/{} is damaged: {}", store.get_url(), name,
                    cause.message);
}

Task<Result<Bytes>> read_block(ObjectStore& store, std::string object_name, BlockEntry block) {
  Result<Bytes> content = co_await store.read_object(object_name, block.offset, block.size);
  if (content.is_ok() && compute_checksum(*content) != block.checksum) {
    content =
        make_error(ErrorCode::data_corrupt, "the {} bytes at offset {} do not match their checksum",
                   block.size, block.offset);
  }
  if (!content.is_ok()) co_return describe_object_error(store, object_name, content.get_error());
  co_return content;
}

Task<Result<IndexPartition>> read_partition(ObjectStore& store, std::string object_name,
                                            BlockEntry partition) {
  const Result<Bytes> content = co_await read_block(store, std::move(object_name), partition);
  CIRRUS_CO_RETURN_IF_ERROR(content);
  co_return deserialize<IndexPartition>(*content);
}

Task<Result<std::vector<BlockEntry>>> find_blocks(ObjectStore& store, const DataObject& object,
                                                  std::span<const TenantId> tenants) {
  std::vector<BlockEntry> blocks;
  const std::vector<BlockEntry>& partitions = object.partitions;
  for (size_t index = 0; index < partitions.size(); ++index) {
    const auto tenant = std::ranges::lower_bound(tenants, partitions[index].tenant);
    if (tenant == tenants.end()) break;
    if (index + 1 < partitions.size() && partitions[index + 1].tenant < *tenant) continue;
    const Result<IndexPartition> partition =
        co_await read_partition(store, object.name, partitions[index]);
    CIRRUS_CO_RETURN_IF_ERROR(partition);
    for (const BlockEntry& block : partition->blocks) {
      if (std::ranges::binary_search(tenants, block.tenant)) blocks.push_back(block);
    }
  }
  co_return blocks;
}

Task<Result<Bytes>> read_description(ObjectStore& store, const DataObject& object) {
  const Result<std::vector<BlockEntry>> blocks =
      co_await find_blocks(store, object, std::span(&kNoTenant, 1));
  CIRRUS_CO_RETURN_IF_ERROR(blocks);
  if (blocks->size() != 1) {
    co_return describe_object_error(store, object.name,
                                    {ErrorCode::data_corrupt, "it lacks its description"});
  }
  co_return co_await read_block(store, object.name, blocks->front());
}

}  // namespace cirrus::backup
