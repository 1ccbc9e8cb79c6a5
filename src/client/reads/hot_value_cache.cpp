#include "client/reads/hot_value_cache.h"

#include "base/checksum.h"

namespace cirrus::client {
namespace {

// An outdated value costs a round trip, so only a key that is read often and steadily is cached.
constexpr uint32_t kHotScore = 8;
constexpr Duration kMaxReadInterval = 500ms;
constexpr size_t kMaxCachedValueBytes = 16 * kKibibyte;

}  // namespace

std::optional<GetValueReply> HotValueCache::find_value(TenantId tenant, BytesView key,
                                                       Instant now) {
  if (slots_.empty()) return std::nullopt;
  const uint64_t key_hash = compute_checksum(key, tenant);
  Slot& slot = slots_[key_hash % slots_.size()];
  if (slot.score == 0 || now - slot.read_time > kMaxReadInterval) slot = {key_hash};
  if (slot.key_hash != key_hash) {
    --slot.score;
    return std::nullopt;
  }
  slot.score = std::min(slot.score + 1, 2 * kHotScore);
  slot.read_time = now;
  return slot.tenant == tenant && slot.key == key ? slot.reply : std::nullopt;
}

void HotValueCache::store_value(TenantId tenant, BytesView key, const GetValueReply& reply) {
  Slot* slot = find_slot(tenant, key);
  if (slot == nullptr || slot->score < kHotScore) return;
  if (reply.value.has_value() && reply.value->size() > kMaxCachedValueBytes) return;
  slot->tenant = tenant;
  slot->key = key;
  slot->reply = reply;
}

void HotValueCache::forget_key(TenantId tenant, BytesView key) {
  if (Slot* slot = find_slot(tenant, key)) *slot = {};
}

HotValueCache::Slot* HotValueCache::find_slot(TenantId tenant, BytesView key) {
  if (slots_.empty()) return nullptr;
  const uint64_t key_hash = compute_checksum(key, tenant);
  Slot& slot = slots_[key_hash % slots_.size()];
  return slot.key_hash == key_hash ? &slot : nullptr;
}

}  // namespace cirrus::client
