#pragma once

#include <linux/aio_abi.h>

#include <list>
#include <vector>

#include "runtime/direct_read.h"
#include "runtime/future.h"
#include "runtime/real/event_poller.h"
#include "runtime/task_group.h"

namespace cirrus {

// Implements Disk::read_directly() with Linux's asynchronous I/O. The reads of one event-loop turn
// share one system call. Destruction waits for the submitted reads.
class DirectReader final : EventPoller::Watcher {
 public:
  DirectReader(Scheduler& scheduler, EventPoller& poller);
  DirectReader(const DirectReader&) = delete;
  DirectReader& operator=(const DirectReader&) = delete;
  ~DirectReader() override;

  Future<std::vector<DirectRead>> start_reads(std::vector<DirectRead> reads);

  // How long the oldest read has been in the kernel.
  Duration measure_stall();

 private:
  struct Group;

  struct Operation {
    iocb control{};
    DirectRead* read = nullptr;
    std::list<Group>::iterator group;
  };

  struct Group {
    std::vector<DirectRead> reads;
    std::vector<Operation> operations;
    size_t unfinished_count = 0;
    Instant submission_time = Instant::max();
    Future<std::vector<DirectRead>> result;
  };

  void handle_events(uint32_t /*events*/) override { collect_completions(); }
  Task<> submit_operations();
  void collect_completions();
  void finish_operation(uint64_t address, int64_t result);

  EventPoller& poller_;
  FileDescriptor event_descriptor_;
  aio_context_t context_ = 0;  // While it is 0, every read fails.
  std::list<Group> groups_;
  std::vector<iocb*> unsubmitted_controls_;
  std::vector<std::shared_ptr<const FileDescriptor>> unsubmitted_files_;  // Keeps them open.
  Condition has_operations_;
  TaskGroup tasks_;
};

}  // namespace cirrus
