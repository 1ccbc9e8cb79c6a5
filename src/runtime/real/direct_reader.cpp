#include "runtime/real/direct_reader.h"

#include <linux/fs.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <ranges>

namespace cirrus {
namespace {

// Further concurrent reads may fail.
constexpr unsigned kMaxOperationCount = 256;

}  // namespace

DirectReader::DirectReader(Scheduler& scheduler, EventPoller& poller)
    : poller_(poller),
      event_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      tasks_(scheduler) {
  if (event_descriptor_.is_valid() && poller_.watch(event_descriptor_.get(), *this)) {
    syscall(SYS_io_setup, kMaxOperationCount, &context_);
  }
  tasks_.spawn(submit_operations());
}

DirectReader::~DirectReader() {
  poller_.unwatch(event_descriptor_.get());
  syscall(SYS_io_destroy, context_);
}

Future<std::vector<DirectRead>> DirectReader::start_reads(std::vector<DirectRead> reads) {
  const auto group = groups_.insert(groups_.end(), {.reads = std::move(reads)});
  group->unfinished_count = group->reads.size();
  group->operations.reserve(group->reads.size());
  for (DirectRead& read : group->reads) {
    size_t capacity = read.size + read.alignment;
    read.buffer = std::make_unique_for_overwrite<char[]>(capacity);
    void* memory = read.buffer.get();
    std::align(read.alignment, read.size, memory, capacity);

    Operation& operation = group->operations.emplace_back(Operation{.read = &read, .group = group});
    operation.control = {.aio_data = std::bit_cast<uint64_t>(&operation),
                         .aio_rw_flags = RWF_NOWAIT,
                         .aio_lio_opcode = IOCB_CMD_PREAD,
                         .aio_buf = std::bit_cast<uint64_t>(memory),
                         .aio_nbytes = read.size,
                         .aio_offset = static_cast<int64_t>(read.offset),
                         .aio_flags = IOCB_FLAG_RESFD,
                         .aio_resfd = static_cast<uint32_t>(event_descriptor_.get())};
    const std::shared_ptr<const FileDescriptor>& file =
        unsubmitted_files_.emplace_back(read.file.lock());
    operation.control.aio_fildes = file == nullptr ? -1 : file->get();
    unsubmitted_controls_.push_back(&operation.control);
  }
  has_operations_.notify_all();
  return group->result;
}

Task<> DirectReader::submit_operations() {
  while (true) {
    while (unsubmitted_controls_.empty()) co_await has_operations_.wait();
    co_await wait_for_phase(TurnPhase::end_of_turn);
    const Instant now = std::chrono::steady_clock::now();
    for (Group& group : groups_ | std::views::reverse) {
      if (group.submission_time != Instant::max()) break;
      group.submission_time = now;
    }
    for (std::span<iocb*> controls = unsubmitted_controls_; !controls.empty();) {
      const int64_t count = syscall(SYS_io_submit, context_, controls.size(), controls.data());
      if (count <= 0) finish_operation(controls.front()->aio_data, 0);
      controls = controls.subspan(std::max<int64_t>(count, 1));
    }
    unsubmitted_controls_.clear();
    unsubmitted_files_.clear();
  }
}

void DirectReader::collect_completions() {
  std::array<io_event, 64> events{};
  timespec timeout{};
  for (int64_t count = std::ssize(events); count == std::ssize(events);) {
    count = syscall(SYS_io_getevents, context_, 0L, events.size(), events.data(), &timeout);
    for (const io_event& event : std::span(events).first(std::max<int64_t>(count, 0))) {
      finish_operation(event.data, event.res);
    }
  }
}

// `result` is a byte count or a negative error number.
void DirectReader::finish_operation(uint64_t address, int64_t result) {
  const auto [control, read, group] = *std::bit_cast<const Operation*>(address);
  read->bytes =
      BytesView(std::bit_cast<const char*>(control.aio_buf), std::max<int64_t>(result, 0));
  if (--group->unfinished_count > 0) return;
  group->result.set_value(std::move(group->reads));
  groups_.erase(group);
}

// A read that has finished during a long event-loop turn is no stall of the disk.
Duration DirectReader::measure_stall() {
  const Instant now = std::chrono::steady_clock::now();
  if (!groups_.empty()) collect_completions();
  return groups_.empty() ? Duration() : now - std::min(now, groups_.front().submission_time);
}

}  // namespace cirrus
