#include "rpc/tls/library_context.h"

#include <openssl/core_dispatch.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <map>

#include "rpc/tls/openssl_objects.h"

namespace cirrus::rpc {
namespace {

constexpr const char* kProviderName = "cirruskv";

// OpenSSL's exit handler would free its state while an event loop or a worker may still use it.
[[gnu::constructor]] void disable_openssl_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

bool is_algorithm_needed(int operation, const OSSL_ALGORITHM& algorithm) {
  constexpr auto kKeyTypes =
      std::to_array<std::string_view>({"EC", "ED25519", "ED448", "RSA", "RSA-PSS", "X25519"});
  const std::string_view names = algorithm.algorithm_names;
  const std::string_view properties = algorithm.property_definition;
  return std::ranges::count(kKeyTypes, names.substr(0, names.find(':'))) > 0 &&
         (operation != OSSL_OP_DECODER || properties.ends_with("structure=SubjectPublicKeyInfo"));
}

struct FilteredProvider {
  FilteredProvider() {
    CIRRUS_ASSERT(source != nullptr, "{}", take_openssl_error());
    for (const int operation : {OSSL_OP_DECODER, OSSL_OP_KEYMGMT}) {
      int is_uncacheable = 0;
      const OSSL_ALGORITHM* algorithm =
          OSSL_PROVIDER_query_operation(source, operation, &is_uncacheable);
      for (; algorithm->algorithm_names != nullptr; ++algorithm) {
        if (is_algorithm_needed(operation, *algorithm)) algorithms[operation].push_back(*algorithm);
      }
      algorithms[operation].push_back(*algorithm);  // The terminator.
    }
  }

  OSSL_PROVIDER* source = OSSL_PROVIDER_load(OSSL_LIB_CTX_new(), "default");
  std::map<int, std::vector<OSSL_ALGORITHM>> algorithms;  // Of the filtered operations.
};

// Never destroyed, because a handshake may run while the process exits.
const FilteredProvider& get_provider() {
  static const auto* const kProvider = new FilteredProvider();
  return *kProvider;
}

const OSSL_ALGORITHM* query_operation(void* /*context*/, int operation, int* is_uncacheable) {
  const auto& [source, algorithms] = get_provider();
  const OSSL_ALGORITHM* unfiltered =
      OSSL_PROVIDER_query_operation(source, operation, is_uncacheable);
  return algorithms.contains(operation) ? algorithms.at(operation).data() : unfiltered;
}

int get_capabilities(void* /*context*/, const char* name, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(get_provider().source, name, callback, argument);
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** context) {
  using Function = void (*)();
  static const std::array<OSSL_DISPATCH, 3> kFunctions{
      {{OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<Function>(query_operation)},
       {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<Function>(get_capabilities)},
       {0, nullptr}}};
  *functions = kFunctions.data();
  *context = OSSL_PROVIDER_get0_provider_ctx(get_provider().source);
  return 1;
}

OSSL_LIB_CTX* create_library_context() {
  OPENSSL_init_ssl(OPENSSL_INIT_LOAD_CONFIG, nullptr);
  if (EVP_default_properties_is_fips_enabled(nullptr) == 1) return nullptr;
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  const bool is_loaded =
      context != nullptr &&
      OSSL_PROVIDER_add_builtin(context, kProviderName, initialize_provider) == 1 &&
      OSSL_PROVIDER_load(context, kProviderName) != nullptr;
  CIRRUS_ASSERT(is_loaded, "{}", take_openssl_error());
  return context;
}

}  // namespace

OSSL_LIB_CTX* get_tls_library_context() {
  static OSSL_LIB_CTX* const kContext = create_library_context();
  return kContext;
}

}  // namespace cirrus::rpc
