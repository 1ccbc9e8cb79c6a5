#include "client/c_api/option_values.h"

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cstdlib>
#include <limits>
#include <thread>

#include "base/serialization.h"
#include "client/tenant_variable.h"
#include "runtime/real/standard_error.h"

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

// The chain and the expiry of a peer's certificate are always verified, and no other criterion is.
Status check_peer_criteria(const std::string& criteria) {
  std::vector<std::string> terms;
  for (const std::string& term : boost::split(terms, criteria, boost::is_any_of(","))) {
    constexpr std::array<std::string_view, 5> kSatisfiedTerms{
        "", "Check.Valid=0", "Check.Valid=1", "Check.Unexpired=0", "Check.Unexpired=1"};
    if (std::ranges::count(kSatisfiedTerms, term) == 0) {
      return make_error(ErrorCode::unsupported_operation,
                        "tls_verify_peers criterion {} is not supported", escape_bytes(term));
    }
  }
  return {};
}

}  // namespace

Status NetworkSettings::set_option(FDBNetworkOption option, BytesView value) {
  CIRRUS_RETURN_IF_ERROR(check_option_support(option));
  if (option == FDB_NET_OPTION_TLS_VERIFY_PEERS) {
    CIRRUS_RETURN_IF_ERROR(check_peer_criteria(Bytes(value)));
  }
  if (option == FDB_NET_OPTION_CLIENT_THREADS_PER_VERSION) {
    return parse_integer(value, 1, kMaxInteger,
                         [&](int64_t count) { values_[option] = std::to_string(count); });
  }
  values_[option] = value;
  return {};
}

Result<size_t> NetworkSettings::get_thread_count() const {
  const Bytes text =
      find_value(FDB_NET_OPTION_CLIENT_THREADS_PER_VERSION, "CLIENT_THREADS_PER_VERSION")
          .value_or("1");
  const char* text_end = text.data() + text.size();
  unsigned count = 0;
  if (std::from_chars(text.data(), text_end, count).ptr != text_end || count == 0) {
    return make_error(ErrorCode::invalid_option_value,
                      "client_threads_per_version {} is not a positive integer",
                      escape_bytes(text));
  }
  return size_t{std::clamp(std::thread::hardware_concurrency(), 1U, count)};
}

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
  const Result<std::string> tenant_name = client::read_tenant_variable();
  CIRRUS_RETURN_IF_ERROR(tenant_name);
  options.default_tenant_name = *tenant_name;
  CIRRUS_RETURN_IF_ERROR(
      check_peer_criteria(find_value(FDB_NET_OPTION_TLS_VERIFY_PEERS, "TLS_VERIFY_PEERS")
                              .value_or(read_variable("FDB_TLS_VERIFY_PEERS"))));
  rpc::CredentialSource source{
      find_pem(FDB_NET_OPTION_TLS_CERT_PATH, FDB_NET_OPTION_TLS_CERT_BYTES, "CERT",
               "FDB_TLS_CERTIFICATE_FILE"),
      find_pem(FDB_NET_OPTION_TLS_KEY_PATH, FDB_NET_OPTION_TLS_KEY_BYTES, "KEY",
               "FDB_TLS_KEY_FILE"),
      find_pem(FDB_NET_OPTION_TLS_CA_PATH, FDB_NET_OPTION_TLS_CA_BYTES, "CA", "FDB_TLS_CA_FILE"),
      find_value(FDB_NET_OPTION_TLS_PASSWORD, "TLS_PASSWORD")
          .value_or(read_variable("FDB_TLS_PASSWORD"))};
  if (source.certificate.is_empty()) source.certificate.path = read_variable("CIRRUSKV_CREDENTIAL");
  if (source.certificate.is_empty() && source.key.is_empty() && source.authority.is_empty()) {
    const bool is_tls_required = find_value(FDB_NET_OPTION_TLS_DISABLE_PLAINTEXT_CONNECTION,
                                            "TLS_DISABLE_PLAINTEXT_CONNECTION")
                                     .has_value();
    if (!is_tls_required) return {};
    return make_error(ErrorCode::invalid_credential,
                      "tls_disable_plaintext_connection is set, but no credential is");
  }
  Result<std::shared_ptr<rpc::TlsContext>> tls = rpc::TlsContext::load(std::move(source));
  if (tls.is_ok()) {
    options.transport.tls = *tls;
  } else {
    // The C API returns only the number of the error.
    // Never destroyed, because its thread may be blocked.
    static StandardErrorWriter& writer = *new StandardErrorWriter;
    if (writer.enqueue_line(fmt::format("libfdb_c.so: {}\n", tls.get_error().message))) {
      flush_standard_error();
    }
  }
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
    case FDB_DB_OPTION_TRANSACTION_BYPASS_UNREADABLE:
      return set_default(FDB_TR_OPTION_BYPASS_UNREADABLE);
    case FDB_DB_OPTION_TRANSACTION_USED_DURING_COMMIT_PROTECTION_DISABLE:
      return set_default(FDB_TR_OPTION_USED_DURING_COMMIT_PROTECTION_DISABLE);
    default:
      return check_option_support(option);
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
    case FDB_TR_OPTION_BYPASS_UNREADABLE:
      options.can_read_versionstamp_placeholders = true;
      return {};
    case FDB_TR_OPTION_FIRST_IN_BATCH:
      options.is_first_in_batch = true;
      return {};
    case FDB_TR_OPTION_USED_DURING_COMMIT_PROTECTION_DISABLE:
      options.is_commit_protected = false;
      return {};
    default:
      return check_option_support(option);
  }
}

}  // namespace cirrus::c_api
