#pragma once

#include <string_view>
#include <vector>

#include "workloads/traffic/traffic.h"
#include "workloads/traffic/traffic_options.h"

namespace cirrus::traffic {

// A named workload with its full-size defaults.
struct CatalogEntry {
  std::string_view name;
  std::string_view description;
  uint32_t client_count = 0;
  TrafficOptions options;
};

std::vector<CatalogEntry> get_catalog();

// Fails with invalid_argument, and lists the valid names.
Result<CatalogEntry> find_catalog_entry(std::string_view name);

std::unique_ptr<Traffic> make_traffic(const TrafficOptions& options);

}  // namespace cirrus::traffic
