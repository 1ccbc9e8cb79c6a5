#include "runtime/host_resolver.h"

#include <gtest/gtest.h>

#include "runtime/real/real_runtime.h"

namespace cirrus {
namespace {

const Address kHost{"host", 1};
const Address kFirst{"127.0.0.2", 1};
const Address kSecond{"127.0.0.3", 1};

Task<HostResolver::Resolution> look_up_host(Address /*address*/) {
  std::vector<Address> addresses{kFirst, kSecond};
  co_return addresses;
}

TEST(HostResolver, ListsTheAddressOfAnUnfinishedAttemptLast) {
  RealRuntime runtime;
  HostResolver resolver(runtime.get_scheduler(), look_up_host);
  const auto list_addresses = [&] { return *runtime.run(resolver.resolve_address(kHost)); };
  HostResolver::Attempt(resolver, kHost, kFirst).record_success();
  EXPECT_EQ(list_addresses(), (std::vector{kFirst, kSecond}));

  std::optional<HostResolver::Attempt> attempt(std::in_place, resolver, kHost, kFirst);
  attempt.emplace(resolver, kHost, kSecond);
  EXPECT_EQ(list_addresses(), (std::vector{kSecond, kFirst}));
  attempt.reset();
  EXPECT_EQ(list_addresses(), (std::vector{kFirst, kSecond}));
}

TEST(HostResolver, UnchangedAliasIsLookedUpOnceAMinute) {
  Scheduler scheduler;
  int lookup_count = 0;
  HostResolver resolver(scheduler, [&](Address address) {
    ++lookup_count;
    return look_up_host(std::move(address));
  });
  TaskGroup tasks(scheduler);
  tasks.spawn(resolver.wait_for_address_change(kHost, kFirst));
  const auto count_lookups = [&](Duration duration) {
    const Instant end_time = scheduler.get_time() + duration;
    while (scheduler.get_time() < end_time) scheduler.run_turn(scheduler.get_time() + 100ms);
    return std::exchange(lookup_count, 0);
  };
  EXPECT_EQ(count_lookups(10'500ms), 10);
  count_lookups(20min);
  EXPECT_EQ(count_lookups(1h), 60);
}

}  // namespace
}  // namespace cirrus
