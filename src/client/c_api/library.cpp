// The process-wide functions of the C ABI: versions, errors and the network threads.

#include "client/c_api/library.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/crypto.h>
#include <pthread.h>

#include <algorithm>
#include <future>
#include <unordered_set>

#include "base/software_version.h"
#include "client/c_api/host_process.h"
#include "client/c_api/option_values.h"
#include "runtime/real/thread_start.h"

namespace cirrus::c_api {
namespace {

constexpr int kMinApiVersion = 510;

// The C ABI has no handle for this state, so it is a global.
struct Library {
  std::atomic<int> api_version = 0;
  std::vector<NetworkThread> network_threads;  // Constant once is_network_set_up.
  std::atomic<bool> is_network_set_up = false;
  std::atomic<size_t> application_thread_count = 0;
  std::atomic<bool> has_network_run = false;
  std::atomic<bool> is_stop_requested = false;
  PythonHost python_host;

  std::mutex mutex;
  NetworkSettings settings;
  std::vector<std::pair<void (*)(void*), void*>> completion_hooks;
  std::unordered_set<const void*> retained_handles;
};

// Never destroyed, because the network thread may still run while the process exits.
Library& get_library() {
  static Library& library = *new Library;
  return library;
}

constinit thread_local std::optional<size_t> network_thread_index;
constinit thread_local bool has_requested_stop = false;

// The mutexes are held across fork(), so that the child inherits consistent state.
void lock_before_fork() {
  get_library().mutex.lock();
  for (NetworkThread& thread : get_network_threads()) thread.lock_before_fork();
}

template <ForkSide kSide>
void unlock_after_fork() {
  for (NetworkThread& thread : get_network_threads()) thread.unlock_after_fork(kSide);
  get_library().mutex.unlock();
}

void run_network_thread(size_t index) {
  Library& library = get_library();
  network_thread_index = index;
  get_network_thread().run();
  std::unique_lock lock(library.mutex);
  const auto hooks = library.completion_hooks;
  lock.unlock();
  for (const auto& [hook, parameter] : hooks) hook(parameter);
}

void run_additional_network_thread(size_t index) {
  std::unique_lock lock(get_library().mutex);
  get_library().python_host.attach_thread();
  lock.unlock();
  run_network_thread(index);
}

Status run_network_threads() {
  std::vector<std::jthread> other_threads;
  Status status;
  for (size_t index = 1; index < get_network_threads().size(); ++index) {
    Result<std::jthread> thread = start_thread(run_additional_network_thread, index);
    if (thread.is_ok()) {
      other_threads.push_back(*std::move(thread));
      continue;
    }
    // A stopped loop only fails its futures.
    status = thread.get_error();
    fdb_stop_network();
    run_network_thread(index);
  }
  run_network_thread(0);
  return status;
}

// Returns after the stop even if a callback never does.
Status run_network_threads_detached() {
  const auto task = std::make_shared<std::packaged_task<Status()>>(run_network_threads);
  std::future<Status> result = task->get_future();
  CIRRUS_RETURN_IF_ERROR(start_detached_thread([task] { (*task)(); }));
  get_library().is_stop_requested.wait(false);
  return result.wait_for(kCallbackTimeout) == std::future_status::ready ? result.get() : Status();
}

// The library's OpenSSL is a private copy. The host's configuration file is written for another
// version, and may load modules that are linked against that.
[[gnu::constructor]] void ignore_openssl_configuration() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ATEXIT, nullptr);
}

}  // namespace

std::span<NetworkThread> get_network_threads() { return get_library().network_threads; }

size_t get_network_thread_index() {
  if (!network_thread_index.has_value()) {
    network_thread_index = get_library().application_thread_count++ % get_network_threads().size();
  }
  return *network_thread_index;
}

NetworkThread& get_network_thread() { return get_network_threads()[get_network_thread_index()]; }

bool has_network_ended() {
  return std::ranges::all_of(get_network_threads(), &NetworkThread::has_ended);
}

void retain_handle(const void* handle) {
  const std::lock_guard lock(get_library().mutex);
  get_library().retained_handles.insert(handle);
}

const PythonHost& get_python_host() { return get_library().python_host; }

bool has_current_thread_requested_stop() { return has_requested_stop; }

int get_api_version() { return get_library().api_version; }

