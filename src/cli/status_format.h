#pragma once

#include <string>

#include "cluster/status/cluster_status.h"

namespace cirrus::cli {

std::string format_status_text(const ClusterStatus& status);
std::string format_status_json(const ClusterStatus& status);

// Returns such as "commit proxies: automatic", one line for each setting.
std::string format_configuration(const ClusterConfiguration& configuration);

}  // namespace cirrus::cli
