#pragma once

#include <vector>

#include "runtime/real/real_runtime.h"
#include "workloads/bench/client_library.h"
#include "workloads/traffic/store.h"

namespace cirrus::bench {

enum class KeyMode : uint8_t {
  tenants,   // The library's tenant API.
  prefixes,  // No tenant; each key begins with an 8-byte hash of the tenant's name.
};

// A Store over the C API. Its tasks must not be cancelled, since the library's network thread
// holds pointers into their frames.
std::unique_ptr<traffic::Store> make_library_store(const ClientLibrary& library,
                                                   RealRuntime& runtime,
                                                   std::vector<Bytes> tenant_names,
                                                   KeyMode key_mode);

}  // namespace cirrus::bench
