#include "roles/sequencer/resolver_boundaries.h"

#include <algorithm>
#include <map>

namespace cirrus::sequencer {

namespace {

// New boundaries must cut the load of the busiest resolver to this fraction.
constexpr double kRequiredLoadRatio = 0.8;

// Maps each possible boundary to the transaction rate from it to the next one. A tenant is
// indivisible unless its own rate exceeds `tenant_split_rate`.
std::map<Bytes, double> estimate_rates(const std::vector<ResolverLoadReply>& loads,
                                       double tenant_split_rate) {
  std::map<Bytes, double> key_rates;
  std::map<TenantId, double> tenant_rates;
  for (const ResolverLoadReply& load : loads) {
    for (const Bytes& key : load.sampled_keys) {
      const double rate =
          load.transactions_per_second / static_cast<double>(load.sampled_keys.size());
      key_rates[key] += rate;
      tenant_rates[get_tenant_of_key(key)] += rate;
    }
  }
  std::map<Bytes, double> rates;
  for (const auto& [key, rate] : key_rates) {
    const bool is_divisible = tenant_rates[get_tenant_of_key(key)] > tenant_split_rate;
    rates[is_divisible ? key : key.substr(0, kTenantPrefixBytes)] += rate;
  }
  return rates;
}

}  // namespace

std::vector<Bytes> make_even_boundaries(size_t resolver_count) {
  std::vector<Bytes> boundaries(1);
  for (size_t index = 1; index < resolver_count; ++index) {
    boundaries.push_back(encode_big_endian(UINT64_MAX / resolver_count * index));
  }
  boundaries.emplace_back(kAbsoluteKeyEnd);
  return boundaries;
}

std::optional<std::vector<Bytes>> balance_boundaries(const std::vector<ResolverLoadReply>& loads,
                                                     const SequencerOptions& options) {
  double remaining_rate = 0;
  double old_max_rate = 0;
  for (const ResolverLoadReply& load : loads) {
    remaining_rate += load.transactions_per_second;
    old_max_rate = std::max(old_max_rate, load.transactions_per_second);
  }
  if (old_max_rate < options.min_balanced_transactions_per_second) return std::nullopt;

  std::vector<Bytes> boundaries(1);
  double assigned_rate = 0;  // Of the resolver that begins at boundaries.back().
  double new_max_rate = 0;
  for (const auto& [key, rate] :
       estimate_rates(loads, options.tenant_split_transactions_per_second)) {
    const size_t remaining_count = loads.size() + 1 - boundaries.size();
    const double share = remaining_rate / static_cast<double>(remaining_count);
    if (remaining_count > 1 && assigned_rate > 0 && assigned_rate + rate / 2 > share) {
      boundaries.push_back(key);
      remaining_rate -= std::exchange(assigned_rate, 0);
    }
    assigned_rate += rate;
    new_max_rate = std::max(new_max_rate, assigned_rate);
  }
  if (new_max_rate > old_max_rate * kRequiredLoadRatio) return std::nullopt;
  boundaries.resize(loads.size() + 1, Bytes(kAbsoluteKeyEnd));
  return boundaries;
}

Task<std::optional<std::vector<Bytes>>> plan_boundaries(rpc::Transport& transport,
                                                        const std::vector<RoleInstance>& resolvers,
                                                        const SequencerOptions& options) {
  std::vector<ResolverLoadReply> loads;
  for (const RoleInstance& resolver : resolvers) {
    Result<ResolverLoadReply> load =
        co_await transport.call(resolver.get_endpoint(), ResolverLoadRequest{});
    if (!load.is_ok()) co_return std::nullopt;
    loads.push_back(*std::move(load));
  }
  co_return balance_boundaries(loads, options);
}

}  // namespace cirrus::sequencer
