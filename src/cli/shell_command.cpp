#include <unistd.h>

#include <future>
#include <iostream>
#include <thread>

#include "cli/command.h"
#include "cli/connection.h"
#include "cli/name_option.h"
#include "cli/shell/interpreter.h"
#include "cli/shell/line_editor.h"
#include "cli/standard_output.h"
#include "client/tenant_variable.h"
#include "runtime/real/real_runtime.h"

namespace cirrus::cli {
namespace {

struct ShellOptions {
  ConnectionOptions connection;
  std::string tenant_name;
  std::optional<std::string> script;
  double timeout_seconds = 15;
};

// Runs the input on a thread of its own, since reading blocks and the connections must stay
// served. That thread uses the interpreter only while none of its tasks runs.
class Shell {
 public:
  Shell(RealRuntime& runtime, Interpreter& interpreter)
      : runtime_(runtime), interpreter_(interpreter), tasks_(runtime.get_scheduler()) {}

  Status run(const ShellOptions& options) {
    const Future<Status> result;
    const std::jthread input_thread([&] {
      runtime_.post([&result, status = process_input(options)] { result.set_value(status); });
    });
    return runtime_.run(make_task<Status>(result));
  }

 private:
  template <typename Value>
  static Task<> fulfill_promise(Task<Value> task, std::promise<Value> promise) {
    promise.set_value(co_await task);
  }

  template <typename Value>
  Value run_on_event_loop(const std::function<Task<Value>()>& make_task) {
    std::promise<Value> promise;
    std::future<Value> future = promise.get_future();
    runtime_.post([&] { tasks_.spawn(fulfill_promise(make_task(), std::move(promise))); });
    return future.get();
  }

  Status process_input(const ShellOptions& options) {
    if (options.script) {
      std::istringstream script(*options.script);
      return run_script(script);
    }
    if (isatty(STDIN_FILENO) == 0) return run_script(std::cin);
    run_interactively();
    return {};
  }

  // Stops at the first error.
  Status run_script(std::istream& input) {
    std::string line;
    for (size_t number = 1; !interpreter_.has_exited() && std::getline(input, line); ++number) {
      if (std::ferror(stdin) != 0) break;  // The line may be truncated.
      const Status status = run_line(line);
      if (status.is_ok()) continue;
      const Error& error = status.get_error();
      const std::string cause =
          error.message.empty() ? get_error_definition(error.code).description : error.message;
      return make_error(error.code, "line {}: {}", number, cause);
    }
    if (std::ferror(stdin) != 0) {
      return make_error(ErrorCode::io_error, "cannot read the standard input: {}",
                        describe_errno());
    }
    if (!interpreter_.is_in_transaction()) return {};
    return make_error(ErrorCode::invalid_argument,
                      "the input ended before commit, so the transaction is discarded");
  }

  void run_interactively() {
    const char* home_directory = std::getenv("HOME");
    LineEditor editor(home_directory ? fmt::format("{}/.cirruskv_history", home_directory) : "",
                      [this](Statement preceding_words, Bytes prefix) {
                        return run_on_event_loop<std::vector<Bytes>>(
                            [&] { return interpreter_.find_completions(preceding_words, prefix); });
                      });
    fmt::print("Type help for the commands. Tab completes commands, tenants and keys.\n");
    while (!interpreter_.has_exited()) {
      const std::optional<std::string> line = editor.read_line(interpreter_.get_prompt());
      if (!line) return fmt::print("\n");
      const Status status = run_line(*line);
      if (!status.is_ok()) fmt::print(stderr, "{}\n", status.get_error().to_string());
    }
  }

  Status run_line(std::string_view line) {
    const Result<std::vector<Statement>> statements = parse_statements(line);
    if (!statements.is_ok()) {
      interpreter_.fail_statements(split_malformed_line(line));
      return statements.get_error();
    }
    for (std::span remaining(*statements); !remaining.empty() && !interpreter_.has_exited();
         remaining = remaining.subspan(1)) {
      Status status = run_statement(remaining.front());
      if (status.is_ok()) continue;
      interpreter_.fail_statements(remaining);
      return status;
    }
    return {};
  }

  Status run_statement(const Statement& statement) {
    const Result<std::string> output =
        run_on_event_loop<Result<std::string>>([&] { return interpreter_.execute(statement); });
    CIRRUS_RETURN_IF_ERROR(output);
    fmt::print("{}", *output);
    // The last word of a value that lacks its quotes can look like a time to live.
    if (statement.size() == 4 && statement[0] == "set" && statement[3] != "0") {
      fmt::print(stderr, "{} expires after {} ms. A value with spaces needs double quotes.\n",
                 quote_bytes(statement[1]), statement[3]);
    }
    return flush_standard_output();
  }

  RealRuntime& runtime_;
  Interpreter& interpreter_;
  TaskGroup tasks_;
};

Status run_shell(const ShellOptions& options) {
  const Result<std::string> tenant_name =
      options.tenant_name.empty() ? client::read_tenant_variable() : options.tenant_name;
  CIRRUS_RETURN_IF_ERROR(tenant_name);
  const Result<ConnectionSettings> settings = load_connection_settings(options.connection);
  CIRRUS_RETURN_IF_ERROR(settings);
  RealRuntime runtime;
  runtime.set_minimum_severity(Severity::error);
  Database database(runtime, settings->cluster_file,
                    {.transport = settings->transport,
                     .default_tenant_name = *tenant_name,
                     .on_cluster_file_change = settings->on_cluster_file_change});
  database.get_options().reload_cluster_file = [path = options.connection.cluster_file_path] {
    return read_cluster_file(path);
  };
  const Duration timeout = from_seconds(options.timeout_seconds);
  CIRRUS_RETURN_IF_ERROR(runtime.run(database.wait_until_connected(timeout)));
  Interpreter interpreter(database, timeout);
  return Shell(runtime, interpreter).run(options);
}

}  // namespace

void add_shell_command(CommandSet& commands) {
  auto options = std::make_shared<ShellOptions>();
  CLI::App& command =
      commands.add("shell", "Read and write keys", [options] { return run_shell(*options); });
  add_connection_options(command, options->connection);
  command
      .add_option(
          "--tenant", options->tenant_name,
          "The tenant to start in; by default $CIRRUSKV_TENANT, the credential's, or `default`")
      ->transform(make_name_transform());
  command.add_option("-e,--execute", options->script, "Run these statements and exit");
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait for each statement")
      ->check(CLI::Range(0.001, 1e6).description(""))
      ->capture_default_str();
}

}  // namespace cirrus::cli
