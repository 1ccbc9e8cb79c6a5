#include "client/c_api/option_values.h"

#include <cstdlib>
#include <limits>

#include "base/serialization.h"

namespace cirrus::c_api {
namespace {

constexpr int64_t kMaxInteger = std::numeric_limits<int32_t>::max();

// Passes the option's integer to `store` if it is within [minimum, maximum].
Status parse_integer(BytesView value, int64_t minimum, int64_t maximum, const auto& store) {
  const Result<int64_t> number = deserialize<int64_t>(value);
  if (!number.is_ok() || *number < minimum || *number > maximum) {
    return make_error(ErrorCode::invalid_option_value,
                      "{} is not an 8-byte little-endian integer from {} to {}",
                      escape_bytes(value), minimum, maximum);
  }
  store(*number);
  return {};
}

std::string read_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace

std::optional<Bytes> NetworkSettings::find_value(FDBNetworkOption option,
                                                 std::string_view name) const {
  if (const auto found = values_.find(option); found != values_.end()) return found->second;
  const char* value = std::getenv(fmt::format("FDB_NETWORK_OPTION_{}", name).c_str());
  return value == nullptr ? std::nullopt : std::optional<Bytes>(value);
}

rpc::PemSource NetworkSettings::find_pem(FDBNetworkOption path_option,
                                         FDBNetworkOption bytes_option, std::string_view name,
                                         const char* path_variable) const {
  if (auto content = find_value(bytes_option, fmt::format("TLS_{}_BYTES", name)))
    return {{}, *std::move(content)};
  return {find_value(path_option, fmt::format("TLS_{}_PATH", name))
              .value_or(read_variable(path_variable)),
          {}};
}

Status NetworkSettings::apply_to(DatabaseOptions& options) const {
  options.default_tenant_name = read_variable("CIRRUSKV_TENANT");
  rpc::CredentialSource source{
      find_pem(FDB_NET_OPTION_TLS_CERT_PATH, FDB_NET_OPTION_TLS_CERT_BYTES, "CERT",
               "FDB_TLS_CERTIFICATE_FILE"),
      find_pem(FDB_NET_OPTION_TLS_KEY_PATH, FDB_NET_OPTION_TLS_KEY_BYTES, "KEY",
               "FDB_TLS_KEY_FILE"),
      find_pem(FDB_NET_OPTION_TLS_CA_PATH, FDB_NET_OPTION_TLS_CA_BYTES, "CA", "FDB_TLS_CA_FILE"),
      find_value(FDB_NET_OPTION_TLS_PASSWORD, "TLS_PASSWORD")
          .value_or(read_variable("FDB_TLS_PASSWORD"))};
  if (source.certificate.is_empty()) source.certificate.path = read_variable("CIRRUSKV_CREDENTIAL");
  if (source.certificate.is_empty() && source.key.is_empty() && source.authority.is_empty())
    return {};
  Result<std::shared_ptr<rpc::TlsContext>> tls = rpc::TlsContext::load(std::move(source));
  if (tls.is_ok()) options.transport.tls = *tls;
  return tls.to_status();
}

Status apply_database_option(FDBDatabaseOption option, BytesView value, DatabaseOptions& options) {
  const auto set_default = [&](FDBTransactionOption transaction_option) {
    return apply_transaction_option(transaction_option, value, options.transaction);
  };
  constexpr int64_t kMaxWatchCount = 1'000'000;
  switch (option) {
    case FDB_DB_OPTION_MAX_WATCHES:
      return parse_integer(value, 0, kMaxWatchCount,
                           [&](int64_t count) { options.max_watch_count = count; });

    case FDB_DB_OPTION_TRANSACTION_TIMEOUT:
      return set_default(FDB_TR_OPTION_TIMEOUT);
    case FDB_DB_OPTION_TRANSACTION_RETRY_LIMIT:
      return set_default(FDB_TR_OPTION_RETRY_LIMIT);
    case FDB_DB_OPTION_TRANSACTION_MAX_RETRY_DELAY:
      return set_default(FDB_TR_OPTION_MAX_RETRY_DELAY);
    case FDB_DB_OPTION_TRANSACTION_SIZE_LIMIT:
      return set_default(FDB_TR_OPTION_SIZE_LIMIT);
    default:
      return {};
  }
}

Status apply_transaction_option(FDBTransactionOption option, BytesView value,
                                TransactionOptions& options) {
  constexpr int64_t kMinSizeLimit = 32;
  switch (option) {
    case FDB_TR_OPTION_TIMEOUT:
      return parse_integer(value, 0, kMaxInteger, [&](int64_t milliseconds) {
        options.timeout = milliseconds == 0 ? kNoTimeout : milliseconds * 1ms;
      });
    case FDB_TR_OPTION_RETRY_LIMIT:
      return parse_integer(value, -1, kMaxInteger, [&](int64_t count) {
        options.retry_limit = count < 0 ? std::nullopt : std::optional<uint32_t>(count);
      });
    case FDB_TR_OPTION_MAX_RETRY_DELAY:
      return parse_integer(value, 0, kMaxInteger, [&](int64_t milliseconds) {
        options.max_retry_delay = milliseconds * 1ms;
      });
    case FDB_TR_OPTION_SIZE_LIMIT:
      return parse_integer(value, kMinSizeLimit, kMaxTransactionBytes,
                           [&](int64_t byte_count) { options.size_limit_bytes = byte_count; });
    case FDB_TR_OPTION_READ_YOUR_WRITES_DISABLE:
      options.is_read_your_writes = false;
      return {};

    default:
      return {};
  }
}

}  // namespace cirrus::c_api
