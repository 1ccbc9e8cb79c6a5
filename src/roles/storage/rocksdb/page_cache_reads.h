#pragma once

#include <rocksdb/env.h>

#include <memory>

namespace cirrus::rocksdb_engine {

// The operating system's environment, except that a table read with an I/O timeout is served from
// the page cache or else fails at once with TimedOut. That lets the event loop make such reads.
std::unique_ptr<rocksdb::Env> make_page_cache_environment();

}  // namespace cirrus::rocksdb_engine
