#include "protocol/cluster_file.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <filesystem>

#include "base/checksum.h"
#include "runtime/real/posix_file_system.h"
#include "runtime/real/shared_file.h"

namespace cirrus {
namespace {

constexpr size_t kMaxClusterFileBytes = 64 * kKibibyte;
constexpr size_t kMaxClusterIdBytes = 128;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

Error make_syntax_error(std::string_view cause) {
  return make_error(ErrorCode::invalid_cluster_file, "{}; expected one line ID@HOST:PORT,...",
                    cause);
}

std::vector<std::string> split_and_trim(std::string_view text, const char* separators) {
  std::vector<std::string> parts;
  boost::split(parts, text, boost::is_any_of(separators));
  for (std::string& part : parts) boost::trim(part);
  std::erase(parts, "");
  return parts;
}

bool is_valid_cluster_id(std::string_view id) {
  return !id.empty() && id.size() <= kMaxClusterIdBytes &&
         boost::all(id, boost::is_alnum() || boost::is_any_of("_-.:"));
}

Error add_path(const std::string& path, const Error& error) {
  return make_error(ErrorCode::invalid_cluster_file, "cluster file {}: {}", path, error.message);
}

std::string get_incarnation_path(const std::string& path) { return path + ".incarnation"; }

Result<ClusterIncarnation> read_incarnation_file(const std::string& path) {
  constexpr size_t kMaxFileBytes = 256;
  const Result<std::unique_ptr<File>> file = open_posix_file_for_reading(path);
  if (file.has_error(ErrorCode::file_not_found)) return ClusterIncarnation{};
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<Bytes> content = (*file)->read(0, kMaxFileBytes);
  CIRRUS_RETURN_IF_ERROR(content);
  std::vector<std::string> words =
      split_and_trim(boost::erase_first_copy(*content, kByteOrderMark), ":");
  if (words.empty()) return ClusterIncarnation{};
  const bool is_pending = words.size() == 3 && words.back() == "pending";
  if (is_pending) words.pop_back();
  const std::optional<uint64_t> instance_id = parse_hexadecimal_id(words.front());
  const std::optional<uint64_t> incarnation_id = parse_hexadecimal_id(words.back());
  if (words.size() != 2 || !instance_id.has_value() || !incarnation_id.has_value()) {
    return Error{ErrorCode::invalid_cluster_file,
                 "expected two hexadecimal ids, INSTANCE:INCARNATION; delete this file to accept "
                 "any incarnation"};
  }
  return ClusterIncarnation{*instance_id, *incarnation_id, is_pending};
}

std::string format_incarnation(const ClusterIncarnation& incarnation) {
  return fmt::format("{:x}:{:x}{}\n", incarnation.instance_id, incarnation.incarnation_id,
                     incarnation.is_pending ? ":pending" : "");
}

// Returns an empty path if the environment names no such directory.
std::filesystem::path find_state_directory() {
  for (const auto& [variable, suffix] :
       {std::pair("XDG_STATE_HOME", "cirruskv"), std::pair("HOME", ".local/state/cirruskv")}) {
    const char* value = std::getenv(variable);
    if (value != nullptr && *value == '/') return std::filesystem::path(value) / suffix;
  }
  return {};
}

// `shared_incarnation` is the content of PATH.incarnation. The path is not canonical, because
// Kubernetes changes the target of the link with each update of a volume.
std::filesystem::path find_private_incarnation_path(const std::string& path,
                                                    const ClusterIncarnation& shared_incarnation) {
  const std::filesystem::path directory = find_state_directory();
  if (directory.empty()) return {};
  std::error_code error;
  const std::string key = std::filesystem::absolute(path, error).lexically_normal().string() +
                          format_incarnation(shared_incarnation);
  return directory / fmt::format("{:016x}.incarnation", compute_checksum(key));
}

}  // namespace

std::string ClusterFile::to_string() const {
  std::vector<std::string> addresses;
  addresses.reserve(coordinators.size());
  for (const Address& address : coordinators) addresses.push_back(address.to_string());
  return cluster_id + "@" + boost::join(addresses, ",");
}

Result<ClusterFile> parse_cluster_file(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<std::string> lines = split_and_trim(text, "\r\n");
  std::erase_if(lines, [](const std::string& line) { return line.starts_with('#'); });
  if (lines.size() != 1) return make_syntax_error(fmt::format("found {} lines", lines.size()));

  const std::string& line = lines.front();
  const size_t separator = line.find('@');
  if (separator == std::string::npos) {
    return make_syntax_error(fmt::format("'{}' has no '@'", escape_bytes(line)));
  }
  ClusterFile cluster_file{.cluster_id = boost::trim_copy(line.substr(0, separator))};
  if (!is_valid_cluster_id(cluster_file.cluster_id)) {
    return make_syntax_error(fmt::format("cluster id '{}' is not 1 to {} letters, digits or _-.:",
                                         escape_bytes(cluster_file.cluster_id),
                                         kMaxClusterIdBytes));
  }
  for (const std::string& item : split_and_trim(line.substr(separator + 1), ",")) {
    const Result<Address> address = parse_address(item);
    if (!address.is_ok())
      return Error{ErrorCode::invalid_cluster_file, address.get_error().message};
    if (std::ranges::count(cluster_file.coordinators, *address) > 0) {
      return make_syntax_error(fmt::format("coordinator {} is listed twice", item));
    }
    cluster_file.coordinators.push_back(*address);
  }
  if (cluster_file.coordinators.empty()) return make_syntax_error("no coordinator is listed");
  return cluster_file;
}

Result<ClusterFile> read_cluster_file(const std::string& path) {
  const Result<std::unique_ptr<File>> file = open_posix_file_for_reading(path);
  if (!file.is_ok()) return add_path(path, file.get_error());
  const Result<Bytes> text = (*file)->read(0, kMaxClusterFileBytes + 1);
  if (!text.is_ok()) return add_path(path, text.get_error());
  if (text->size() > kMaxClusterFileBytes) {
    return add_path(path, make_syntax_error(fmt::format("exceeds {} bytes", kMaxClusterFileBytes)));
  }
  Result<ClusterFile> cluster_file = parse_cluster_file(*text);
  if (!cluster_file.is_ok()) return add_path(path, cluster_file.get_error());
  const Result<ClusterIncarnation> incarnation = read_incarnation_file(get_incarnation_path(path));
  if (!incarnation.is_ok()) return add_path(get_incarnation_path(path), incarnation.get_error());
  cluster_file->incarnation = *incarnation;
  const std::filesystem::path private_path = find_private_incarnation_path(path, *incarnation);
  std::error_code error;
  if (!std::filesystem::exists(private_path, error)) return cluster_file;
  const Result<ClusterIncarnation> private_incarnation = read_incarnation_file(private_path);
  if (!private_incarnation.is_ok()) return add_path(private_path, private_incarnation.get_error());
  cluster_file->incarnation = *private_incarnation;
  return cluster_file;
}

Status write_incarnation_file(const std::string& path, const ClusterIncarnation& incarnation) {
  return replace_shared_file(get_incarnation_path(path), format_incarnation(incarnation), path);
}

Status write_private_incarnation_file(const std::string& path,
                                      const ClusterIncarnation& incarnation) {
  const Result<ClusterIncarnation> shared = read_incarnation_file(get_incarnation_path(path));
  CIRRUS_RETURN_IF_ERROR(shared);
  const std::filesystem::path private_path = find_private_incarnation_path(path, *shared);
  if (private_path.empty())
    return make_error(ErrorCode::io_error, "neither XDG_STATE_HOME nor HOME is an absolute path");
  std::error_code error;
  std::filesystem::create_directories(private_path.parent_path(), error);
  return replace_shared_file(private_path, format_incarnation(incarnation));
}

Status write_cluster_file(const std::string& path, const ClusterFile& cluster_file) {
  return replace_shared_file(path, cluster_file.to_string() + "\n");
}

}  // namespace cirrus
