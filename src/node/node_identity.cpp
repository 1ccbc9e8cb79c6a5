#include "node/node_identity.h"

#include <algorithm>
#include <array>

#include "base/probe.h"
#include "node/tenant_store.h"
#include "roles/coordinator/coordinator.h"
#include "roles/storage/persistence/plain_values.h"
#include "runtime/record_file.h"

template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::node::NodeIdentity> = 5;

namespace cirrus::node {
namespace {

// The first copy is written first, so it is never the older one.
constexpr std::array kIdentityFileNames{"identity", "identity.copy"};
constexpr std::string_view kQuarantinePrefix = "quarantine-";

// An I/O error may be transient, so it is returned unless the other copy is intact.
Result<std::vector<NodeIdentity>> read_intact_copies(FileSystem& file_system) {
  std::vector<NodeIdentity> copies;
  std::optional<Error> io_error;
  for (const char* name : kIdentityFileNames) {
    Result<NodeIdentity> identity = read_record_file<NodeIdentity>(file_system, name);
    if (identity.has_error(ErrorCode::io_error)) io_error = identity.get_error();
    if (is_missing_or_unreadable(identity)) continue;
    CIRRUS_RETURN_IF_ERROR(identity);
    copies.push_back(*std::move(identity));
  }
  if (copies.empty() && io_error) return *std::move(io_error);
  return copies;
}

// Must precede each write of the identity, whose format alone shows which release has last written
// the engines. One of format 3 ignores the mark, which it may have received with a checkpoint.
Status mark_engines_of_earlier_formats(FileSystem& file_system) {
  for (const char* name : kIdentityFileNames) {
    uint32_t format_version = 0;
    if (!read_checked_file(file_system, name, &format_version).is_ok()) continue;
    if (format_version > kLastPlainValueFormat + 1) return {};
    return storage::mark_plain_values(file_system, "", format_version <= kLastPlainValueFormat);
  }
  return {};
}

bool is_node_file_name(const std::string& name) {
  return name == kCoordinatorFileName || name.starts_with(kQuarantinePrefix) ||
         std::ranges::count(kIdentityFileNames, name) > 0;
}

// The name of a log begins with its generation, as 16 hexadecimal digits.
bool is_role_entry_name(const std::string& name) {
  constexpr size_t kGenerationWidth = 16;
  constexpr std::array kStoragePrefixes{"manifest", "engine-", "checkpoint-", "transfer"};
  return name.find_first_not_of("0123456789abcdef") == kGenerationWidth ||
         std::ranges::any_of(kStoragePrefixes,
                             [&](const char* prefix) { return name.starts_with(prefix); });
}

// Data without an identity may belong to any node of any cluster, so no role may open it. It is
// kept, because it could be the last copy.
Result<std::string> quarantine_role_data(FileSystem& file_system, NodeId node_id) {
  const Result<std::vector<std::string>> names = file_system.list_directory("");
  CIRRUS_RETURN_IF_ERROR(names);
  const auto is_present = [&](const char* name) { return std::ranges::count(*names, name) > 0; };
  if (std::ranges::none_of(kRoleDirectoryNames, is_present)) return std::string();
  if (std::ranges::none_of(*names, is_node_file_name)) {
    return make_error(ErrorCode::invalid_argument,
                      "{} has an entry 'logs' or 'storage', but is no cirruskv data directory; "
                      "choose an empty directory",
                      file_system.get_root_path());
  }

  CIRRUS_PROBE("a node has lost both copies of its identity");
  std::string directory = fmt::format("{}{:x}", kQuarantinePrefix, node_id);
  CIRRUS_RETURN_IF_ERROR(file_system.create_directory(directory));
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(""));
  std::vector<const char*> moved_names(kRoleDirectoryNames.begin(), kRoleDirectoryNames.end());
  moved_names.push_back(kCoordinatorFileName);
  moved_names.push_back(kTenantDirectoryName);
  for (const char* name : moved_names) {
    if (is_present(name)) CIRRUS_RETURN_IF_ERROR(file_system.rename(name, directory + "/" + name));
  }
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(directory));
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(""));
  return directory;
}

Result<LoadedIdentity> format_directory(FileSystem& file_system, const NodeIdentity& identity) {
  Result<std::string> quarantine_directory = quarantine_role_data(file_system, identity.node_id);
  CIRRUS_RETURN_IF_ERROR(quarantine_directory);
  CIRRUS_RETURN_IF_ERROR(format_coordinator_file(file_system));
  CIRRUS_RETURN_IF_ERROR(store_identity(file_system, identity));
  return LoadedIdentity{identity, *std::move(quarantine_directory), true};
}

