#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/real/blocking_job_pool.h"

namespace cirrus {

// Writes lines to descriptor 2 in order, on another thread, so that a full pipe or a hung disk does
// not block an event loop. It raises no SIGPIPE.
//
// An application may close that descriptor, which then goes to its next file or socket. A line is
// therefore discarded unless the descriptor still refers to the file that it did when this code was
// loaded.
class StandardErrorWriter {
 public:
  StandardErrorWriter();

  // Returns false, and discards `line`, while the process has 1 MiB of unwritten lines.
  // Otherwise another thread later passes `on_completion` whether it has written the whole line.
  [[nodiscard]] bool enqueue_line(std::string line, std::function<void(bool)> on_completion = {});

 private:
  struct Queue;

  std::shared_ptr<Queue> queue_;
  BlockingJobPool threads_;
};

// Waits up to 1 s for the lines of all writers. exit() calls it, but _Exit() does not. It is
// async-signal-safe.
void flush_standard_error();

}  // namespace cirrus
