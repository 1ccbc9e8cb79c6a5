#pragma once

#include <functional>
#include <list>
#include <string_view>

#include "runtime/runtime.h"

namespace cirrus::simulator {

class FileContent;
class Process;

struct TraceEvent {
  Duration time;
  Process* process;  // Null for an event of the world itself.
  Severity severity;
  std::string_view name;
  std::string_view message;

  std::string to_string() const;
};

// The events of a run, and a hash that differs between two runs that behave differently.
class Trace {
 public:
  using Observer = std::function<void(const TraceEvent&)>;

  // Prints each event of at least `severity` to stdout. Affects processes that start afterwards.
  void enable_printing(Severity severity) { printed_severity_ = severity; }

  // The lowest severity that processes must record.
  Severity get_minimum_severity() const {
    return std::min(printed_severity_.value_or(Severity::info), Severity::info);
  }

  // `observer` sees each event above the debug level, inside the turn that logs it. It may crash
  // that process, which then sends and writes nothing more.
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

  void record(const TraceEvent& event);

  void add_to_hash(uint64_t value) { hash_ = Random(hash_ ^ value).draw_bits(); }
  uint64_t get_hash() const { return hash_; }

  // Sees each file just before it is synced.
  std::function<void(const Process&, const FileContent&)> sync_observer;

 private:
  std::optional<Severity> printed_severity_;
  std::list<Observer> observers_;
  uint64_t hash_ = 0;
};

}  // namespace cirrus::simulator