Result<DatabaseOptions> make_database_options(const Status& cluster_file_status) {
  Library& library = get_library();
  if (!library.is_network_set_up) return Error{ErrorCode::network_not_setup, {}};
  for (NetworkThread& thread : get_network_threads()) CIRRUS_RETURN_IF_ERROR(thread.check_open());

  const std::lock_guard lock(library.mutex);
  // The end of this thread would free its OpenSSL state under a global lock. In the child of a
  // fork(), a thread that no longer exists may hold that lock.
  const absl::Cleanup free_thread_state = [] { OPENSSL_thread_stop(); };
  DatabaseOptions options;
  CIRRUS_RETURN_IF_ERROR(library.settings.apply_to(options));
  CIRRUS_RETURN_IF_ERROR(cluster_file_status);
  return options;
}

}  // namespace cirrus::c_api

using namespace cirrus;
using namespace cirrus::c_api;

fdb_error_t fdb_select_api_version_impl(int runtime_version, int header_version) {
  if (get_api_version() != 0) return to_number(ErrorCode::api_version_already_set);
  if (runtime_version > header_version) return to_number(ErrorCode::api_version_invalid);
  if (runtime_version < kMinApiVersion || runtime_version > FDB_LATEST_API_VERSION) {
    return to_number(ErrorCode::api_version_not_supported);
  }
  get_library().api_version = runtime_version;
  return 0;
}

int fdb_get_max_api_version() { return FDB_LATEST_API_VERSION; }

const char* fdb_get_client_version() {
  // Never destroyed, because a binding's threads can outlive the static destructors.
  static const auto& version =
      *new std::string(fmt::format("{},cirruskv,0", cirrus::get_software_version()));
  return version.c_str();
}

const char* fdb_get_error(fdb_error_t code) {
  return code == 0 ? "Success" : get_error_definition(to_error_code(code)).description;
}

fdb_bool_t fdb_error_predicate(int predicate, fdb_error_t code) {
  const ErrorCode error = get_equivalent_error(to_error_code(code));
  const bool is_maybe_committed = error == ErrorCode::commit_unknown_result;
  const bool is_not_committed = get_error_definition(error).error_class == ErrorClass::retryable;
  switch (predicate) {
    case FDB_ERROR_PREDICATE_RETRYABLE:
      return is_maybe_committed || is_not_committed;
    case FDB_ERROR_PREDICATE_MAYBE_COMMITTED:
      return is_maybe_committed;
    case FDB_ERROR_PREDICATE_RETRYABLE_NOT_COMMITTED:
      return is_not_committed;
    default:
      return false;
  }
}

fdb_error_t fdb_network_set_option(FDBNetworkOption option, const uint8_t* value,
                                   int value_length) {
  Library& library = get_library();
  const std::lock_guard lock(library.mutex);
  return to_number(library.settings.set_option(option, to_view(value, value_length)));
}

fdb_error_t fdb_setup_network() {
  Library& library = get_library();
  const std::lock_guard lock(library.mutex);
  if (library.api_version == 0) return to_number(ErrorCode::api_version_unset);
  if (library.is_network_set_up) return to_number(ErrorCode::network_already_setup);
  const Result<size_t> thread_count = library.settings.get_thread_count();
  if (!thread_count.is_ok()) return to_number(thread_count.get_error().code);
  try {
    library.network_threads = std::vector<NetworkThread>(*thread_count);
  } catch (const std::system_error&) {
    return to_number(ErrorCode::io_error);
  }
  library.is_network_set_up = true;
  pthread_atfork(lock_before_fork, unlock_after_fork<ForkSide::parent>,
                 unlock_after_fork<ForkSide::child>);
  return 0;
}

fdb_error_t fdb_run_network() {
  Library& library = get_library();
  if (!library.is_network_set_up) return to_number(ErrorCode::network_not_setup);
  if (library.has_network_run.exchange(true)) {
    return to_number(ErrorCode::network_cannot_be_restarted);
  }
  if (const Status status = get_network_threads()[0].check_open(); !status.is_ok()) {
    return to_number(status);
  }
  library.python_host.detect_interpreter([] { get_library().python_host.record_finalization(); });
  return to_number(can_callback_block_the_stop() ? run_network_threads_detached()
                                                 : run_network_threads());
}

fdb_error_t fdb_stop_network() {
  if (!get_library().is_network_set_up) return to_number(ErrorCode::network_not_setup);
  has_requested_stop = true;
  for (NetworkThread& thread : get_network_threads()) thread.stop();
  get_library().is_stop_requested = true;
  get_library().is_stop_requested.notify_all();
  return 0;
}

fdb_error_t fdb_add_network_thread_completion_hook(void (*hook)(void*), void* parameter) {
  Library& library = get_library();
  if (!library.is_network_set_up) return to_number(ErrorCode::network_not_setup);
  const std::lock_guard lock(library.mutex);
  library.completion_hooks.emplace_back(hook, parameter);
  return 0;
}
