#pragma once

// Translates the numbered options of the C ABI.

#include <map>

#include "client/c_api/option_support.h"
#include "client/options.h"
#include "rpc/tls/tls_context.h"

namespace cirrus::c_api {

// The network options that affect its set-up, and the databases opened afterwards.
class NetworkSettings {
 public:
  // Fails like check_option_support().
  Status set_option(FDBNetworkOption option, BytesView value);

  // The variable FDB_NETWORK_OPTION_<NAME> supplies an option that has not been set. Fails with
  // invalid_credential, or unsupported_operation if a variable has peer criteria.
  Status apply_to(DatabaseOptions& options) const;

  // Returns client_threads_per_version, at most the core count. Fails with invalid_option_value.
  Result<size_t> get_thread_count() const;

 private:
  std::optional<Bytes> find_value(FDBNetworkOption option, std::string_view name) const;
  rpc::PemSource find_pem(FDBNetworkOption path_option, FDBNetworkOption bytes_option,
                          std::string_view name, const char* path_variable) const;

  std::map<FDBNetworkOption, Bytes> values_;
};

// Both fail with invalid_option_value, or like check_option_support().
Status apply_database_option(FDBDatabaseOption option, BytesView value, DatabaseOptions& options);
Status apply_transaction_option(FDBTransactionOption option, BytesView value,
                                TransactionOptions& options);

}  // namespace cirrus::c_api
