// The CPU cost of a storage engine on rows like those of tenant-mix. The CPU column covers all
// threads, so it includes compaction. The files go to TMPDIR, which must be a disk for the cold
// reads. ENGINE=rocksdb selects RocksDB instead of the native engine.

#include <benchmark/benchmark.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <thread>

#include "../tests/support/temporary_directory.h"
#include "base/random.h"
#include "protocol/atomic_operation_list.h"
#include "protocol/key_space.h"
#include "roles/storage/native/native_engine.h"
#include "roles/storage/persistence/missed_blocks.h"
#include "roles/storage/rocksdb/rocksdb_engine.h"
#include "runtime/real/posix_file_system.h"

namespace cirrus {
namespace {

constexpr uint64_t kRowCount = 2'000'000;
constexpr uint64_t kRowsPerTenant = 500;
constexpr uint64_t kBatchRowCount = 125'000;
constexpr uint64_t kRowBytes = 420;

Bytes make_row_key(uint64_t number) {
  return make_absolute_key((number / kRowsPerTenant) << 52, "session/" + encode_big_endian(number));
}

Duration read_process_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Returns once the background threads are idle.
void wait_for_compaction() {
  for (int idle_count = 0; idle_count < 5;) {
    const Duration cpu_time = read_process_cpu_time();
    std::this_thread::sleep_for(20ms);
    idle_count = read_process_cpu_time() - cpu_time < 500us ? idle_count + 1 : 0;
  }
}

uint64_t get_directory_bytes(const std::string& path) {
  uint64_t byte_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
    if (entry.is_regular_file()) byte_count += entry.file_size();
  }
  return byte_count;
}

std::shared_ptr<Engine> open_engine(FileSystem& file_system, const EngineOptions& options) {
  const char* name = std::getenv("ENGINE");
  const bool is_rocksdb = name != nullptr && name == std::string_view("rocksdb");
  return *(is_rocksdb ? open_rocksdb_engine : open_native_engine)(file_system, options);
}

uint64_t read_io_counter(std::string_view name) {
  std::ifstream counters("/proc/self/io");
  std::string label;
  uint64_t value = 0;
  while (counters >> label >> value && !label.starts_with(name)) continue;
  return value;
}

// By default, an engine with the sizes of a storage node that has 1 GiB of memory.
class Database {
 public:
  explicit Database(uint64_t row_count, uint64_t batch_row_count = kBatchRowCount,
                    size_t cache_bytes = 25 * kMebibyte)
      : options{"engine", true, cache_bytes, kRowBytes * batch_row_count},
        engine(open_engine(file_system, options)),
        row_count_(row_count),
        batch_row_count_(batch_row_count) {
    for (uint64_t first = 0; first < row_count; first += batch_row_count) {
      MutationList batch;
      for (uint64_t number = first; number < std::min(row_count, first + batch_row_count);
           ++number) {
        batch.push_back({MutationType::set, make_row_key(number), draw_value()});
      }
      loaded_bytes += batch.get_byte_size();
      write_batch(batch);
    }
    wait_for_compaction();
  }

  // Incompressible, 50 to 2,000 bytes, with a median of 230.
  BytesView draw_value() {
    const double deviate = random.draw_fraction() + random.draw_fraction() - 1;
    const auto size = static_cast<size_t>(std::clamp(230 * std::exp(2.2 * deviate), 50.0, 2000.0));
    return BytesView(noise_).substr(random.draw_below(noise_.size() - size), size);
  }

  BytesView draw_large_value() {
    return BytesView(noise_).substr(random.draw_below(noise_.size() / 2), kMaxValueBytes);
  }

  void evict_page_cache() {
    const Result<std::vector<std::string>> names = file_system.list_directory("engine");
    for (const std::string& name : *names) {
      const auto file = file_system.open_file("engine/" + name, OpenMode::existing);
      if (file.is_ok()) (*file)->evict_cached_pages();
    }
  }

