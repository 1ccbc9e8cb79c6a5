#pragma once

#include <memory>
#include <string_view>

#include "runtime/object_store.h"

namespace cirrus {

class Mailbox;

// Opens `file:///DIRECTORY` without accessing it. Fails with invalid_argument for another URL.
// A hung file system blocks a few threads of the store, but neither the event loop nor its exit.
Result<std::shared_ptr<ObjectStore>> open_directory_object_store(std::string_view url,
                                                                 std::shared_ptr<Mailbox> mailbox,
                                                                 uint64_t seed);

}  // namespace cirrus
