#include "runtime/real/event_poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <list>

namespace cirrus {
namespace {

// A new eventfd is writable, so it has exactly one event.
struct CountingWatcher final : EventPoller::Watcher {
  CountingWatcher(EventPoller& poller, bool has_low_priority) {
    has_low_priority_ = has_low_priority;
    EXPECT_TRUE(poller.watch(descriptor.get(), *this));
  }

  void handle_events(uint32_t /*events*/) override { ++event_count; }

  FileDescriptor descriptor{eventfd(0, EFD_CLOEXEC)};
  int event_count = 0;
};

TEST(EventPoller, HighPriorityOvertakesABacklogThatLosesNoEvent) {
  constexpr size_t kBudget = EventPoller::kMaxLowPriorityEventsPerPoll;
  EventPoller poller;
  std::list<CountingWatcher> clients;
  while (clients.size() <= 2 * kBudget) clients.emplace_back(poller, true);
  CountingWatcher node(poller, false);

  poller.poll(Instant());
  EXPECT_EQ(node.event_count, 1);
  EXPECT_EQ(std::ranges::count(clients, 1, &CountingWatcher::event_count), kBudget);

  clients.pop_back();
  poller.poll(Instant::max());
  EXPECT_EQ(std::ranges::count(clients, 1, &CountingWatcher::event_count), 2 * kBudget);
}

TEST(EventPoller, LowPriorityEventEndsTheSleepOnlyAtItsTime) {
  EventPoller poller;
  CountingWatcher client(poller, true);
  const Instant low_priority_time = std::chrono::steady_clock::now() + 5ms;
  poller.poll(Instant::max(), 0us, low_priority_time);
  EXPECT_GE(std::chrono::steady_clock::now(), low_priority_time);
  EXPECT_EQ(client.event_count, 1);
}

TEST(EventPoller, EveryOtherWakeUpDeliversTheWaitingLowPriorityEvents) {
  EventPoller poller;
  CountingWatcher client(poller, true);
  poller.poll(std::chrono::steady_clock::now() + 1ms, 0us, Instant::max());
  EXPECT_EQ(client.event_count, 1);

  eventfd_write(client.descriptor.get(), 1);
  poller.get_mailbox()->post([] {});
  EXPECT_TRUE(poller.poll(Instant::max(), 0us, Instant::max()));
  EXPECT_EQ(client.event_count, 2);

  eventfd_write(client.descriptor.get(), 1);
  const CountingWatcher node(poller, false);
  poller.poll(Instant::max(), 0us, Instant::max());
  EXPECT_EQ(client.event_count, 3);
  EXPECT_EQ(node.event_count, 1);

  poller.raise_priority(client.descriptor.get(), client);
  eventfd_write(client.descriptor.get(), 1);
  poller.poll(Instant::max(), 0us, Instant::max());
  EXPECT_EQ(client.event_count, 4);
}

TEST(EventPoller, WakesAtADeadlineBeforeTheOneThatItsTimerHas) {
  EventPoller poller;
  poller.get_mailbox()->post([] {});
  EXPECT_TRUE(poller.poll(Instant::max()));

  for (int count = 0; count < 3; ++count) {
    const Instant deadline = std::chrono::steady_clock::now() + 2ms;
    poller.poll(deadline);
    EXPECT_GE(std::chrono::steady_clock::now(), deadline);
  }
}

}  // namespace
}  // namespace cirrus
