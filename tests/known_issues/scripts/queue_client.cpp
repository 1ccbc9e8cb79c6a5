// Checked workloads on keys of the form queue/<queue_index>/<item_index>.
// Usage: queue_client MODE TENANT [NAME=INTEGER...]. Prints the number of committed transactions.
#define FDB_API_VERSION 730
#include <foundationdb/fdb_c.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <functional>
#include <map>
#include <random>
#include <string>
#include <thread>
#include <vector>

#define BYTES(text) reinterpret_cast<const uint8_t*>((text).data()), static_cast<int>((text).size())

namespace {

using Clock = std::chrono::steady_clock;

constexpr int kWrongAnswerExitCode = 3;

std::map<std::string, long> options = {
    {"thread_count", 1}, {"queue_count", 1},   {"batch_size", 1},          {"is_reverse", 0},
    {"first_index", 0},  {"value_bytes", 100}, {"duration_seconds", 3600}, {"interval_us", 0}};
FDBTenant* tenant;
Clock::time_point deadline;
std::atomic<long> transaction_count = 0;
thread_local std::mt19937_64 generator{std::random_device{}()};

void exit_on_error(fdb_error_t error) {
  if (error == 0) return;
  std::fprintf(stderr, "queue_client: %s\n", fdb_get_error(error));
  _exit(2);
}

std::string make_key(long queue_index, long item_index) {
  char key[64];
  std::snprintf(key, sizeof key, "queue/%05ld/%09ld", queue_index, item_index);
  return key;
}

void set_item(FDBTransaction* transaction, long queue_index, long item_index) {
  std::string value(options.at("value_bytes"), 0);
  for (size_t offset = 0; offset < value.size(); offset += 8) {
    const uint64_t bits = generator();
    std::memcpy(&value[offset], &bits, std::min<size_t>(8, value.size() - offset));
  }
  const std::string key = make_key(queue_index, item_index);
  fdb_transaction_set(transaction, BYTES(key), BYTES(value));
}

fdb_error_t finish_future(FDBFuture* future) {
  exit_on_error(fdb_future_block_until_ready(future));
  const fdb_error_t error = fdb_future_get_error(future);
  fdb_future_destroy(future);
  return error;
}

// Runs `body` and a commit in the standard retry loop, at most once in each `interval_us`.
void run_transaction(const std::function<fdb_error_t(FDBTransaction*)>& body) {
  thread_local Clock::time_point start_time = Clock::now();
  std::this_thread::sleep_until(start_time += std::chrono::microseconds(options.at("interval_us")));
  FDBTransaction* transaction;
  exit_on_error(fdb_tenant_create_transaction(tenant, &transaction));
  while (true) {
    fdb_error_t error = body(transaction);
    if (!error) error = finish_future(fdb_transaction_commit(transaction));
    if (!error) break;
    exit_on_error(finish_future(fdb_transaction_on_error(transaction, error)));
  }
  fdb_transaction_destroy(transaction);
  ++transaction_count;
}

// Reads at most `batch_size` keys of one queue, from `begin_index` on.
fdb_error_t read_keys(FDBTransaction* transaction, long queue_index, long begin_index,
                      std::vector<std::string>& keys) {
  const std::string begin = make_key(queue_index, begin_index);
  const std::string end = make_key(queue_index, 999'999'999);
  FDBFuture* future = fdb_transaction_get_range(
      transaction, BYTES(begin), 0, 1, BYTES(end), 0, 1, options.at("batch_size"), 0,
      FDB_STREAMING_MODE_EXACT, 1, 0, options.at("is_reverse"));
  exit_on_error(fdb_future_block_until_ready(future));
  const FDBKeyValue* rows;
  int row_count = 0;
  fdb_bool_t has_more;
  const fdb_error_t error = fdb_future_get_keyvalue_array(future, &rows, &row_count, &has_more);
  keys.clear();
  for (int index = 0; index < row_count && !error; ++index) {
    keys.emplace_back(reinterpret_cast<const char*>(rows[index].key), rows[index].key_length);
  }
  fdb_future_destroy(future);
  return error;
}

// Visits the thread's queues in rotation, until the deadline or until `visit_queue` returns false.
void visit_queues(long thread_index, const std::function<bool(long)>& visit_queue) {
  for (bool has_more = true; has_more;) {
    for (long index = thread_index; index < options.at("queue_count");
         index += options.at("thread_count")) {
      if (Clock::now() > deadline) return;
      has_more = visit_queue(index);
    }
  }
}

// Sets the items from `first_index` to `item_count` of each queue, in increasing order.
void push_items(long thread_index) {
  std::map<long, long> pushed_counts;
  visit_queues(thread_index, [&](long queue_index) {
    const long begin = options.at("first_index") + pushed_counts[queue_index];
    const long end = std::min(begin + options.at("batch_size"), options.at("item_count"));
    run_transaction([&](FDBTransaction* transaction) {
      for (long index = begin; index < end; ++index) set_item(transaction, queue_index, index);
      return 0;
    });
    pushed_counts[queue_index] += end - begin;
    return end < options.at("item_count");
  });
}

// Reads and clears the first or last items of each queue, and checks their order.
void pop_items(long thread_index) {
  std::map<long, long> popped_counts;
  std::vector<std::string> keys;
  visit_queues(thread_index, [&](long queue_index) {
    run_transaction([&](FDBTransaction* transaction) {
      const fdb_error_t error = read_keys(transaction, queue_index, 0, keys);
      for (const std::string& key : keys) fdb_transaction_clear(transaction, BYTES(key));
      return error;
    });
    for (const std::string& key : keys) {
      const long count = popped_counts[queue_index]++;
      const std::string expected_key =
          make_key(queue_index, options.at("is_reverse") ? options.at("item_count") - 1 - count
                                                         : options.at("first_index") + count);
      if (key == expected_key) continue;
      std::fprintf(stderr, "queue_client: key=%s, expected=%s\n", key.c_str(),
                   expected_key.c_str());
      _exit(kWrongAnswerExitCode);
    }
    return !keys.empty();
  });
}

// Gets `batch_size` random items of queue 0 in each transaction.
void get_items(long) {
  while (Clock::now() < deadline) {
    run_transaction([](FDBTransaction* transaction) {
      std::vector<FDBFuture*> futures;
      for (long count = 0; count < options.at("batch_size"); ++count) {
        const std::string key = make_key(0, generator() % options.at("item_count"));
        futures.push_back(fdb_transaction_get(transaction, BYTES(key), 1));
      }
      fdb_error_t error = 0;
      for (FDBFuture* future : futures) error = std::max(error, finish_future(future));
      return error;
    });
  }
}

// Reads each queue once, in pages of `batch_size` items.
void scan_items(long thread_index) {
  std::map<long, long> next_indexes;
  std::vector<std::string> keys;
  visit_queues(thread_index, [&](long queue_index) {
    run_transaction([&](FDBTransaction* transaction) {
      return read_keys(transaction, queue_index, next_indexes[queue_index], keys);
    });
    next_indexes[queue_index] += keys.size();
    return !keys.empty();
  });
}

}  // namespace

int main(int argument_count, char** argument_values) {
  const std::map<std::string, void (*)(long)> modes = {
      {"push", push_items}, {"pop", pop_items}, {"get", get_items}, {"scan", scan_items}};
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  for (size_t index = 2; index < arguments.size(); ++index) {
    const size_t separator_index = arguments[index].find('=');
    options[arguments[index].substr(0, separator_index)] =
        std::stol(arguments[index].substr(separator_index + 1));
  }
  exit_on_error(fdb_select_api_version(FDB_API_VERSION));
  exit_on_error(fdb_setup_network());
  std::thread([] { exit_on_error(fdb_run_network()); }).detach();
  FDBDatabase* database;
  exit_on_error(fdb_create_database(nullptr, &database));
  exit_on_error(fdb_database_open_tenant(database, BYTES(arguments.at(1)), &tenant));
  deadline = Clock::now() + std::chrono::seconds(options.at("duration_seconds"));
  std::vector<std::thread> threads;
  for (long index = 0; index < options.at("thread_count"); ++index) {
    threads.emplace_back(modes.at(arguments.at(0)), index);
  }
  for (std::thread& thread : threads) thread.join();
  std::printf("%ld\n", transaction_count.load());
  std::fflush(stdout);
  _exit(0);
}
