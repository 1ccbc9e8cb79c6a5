#include "simulator/world/event_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>

#include "base/random.h"

namespace cirrus::simulator {
namespace {

TEST(EventQueue, MatchesASortedModel) {
  constexpr size_t kEventCount = 200;
  EventQueue queue;
  size_t fired_index = 0;
  std::deque<Event> events;
  for (size_t index = 0; index < kEventCount; ++index) {
    events.emplace_back([&fired_index, index] { fired_index = index; });
  }
  std::multimap<Duration, size_t> model;
  Random random(1);
  for (int step = 0; step < 20'000; ++step) {
    const size_t index = random.draw_below(kEventCount);
    std::erase_if(model, [&](const auto& entry) { return entry.second == index; });
    if (random.draw_boolean(0.2)) {
      events[index].cancel();
    } else {
      const Duration time = queue.get_time() + random.draw_duration(0ns, 20ns);
      queue.schedule(events[index], time);
      model.emplace(time, index);
    }
    if (model.empty() || random.draw_boolean(0.7)) continue;
    ASSERT_TRUE(queue.run_next(1h));
    ASSERT_EQ(fired_index, model.begin()->second);
    ASSERT_EQ(queue.get_time(), model.begin()->first);
    model.erase(model.begin());
  }
}

}  // namespace
}  // namespace cirrus::simulator
