#pragma once

#include <deque>

#include "backup/repository.h"
#include "runtime/combinators.h"

namespace cirrus::backup {

// Reads consecutive manifests, several ahead of the caller.
class ManifestScanner {
 public:
  ManifestScanner(const Repository& repository, SequenceNumber first_sequence,
                  SequenceNumber last_sequence)
      : repository_(repository), next_sequence_(first_sequence), last_sequence_(last_sequence) {}

  bool has_next() const { return !reads_.empty() || next_sequence_ <= last_sequence_; }

  // After an error, the scan continues with the following manifest. Requires: has_next().
  Task<Result<Manifest>> read_next() {
    while (reads_.size() < kConcurrentReadCount && next_sequence_ <= last_sequence_) {
      Read& read = reads_.emplace_back(repository_.get_runtime().get_scheduler());
      read.task.spawn(store_result(repository_.read_manifest(next_sequence_++), read.manifest));
    }
    co_await reads_.front().task.join();
    Result<Manifest> manifest = *std::move(reads_.front().manifest);
    reads_.pop_front();
    co_return manifest;
  }

 private:
  static constexpr size_t kConcurrentReadCount = 32;

  struct Read {
    explicit Read(Scheduler& scheduler) : task(scheduler) {}

    std::optional<Result<Manifest>> manifest;
    TaskGroup task;
  };

  const Repository& repository_;
  SequenceNumber next_sequence_;
  SequenceNumber last_sequence_;
  std::deque<Read> reads_;
};

}  // namespace cirrus::backup
