#include "roles/log/stream_spill.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus::log_role {
namespace {

constexpr size_t kScanBytesPerBatchByte = 16;
constexpr Duration kDescriptorRetryDelay = 1s;

// The chunks of a file's first frame name its streams. Each gets an entry at `previous_version`,
// which no query selects.
FrameBuilder build_frame(const std::vector<StreamId>& listed_streams, Version previous_version,
                         EntryPage page) {
  FrameBuilder frame;
  LogRecord header{.previous_version = previous_version, .version = previous_version};
  for (const StreamId stream : listed_streams) header.payloads.push_back({stream, {}});
  frame.add_record(header);
  for (LogEntry& entry : page.entries) {
    LogRecord record{.version = entry.version};
    record.payloads.push_back({entry.stream, std::move(entry.payload)});
    frame.add_record(record);
  }
  frame.add_record({.version = page.end_version});
  return frame;
}

}  // namespace

StreamSpill::StreamSpill(Runtime& runtime, const LogOptions& options, const LogDirectory& directory,
                         std::vector<uint64_t> file_numbers)
    : runtime_(runtime),
      options_(options),
      directory_(directory.select_spill_files()),
      next_number_(file_numbers.empty() ? 0 : file_numbers.back() + 1),
      is_loading_(!file_numbers.empty()),
      tasks_(runtime.get_scheduler()) {
  if (is_loading_) tasks_.spawn(load_files(std::move(file_numbers)));
}

uint64_t StreamSpill::get_byte_count() const {
  uint64_t byte_count = 0;
  for (const SpillFile& file : files_) byte_count += file.index.get_byte_count();
  return byte_count;
}

Task<std::vector<StreamId>> StreamSpill::list_streams() {
  co_await wait_until_loaded();
  std::vector<StreamId> streams;
  for (const SpillFile& file : files_) std::ranges::copy(file.streams, std::back_inserter(streams));
  co_return streams;
}

Version StreamSpill::get_append_version(const std::vector<StreamId>& streams) const {
  const bool can_append =
      !files_.empty() && files_.back().is_appendable && files_.back().streams == streams;
  return can_append ? files_.back().index.get_last_version() : 0;
}

Task<Status> StreamSpill::append(std::vector<StreamId> streams, Version previous_version,
                                 EntryPage page) {
  CIRRUS_ASSERT(!streams.empty() && std::ranges::is_sorted(streams));
  CIRRUS_ASSERT(previous_version < page.end_version, "versions ({}, {}] are empty",
                previous_version, page.end_version);
  co_await wait_until_loaded();
  const bool is_new_file = previous_version == 0 ||
                           get_append_version(streams) != previous_version ||
                           files_.back().index.get_byte_count() >= options_.segment_bytes;
  const uint64_t number = is_new_file ? next_number_ : files_.back().number;
  const uint64_t offset = is_new_file ? 0 : files_.back().index.get_byte_count();
  // Even a failed write may leave a new file, which supersedes the versions after its start.
  if (is_new_file && !files_.empty()) files_.back().is_appendable = false;
  FrameBuilder builder = build_frame(is_new_file ? streams : std::vector<StreamId>(),
                                     previous_version, std::move(page));
  const Future<Result<FrameInfo>> write = runtime_.get_disk().run(
      DiskLane::log_background,
      [directory = directory_, builder = std::move(builder), number, offset,
       block_bytes = options_.block_bytes]() -> Result<FrameInfo> {
        if (offset == 0) CIRRUS_RETURN_IF_ERROR(directory.create_segment(number));
        const Result<std::unique_ptr<File>> file = directory.open_segment(number);
        CIRRUS_RETURN_IF_ERROR(file);
        EncodedFrame frame = builder.encode(directory.get_segment_key(number), offset, block_bytes);
        CIRRUS_RETURN_IF_ERROR((*file)->write_durably(offset, frame.bytes));
        return std::move(frame.info);
      });
  const Result<FrameInfo>& frame = co_await write;
  CIRRUS_CO_RETURN_IF_ERROR(frame);
  if (is_new_file) {
    files_.push_back({next_number_++, std::move(streams),
                      SegmentIndex(previous_version, options_.extent_bytes),
                      /*is_appendable=*/true});
  }
  files_.back().index.add_frame(number, *frame);
  co_return Status();
}

