#pragma once

// The history of list-append, in which each key holds the ids of the attempts that appended to
// it. The final lists reveal the order of all writes, and so every dependency between attempts.

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "workloads/violations.h"

namespace cirrus::traffic {

struct ListOperation {
  uint32_t key = 0;
  bool is_read = false;
  bool is_append = false;  // It follows the read, if there is one.
  // What the read returned.
  uint32_t length = 0;
  uint64_t checksum = 0;
};

enum class ListOutcome : uint8_t {
  incomplete,  // The reads did not finish.
  unknown,
  aborted,
  committed,
};

// An attempt's id is its index in the history. Its operations have distinct keys.
struct ListAttempt {
  // Readings of a logical clock that all clients share. No two are equal; 0 means none.
  uint32_t start_tick = 0;
  uint32_t end_tick = 0;
  ListOutcome outcome = ListOutcome::incomplete;
  uint8_t operation_count = 0;
  std::array<ListOperation, 4> operations;

  std::span<const ListOperation> get_operations() const {
    return {operations.data(), operation_count};
  }
};

using FinalLists = std::map<uint32_t, std::vector<uint32_t>>;

// The checksum of the stored form of `elements`.
uint64_t compute_list_checksum(std::span<const uint32_t> elements);

// Reports lost, repeated, partial and aborted appends, reads that are no prefix of the final
// list, and any cycle of write-write, write-read, read-write and real-time dependencies.
void check_list_history(std::span<const ListAttempt> history, const FinalLists& lists,
                        Violations& violations);

// Writes one JSON object per line: each attempt, then each final list.
Status write_list_history(std::span<const ListAttempt> history, const FinalLists& lists,
                          const std::string& path);

}  // namespace cirrus::traffic
