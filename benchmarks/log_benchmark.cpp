// The cost of the log's durable writes and of its work for each record. The files go to TMPDIR.

#include <benchmark/benchmark.h>

#include "../tests/support/temporary_directory.h"
#include "base/serialization.h"
#include "roles/log/frame.h"
#include "roles/log/stream_cache.h"
#include "runtime/real/posix_file_system.h"

namespace cirrus::log_role {
namespace {

constexpr uint64_t kSegmentBytes = 32 * kMebibyte;

enum class WriteMode : uint8_t { append_and_sync, overwrite_and_sync, overwrite_durably };

// The argument is the size of a frame.
void write_frames(benchmark::State& state, WriteMode mode) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system(directory.get_path());
  const std::unique_ptr<File> file = *file_system.open_file("segment", OpenMode::truncate);
  const auto write_bytes = [&](uint64_t offset, BytesView bytes) {
    const Status status = mode == WriteMode::overwrite_durably
                              ? file->write_durably(offset, bytes)
                              : file->File::write_durably(offset, bytes);
    CIRRUS_ASSERT(status.is_ok());
  };
  const bool is_append = mode == WriteMode::append_and_sync;
  for (uint64_t offset = 0; !is_append && offset < kSegmentBytes; offset += kMebibyte) {
    write_bytes(offset, Bytes(kMebibyte, '\0'));
  }
  const Bytes frame = Random(1).draw_bytes(state.range(0));
  uint64_t offset = 0;
  for (auto iteration : state) {
    write_bytes(is_append ? offset : offset % kSegmentBytes, frame);
    offset += frame.size();
  }
}

// Decodes, frames, caches and forwards a record of four streams. The argument is its size.
void process_record(benchmark::State& state) {
  constexpr StreamId kStreamCount = 4;
  LogRecord sent;
  for (StreamId stream = 0; stream < kStreamCount; ++stream) {
    sent.payloads.push_back({stream, Random(stream).draw_bytes(state.range(0) / kStreamCount)});
  }
  const Bytes message = serialize(sent);
  StreamCache cache(0);
  Version version = 0;
  for (auto iteration : state) {
    LogRecord record = *deserialize<LogRecord>(message);
    record.version = ++version;
    FrameBuilder group;
    group.add_record(record);
    cache.append(std::move(record));
    for (StreamId stream = 0; stream < kStreamCount; ++stream) {
      benchmark::DoNotOptimize(serialize(cache.read(stream, version - 1, version, kMebibyte)));
    }
    benchmark::DoNotOptimize(group.encode(1, 0, 4 * kKibibyte));
    cache.evict(32 * kMebibyte, version);
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}

void set_frame_sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(4 * kKibibyte)->Arg(64 * kKibibyte)->Iterations(2000);
}

BENCHMARK_CAPTURE(write_frames, append_and_sync, WriteMode::append_and_sync)
    ->Apply(set_frame_sizes);
BENCHMARK_CAPTURE(write_frames, overwrite_and_sync, WriteMode::overwrite_and_sync)
    ->Apply(set_frame_sizes);
BENCHMARK_CAPTURE(write_frames, overwrite_durably, WriteMode::overwrite_durably)
    ->Apply(set_frame_sizes);
BENCHMARK(process_record)->Arg(1 * kKibibyte)->Arg(16 * kKibibyte)->Arg(1 * kMebibyte);

}  // namespace
}  // namespace cirrus::log_role
