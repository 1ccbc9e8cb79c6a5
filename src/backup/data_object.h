#pragma once

// A data object is a sequence of blocks, each of one tenant, followed by the partitions of their
// index. The manifest lists the partitions, so a reader of one tenant needs about one of them.
//
// Invariant: the checksum of every block and partition is stored with the reference to it. An
// object therefore cannot be damaged, truncated or exchanged without an error.

#include <span>
#include <string>
#include <vector>

#include "protocol/identifiers.h"
#include "runtime/object_store.h"

namespace cirrus::backup {

// The owner of a block that describes its object. It is the id of an outcome bucket.
inline constexpr TenantId kNoTenant = 0;

struct BlockEntry {
  TenantId tenant = 0;  // Of a partition: its first tenant.
  uint32_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;
  Version first_version = 0;  // Of a block of mutations.
  CIRRUS_FIELDS((1, tenant), (2, offset), (3, size), (4, checksum), (5, first_version));
};

struct IndexPartition {
  std::vector<BlockEntry> blocks;  // By tenant, and then in the order of their addition.
  CIRRUS_FIELDS((1, blocks));
};

struct DataObject {
  std::string name;
  uint32_t size = 0;
  std::vector<BlockEntry> partitions;
  CIRRUS_FIELDS((1, name), (2, size), (3, partitions));
};

class DataObjectBuilder {
 public:
  void add_block(TenantId tenant, BytesView content, Version first_version = 0);

  bool is_empty() const { return blocks_.empty(); }
  size_t get_byte_size() const { return content_.size(); }

  // Writes the object, and leaves the builder empty.
  Task<Result<DataObject>> write_object(ObjectStore& store, std::string name);

 private:
  BlockEntry append_content(TenantId tenant, BytesView content, Version first_version);

  Bytes content_;
  std::vector<BlockEntry> blocks_;
};

// Both fail with data_corrupt or file_not_found, and then name the object.
Task<Result<Bytes>> read_block(ObjectStore& store, std::string object_name, BlockEntry block);
Task<Result<IndexPartition>> read_partition(ObjectStore& store, std::string object_name,
                                            BlockEntry partition);

// Returns the blocks of `tenants`, which must be sorted.
Task<Result<std::vector<BlockEntry>>> find_blocks(ObjectStore& store, const DataObject& object,
                                                  std::span<const TenantId> tenants);

// Reads the only block of kNoTenant.
Task<Result<Bytes>> read_description(ObjectStore& store, const DataObject& object);

// Adds the name of the object to `cause`, if that says that it is missing or damaged.
Error describe_object_error(const ObjectStore& store, std::string_view name, const Error& cause);

}  // namespace cirrus::backup
