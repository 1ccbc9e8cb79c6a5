#include "cli/store_options.h"

#include <filesystem>
#include <fstream>

#include "backup/encryption_key.h"
#include "base/secret_text.h"
#include "object_stores/s3_bucket.h"

namespace cirrus::cli {
namespace {

// Returns the first of the variables that is not empty.
std::string read_variable(std::initializer_list<const char*> names,
                          const char* default_value = "") {
  for (const char* name : names) {
    const char* value = std::getenv(name);
    if (value != nullptr && *value != '\0') return value;
  }
  return default_value;
}

S3Settings read_s3_settings() {
  S3Settings settings{.endpoint_url = read_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}),
                      .region = read_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1"),
                      .access_key_id = read_variable({"AWS_ACCESS_KEY_ID"}),
                      .secret_access_key = read_variable({"AWS_SECRET_ACCESS_KEY"}),
                      .session_token = read_variable({"AWS_SESSION_TOKEN"})};
  // The nodes have other working directories.
  const std::string ca_bundle_path = read_variable({"AWS_CA_BUNDLE"});
  if (!ca_bundle_path.empty()) settings.ca_bundle_path = std::filesystem::absolute(ca_bundle_path);
  return settings;
}

Result<Bytes> read_key_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  Bytes content(backup::kMaxKeyFileBytes + 1, '\0');
  file.read(content.data(), std::ssize(content));
  if (!file.is_open() || file.bad()) {
    const std::string cause = std::generic_category().message(errno);
    // A key may be any text of 24 bytes.
    const bool may_be_key = may_contain_key(path) ||
                            (backup::parse_user_key(path).is_ok() && path.find('/') == path.npos);
    return make_error(ErrorCode::invalid_argument, "cannot read --key-file {}: {}",
                      may_be_key ? kOmittedSecret : path, cause);
  }
  content.resize(file.gcount());
  Result<Bytes> key = backup::parse_user_key(content);
  if (key.is_ok()) return key;
  return make_error(key.get_error().code, "--key-file {}: {}", path, key.get_error().message);
}

}  // namespace

CLI::Option* add_key_file_option(CLI::App& command, StoreOptions& options) {
  return command.add_option("--key-file", options.key_file_path,
                            "The key that encrypts the objects");
}

void add_store_options(CLI::App& command, StoreOptions& options) {
  command.add_option("url", options.url, "file:///DIRECTORY or s3://BUCKET/PREFIX")->required();
  add_key_file_option(command, options);
}

Result<backup::StoreAccess> load_store_access(const StoreOptions& options) {
  backup::StoreAccess access{{options.url}};
  if (options.url.starts_with(S3Bucket::kScheme)) access.location.s3 = read_s3_settings();
  if (!options.key_file_path.has_value()) return access;
  Result<Bytes> key = read_key_file(*options.key_file_path);
  CIRRUS_RETURN_IF_ERROR(key);
  access.user_key = *std::move(key);
  return access;
}

}  // namespace cirrus::cli
