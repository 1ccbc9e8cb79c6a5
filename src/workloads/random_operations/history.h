#pragma once

// What the clients of the random-operations workload sent and received.

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "client/key_selector.h"
#include "protocol/mutation.h"

namespace cirrus::random_operations {

// Only the workload's bookkeeping writes to these keys. They lie in the middle of the key space,
// so that both ends remain open to random keys.
inline constexpr BytesView kReservedBegin = "\x80reserved/";
inline constexpr BytesView kReservedEnd = "\x80reserved0";

// A writing attempt sets this prefix plus its versionstamp to its id. A marker that some read
// returns proves that the attempt committed, and where in the serial order.
inline constexpr BytesView kMarkerPrefix = "\x80reserved/marker/";

// A writing attempt adds a random number to this key, so that a lost or repeated commit stays
// visible after its other writes have been overwritten.
inline constexpr BytesView kSumKey = "\x80reserved/sum";

enum class OperationKind : uint8_t {
  get,
  get_key,
  get_range,
  mutate,
  add_read_conflict,
  add_write_conflict,
};

struct Row {
  Bytes key;
  Bytes value;

  friend bool operator==(const Row&, const Row&) = default;
};

// `get` yields at most one row, and `get_key` one row with an empty value.
struct ReadResult {
  std::vector<Row> rows;
  bool has_more = false;

  friend bool operator==(const ReadResult&, const ReadResult&) = default;
};

struct Operation {
  OperationKind kind = OperationKind::get;
  // An operation that takes keys instead of selectors uses `begin.key` and `end.key`.
  KeySelector begin;
  KeySelector end;

  MutationType mutation_type = MutationType::set;
  Bytes operand;

  uint32_t row_limit = 0;
  uint32_t byte_limit = 0;
  bool is_reverse = false;
  bool is_snapshot = false;
  bool is_concurrent = false;  // The following operations do not wait for this read.
  std::optional<ReadResult> result;

  bool is_read() const { return kind <= OperationKind::get_range; }
  std::string to_string() const;
};

Operation make_mutation(MutationType type, BytesView key, BytesView operand = {});
Operation make_clear_range(BytesView begin, BytesView end);
Operation make_range_read(BytesView begin, BytesView end);
Operation make_marker(uint64_t attempt_id);

enum class Outcome : uint8_t {
  not_submitted,  // Read-only, or abandoned before the commit.
  unknown,
  aborted,
  committed,
};

struct Attempt {
  uint64_t id = 0;  // The index in History::attempts.
  Bytes tenant;
  std::vector<Operation> operations;
  bool is_read_your_writes = true;
  bool is_snapshot_read_your_writes = true;
  bool has_marker = false;

  // The highest version that any client had received when the attempt, and its commit, began.
  Version known_version_at_start = 0;
  Version known_version_at_commit = 0;

  std::optional<Version> read_version;
  bool is_read_version_set = false;  // By the application, so it need not be recent.

  Outcome outcome = Outcome::not_submitted;
  Bytes versionstamp;  // Present if committed.

  Version get_commit_version() const {
    return static_cast<Version>(decode_big_endian(versionstamp));
  }
  std::string to_string() const;
};

struct History {
  std::deque<Attempt> attempts;
  Version known_version = 0;

  // The reference stays valid.
  Attempt& add_attempt(Attempt attempt);
};

}  // namespace cirrus::random_operations