  MutationList draw_batch() {
    MutationList batch;
    const uint64_t stride = row_count_ / batch_row_count_;
    for (uint64_t first = 0; first < row_count_; first += stride) {
      const Bytes key = make_row_key(first + random.draw_below(stride));
      batch.push_back({MutationType::set, key, draw_value()});
    }
    return batch;
  }

  // Like a storage node, it adds a version marker above all rows.
  void write_without_maintenance(MutationList& batch) {
    batch.push_back({MutationType::set, kAbsoluteKeyEnd, "marker"});
    std::vector<MutationView> views;
    views.reserve(batch.size());
    for (const MutationView& mutation : batch) views.push_back(mutation);
    const Status status = engine->write(views);
    CIRRUS_ASSERT(status.is_ok(), "{}", status.get_error().to_string());
  }

  void write_batch(MutationList& batch) {
    write_without_maintenance(batch);
    while (*engine->run_compaction_step()) continue;
    while (*engine->delete_obsolete_file()) continue;
  }

  Random random{1};
  TemporaryDirectory directory;
  PosixFileSystem file_system{directory.get_path()};
  EngineOptions options;
  std::shared_ptr<Engine> engine;
  uint64_t loaded_bytes = 0;

 private:
  uint64_t row_count_;
  uint64_t batch_row_count_;
  Bytes noise_ = Random(2).draw_bytes(16 * kMebibyte);
};

bool accept_row(BytesView /*key*/, BytesView /*value*/) { return true; }

// The reads run on the state that the writes leave.
Database& get_shared_database() {
  static Database database(kRowCount);
  return database;
}

void write_uniform_rows(benchmark::State& state) {
  Database& database = get_shared_database();
  uint64_t max_file_bytes = 0;
  uint64_t batch_bytes = 0;
  const uint64_t written_bytes = read_io_counter("wchar");
  for (auto iteration : state) {
    state.PauseTiming();
    MutationList batch = database.draw_batch();
    batch_bytes += batch.get_byte_size();
    // Reads make RocksDB compact sooner, as those of tenant-mix do.
    for (uint64_t count = 0; count < kBatchRowCount; ++count) {
      CIRRUS_ASSERT(database.engine->scan("", "", false, ReadMode::blocking, accept_row).is_ok());
    }
    state.ResumeTiming();
    database.write_batch(batch);
    wait_for_compaction();
    max_file_bytes = std::max(max_file_bytes, get_directory_bytes(database.directory.get_path()));
  }
  state.counters["cpu_per_row"] = {
      kBatchRowCount, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
  state.counters["max_file_bytes_per_byte"] = 1.0 * max_file_bytes / database.loaded_bytes;
  state.counters["write_amplification"] =
      1.0 * (read_io_counter("wchar") - written_bytes) / batch_bytes;
}

bool scan_rows(Engine& engine, uint64_t number, int row_count, ReadMode mode,
               bool is_reverse = false) {
  const Bytes key = make_row_key(number);
  const Status status =
      engine.scan(is_reverse ? BytesView() : key, is_reverse ? key : kAbsoluteKeyEnd, is_reverse,
                  mode, [&](BytesView, BytesView) { return --row_count > 0; });
  return status.is_ok();
}

// Unlike scan_rows(), it tells the engine where the scan ends.
bool scan_range(Engine& engine, uint64_t number, uint64_t row_count, ReadMode mode) {
  return engine
      .scan(make_row_key(number), make_row_key(number + row_count), false, mode, accept_row)
      .is_ok();
}

// Returns the mean count of system calls of `read` at a random row, after a warm-up.
double count_file_reads(Database& database, auto read) {
  constexpr int kReadCount = 30'000;
  const auto read_rows = [&] {
    for (int count = 0; count < kReadCount; ++count) {
      CIRRUS_ASSERT(read(database.random.draw_below(kRowCount)));
    }
    return read_io_counter("syscr");
  };
  const uint64_t call_count = read_rows();
  return 1.0 * (read_rows() - call_count) / kReadCount;
}

// A scale model. The argument is the size of the data in batches: 1,000 are about 100 times a
// node's memory. It measures the second half of overwriting as many rows as the data has.
void overwrite_scale_model(benchmark::State& state) {
  const uint64_t batch_count = state.range(0);
  const uint64_t batch_row_count = kRowCount / batch_count;
  Database database(kRowCount, batch_row_count, kRowBytes * batch_row_count / 5);
  uint64_t batch_bytes = 0;
  uint64_t max_file_bytes = 0;
  const auto write_batches = [&] {
    batch_bytes = 0;
    for (uint64_t index = 0; index < batch_count / 2; ++index) {
      // Reads lower the level-0 trigger, as those of tenant-mix do.
      for (uint64_t count = 0; count < batch_row_count; ++count) {
        scan_rows(*database.engine, 0, 1, ReadMode::blocking);
      }
      MutationList batch = database.draw_batch();
      batch_bytes += batch.get_byte_size();
      database.write_batch(batch);
      wait_for_compaction();
      max_file_bytes = std::max(max_file_bytes, get_directory_bytes(database.directory.get_path()));
    }
  };
  write_batches();
  const uint64_t written_bytes = read_io_counter("wchar");
  for (auto iteration : state) write_batches();
  state.counters["write_amplification"] =
      1.0 * (read_io_counter("wchar") - written_bytes) / batch_bytes;
  state.counters["max_file_bytes_per_byte"] = 1.0 * max_file_bytes / database.loaded_bytes;
  state.counters["file_reads_per_get"] = count_file_reads(database, [&](uint64_t number) {
    return database.engine->get(make_row_key(number), ReadMode::blocking).is_ok();
  });
  state.counters["file_reads_per_scan"] = count_file_reads(database, [&](uint64_t number) {
    return scan_rows(*database.engine, number, 16, ReadMode::blocking);
  });
}

// Reads as a storage node does: from memory if possible. The argument is the count of rows read.
template <typename Read>
void run_reads(benchmark::State& state, Read read) {
  Database& database = get_shared_database();
  uint64_t blocked_count = 0;
  for (auto iteration : state) {
    const uint64_t number = database.random.draw_below(state.range(0));
    if (read(*database.engine, number, ReadMode::memory_only)) continue;
    ++blocked_count;
    CIRRUS_ASSERT(read(*database.engine, number, ReadMode::blocking));
  }
  state.counters["would_block_share"] = {1.0 * blocked_count, benchmark::Counter::kAvgIterations};
}

void get_row(benchmark::State& state) {
  run_reads(state, [](Engine& engine, uint64_t number, ReadMode mode) {
    const Result<std::optional<Bytes>> value = engine.get(make_row_key(number), mode);
    return value.is_ok() && value->has_value();
  });
}

void scan_twelve_rows(benchmark::State& state) {
  run_reads(state, [](Engine& engine, uint64_t number, ReadMode mode) {
    return scan_rows(engine, number, 12, mode);
  });
}

void scan_twelve_rows_in_reverse(benchmark::State& state) {
  run_reads(state, [](Engine& engine, uint64_t number, ReadMode mode) {
    return scan_rows(engine, number, 12, mode, true);
  });
}

// The argument is whether the scan runs in reverse.
void scan_ten_thousand_rows(benchmark::State& state) {
  Database& database = get_shared_database();
  for (auto iteration : state) {
    CIRRUS_ASSERT(scan_rows(*database.engine, database.random.draw_below(kRowCount), 10'000,
                            ReadMode::blocking, state.range(0) != 0));
  }
}

// Stands for Disk::read_directly(), without an event loop.
void read_directly(aio_context_t context, std::span<std::vector<DirectRead>> groups) {
  std::vector<iocb> controls;
  std::vector<std::shared_ptr<const FileDescriptor>> files;
  for (std::vector<DirectRead>& reads : groups) {
    for (DirectRead& read : reads) {
      // A compaction may have deleted the table.
      const std::shared_ptr<const FileDescriptor>& file = files.emplace_back(read.file.lock());
      if (file == nullptr) continue;
      size_t capacity = read.size + read.alignment;
      read.buffer = std::make_unique_for_overwrite<char[]>(capacity);
      void* memory = read.buffer.get();
      std::align(read.alignment, read.size, memory, capacity);
      controls.push_back({.aio_data = std::bit_cast<uint64_t>(&read),
                          .aio_fildes = static_cast<uint32_t>(file->get()),
                          .aio_buf = std::bit_cast<uint64_t>(memory),
                          .aio_nbytes = read.size,
                          .aio_offset = static_cast<int64_t>(read.offset)});
    }
  }
  std::vector<iocb*> pointers;
  pointers.reserve(controls.size());
  for (iocb& control : controls) pointers.push_back(&control);
  std::vector<io_event> events(controls.size());
  const auto count = static_cast<int64_t>(controls.size());
  CIRRUS_ASSERT(syscall(SYS_io_submit, context, count, pointers.data()) == count);
  CIRRUS_ASSERT(syscall(SYS_io_getevents, context, count, count, events.data(), nullptr) == count);
  for (const io_event& event : events) {
    std::bit_cast<DirectRead*>(event.data)->bytes = {
        std::bit_cast<const char*>(std::bit_cast<const iocb*>(event.obj)->aio_buf),
        static_cast<size_t>(std::max<int64_t>(event.res, 0))};
  }
}

// Reads as a busy storage node does without the page cache: each read repeats with its missed
// blocks, and 16 reads share the system calls.
void run_cold_reads(benchmark::State& state, auto read) {
  constexpr size_t kConcurrentReadCount = 16;
  Database& database = get_shared_database();
  database.evict_page_cache();
  aio_context_t context = 0;
  CIRRUS_ASSERT(syscall(SYS_io_setup, 1024, &context) == 0);
  std::array<MissedBlocks, kConcurrentReadCount> blocks;
  std::array<std::vector<DirectRead>, kConcurrentReadCount> requests;
  std::array<uint64_t, kConcurrentReadCount> numbers{};
  double request_count = 0;
  double attempt_count = 0;
  const auto attempt_read = [&](size_t index) {
    ++attempt_count;
    const bool is_done = blocks[index].run_attempt(
        [&] { return read(*database.engine, numbers[index], ReadMode::memory_only); });
    if (is_done) return true;
    if (!blocks[index].has_requests()) {
      return read(*database.engine, numbers[index], ReadMode::blocking);
    }
    requests[index] = blocks[index].take_requests();
    request_count += static_cast<double>(requests[index].size());
    return false;
  };
  size_t index = 0;
  for (auto iteration : state) {
    for (bool is_done = false; !is_done;) {
      if (index == kConcurrentReadCount) {
        read_directly(context, requests);
        index = 0;
      }
      if (requests[index].empty()) {
        blocks[index] = {};
        numbers[index] = database.random.draw_below(kRowCount);
      }
      CIRRUS_ASSERT(blocks[index].add_results(std::exchange(requests[index], {})));
      is_done = attempt_read(index);
      if (!is_done) ++index;
    }
  }
  syscall(SYS_io_destroy, context);
  state.counters["device_reads"] = {request_count, benchmark::Counter::kAvgIterations};
  state.counters["attempts"] = {attempt_count, benchmark::Counter::kAvgIterations};
}

void get_cold_row(benchmark::State& state) {
  run_cold_reads(state, [](Engine& engine, uint64_t number, ReadMode mode) {
    const Result<std::optional<Bytes>> value = engine.get(make_row_key(number), mode);
    return value.is_ok() && value->has_value();
  });
}

// The argument is whether the range ends after those rows.
void scan_twelve_cold_rows(benchmark::State& state) {
  run_cold_reads(state, [&](Engine& engine, uint64_t number, ReadMode mode) {
    return state.range(0) != 0 ? scan_range(engine, number, 12, mode)
                               : scan_rows(engine, number, 12, mode);
  });
}

// The latency of one cold get at a time. The argument is whether batches and their compactions
// run meanwhile.
void time_cold_gets(benchmark::State& state) {
  Database& database = get_shared_database();
  database.evict_page_cache();
  database.engine->set_write_rate(64 * kMebibyte);
  const std::jthread writer([&](const std::stop_token& stop) {
    while (state.range(0) != 0 && !stop.stop_requested()) {
      MutationList batch = database.draw_batch();
      database.write_batch(batch);
      database.evict_page_cache();
      std::this_thread::sleep_for(1s);
    }
  });
  aio_context_t context = 0;
  CIRRUS_ASSERT(syscall(SYS_io_setup, 1024, &context) == 0);
  Random random(3);
  std::vector<Duration> latencies;
  for (auto iteration : state) {
    const Bytes key = make_row_key(random.draw_below(kRowCount));
    const Instant start_time = std::chrono::steady_clock::now();
    const auto get_value = [&](ReadMode mode) { return database.engine->get(key, mode).is_ok(); };
    for (MissedBlocks blocks;
         !blocks.run_attempt([&] { return get_value(ReadMode::memory_only); });) {
      const bool has_requests = blocks.has_requests();
      std::vector<DirectRead> reads = blocks.take_requests();
      if (has_requests) read_directly(context, {&reads, 1});
      if (has_requests && blocks.add_results(std::move(reads))) continue;
      CIRRUS_ASSERT(get_value(ReadMode::blocking));
      break;
    }
    latencies.push_back(std::chrono::steady_clock::now() - start_time);
  }
  syscall(SYS_io_destroy, context);
  std::ranges::sort(latencies);
  for (const auto& [name, thousandths] :
       {std::pair("p50_us", 500), {"p99_us", 990}, {"p999_us", 999}}) {
    state.counters[name] = 1e6 * to_seconds(latencies[latencies.size() * thousandths / 1000]);
  }
}

void reopen_engine(benchmark::State& state) {
  Database& database = get_shared_database();
  for (auto iteration : state) {
    state.PauseTiming();
    database.engine.reset();
    database.evict_page_cache();
    state.ResumeTiming();
    database.engine = open_engine(database.file_system, database.options);
    CIRRUS_ASSERT(scan_rows(*database.engine, kRowCount / 2, 12, ReadMode::blocking));
  }
}

// Times the batches that `fill_batch` makes, with their compactions.
void run_writes(benchmark::State& state, Database& database, auto fill_batch) {
  uint64_t batch_bytes = 0;
  uint64_t max_file_bytes = 0;
  const uint64_t written_bytes = read_io_counter("wchar");
  for (uint64_t index = 0; auto iteration : state) {
    state.PauseTiming();
    MutationList batch;
    fill_batch(batch, index++);
    batch_bytes += batch.get_byte_size();
    state.ResumeTiming();
    database.write_batch(batch);
    wait_for_compaction();
    max_file_bytes = std::max(max_file_bytes, get_directory_bytes(database.directory.get_path()));
  }
  state.counters["write_amplification"] =
      1.0 * (read_io_counter("wchar") - written_bytes) / batch_bytes;
  state.counters["max_file_megabytes"] = max_file_bytes / 1e6;
}

// The argument is the row count of a batch.
void write_sequential_rows(benchmark::State& state) {
  Database database(0);
  const uint64_t row_count = state.range(0);
  run_writes(state, database, [&](MutationList& batch, uint64_t index) {
    for (uint64_t number = index * row_count; number < (index + 1) * row_count; ++number) {
      batch.push_back({MutationType::set, make_row_key(number), database.draw_value()});
    }
  });
}

constexpr uint64_t kLargeValueCount = 4000;

void fill_large_value_batch(Database& database, MutationList& batch, uint64_t index) {
  for (uint64_t number = index % 8; number < kLargeValueCount; number += 8) {
    batch.push_back({MutationType::set, make_row_key(number), database.draw_large_value()});
  }
}

void write_large_values(benchmark::State& state) {
  Database database(0);
  run_writes(state, database, std::bind_front(fill_large_value_batch, std::ref(database)));
}

void get_large_value(benchmark::State& state) {
  Database database(0);
  for (uint64_t index = 0; index < 12; ++index) {
    MutationList batch;
    fill_large_value_batch(database, batch, index);
    database.write_batch(batch);
  }
  wait_for_compaction();
  for (auto iteration : state) {
    const Bytes key = make_row_key(database.random.draw_below(kLargeValueCount));
    CIRRUS_ASSERT(database.engine->get(key, ReadMode::blocking)->has_value());
  }
}

constexpr uint64_t kCounterCount = 1'000'000;

void fill_increment_batch(Random& random, MutationList& batch, uint64_t /*index*/) {
  AtomicOperationList increment;
  increment.push_back(MutationType::add, encode_big_endian(uint64_t{1} << 56));
  for (uint64_t first = 0; first < kCounterCount; first += 8) {
    const Bytes key = make_row_key(first + random.draw_below(8));
    batch.push_back({MutationType::merge, key, increment.get_encoded()});
  }
}

void increment_counters(benchmark::State& state) {
  Database database(0);
  run_writes(state, database, std::bind_front(fill_increment_batch, std::ref(database.random)));
}

void get_counter(benchmark::State& state) {
  Database database(0);
  for (uint64_t index = 0; index < 21; ++index) {
    MutationList batch;
    fill_increment_batch(database.random, batch, index);
    database.write_batch(batch);
  }
  wait_for_compaction();
  for (auto iteration : state) {
    const Bytes key = make_row_key(database.random.draw_below(kCounterCount));
    CIRRUS_ASSERT(database.engine->get(key, ReadMode::blocking).is_ok());
  }
}

// Each of 8 batches clears an eighth of the rows. The argument is the row count of a range.
void clear_ranges(benchmark::State& state) {
  constexpr uint64_t kLoadedRowCount = 1'000'000;
  Database database(kLoadedRowCount);
  const uint64_t row_count = state.range(0);
  run_writes(state, database, [&](MutationList& batch, uint64_t index) {
    for (uint64_t first = index * row_count; first < kLoadedRowCount; first += 8 * row_count) {
      batch.push_back(
          {MutationType::clear_range, make_row_key(first), make_row_key(first + row_count)});
    }
  });
}

// The argument is the count of dequeued items. Each batch dequeues the previous one's items, with
// one `clear` each.
void read_queue_head(benchmark::State& state) {
  Database database(0);
  const uint64_t dequeue_count = state.range(0);
  const uint64_t step = std::min<uint64_t>(dequeue_count, 100'000);
  for (uint64_t head = 0; head <= dequeue_count; head += step) {
    MutationList batch;
    for (uint64_t number = head - std::min(head, step); number < head + step; ++number) {
      const bool is_dequeued = number < head;
      batch.push_back({is_dequeued ? MutationType::clear : MutationType::set,
                       encode_big_endian(number), is_dequeued ? "" : "item"});
    }
    database.write_batch(batch);
  }
  wait_for_compaction();
  for (auto iteration : state) {
    const Status status = database.engine->scan(
        "", kAbsoluteKeyEnd, false, ReadMode::blocking, [&](BytesView key, BytesView) {
          CIRRUS_ASSERT(decode_big_endian(key) == dequeue_count);
          return false;
        });
    CIRRUS_ASSERT(status.is_ok());
  }
}

// The argument is the count of range tombstones, each of which covers one row.
void scan_among_cleared_ranges(benchmark::State& state) {
  constexpr uint64_t kLoadedRowCount = 500'000;
  Database database(kLoadedRowCount);
  MutationList batch;
  for (uint64_t number = 0; number < kLoadedRowCount; number += kLoadedRowCount / state.range(0)) {
    batch.push_back({MutationType::clear_range, make_row_key(number), make_row_key(number + 1)});
  }
  database.write_batch(batch);
  wait_for_compaction();
  for (auto iteration : state) {
    const uint64_t number = database.random.draw_below(kLoadedRowCount);
    CIRRUS_ASSERT(scan_rows(*database.engine, number, 12, ReadMode::blocking));
  }
}

// One scan over a million rows of which three interleaved batches have deleted 99%.
void scan_scattered_tombstones(benchmark::State& state) {
  constexpr uint64_t kDeletedRowCount = 1'000'000;
  Database database(0);
  for (uint64_t index = 0; index < 4; ++index) {
    MutationList batch;
    for (uint64_t number = index; number < kDeletedRowCount; number += index == 0 ? 1 : 3) {
      const bool is_set = index == 0 || number % 100 == 0;
      batch.push_back({is_set ? MutationType::set : MutationType::clear, make_row_key(number), ""});
    }
    database.write_without_maintenance(batch);
  }
  for (auto iteration : state) scan_rows(*database.engine, 0, kDeletedRowCount, ReadMode::blocking);
}

BENCHMARK(scan_scattered_tombstones)->Iterations(10)->Unit(benchmark::kMillisecond);
BENCHMARK(scan_among_cleared_ranges)->Arg(10)->Arg(10'000)->Arg(100'000)->Iterations(50'000);
BENCHMARK(write_uniform_rows)->MeasureProcessCPUTime()->Iterations(32);
BENCHMARK(overwrite_scale_model)->Arg(100)->Arg(1000)->MeasureProcessCPUTime()->Iterations(1);
BENCHMARK(get_row)->Arg(50'000)->Arg(kRowCount)->MinTime(1);
BENCHMARK(scan_twelve_rows)->Arg(50'000)->Arg(kRowCount)->MinTime(1);
BENCHMARK(scan_twelve_rows_in_reverse)->Arg(kRowCount)->MinTime(1);
BENCHMARK(scan_ten_thousand_rows)->Arg(0)->Arg(1)->Iterations(200);
BENCHMARK(get_cold_row)->Iterations(100'000);
BENCHMARK(scan_twelve_cold_rows)->Arg(1)->Arg(0)->Iterations(50'000);
BENCHMARK(time_cold_gets)->Arg(0)->Iterations(100'000);
BENCHMARK(time_cold_gets)->Arg(1)->Iterations(300'000);
BENCHMARK(reopen_engine)->MeasureProcessCPUTime()->Iterations(5);
BENCHMARK(write_sequential_rows)->Arg(125'000)->MeasureProcessCPUTime()->Iterations(12);
BENCHMARK(write_sequential_rows)->Arg(2000)->MeasureProcessCPUTime()->Iterations(60);
BENCHMARK(write_large_values)->MeasureProcessCPUTime()->Iterations(24);
BENCHMARK(get_large_value)->Iterations(10'000);
BENCHMARK(increment_counters)->MeasureProcessCPUTime()->Iterations(32);
BENCHMARK(get_counter)->Iterations(100'000);
BENCHMARK(clear_ranges)->Arg(5)->Arg(125'000)->MeasureProcessCPUTime()->Iterations(8);
BENCHMARK(read_queue_head)->Arg(1000)->Arg(10'000'000)->Iterations(1000);

}  // namespace
}  // namespace cirrus