Task<Status> StreamSpill::trim(Version version) {
  co_await wait_until_loaded();
  while (!files_.empty() && files_.front().index.get_last_version() <= version) {
    // A read and the removal share a lane, so no read may be planned after this point.
    const uint64_t number = files_.front().number;
    files_.pop_front();
    const Future<Status> removal = runtime_.get_disk().run(
        DiskLane::log_background,
        [directory = directory_, number] { return directory.remove_segment(number); });
    const Status status = co_await removal;
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Task<std::optional<Result<EntryPage>>> StreamSpill::read(EntryQuery query) {
  CIRRUS_ASSERT(query.streams.modulus == 0);
  co_await wait_until_loaded();
  auto file = files_.rbegin();
  for (; file != files_.rend(); ++file) {
    if (file->index.is_empty()) continue;
    if (file->index.get_trimmed_version() <= query.position) break;
    query.end_version = std::min(query.end_version, file->index.get_trimmed_version());
  }
  if (file == files_.rend() || !std::ranges::binary_search(file->streams, query.streams.remainder))
    co_return std::nullopt;
  if (query.position >= file->index.get_last_version()) {
    if (!file->has_invalid_suffix) co_return std::nullopt;
    co_return Result<EntryPage>(
        make_error(ErrorCode::data_corrupt, "{}: spill file {:x} has no valid frame at offset {}",
                   directory_.get_path(), file->number, file->index.get_byte_count()));
  }
  CIRRUS_PROBE("log serves a stream from a spill file");
  const size_t max_bytes = options_.max_batch_bytes;
  const Future<Result<EntryPage>> read = runtime_.get_disk().run(
      DiskLane::log_background,
      [directory = directory_,
       plan = file->index.plan_read(query, kScanBytesPerBatchByte * max_bytes), query,
       max_bytes] { return directory.read_entries(plan, query, max_bytes); });
  co_return std::move(co_await read);
}

// The index ends before the first frame without a valid directory. Reads verify the chunks.
Result<StreamSpill::SpillFile> StreamSpill::index_file(const LogDirectory& directory,
                                                       uint64_t number, size_t extent_bytes) {
  const Result<std::unique_ptr<File>> handle = directory.open_segment(number);
  if (handle.has_error(ErrorCode::unavailable)) return handle.get_error();
  SpillFile file{.number = number, .index = SegmentIndex(0, extent_bytes)};
  if (!handle.is_ok()) return file;
  FrameReader reader(**handle, directory.get_segment_key(number), kFrameAlignment);
  while (true) {
    const uint64_t offset = file.index.get_byte_count();
    Result<std::optional<FrameInfo>> frame = reader.read_frame_info(offset);
    if (!frame.is_ok() || !frame->has_value()) {
      reader.discard_cached_bytes();
      frame = reader.read_frame_info(offset);
    }
    if (!frame.is_ok() || !frame->has_value()) break;
    const FrameDirectory& content = (*frame)->directory;
    if (offset == 0) {
      for (const ChunkInfo& chunk : content.chunks) file.streams.push_back(chunk.stream);
    } else if (content.previous_version != file.index.get_last_version()) {
      break;
    }
    file.index.add_frame(number, **frame);
  }
  const Result<uint64_t> file_bytes = (*handle)->get_size();
  file.has_invalid_suffix = !file_bytes.is_ok() || *file_bytes > file.index.get_byte_count();
  return file;
}

Task<> StreamSpill::load_files(std::vector<uint64_t> numbers) {
  while (files_.size() < numbers.size()) {
    const Future<Result<SpillFile>> job = runtime_.get_disk().run(
        DiskLane::log_background, [directory = directory_, number = numbers[files_.size()],
                                   extent_bytes = options_.extent_bytes] {
          return index_file(directory, number, extent_bytes);
        });
    Result<SpillFile>& file = co_await job;
    if (file.is_ok()) {
      files_.push_back(*std::move(file));
    } else {
      co_await sleep_for(kDescriptorRetryDelay);
    }
  }
  is_loading_ = false;
  loaded_.notify_all();
}

Task<> StreamSpill::wait_until_loaded() {
  while (is_loading_) co_await loaded_.wait();
}

}  // namespace cirrus::log_role
