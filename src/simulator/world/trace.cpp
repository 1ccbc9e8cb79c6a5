#include "simulator/world/trace.h"

#include <array>
#include <cstdio>

#include "simulator/world/process.h"

namespace cirrus::simulator {

std::string TraceEvent::to_string() const {
  constexpr std::array kSeverityLetters = {'D', 'I', 'W', 'E'};
  return fmt::format("{:11.6f} {} {:<10} {} {}", to_seconds(time),
                     kSeverityLetters.at(static_cast<size_t>(severity)),
                     process == nullptr ? std::string("-") : process->get_name(), name, message);
}

void Trace::record(const TraceEvent& event) {
  if (printed_severity_.has_value() && event.severity >= *printed_severity_) {
    fmt::print("{}\n", event.to_string());
    std::fflush(stdout);
  }
  // Debug events exist only while they are printed, so they must not influence the run.
  if (event.severity == Severity::debug) return;
  add_to_hash(compute_checksum(event.name, event.time.count()));
  add_to_hash(compute_checksum(event.message));
  for (const Observer& observer : observers_) observer(event);
}

}  // namespace cirrus::simulator
