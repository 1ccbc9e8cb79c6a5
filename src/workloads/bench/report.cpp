#include "workloads/bench/report.h"

#include <cmath>
#include <nlohmann/json.hpp>

namespace cirrus::bench {
namespace {

using Json = nlohmann::ordered_json;
using traffic::LoadStatistics;

struct NamedHistogram {
  const char* name;
  traffic::LatencyHistogram LoadStatistics::* histogram;
};

constexpr std::array<NamedHistogram, 7> kHistograms = {{
    {"read_only", &LoadStatistics::read_only_latency},
    {"writing", &LoadStatistics::writing_latency},
    {"read_version", &LoadStatistics::read_version_latency},
    {"read", &LoadStatistics::read_latency},
    {"commit", &LoadStatistics::commit_latency},
    {"delivery", &LoadStatistics::delivery_latency},
    {"expiry_lag", &LoadStatistics::expiry_lag},
}};

// Rounds to three decimals; a zero denominator gives 0.
double compute_ratio(double numerator, double denominator) {
  return denominator == 0 ? 0 : std::round(1000 * numerator / denominator) / 1000;
}

double to_milliseconds(Duration duration) { return compute_ratio(duration / 1us, 1000); }

void add_timeline(Json& json, const CommitTimeline& timeline) {
  Json& seconds = json["timeline"] = Json::array();
  for (const auto& [second, counts] : timeline.get_counts_by_second()) {
    seconds.push_back(
        {{"unix_time", second}, {"read_only", counts.read_only}, {"writing", counts.writing}});
  }
  Json& gaps = json["commit_gaps"] = Json::array();
  for (const CommitGap& gap : timeline.get_gaps().get_long_gaps()) {
    gaps.push_back({{"start", compute_ratio(to_seconds(gap.start_time), 1)},
                    {"end", compute_ratio(to_seconds(gap.end_time), 1)}});
  }
}

Json make_job_json(const JobResult& job, double seconds) {
  const LoadStatistics& statistics = job.statistics;
  const auto commit_count = static_cast<double>(statistics.get_commit_count());
  Json json = {
      {"workload", job.options.workload_name},
      {"seed", job.options.load.seed},
      {"clients", job.options.load.client_count},
      {"processes", job.options.process_count},
      {"threads_per_process", job.options.threads_per_process},
      {"offered_rate", job.options.load.rate_per_second},
      {"commits", statistics.get_commit_count()},
      {"commits_per_second", compute_ratio(commit_count, seconds)},
      {"write_commits_per_second", compute_ratio(statistics.write_commit_count.get(), seconds)},
      {"attempts", statistics.attempt_count.get()},
      {"attempts_per_commit", compute_ratio(statistics.attempt_count.get(), commit_count)},
      {"unknown_outcomes", statistics.unknown_outcome_count.get()},
      {"latency_ms", Json::object()},
      {"max_latency_ms", to_milliseconds(job.max_latency)},
      {"longest_commit_gap_ms", to_milliseconds(job.timeline.get_gaps().get_longest_gap())},
      {"client_cpu_seconds", compute_ratio(job.client_cpu_seconds, 1)},
      {"commits_per_client_core", compute_ratio(commit_count, job.client_cpu_seconds)},
  };
  for (const auto& [name, member] : kHistograms) {
    const traffic::LatencyHistogram& histogram = statistics.*member;
    if (histogram.compute_sample_count() == 0) continue;
    json["histograms_us"][name] = histogram.list_buckets();
    json["latency_ms"][name] = {{"p50", to_milliseconds(histogram.compute_quantile(0.5))},
                                {"p99", to_milliseconds(histogram.compute_quantile(0.99))},
                                {"p99.9", to_milliseconds(histogram.compute_quantile(0.999))}};
  }
  if (job.options.load.rate_per_second == 0) {
    json["commits_per_client"] = {{"min", job.min_client_commit_count},
                                  {"median", job.median_client_commit_count}};
  }
  add_timeline(json, job.timeline);
  return json;
}

Json make_report_json(const BenchResult& result) {
  const double seconds = to_seconds(result.duration);
  Json json = make_job_json(result.jobs.front(), seconds);
  json["neighbors"] = Json::array();
  for (const JobResult& job : std::span(result.jobs).subspan(1)) {
    json["neighbors"].push_back(make_job_json(job, seconds));
  }
  json["start_unix_time"] = compute_ratio(to_seconds(result.start_unix_time), 1);
  json["duration_seconds"] = compute_ratio(seconds, 1);
  double server_seconds = 0;
  for (const auto& [roles, cpu_seconds] : result.server_cpu_seconds) {
    json["server_cpu_seconds"][roles] = compute_ratio(cpu_seconds, 1);
    server_seconds += cpu_seconds;
  }
  if (server_seconds > 0) {
    json["server_cores"] = compute_ratio(server_seconds, seconds);
    json["commits_per_server_core"] = compute_ratio(json["commits"], server_seconds);
  }
  json["load_average"] = compute_ratio(result.load_average, 1);
  json["audited"] = result.is_audited;
  json["violations"] = result.get_violation_count();
  return json;
}

class TextReport {
 public:
  template <typename... Arguments>
  void add_line(std::string_view label, fmt::format_string<Arguments...> format,
                Arguments&&... arguments) {
    text += fmt::format("  {:<27} {}\n", label,
                        fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  std::string text;
};

double get_number(const Json& json, const char* name) { return json.at(name); }

void add_job_lines(TextReport& report, const Json& job, double seconds) {
  const double rate = get_number(job, "offered_rate");
  report.text +=
      fmt::format("{}: {}, {} clients, {:.1f} s, seed {}\n", job.at("workload").get<std::string>(),
                  rate > 0 ? fmt::format("open loop at {:.0f}/s", rate) : "closed loop",
                  get_number(job, "clients"), seconds, job.at("seed").dump());
  report.add_line("commits/s", "{:.0f} ({:.0f} writing)", get_number(job, "commits_per_second"),
                  get_number(job, "write_commits_per_second"));
  report.add_line("attempts per commit", "{:.3f} ({} unknown outcomes)",
                  get_number(job, "attempts_per_commit"), get_number(job, "unknown_outcomes"));
  for (const auto& [name, latency] : job.at("latency_ms").items()) {
    report.add_line(name + " latency (ms)", "p50 {:.3f}  p99 {:.3f}  p99.9 {:.3f}",
                    get_number(latency, "p50"), get_number(latency, "p99"),
                    get_number(latency, "p99.9"));
  }
  report.add_line("slowest transaction (ms)", "{:.1f}", get_number(job, "max_latency_ms"));
  report.add_line("longest commit gap (ms)", "{:.0f}", get_number(job, "longest_commit_gap_ms"));
  if (const auto counts = job.find("commits_per_client"); counts != job.end()) {
    report.add_line("commits per client", "min {}  median {}", get_number(*counts, "min"),
                    get_number(*counts, "median"));
  }
  report.add_line("client CPU (s)", "{:.2f} ({:.0f} commits/s per core)",
                  get_number(job, "client_cpu_seconds"),
                  get_number(job, "commits_per_client_core"));
}

void add_server_lines(TextReport& report, const Json& json) {
  if (!json.contains("server_cores")) {
    report.text += "server CPU: not measured; see --server-pids\n";
    return;
  }
  report.text +=
      fmt::format("server CPU: {:.2f} cores, {:.0f} commits/s per core\n",
                  get_number(json, "server_cores"), get_number(json, "commits_per_server_core"));
  for (const auto& [roles, seconds] : json.at("server_cpu_seconds").items()) {
    report.text +=
        fmt::format("  {:8.2f} s {:8.2f} us/commit  {}\n", seconds.get<double>(),
                    compute_ratio(1e6 * seconds.get<double>(), json.at("commits")), roles);
  }
}

}  // namespace

std::string format_report_text(const BenchResult& result) {
  const Json json = make_report_json(result);
  TextReport report;
  add_job_lines(report, json, to_seconds(result.duration));
  for (const Json& neighbor : json.at("neighbors")) {
    report.text += "neighbor ";
    add_job_lines(report, neighbor, to_seconds(result.duration));
  }
  add_server_lines(report, json);
  return report.text + fmt::format("checks: {} violations; {}\n", result.get_violation_count(),
                                   result.is_audited ? "every answer checked, final data audited"
                                                     : "every answer checked, audit skipped");
}

std::string format_report_json(const BenchResult& result) {
  return make_report_json(result).dump() + "\n";
}

}  // namespace cirrus::bench
