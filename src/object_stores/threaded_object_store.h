#pragma once

#include <memory>

#include "runtime/object_store.h"
#include "runtime/object_store_location.h"

namespace cirrus {

class Mailbox;

// The ObjectStoreFactory of the programs. It opens `file:///DIRECTORY` or `s3://BUCKET/PREFIX`
// without accessing it, and fails with invalid_argument for another URL. A hung store blocks a few
// threads of its own, but neither the event loop nor its exit.
Result<std::shared_ptr<ObjectStore>> open_threaded_object_store(const ObjectStoreLocation& location,
                                                                std::shared_ptr<Mailbox> mailbox,
                                                                uint64_t seed);

}  // namespace cirrus
