#include "simulator/world/event_queue.h"

#include <algorithm>

namespace cirrus::simulator {

void EventQueue::schedule(Event& event, Duration time) {
  if (!event.is_scheduled()) {
    event.queue_ = this;
    event.heap_index_ = heap_.size();
    heap_.emplace_back();
  }
  sift(event.heap_index_, {std::max(time, now_), next_sequence_++, &event});
}

bool EventQueue::run_next(Duration deadline) {
  if (heap_.empty() || heap_.front().time > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  now_ = heap_.front().time;
  Event& event = *heap_.front().event;
  remove(event);
  // In a fleet, the next event's object has long left the cache.
  if (!heap_.empty()) __builtin_prefetch(heap_.front().event);
  event.callback_();
  return true;
}

void EventQueue::remove(Event& event) {
  event.queue_ = nullptr;
  const Entry last = heap_.back();
  heap_.pop_back();
  if (last.event != &event) sift(event.heap_index_, last);
}

void EventQueue::sift(size_t index, Entry entry) {
  while (index > 0 && entry.precedes(heap_[(index - 1) / kArity])) {
    store(index, heap_[(index - 1) / kArity]);
    index = (index - 1) / kArity;
  }
  while (index * kArity + 1 < heap_.size()) {
    size_t first_child = index * kArity + 1;
    const size_t end = std::min(first_child + kArity, heap_.size());
    for (size_t child = first_child + 1; child < end; ++child) {
      first_child += (child - first_child) * heap_[child].precedes(heap_[first_child]);
    }
    if (entry.precedes(heap_[first_child])) break;
    store(index, heap_[first_child]);
    index = first_child;
  }
  store(index, entry);
}

void EventQueue::store(size_t index, const Entry& entry) {
  heap_[index] = entry;
  entry.event->heap_index_ = index;
}

}  // namespace cirrus::simulator
