#include "cli/secret_files.h"

#include <fcntl.h>

#include <fstream>
#include <random>

#include "rpc/tls/certificate.h"
#include "rpc/tls/tls_context.h"
#include "runtime/real/file_descriptor.h"

namespace cirrus::cli {
namespace {

using std::filesystem::path;

constexpr auto kAuthorityLifetime = std::chrono::days(20 * 365);

Error make_write_error(const path& file_path) {
  return make_error(ErrorCode::io_error, "cannot write {}: {}", file_path.string(),
                    describe_errno());
}

Status check_absent(const path& file_path) {
  std::error_code error;
  if (!std::filesystem::exists(std::filesystem::symlink_status(file_path, error))) return {};
  return make_error(ErrorCode::invalid_argument, "{} exists, and secrets are never overwritten",
                    file_path.string());
}

Status write_secret_file(const path& file_path, BytesView content) {
  const FileDescriptor file(open(file_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_write_error(file_path);
  if (write(file.get(), content.data(), content.size()) == std::ssize(content) &&
      fsync(file.get()) == 0) {
    return {};
  }
  Error error = make_write_error(file_path);
  unlink(file_path.c_str());
  return error;
}

}  // namespace

Status create_cluster_secrets(const path& directory, const std::string& cluster_id,
                              std::chrono::seconds credential_lifetime) {
  const path authority_path = directory / kAuthorityFileName;
  const std::pair<rpc::Access, path> credentials[] = {
      {rpc::Access::node, directory / kNodeCredentialFileName},
      {rpc::Access::administrator, directory / kAdministratorCredentialFileName}};
  CIRRUS_RETURN_IF_ERROR(check_absent(authority_path));
  for (const auto& [access, file_path] : credentials)
    CIRRUS_RETURN_IF_ERROR(check_absent(file_path));

  const rpc::WallTime now = rpc::get_wall_time();
  CIRRUS_RETURN_IF_ERROR(write_secret_file(
      authority_path, rpc::create_authority(cluster_id, now + kAuthorityLifetime)));
  for (const auto& [access, file_path] : credentials) {
    const rpc::Credential credential{.principal = {access},
                                     .expiry_time = now + credential_lifetime};
    CIRRUS_RETURN_IF_ERROR(issue_credential_file(authority_path, credential, file_path));
  }
  return {};
}

Result<rpc::Credential> issue_credential_file(const path& authority_path,
                                              const rpc::Credential& credential,
                                              const path& output_path) {
  CIRRUS_RETURN_IF_ERROR(check_absent(output_path));
  const Result<std::string> authority = rpc::read_pem({.path = authority_path});
  CIRRUS_RETURN_IF_ERROR(authority);
  const Result<rpc::IssuedCredential> issued = rpc::issue_credential(*authority, credential);
  if (!issued.is_ok()) {
    return make_error(issued.get_error().code, "{}: {}", authority_path.string(),
                      issued.get_error().message);
  }
  // The record comes first: a credential whose id is unknown could never be revoked.
  const path ledger_path = authority_path.parent_path() / kLedgerFileName;
  if (!(std::ofstream(ledger_path, std::ios::app)
        << issued->credential.to_string() << ", file " << output_path.string() << '\n'
        << std::flush)) {
    return make_write_error(ledger_path);
  }
  CIRRUS_RETURN_IF_ERROR(write_secret_file(output_path, issued->pem));
  return issued->credential;
}

std::set<rpc::CredentialId> read_issued_ids(const std::vector<path>& neighbor_paths) {
  constexpr std::string_view kPrefix = "id ";
  std::set<rpc::CredentialId> ids;
  for (const path& neighbor_path : neighbor_paths) {
    std::ifstream ledger(neighbor_path.parent_path() / kLedgerFileName);
    for (std::string line; std::getline(ledger, line);) {
      if (!line.starts_with(kPrefix)) continue;
      const auto id =
          rpc::parse_credential_id(line.substr(kPrefix.size(), line.find(',') - kPrefix.size()));
      if (id.has_value()) ids.insert(*id);
    }
  }
  return ids;
}

std::string make_cluster_id(std::string_view prefix) {
  return fmt::format("{}-{:08x}", prefix, std::random_device()());
}

}  // namespace cirrus::cli
