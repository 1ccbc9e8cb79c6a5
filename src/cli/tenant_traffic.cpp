#include "cli/tenant_traffic.h"

#include <cmath>

#include "cluster/quotas/latency_buckets.h"

namespace cirrus::cli {
namespace {

using Json = nlohmann::ordered_json;

// Rounds to three decimals. Null if `denominator` is 0.
Json compute_ratio(double numerator, double denominator) {
  return denominator == 0 ? Json() : Json(std::round(1000 * numerator / denominator) / 1000);
}

Json convert_operations(const OperationSample& sample, double seconds, const char* wait_name) {
  const auto to_rate = [&](uint64_t count) {
    return compute_ratio(static_cast<double>(count), seconds);
  };
  const auto to_mean_milliseconds = [&](Duration total) {
    return compute_ratio(1000 * to_seconds(total), static_cast<double>(sample.served_count));
  };
  Json json{{"per_second", to_rate(sample.served_count)},
            {"bytes_per_second", to_rate(sample.served_bytes)},
            {"throttled_per_second", to_rate(sample.throttled_count)},
            {"shed_per_second", to_rate(sample.shed_count)}};
  Json& latency = json["latency_ms"];
  for (const auto& [name, fraction] : {std::pair("p50", 0.5), {"p99", 0.99}, {"max", 1.0}}) {
    const std::optional<Duration> bound = compute_latency_quantile(sample, fraction);
    latency[name] = bound.has_value() ? compute_ratio(1000 * to_seconds(*bound), 1) : Json();
  }
  latency["mean"] = to_mean_milliseconds(sample.total_latency);
  latency[wait_name] = to_mean_milliseconds(sample.total_wait);
  return json;
}

Json convert_quota_use(const TenantQuota& quota, const TenantSample& sample,
                       std::optional<uint64_t> stored_bytes) {
  const auto to_fraction = [&](uint64_t count, uint64_t quota_per_second) {
    return compute_ratio(static_cast<double>(count) / to_seconds(sample.duration),
                         static_cast<double>(quota_per_second));
  };
  return {
      {"reads_per_second", to_fraction(sample.reads.served_count, quota.reads_per_second)},
      {"commits_per_second", to_fraction(sample.commits.served_count, quota.commits_per_second)},
      {"storage_bytes", stored_bytes.has_value()
                            ? compute_ratio(static_cast<double>(*stored_bytes),
                                            static_cast<double>(quota.storage_bytes))
                            : Json()},
      {"read_bytes_per_second",
       to_fraction(sample.reads.served_bytes, quota.read_bytes_per_second)},
      {"write_bytes_per_second",
       to_fraction(sample.commits.served_bytes, quota.write_bytes_per_second)}};
}

std::vector<std::string> list_throttling_reasons(const TenantInfo& tenant,
                                                 const TenantSample& sample) {
  std::vector<std::string> reasons = sample.throttling_reasons;
  if (tenant.is_read_only()) reasons.emplace_back("the tenant is locked; no commit succeeds");
  if (tenant.expiry == ExpiryState::suspended) {
    reasons.emplace_back("no key expires until `cirruskv tenant resume-expiry`");
  }
  for (const auto& [name, operations] :
       {std::pair("reads", &sample.reads), {"commits", &sample.commits}}) {
    if (operations->throttled_count > 0) {
      reasons.push_back(
          fmt::format("{} {} exceeded a rate quota", operations->throttled_count, name));
    }
    if (operations->shed_count > 0) {
      reasons.push_back(fmt::format("{} {} exceeded the tenant's fair share of an overloaded node",
                                    operations->shed_count, name));
    }
  }
  return reasons;
}

// NOLINTNEXTLINE(misc-no-recursion)
void append_field_lines(const std::string& path, const Json& value, std::string& text) {
  if (!value.is_structured()) {
    text +=
        fmt::format("{} {}\n", path, value.is_string() ? value.get<std::string>() : value.dump());
    return;
  }
  for (const auto& [name, element] : value.items()) {
    append_field_lines(path.empty() ? name : fmt::format("{}.{}", path, name), element, text);
  }
}

}  // namespace

Json convert_tenant_traffic(const TenantInfo& tenant, const TenantSample& sample,
                            std::optional<uint64_t> stored_bytes) {
  const double seconds = to_seconds(sample.duration);
  Json json{{"sample_seconds", seconds},
            {"reads", convert_operations(sample.reads, seconds, "mean_version_wait")},
            {"commits", convert_operations(sample.commits, seconds, "mean_queue_wait")},
            {"quota_use", convert_quota_use(tenant.quota, sample, stored_bytes)},
            {"hot_ranges", Json::array()},
            {"throttling", list_throttling_reasons(tenant, sample)}};
  json["commits"]["conflicts_per_second"] =
      compute_ratio(static_cast<double>(sample.commits.conflict_count), seconds);
  for (const HotRange& hot : sample.hottest_ranges) {
    json["hot_ranges"].push_back(
        {{"begin", escape_bytes(hot.range.begin)},
         {"end", escape_bytes(hot.range.end)},
         {"conflicts_per_second", compute_ratio(hot.conflicts_per_second, 1)}});
  }
  return json;
}

std::string format_field_lines(const Json& object) {
  std::string text;
  append_field_lines({}, object, text);
  return text;
}

}  // namespace cirrus::cli
