#pragma once

// Which nodes a local cluster has. The file `local.json` in its directory records them.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster_file.h"

namespace cirrus::cli {

struct LocalNode {
  std::string name;  // Also the zone, and the name of the data directory.
  std::string roles;
  uint16_t port = 0;
  std::string availability_zone;  // Set by apply_request(), and not recorded.

  Address get_address() const { return {"127.0.0.1", port}; }
};

// An unset count keeps the current one, or selects the default for a new cluster.
struct LayoutRequest {
  std::optional<uint16_t> base_port;
  std::optional<uint32_t> stateless_count;
  std::optional<uint32_t> log_count;
  std::optional<uint32_t> storage_count;
  std::optional<uint32_t> combined_count;
  std::optional<uint32_t> availability_zone_count;
  std::optional<uint16_t> metrics_base_port;
  uint32_t replica_count = 3;
  bool uses_tls = false;
};

struct LocalLayout {
  std::vector<LocalNode> nodes;  // With consecutive ports.
  std::vector<std::string> server_arguments;
  uint16_t metrics_base_port = 0;  // 0 disables the metrics endpoints.
  uint32_t availability_zone_count = 0;
  bool uses_tls = false;
  bool is_created = false;

  // Adds the missing nodes. Fails if `request` would remove or renumber any, or has too few.
  Status apply_request(const LayoutRequest& request);

  // The storage nodes that are left when all but two of them have formed whole teams.
  uint32_t get_spare_storage_count(uint32_t replica_count) const;

  ClusterFile make_cluster_file(std::string cluster_id, uint32_t replica_count) const;

 private:
  uint32_t count_nodes_with_role(std::string_view role) const;
  Status check_role_counts(uint32_t replica_count) const;
  void assign_availability_zones();
  Status add_nodes(const std::string& kind, const std::string& roles, uint32_t count,
                   uint16_t base_port);
};

// Yields an empty layout if `directory` has no local cluster.
Result<LocalLayout> read_local_layout(const std::filesystem::path& directory);
Status write_local_layout(const std::filesystem::path& directory, const LocalLayout& layout);

}  // namespace cirrus::cli
