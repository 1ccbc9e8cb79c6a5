#pragma once

#include <optional>

#include "base/error.h"
#include "runtime/future.h"
#include "runtime/task.h"

namespace cirrus::storage {

// Why a replica ends. For each of the two ways, the first error counts.
class ReplicaTermination {
 public:
  // Ends the replica at once.
  void fail(const Error& error) {
    if (!has_failed()) failure_.set_value(error);
  }
  bool has_failed() const { return failure_.is_ready(); }
  Task<Error> wait_for_failure() { co_return co_await failure_; }

  // Ends the replica once its committed versions are durable.
  void strand(Error reason) {
    if (!is_stranded()) strand_reason_ = std::move(reason);
  }
  bool is_stranded() const { return strand_reason_.has_value(); }
  const Error& get_strand_reason() const { return strand_reason_.value(); }

 private:
  std::optional<Error> strand_reason_;
  Future<Error> failure_;
};

}  // namespace cirrus::storage
