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

class Repository;

using SequenceNumber = uint64_t;

// The owner of a block that describes its object. It is the id of an outcome bucket.
inline constexpr TenantId kNoTenant = 0;

struct BlockEntry {
  TenantId tenant = 0;  // Of a partition: its first tenant.
  uint32_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;      // Of the stored bytes.
  Version first_version = 0;  // Of a block of mutations.
  uint32_t content_size = 0;  // Before compression.
  CIRRUS_FIELDS((1, tenant), (2, offset), (3, size), (4, checksum), (5, first_version),
                (6, content_size));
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

  // Writes the object for manifest `sequence` or a later one, and leaves the builder empty. The
  // compression and the encryption run outside the event loop.
  Task<Result<DataObject>> write_object(const Repository& repository, SequenceNumber sequence,
                                        std::string_view kind);

 private:
  Bytes content_;
  std::vector<BlockEntry> blocks_;  // With their offsets in `content_`.
};

struct LocatedBlock {
  const DataObject* object = nullptr;
  BlockEntry entry;
};

// Returns the contents of `blocks` in their order, with one request for adjacent ones, and decodes
// them outside the event loop. This and the next functions fail with data_corrupt or
// file_not_found, and then name the object.
Task<Result<std::vector<Bytes>>> read_blocks(const Repository& repository,
                                             std::span<const LocatedBlock> blocks);

// Reads the object with one request, and decodes all its blocks outside the event loop.
Task<Status> verify_object(const Repository& repository, DataObject object);

// Returns the blocks of `tenants`, which must be sorted, in the order of the objects' indexes.
Task<Result<std::vector<LocatedBlock>>> find_blocks(const Repository& repository,
                                                    std::vector<const DataObject*> objects,
                                                    std::span<const TenantId> tenants);

// Fails unless the first of the object's `blocks`, and no other, is of kNoTenant.
Status check_description(const Repository& repository, const DataObject& object,
                         std::span<const LocatedBlock> blocks);

// Reads the only block of kNoTenant.
Task<Result<Bytes>> read_description(const Repository& repository, const DataObject& object);

// Removes the first blocks from `blocks` until their contents reach `max_bytes`, and returns them.
std::span<const LocatedBlock> take_blocks(std::span<const LocatedBlock>& blocks, size_t max_bytes);

// Adds the name of the object to `cause`, if that says that it is missing or damaged.
Error describe_object_error(const ObjectStore& store, std::string_view name, const Error& cause);

}  // namespace cirrus::backup
