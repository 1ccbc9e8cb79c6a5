// The transactions per second that one resolver checks, from decoding a request to its verdicts.

#include <benchmark/benchmark.h>

#include <cmath>
#include <cstring>

#include "protocol/key_space.h"
#include "roles/resolver/batch_resolver.h"

namespace cirrus::resolver {
namespace {

constexpr int kBatchCount = 2000;

struct Traffic {
  int64_t tenant_count = 0;
  int64_t key_count = 0;  // Each transaction reads and writes this many keys.
  int64_t range_read_percent = 0;
  Version read_age = 0;
};

struct EncodedBatch {
  Bytes bytes;
  std::vector<size_t> offsets;  // Of each transaction.
};

// Tenants are drawn with a probability inverse to their rank, and keys uniformly.
EncodedBatch encode_batch(const Traffic& traffic, int64_t transaction_count, Random& random) {
  PackedList<ConflictRanges> transactions;
  std::vector<size_t> offsets;
  for (int64_t count = 0; count < transaction_count; ++count) {
    const double rank = std::pow(traffic.tenant_count, random.draw_fraction());
    const bool is_range_read = random.draw_between(0, 99) < traffic.range_read_percent;
    KeyRangeList reads;
    KeyRangeList writes;
    for (int64_t index = 0; index < traffic.key_count; ++index) {
      const Bytes key = "session/" + random.draw_bytes(16);
      reads.push_back({key, is_range_read ? key + "\xff" : get_key_after(key)});
      writes.push_back({key, get_key_after(key)});
    }
    offsets.push_back(transactions.get_byte_size());
    transactions.push_back({make_tenant_id(static_cast<uint64_t>(rank)),
                            0,
                            {reads.get_encoded()},
                            {writes.get_encoded()}});
  }
  return {serialize(transactions), offsets};
}

// Sets the read versions in place. Each follows the tenant id in a transaction's encoding.
void set_read_versions(ResolveRequest& request, const std::vector<size_t>& offsets,
                       Version version) {
  char* encoded = const_cast<char*>(request.transactions.get_encoded().data());
  for (const size_t offset : offsets) {
    std::memcpy(encoded + offset + sizeof(TenantId), &version, sizeof(version));
  }
}

// Versions advance as they would at `keys_per_second`.
void resolve_batches(benchmark::State& state) {
  const Traffic traffic{state.range(0), state.range(1), state.range(2), state.range(3)};
  const int64_t transaction_count = std::max<int64_t>(1, 500 / traffic.key_count);
  const Version versions_per_batch = 500 * kVersionsPerSecond / state.range(4);
  Random random(1);
  std::vector<EncodedBatch> batches(kBatchCount * 500 / (transaction_count * traffic.key_count));
  for (EncodedBatch& batch : batches) batch = encode_batch(traffic, transaction_count, random);

  BatchResolver resolver({}, 0, VersionLimits().read_window, {});
  size_t batch_count = 0;
  size_t rejection_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const EncodedBatch& batch = batches[batch_count++ % batches.size()];
    const Version version = resolver.get_version();
    ResolveRequest request{version,
                           version + versions_per_batch,
                           {{}, Bytes(kAbsoluteKeyEnd)},
                           *deserialize<PackedList<ConflictRanges>>(batch.bytes)};
    set_read_versions(request, batch.offsets, std::max<Version>(0, version - traffic.read_age));
    rejection_count += resolver.resolve_batch(request).rejections.size();
  }
  state.SetItemsProcessed(state.iterations() * transaction_count);
  state.counters["rejections"] = static_cast<double>(rejection_count);
}

BENCHMARK(resolve_batches)
    ->ArgNames({"tenants", "keys", "range_percent", "read_age_us", "keys_per_second"})
    ->Args({4000, 1, 15, 2000, 250'000})
    ->Args({4000, 1, 0, 2000, 2'000'000})
    ->Args({4000, 1, 15, 2000, 2'000'000})
    ->Args({100'000, 1, 15, 2000, 2'000'000})
    ->Args({1, 1, 0, 2000, 2'000'000})
    ->Args({1, 1, 15, 2000, 2'000'000})
    ->Args({4000, 1, 15, 100'000, 2'000'000})
    ->Args({1, 1000, 100, 2000, 2'000'000})
    ->Args({1, 10'000, 100, 2000, 2'000'000})
    ->MinTime(3);

}  // namespace
}  // namespace cirrus::resolver
