#include "runtime/host_resolver.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus {
namespace {

constexpr Duration kRefreshTimeout = 50ms;
// A cached answer that was stale expires soon, whereas an alias stays for good. The interval
// between lookups therefore grows with the time for which the answer has not changed.
constexpr Duration kMinRecheckInterval = 1s;
constexpr Duration kMaxRecheckInterval = 60s;
constexpr int kAgePerRecheckInterval = 16;

}  // namespace

HostResolver::Attempt::~Attempt() {
  std::erase(failed_addresses_, numeric_address_);
  if (!has_succeeded_) failed_addresses_.push_back(numeric_address_);
}

Task<HostResolver::Resolution> HostResolver::resolve_address(Address address) {
  Entry& entry = entries_[address];
  if (!entry.pending_lookup.has_value()) {
    entry.pending_lookup.emplace();
    tasks_.spawn(refresh_entry(address, entry));
  }
  const Future<Status> lookup = *entry.pending_lookup;
  if (!co_await lookup.wait(entry.addresses.empty() ? kNoTimeout : kRefreshTimeout)) {
    CIRRUS_PROBE("a connection uses a cached address during a slow lookup");
  }
  if (entry.addresses.empty()) co_return lookup.get_value().get_error();
  std::vector<Address> addresses = entry.addresses;
  std::erase_if(entry.failed_addresses,
                [&](const Address& failed) { return std::erase(addresses, failed) == 0; });
  addresses.insert(addresses.end(), entry.failed_addresses.begin(), entry.failed_addresses.end());
  co_return addresses;
}

Task<> HostResolver::wait_for_address_change(Address address, Address numeric_address) {
  if (address == numeric_address) co_await sleep_forever();
  for (Duration age{};;) {
    const Duration interval =
        std::clamp(age / kAgePerRecheckInterval, kMinRecheckInterval, kMaxRecheckInterval);
    co_await sleep_for(interval);
    age += interval;
    const Resolution resolution = co_await resolve_address(address);
    if (resolution.is_ok() && std::ranges::count(*resolution, numeric_address) == 0) co_return;
  }
}

Task<> HostResolver::refresh_entry(Address address, Entry& entry) {
  const Resolution resolution = co_await lookup_(std::move(address));
  if (resolution.is_ok()) entry.addresses = *resolution;
  entry.pending_lookup->set_value(resolution.is_ok() ? Status() : resolution.get_error());
  entry.pending_lookup.reset();
}

}  // namespace cirrus
