#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/disk.h"
#include "runtime/task_group.h"

namespace cirrus {

class Mailbox;
class StandardErrorWriter;

inline constexpr const char* kSpoolFileName = "audit-spool";

// Delivers events to stderr at least once. While stderr is blocked or fails, they wait in a file of
// the data directory, which also survives a restart.
class EventSpool {
 public:
  EventSpool(Scheduler& scheduler, Disk& disk, StandardErrorWriter& writer,
             std::shared_ptr<Mailbox> mailbox);

  // Returns once `lines` are written to stderr or durable in the file. Fails with io_error within a
  // few seconds if neither accepts them; they may still appear later.
  Task<Status> write_lines(std::string lines);

 private:
  Future<bool> write_to_standard_error(std::string lines);
  Task<> drain_file();

  Disk& disk_;
  StandardErrorWriter& writer_;
  std::shared_ptr<Mailbox> mailbox_;
  bool is_spooling_ = false;  // Whether new lines must follow those in the file.
  uint64_t append_count_ = 0;
  Condition appended_;
  TaskGroup tasks_;
};

}  // namespace cirrus
