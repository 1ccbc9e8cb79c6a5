#include "backup/data_object.h"

#include <algorithm>
#include <map>

#include "backup/block_codec.h"
#include "backup/repository.h"
#include "base/checksum.h"
#include "base/serialization.h"
#include "runtime/combinators.h"

namespace cirrus::backup {
namespace {

// The square root of the count of tenants that a busy second is expected to have.
constexpr size_t kBlocksPerPartition = 64;
// It keeps several requests in flight for a large object.
constexpr size_t kMaxReadBytes = kMebibyte;

// The content of an object, and the reference to it.
struct EncodedObject {
  DataObject object;
  Bytes content;

  void append_block(BlockCodec& codec, BytesView block, BlockEntry& entry) {
    const Bytes stored = codec.encode_block(block, content.size());
    CIRRUS_ASSERT(content.size() + stored.size() <= UINT32_MAX);
    entry.offset = static_cast<uint32_t>(content.size());
    entry.size = static_cast<uint32_t>(stored.size());
    entry.checksum = compute_checksum(stored);
    entry.content_size = static_cast<uint32_t>(block.size());
    content += stored;
  }
};

// `blocks` have their offsets in `content`.
void encode_object(BytesView backup_key, BytesView content, std::vector<BlockEntry> blocks,
                   EncodedObject& encoded) {
  BlockCodec codec(backup_key, encoded.object.name);
  std::ranges::stable_sort(blocks, {}, &BlockEntry::tenant);
  for (BlockEntry& entry : blocks) {
    encoded.append_block(codec, content.substr(entry.offset, entry.size), entry);
  }
  for (std::span<const BlockEntry> remaining = blocks; !remaining.empty();) {
    const auto part = remaining.first(std::min(remaining.size(), kBlocksPerPartition));
    encoded.append_block(codec, serialize(IndexPartition{{part.begin(), part.end()}}),
                         encoded.object.partitions.emplace_back(BlockEntry{part.front().tenant}));
    remaining = remaining.subspan(part.size());
  }
  encoded.object.size = static_cast<uint32_t>(encoded.content.size());
}

uint64_t get_end_offset(const BlockEntry& entry) { return uint64_t{entry.offset} + entry.size; }

// `stored` is the part of the object from `offset` on.
Result<Bytes> decode_stored_block(BlockCodec& codec, BytesView stored, uint64_t offset,
                                  const BlockEntry& entry) {
  const BytesView block = stored.substr(std::min(entry.offset - offset, stored.size()), entry.size);
  if (compute_checksum(block) == entry.checksum)
    return codec.decode_block(Bytes(block), entry.offset);
  return make_error(ErrorCode::data_corrupt,
                    "the {} bytes at offset {} do not match their checksum", entry.size,
                    entry.offset);
}

Status decode_all_blocks(BytesView backup_key, const DataObject& object, BytesView stored) {
  BlockCodec codec(backup_key, object.name);
  for (const BlockEntry& entry : object.partitions) {
    const Result<Bytes> content = decode_stored_block(codec, stored, 0, entry);
    CIRRUS_RETURN_IF_ERROR(content);
    const Result<IndexPartition> partition = deserialize<IndexPartition>(*content);
    CIRRUS_RETURN_IF_ERROR(partition);
    for (const BlockEntry& block : partition->blocks) {
      CIRRUS_RETURN_IF_ERROR(decode_stored_block(codec, stored, 0, block));
    }
  }
  return {};
}

// `run` are the indexes of adjacent blocks of one object.
Task<Status> read_adjacent_blocks(const Repository& repository,
                                  std::span<const LocatedBlock> blocks, std::vector<size_t> run,
                                  std::vector<Bytes>& contents) {
  ObjectStore& store = repository.get_store();
  const std::string& name = blocks[run.front()].object->name;
  const uint64_t offset = blocks[run.front()].entry.offset;
  Result<Bytes> stored = co_await repository.read_object(
      name, offset, get_end_offset(blocks[run.back()].entry) - offset);
  if (!stored.is_ok()) co_return describe_object_error(store, name, stored.get_error());
  std::vector<BlockEntry> entries(run.size());
  std::ranges::transform(run, entries.begin(), [&](size_t index) { return blocks[index].entry; });
  const auto decoded = std::make_shared<std::vector<Result<Bytes>>>();
  std::function<void()> decode = [decoded, name, offset, key = repository.get_backup_key(),
                                  entries = std::move(entries), content = *std::move(stored)] {
    BlockCodec codec(key, name);
    for (const BlockEntry& entry : entries)
      decoded->push_back(decode_stored_block(codec, content, offset, entry));
  };
  co_await repository.get_runtime().run_in_worker(std::move(decode));
  for (size_t index = 0; index < run.size(); ++index) {
    Result<Bytes>& content = (*decoded)[index];
    if (!content.is_ok()) co_return describe_object_error(store, name, content.get_error());
    contents[run[index]] = *std::move(content);
  }
  co_return Status();
}

Task<Result<std::vector<LocatedBlock>>> read_partitions(const Repository& repository,
                                                        std::vector<LocatedBlock> partitions) {
  const Result<std::vector<Bytes>> contents = co_await read_blocks(repository, partitions);
  CIRRUS_CO_RETURN_IF_ERROR(contents);
  std::vector<LocatedBlock> blocks;
  for (size_t index = 0; index < partitions.size(); ++index) {
    const Result<IndexPartition> partition = deserialize<IndexPartition>((*contents)[index]);
    CIRRUS_CO_RETURN_IF_ERROR(partition);
    for (const BlockEntry& entry : partition->blocks) {
      blocks.push_back({partitions[index].object, entry});
    }
  }
  co_return blocks;
}

}  // namespace

void DataObjectBuilder::add_block(TenantId tenant, BytesView content, Version first_version) {
  CIRRUS_ASSERT(content_.size() + content.size() <= UINT32_MAX);
  blocks_.push_back({.tenant = tenant,
                     .offset = static_cast<uint32_t>(content_.size()),
                     .size = static_cast<uint32_t>(content.size()),
                     .first_version = first_version});
  content_ += content;
}

Task<Result<DataObject>> DataObjectBuilder::write_object(const Repository& repository,
                                                         SequenceNumber sequence,
                                                         std::string_view kind) {
  Runtime& runtime = repository.get_runtime();
  const auto encoded = std::make_shared<EncodedObject>();
  encoded->object.name = draw_data_name(sequence, kind, runtime.get_random());
  std::function<void()> encode =
      [encoded, key = repository.get_backup_key(), content = std::exchange(content_, {}),
       blocks = std::exchange(blocks_, {})] { encode_object(key, content, blocks, *encoded); };
  co_await runtime.run_in_worker(std::move(encode));
  const Status status =
      co_await repository.create_object(encoded->object.name, std::move(encoded->content));
  // The name is random, so an existing object is that of an earlier attempt.
  if (!status.has_error(ErrorCode::object_exists)) CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return std::move(encoded->object);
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

Task<Result<std::vector<Bytes>>> read_blocks(const Repository& repository,
                                             std::span<const LocatedBlock> blocks) {
  constexpr size_t kConcurrentReadCount = 32;
  std::map<std::pair<std::string_view, uint32_t>, std::vector<size_t>> indexes_by_position;
  for (size_t index = 0; index < blocks.size(); ++index) {
    indexes_by_position[{blocks[index].object->name, blocks[index].entry.offset}].push_back(index);
  }
  std::vector<std::vector<size_t>> runs;
  for (const auto& [position, indexes] : indexes_by_position) {
    const LocatedBlock& block = blocks[indexes.front()];
    const bool is_adjacent =
        !runs.empty() && blocks[runs.back().back()].object == block.object &&
        get_end_offset(blocks[runs.back().back()].entry) == block.entry.offset &&
        block.entry.offset - blocks[runs.back().front()].entry.offset < kMaxReadBytes;
    if (!is_adjacent) runs.emplace_back();
    std::ranges::copy(indexes, std::back_inserter(runs.back()));
  }

  std::vector<Bytes> contents(blocks.size());
  std::vector<std::optional<Status>> statuses(runs.size());
  TaskGroup reads(repository.get_runtime().get_scheduler());
  for (size_t index = 0; index < runs.size(); ++index) {
    co_await reads.wait_until_at_most(kConcurrentReadCount - 1);
    // A dead store must not cost one timeout for each group of reads.
    if (index >= kConcurrentReadCount) {
      CIRRUS_CO_RETURN_IF_ERROR(statuses[index - kConcurrentReadCount].value_or(Status()));
    }
    reads.spawn(
        store_result(read_adjacent_blocks(repository, blocks, std::move(runs[index]), contents),
                     statuses[index]));
  }
  co_await reads.join();
  for (const auto& status : statuses) CIRRUS_CO_RETURN_IF_ERROR(status.value_or(Status()));
  co_return contents;
}

std::span<const LocatedBlock> take_blocks(std::span<const LocatedBlock>& blocks, size_t max_bytes) {
  size_t count = 0;
  for (size_t byte_count = 0; count < blocks.size() && byte_count < max_bytes; ++count) {
    byte_count += blocks[count].entry.content_size;
  }
  return std::exchange(blocks, blocks.subspan(count)).first(count);
}

Task<Status> verify_object(const Repository& repository, DataObject object) {
  Result<Bytes> stored = co_await repository.read_object(object.name, 0, object.size);
  const auto status = std::make_shared<Status>(stored.to_status());
  if (stored.is_ok()) {
    std::function<void()> decode = [status, object, key = repository.get_backup_key(),
                                    content = *std::move(stored)] {
      *status = decode_all_blocks(key, object, content);
    };
    co_await repository.get_runtime().run_in_worker(std::move(decode));
  }
  if (status->is_ok()) co_return Status();
  co_return describe_object_error(repository.get_store(), object.name, status->get_error());
}

Task<Result<std::vector<LocatedBlock>>> find_blocks(const Repository& repository,
                                                    std::vector<const DataObject*> objects,
                                                    std::span<const TenantId> tenants) {
  std::vector<LocatedBlock> needed_partitions;
  for (const DataObject* object : objects) {
    const std::vector<BlockEntry>& partitions = object->partitions;
    for (size_t index = 0; index < partitions.size(); ++index) {
      const auto tenant = std::ranges::lower_bound(tenants, partitions[index].tenant);
      if (tenant == tenants.end()) break;
      if (index + 1 < partitions.size() && partitions[index + 1].tenant < *tenant) continue;
      needed_partitions.push_back({object, partitions[index]});
    }
  }
  auto blocks = co_await read_partitions(repository, std::move(needed_partitions));
  CIRRUS_CO_RETURN_IF_ERROR(blocks);
  std::erase_if(*blocks, [tenants](const LocatedBlock& block) {
    return !std::ranges::binary_search(tenants, block.entry.tenant);
  });
  co_return blocks;
}

Status check_description(const Repository& repository, const DataObject& object,
                         std::span<const LocatedBlock> blocks) {
  const auto is_description = [](const LocatedBlock& block) {
    return block.entry.tenant == kNoTenant;
  };
  if (std::ranges::count_if(blocks, is_description) == 1 && is_description(blocks.front()))
    return {};
  return describe_object_error(repository.get_store(), object.name,
                               {ErrorCode::data_corrupt, "it lacks its description"});
}

Task<Result<Bytes>> read_description(const Repository& repository, const DataObject& object) {
  std::vector<const DataObject*> objects{&object};
  const auto blocks =
      co_await find_blocks(repository, std::move(objects), std::span(&kNoTenant, 1));
  CIRRUS_CO_RETURN_IF_ERROR(blocks);
  CIRRUS_CO_RETURN_IF_ERROR(check_description(repository, object, *blocks));
  Result<std::vector<Bytes>> contents = co_await read_blocks(repository, *blocks);
  CIRRUS_CO_RETURN_IF_ERROR(contents);
  co_return std::move(contents->front());
}

}  // namespace cirrus::backup
