#pragma once

#include <deque>

#include "backup/repository.h"
#include "runtime/combinators.h"

namespace cirrus::backup {

// Reads consecutive manifests, several at a time.
class ManifestScanner {
 public:
  ManifestScanner(const Repository& repository, SequenceNumber first_sequence,
                  SequenceNumber last_sequence)
      : repository_(repository), next_sequence_(first_sequence), last_sequence_(last_sequence) {}

  bool has_next() const { return !manifests_.empty() || next_sequence_ <= last_sequence_; }

  // After an error, the scan continues with the following manifest. Requires: has_next().
  Task<Result<Manifest>> read_next() {
    if (manifests_.empty()) {
      std::vector<Task<Result<Manifest>>> reads;
      while (reads.size() < kConcurrentReadCount && next_sequence_ <= last_sequence_) {
        reads.push_back(repository_.read_manifest(next_sequence_++));
      }
      std::vector<Result<Manifest>> results = co_await run_all(std::move(reads));
      std::ranges::move(results, std::back_inserter(manifests_));
    }
    Result<Manifest> manifest = std::move(manifests_.front());
    manifests_.pop_front();
    co_return manifest;
  }

 private:
  static constexpr size_t kConcurrentReadCount = 32;

  const Repository& repository_;
  SequenceNumber next_sequence_;
  SequenceNumber last_sequence_;
  std::deque<Result<Manifest>> manifests_;
};

}  // namespace cirrus::backup