Error make_copy_error(const FileSystem& file_system, const NodeIdentity& identity,
                      const Address& address) {
  CIRRUS_PROBE("a data directory starts at another address");
  return make_error(ErrorCode::duplicate_node,
                    "data directory {0} belongs to node {1:x} at {2}, so it cannot run at {3}. For "
                    "a new node, use an empty directory. If the node has left {2} for good, run "
                    "`cirruskv move-node --data-directory {0} --public-address {3}`",
                    file_system.get_root_path(), identity.node_id, identity.address->to_string(),
                    address.to_string());
}

}  // namespace

Result<LoadedIdentity> load_identity(FileSystem& file_system, const std::string& cluster_id,
                                     const Address& address, NodeId unused_node_id,
                                     const std::optional<std::string>& zone) {
  const Result<std::vector<NodeIdentity>> copies = read_intact_copies(file_system);
  CIRRUS_RETURN_IF_ERROR(copies);
  if (!zone.has_value() && (copies->empty() || !copies->front().zone.empty())) {
    return make_error(ErrorCode::invalid_argument,
                      "the node in {} listens beyond loopback, so it needs --zone, the name of its "
                      "physical machine or rack; with host names as zones, the virtual machines or "
                      "containers of one machine could hold every replica",
                      file_system.get_root_path());
  }
  if (copies->empty()) {
    return format_directory(
        file_system,
        {.cluster_id = cluster_id, .node_id = unused_node_id, .address = address, .zone = *zone});
  }

  NodeIdentity identity = copies->front();
  // A node that has never joined a cluster holds no data, so a mistyped id can be corrected.
  if (identity.cluster_id != cluster_id && identity.instance_id != 0) {
    return make_error(ErrorCode::wrong_cluster,
                      "data directory {} belongs to cluster '{}', but the cluster file has '{}'; "
                      "check the cluster file, or use an empty data directory",
                      file_system.get_root_path(), identity.cluster_id, cluster_id);
  }
  identity.cluster_id = cluster_id;
  identity.zone = zone.value_or("");
  if (identity.address != address) {
    if (identity.instance_id == 0) {
      identity.node_id = unused_node_id;
    } else if (identity.address.has_value()) {
      return make_copy_error(file_system, identity, address);
    } else {
      // Counting the first address as a move makes the cluster refuse every other format 1 copy.
      identity.move_count = 1;
    }
    identity.address = address;
  }
  CIRRUS_RETURN_IF_ERROR(mark_engines_of_earlier_formats(file_system));
  // This also converts an earlier disk format, so its binaries refuse the directory from here on.
  for (const char* name : kIdentityFileNames) {
    CIRRUS_RETURN_IF_ERROR(update_record_file(file_system, name, identity));
  }
  const bool is_new = identity.node_id == unused_node_id;
  return LoadedIdentity{.identity = std::move(identity), .is_new = is_new};
}

Result<NodeIdentity> move_identity(FileSystem& file_system, const Address& address) {
  const Result<std::vector<NodeIdentity>> copies = read_intact_copies(file_system);
  CIRRUS_RETURN_IF_ERROR(copies);
  if (copies->empty() || copies->front().instance_id == 0) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is not the data directory of a node that has joined a cluster",
                      file_system.get_root_path());
  }
  NodeIdentity identity = copies->front();
  // Another copy of a format 1 directory may have taken count 1 by starting.
  identity.move_count += identity.address.has_value() ? 1 : 2;
  if (!identity.previous_address.has_value()) identity.previous_address = identity.address;
  identity.address = address;
  CIRRUS_RETURN_IF_ERROR(store_identity(file_system, identity));
  return identity;
}

Result<NodeIdentity> read_identity(FileSystem& file_system) {
  const Result<std::vector<NodeIdentity>> copies = read_intact_copies(file_system);
  CIRRUS_RETURN_IF_ERROR(copies);
  if (!copies->empty()) return copies->front();
  return make_error(ErrorCode::invalid_argument,
                    "{} is not a node's data directory: it has no intact identity file",
                    file_system.get_root_path());
}

Result<NodeIdentity> fence_identity(FileSystem& file_system, const NodeFence& fence) {
  Result<NodeIdentity> identity = read_identity(file_system);
  CIRRUS_RETURN_IF_ERROR(identity);
  if (std::exchange(identity->fence, fence) != fence) {
    CIRRUS_RETURN_IF_ERROR(store_identity(file_system, *identity));
  }
  return identity;
}

Status store_identity(FileSystem& file_system, const NodeIdentity& identity) {
  CIRRUS_RETURN_IF_ERROR(mark_engines_of_earlier_formats(file_system));
  for (const char* name : kIdentityFileNames) {
    CIRRUS_RETURN_IF_ERROR(write_record_file(file_system, name, identity));
  }
  return {};
}

bool may_have_role_data(FileSystem& file_system, const char* directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  if (!names.is_ok()) return !names.has_error(ErrorCode::file_not_found);
  return std::ranges::any_of(*names, is_role_entry_name);
}

}  // namespace cirrus::node
