#include "workloads/traffic/table_layout.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/random.h"
#include "workloads/traffic/value_codec.h"

namespace cirrus::traffic {
namespace {

// A block of config keys consists of groups of 2, 3, 4, 5 and 6 keys.
constexpr uint32_t kBlockKeyCount = 20;
constexpr uint32_t kBlockGroupCount = 5;
constexpr std::array<uint8_t, kBlockGroupCount + 1> kGroupOffsets = {0, 2, 5, 9, 14, 20};
constexpr std::array<uint8_t, kBlockKeyCount> kGroupOfOffset = {0, 0, 1, 1, 1, 2, 2, 2, 2, 3,
                                                                3, 3, 3, 3, 4, 4, 4, 4, 4, 4};

// Of every 100 keys, 80 are sessions and 20 are config keys; one queue comes with them.
constexpr double kSessionFraction = 0.8;
constexpr double kKeysPerQueue = 100;
constexpr uint32_t kMinSessionCount = 4;

constexpr size_t kChunkBytes = 200 * kKibibyte;
constexpr size_t kMeanValueBytes = 300;

TenantLayout make_tenant_layout(double key_count, double zipf_exponent) {
  const auto session_count =
      std::max(kMinSessionCount, static_cast<uint32_t>(std::ceil(key_count * kSessionFraction)));
  const auto queue_count = static_cast<uint32_t>(std::ceil(key_count / kKeysPerQueue));
  const uint32_t config_count = queue_count * kBlockKeyCount;
  return {{"session/", session_count, false, 0, ZipfDistribution(session_count, zipf_exponent)},
          {"config/", config_count, true, 0, ZipfDistribution(config_count, zipf_exponent)},
          queue_count,
          0};
}

std::vector<TableChunk> make_chunks(const std::vector<TenantLayout>& tenants,
                                    const TrafficOptions& options) {
  const uint32_t keys_per_chunk =
      std::min<size_t>(options.max_chunk_key_count,
                       kChunkBytes / std::max<size_t>(options.value_bytes, kMeanValueBytes));
  const uint32_t blocks_per_chunk = std::max(1U, keys_per_chunk / kBlockKeyCount);
  std::vector<TableChunk> chunks;
  uint64_t chunk_number = 0;
  for (uint32_t tenant = 0; tenant < tenants.size(); ++tenant) {
    const auto add_chunks = [&](TableChunk::Kind kind, uint32_t total_count, uint32_t chunk_size) {
      for (uint32_t first = 0; first < total_count; first += chunk_size) {
        // After skipped loading, a partition's writes can be in any chunk.
        if (!options.is_loading_skipped &&
            chunk_number++ % options.partition_count != options.partition_index)
          continue;
        chunks.push_back({tenant, kind, {first, std::min(chunk_size, total_count - first)}});
      }
    };
    add_chunks(TableChunk::Kind::sessions, tenants[tenant].sessions.key_count, keys_per_chunk);
    add_chunks(TableChunk::Kind::configs, tenants[tenant].configs.key_count,
               blocks_per_chunk * kBlockKeyCount);
    add_chunks(TableChunk::Kind::queues, tenants[tenant].queue_count, blocks_per_chunk * 2);
  }
  // Concurrent chunks then belong to different tenants, and so to different storage nodes.
  Random(options.seed).shuffle(chunks);
  return chunks;
}

}  // namespace

void Section::make_key(uint32_t index, Bytes& key) const {
  key.assign(prefix);
  append_index(key, index);
}

IndexRange Section::get_group(uint32_t index) const {
  if (!is_grouped) return {index, 1};
  const uint32_t offset = index % kBlockKeyCount;
  const uint32_t group = kGroupOfOffset[offset];
  return {index - offset + kGroupOffsets[group],
          static_cast<uint32_t>(kGroupOffsets[group + 1] - kGroupOffsets[group])};
}

uint64_t Section::get_counter(uint32_t index) const {
  if (!is_grouped) return first_counter + index;
  return first_counter + index / kBlockKeyCount * kBlockGroupCount +
         kGroupOfOffset[index % kBlockKeyCount];
}

void make_queue_key(uint32_t queue, QueueEnd end, Bytes& key) {
  key.assign("queue/");
  append_index(key, queue);
  key.append(end == QueueEnd::head ? "/head" : "/tail");
}

void make_item_key(uint32_t queue, uint32_t item, Bytes& key) {
  key.assign("queue/");
  append_index(key, queue);
  key.append("/item/");
  append_index(key, item);
}

TableLayout::TableLayout(const TrafficOptions& options) {
  double total_weight = 0;
  for (uint32_t rank = 1; rank <= options.tenant_count; ++rank) {
    total_weight += std::pow(rank, -options.zipf_exponent);
  }
  tenants.reserve(options.tenant_count);
  for (uint32_t rank = 1; rank <= options.tenant_count; ++rank) {
    const double share = std::pow(rank, -options.zipf_exponent) / total_weight;
    tenants.push_back(
        make_tenant_layout(share * static_cast<double>(options.key_count), options.zipf_exponent));
    queue_count += tenants.back().queue_count;
  }
  for (TenantLayout& tenant : tenants) {
    tenant.sessions.first_counter =
        std::exchange(counter_count, counter_count + tenant.sessions.key_count);
  }
  for (TenantLayout& tenant : tenants) {
    const uint32_t group_count = tenant.configs.key_count / kBlockKeyCount * kBlockGroupCount;
    tenant.configs.first_counter = std::exchange(counter_count, counter_count + group_count);
  }
  for (TenantLayout& tenant : tenants) {
    tenant.first_queue_counter =
        std::exchange(counter_count, counter_count + 2 * tenant.queue_count);
  }
  chunks = make_chunks(tenants, options);
}

}  // namespace cirrus::traffic
