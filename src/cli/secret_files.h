#pragma once

// The files of a cluster's authority and credentials. All functions block.

#include <chrono>
#include <filesystem>
#include <set>

#include "rpc/tls/credential.h"

namespace cirrus::cli {

inline constexpr const char* kClusterFileName = "cirruskv.cluster";
inline constexpr const char* kAuthorityFileName = "authority.pem";
inline constexpr const char* kLedgerFileName = "issued-credentials.txt";
inline constexpr const char* kNodeCredentialFileName = "node.pem";
inline constexpr const char* kAdministratorCredentialFileName = "administrator.pem";

inline constexpr std::chrono::seconds kDefaultCredentialLifetime = std::chrono::days(365);

// Creates the authority, one node credential and one administrator credential in `directory`.
// Fails if it has an authority already.
Status create_cluster_secrets(const std::filesystem::path& directory, const std::string& cluster_id,
                              std::chrono::seconds credential_lifetime);

// Signs `credential`, records it next to the authority's file, and writes it to the new file
// `output_path` with mode 0600.
Result<rpc::Credential> issue_credential_file(const std::filesystem::path& authority_path,
                                              const rpc::Credential& credential,
                                              const std::filesystem::path& output_path);

// Returns the ids that the lists of issued credentials beside the files `neighbor_paths` have.
std::set<rpc::CredentialId> read_issued_ids(
    const std::vector<std::filesystem::path>& neighbor_paths);

// Returns `prefix`, a dash and random digits.
std::string make_cluster_id(std::string_view prefix);

}  // namespace cirrus::cli
