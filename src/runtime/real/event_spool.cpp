#include "runtime/real/event_spool.h"

#include "runtime/real/event_poller.h"
#include "runtime/real/standard_error.h"

namespace cirrus {
namespace {

constexpr Duration kStandardErrorTimeout = 1s;
constexpr Duration kDiskTimeout = 1s;
constexpr Duration kRetryDelay = 200ms;
constexpr uint64_t kMaxFileBytes = 256 * kMebibyte;
constexpr size_t kChunkBytes = 256 * kKibibyte;

Status append_to_file(FileSystem& file_system, std::string lines) {
  Result<std::unique_ptr<File>> file = file_system.open_file(kSpoolFileName, OpenMode::existing);
  if (file.has_error(ErrorCode::file_not_found)) {
    file = file_system.open_file(kSpoolFileName, OpenMode::truncate);
  }
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<uint64_t> size = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(size);
  if (*size >= kMaxFileBytes) {
    return make_error(ErrorCode::io_error, "it has reached its limit of {} bytes", kMaxFileBytes);
  }
  if (*size > 0) {
    // A crash or a full disk may have interrupted the previous append.
    const Result<Bytes> last_byte = (*file)->read(*size - 1, 1);
    CIRRUS_RETURN_IF_ERROR(last_byte);
    if (*last_byte != "\n") lines.insert(0, "\n");
  }
  CIRRUS_RETURN_IF_ERROR((*file)->write(*size, lines));
  CIRRUS_RETURN_IF_ERROR((*file)->sync());
  return file_system.sync_directory("");
}

// Returns whole lines from `offset` on. At the end of the file it removes the file, and returns
// none.
Result<Bytes> read_next_lines(FileSystem& file_system, uint64_t offset) {
  const auto file = file_system.open_file(kSpoolFileName, OpenMode::existing);
  if (file.has_error(ErrorCode::file_not_found)) return Bytes();
  CIRRUS_RETURN_IF_ERROR(file);
  Result<Bytes> lines = (*file)->read(offset, kChunkBytes);
  CIRRUS_RETURN_IF_ERROR(lines);
  if (lines->empty()) CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(kSpoolFileName));
  if (const size_t last_end = lines->rfind('\n'); last_end != Bytes::npos)
    lines->resize(last_end + 1);
  return lines;
}

}  // namespace

EventSpool::EventSpool(Scheduler& scheduler, Disk& disk, StandardErrorWriter& writer,
                       std::shared_ptr<Mailbox> mailbox)
    : disk_(disk), writer_(writer), mailbox_(std::move(mailbox)), tasks_(scheduler) {
  tasks_.spawn(drain_file());
}

Task<Status> EventSpool::write_lines(std::string lines) {
  if (!is_spooling_) {
    const Future<bool> is_written = write_to_standard_error(lines);
    const bool has_ended = co_await is_written.wait(kStandardErrorTimeout);
    if (has_ended && is_written.get_value()) co_return Status();
  }
  const Future<Status> append = disk_.run(
      DiskLane::control, [&file_system = disk_.get_file_system(), lines = std::move(lines)] {
        return append_to_file(file_system, lines);
      });
  is_spooling_ = true;
  ++append_count_;
  appended_.notify_all();
  const bool has_ended = co_await append.wait(kDiskTimeout);
  if (has_ended && append.get_value().is_ok()) co_return Status();
  co_return make_error(ErrorCode::io_error,
                       "the node cannot record the audit event, because its stderr accepts no "
                       "output, and the append to {}/{} failed: {}; restart its log collector",
                       disk_.get_file_system().get_root_path(), kSpoolFileName,
                       has_ended ? append.get_value().get_error().message : "timeout");
}

Future<bool> EventSpool::write_to_standard_error(std::string lines) {
  const Future<bool> completion;
  const auto report_completion = [completion, mailbox = mailbox_](bool is_written) {
    mailbox->post([completion, is_written] { completion.set_value(is_written); });
  };
  if (!writer_.enqueue_line(std::move(lines), report_completion)) completion.set_value(false);
  return completion;
}

// The lane runs its jobs in order, so a read follows each append that was counted before it.
Task<> EventSpool::drain_file() {
  for (uint64_t offset = 0;;) {
    const uint64_t initial_append_count = append_count_;
    const Future<Result<Bytes>> read =
        disk_.run(DiskLane::control, [&file_system = disk_.get_file_system(), offset] {
          return read_next_lines(file_system, offset);
        });
    const Result<Bytes>& lines = co_await read;
    if (lines.is_ok() && lines->empty()) {
      offset = 0;
      if (append_count_ != initial_append_count) continue;
      is_spooling_ = false;
      co_await appended_.wait();
      continue;
    }
    // An unreadable file must not divert the events from a working stderr.
    is_spooling_ = lines.is_ok();
    if (lines.is_ok()) {
      const Future<bool> write =
          write_to_standard_error(lines->ends_with('\n') ? *lines : *lines + "\n");
      if (co_await write) {
        offset += lines->size();
        continue;
      }
    }
    co_await sleep_for(kRetryDelay);
  }
}

}  // namespace cirrus
