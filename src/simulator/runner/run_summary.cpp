#include "simulator/runner/run_summary.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/probe.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kMaxListedCount = 10;

}  // namespace

void RunSummary::add_report(const SeedReport& report) {
  ++seed_count_;
  trace_hash_ ^= report.trace_hash;
  simulated_seconds_ += report.simulated_seconds;
  measurements_["cpu_seconds"] += report.cpu_seconds;
  if (report.cpu_seconds > 0) speeds_.push_back(report.simulated_seconds / report.cpu_seconds);
  if (!report.violations.empty()) failed_seeds_.insert(report.seed);
  violation_count_ += report.violations.size();
  for (const auto& [name, value] : report.measurements) {
    double& total = measurements_[name];
    total = name.starts_with("max_") ? std::max(total, value) : total + value;
  }
  reached_probes_.insert(report.reached_probes.begin(), report.reached_probes.end());
}

std::string RunSummary::format_probe_report() const {
  // A probe in a template or an inline function has one entry for each instantiation.
  std::map<std::string, bool> is_reached_by_site;
  const std::span<Probe> probes = get_probes();
  for (size_t index = 0; index < probes.size(); ++index) {
    const Probe& probe = probes[index];
    const std::string site = fmt::format("{}:{}: {}", probe.file, probe.line, probe.description);
    is_reached_by_site[site] |= reached_probes_.contains(index);
  }
  std::string report;
  size_t reached_count = 0;
  for (const auto& [site, is_reached] : is_reached_by_site) {
    if (!is_reached) report += fmt::format("unreached {}\n", site);
    reached_count += is_reached ? 1 : 0;
  }
  return report +
         fmt::format("{} of {} probes reached\n", reached_count, is_reached_by_site.size());
}

std::string RunSummary::format_json() const {
  std::vector<double> speeds = speeds_;
  std::ranges::sort(speeds);
  std::vector<uint64_t> failed_seeds(failed_seeds_.begin(), failed_seeds_.end());
  failed_seeds.resize(std::min(failed_seeds.size(), kMaxListedCount));
  nlohmann::ordered_json json = {
      {"trace_hash", fmt::format("{:016x}", trace_hash_)},
      {"simulated_seconds", simulated_seconds_},
      {"wall_seconds", get_wall_seconds()},
      {"violations", violation_count_},
      {"seed_count", seed_count_},
      {"failed_seed_count", failed_seeds_.size()},
      {"failed_seeds", failed_seeds},
      {"median_speedup", speeds.empty() ? 0 : speeds[speeds.size() / 2]},
  };
  for (const auto& [name, value] : measurements_) json[name] = value;
  return json.dump();
}

}  // namespace cirrus::simulator
