#include "roles/storage/rocksdb/table_boundaries.h"

#include <algorithm>

#include "roles/storage/rocksdb/conversions.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr size_t kMaxKeyCount = 2 * kRangeLoaderCount;

class Partitioner final : public rocksdb::SstPartitioner {
 public:
  explicit Partitioner(std::vector<Bytes> keys) : remaining_keys_(std::move(keys)) {
    std::ranges::sort(remaining_keys_, std::greater());
  }

  const char* Name() const override { return "Partitioner"; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    bool is_at_boundary = false;
    for (; !remaining_keys_.empty() && remaining_keys_.back() <= to_view(*request.current_user_key);
         remaining_keys_.pop_back()) {
      is_at_boundary |= remaining_keys_.back() > to_view(*request.prev_user_key);
    }
    return is_at_boundary ? rocksdb::kRequired : rocksdb::kNotRequired;
  }

  bool CanDoTrivialMove(const rocksdb::Slice& /*first_key*/,
                        const rocksdb::Slice& /*last_key*/) override {
    return true;
  }

 private:
  std::vector<Bytes> remaining_keys_;  // In descending order.
};

}  // namespace

void TableBoundaries::add_key(BytesView key) {
  const std::scoped_lock lock(mutex_);
  std::erase(keys_, key);
  keys_.emplace_back(key);
  if (keys_.size() > kMaxKeyCount) keys_.pop_front();
}

std::vector<Bytes> TableBoundaries::list_keys() const {
  const std::scoped_lock lock(mutex_);
  return {keys_.begin(), keys_.end()};
}

std::unique_ptr<rocksdb::SstPartitioner> TableBoundaries::CreatePartitioner(
    const rocksdb::SstPartitioner::Context& /*context*/) const {
  std::vector<Bytes> keys = list_keys();
  return keys.empty() ? nullptr : std::make_unique<Partitioner>(std::move(keys));
}

}  // namespace cirrus::rocksdb_engine
