#pragma once

#include <cstdint>
#include <map>
#include <utility>

namespace cirrus::sequencer {

// A value for each of the 1,024 to 2,048 retry ids that were set last.
template <typename Value>
class RecentRetries {
 public:
  const Value* find(uint64_t retry_id) const {
    for (const auto* generation : {&current_generation_, &previous_generation_}) {
      const auto entry = generation->find(retry_id);
      if (entry != generation->end()) return &entry->second;
    }
    return nullptr;
  }

  void set(uint64_t retry_id, Value value) {
    if (current_generation_.size() == kMaxGenerationSize) {
      previous_generation_ = std::exchange(current_generation_, {});
    }
    current_generation_.insert_or_assign(retry_id, std::move(value));
  }

 private:
  static constexpr size_t kMaxGenerationSize = 1024;

  std::map<uint64_t, Value> current_generation_;
  std::map<uint64_t, Value> previous_generation_;
};

}  // namespace cirrus::sequencer
