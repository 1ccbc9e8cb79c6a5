#include "cli/shell/interpreter.h"

#include "cli/shell/data_commands.h"
#include "protocol/prefix_range.h"
#include "runtime/combinators.h"

namespace cirrus::cli {
namespace {

constexpr Duration kCompletionTimeout = 1s;
constexpr uint32_t kMaxCompletionCount = 200;

Error make_usage_error(std::string message) {
  return {ErrorCode::invalid_argument, std::move(message)};
}

Task<std::vector<Bytes>> find_tenant_names(Database& database, Bytes prefix) {
  const auto tenants =
      co_await database.list_tenants(make_prefix_range(prefix), kMaxCompletionCount);
  std::vector<Bytes> names;
  if (!tenants.is_ok()) co_return names;
  for (const TenantInfo& tenant : *tenants) names.push_back(tenant.name);
  co_return names;
}

// A truncated list also gets the last key, so that its common prefix is that of all the keys.
Task<std::vector<Bytes>> find_keys(Database& database, Tenant tenant, Bytes prefix) {
  Transaction transaction(database, std::move(tenant));
  std::vector<Bytes> keys;
  for (const RangeOptions options : {RangeOptions{.row_limit = kMaxCompletionCount},
                                     RangeOptions{.row_limit = 1, .is_reverse = true}}) {
    const auto result = co_await transaction.get_range(make_prefix_range(prefix), options);
    if (!result.is_ok()) break;
    for (const KeyValueView& row : result->rows) keys.emplace_back(row.key);
    if (!result->has_more) break;
  }
  co_return keys;
}

}  // namespace

Interpreter::Interpreter(Database& database, Duration timeout)
    : database_(database), tenant_(database.get_default_tenant()), timeout_(timeout) {}

std::span<const Interpreter::Command> Interpreter::get_commands() {
  // clang-format off
  static constexpr Command kCommands[] = {
      {"get", "KEY", "Print a value", 1, 1, get_value, nullptr},
      {"getrange", "[PREFIX | BEGIN END [LIMIT]]", "Print rows; LIMIT is 25, or 0 for all", 0, 3,
       get_range, nullptr},
      {"getreverse", "[PREFIX | BEGIN END [LIMIT]]", "The same, from the last key", 0, 3,
       get_reverse_range, nullptr},
      {"set", "KEY VALUE [TTL_MS]", "Write a value, which expires after TTL_MS", 2, 3, set_value,
       nullptr},
      {"ttl", "KEY", "Print the milliseconds until a key expires", 1, 1, get_time_to_live, nullptr},
      {"add", "KEY NUMBER", "Add atomically to a 64-bit little-endian value", 2, 2, add_number,
       nullptr},
      {"clear", "KEY", "Remove a key", 1, 1, clear_key, nullptr},
      {"clearrange", "BEGIN END", "Remove the keys from BEGIN to before END", 2, 2, clear_range,
       nullptr},
      {"changes", "FEED [VERSION [LIMIT]]", "Print a feed's changes after VERSION", 1, 3,
       get_changes, nullptr},
      {"begin", "", "Start a transaction; commit within 5 s of its first read", 0, 0, nullptr,
       &Interpreter::begin_transaction},
      {"commit", "", "Commit the transaction", 0, 0, nullptr, &Interpreter::commit_transaction},
      {"rollback", "", "Discard the transaction", 0, 0, nullptr,
       &Interpreter::roll_back_transaction},
      {"use", "TENANT", "Switch to a tenant", 1, 1, nullptr, &Interpreter::use_tenant},
      {"tenants", "[PREFIX]", "List tenants", 0, 1, nullptr, &Interpreter::list_tenants},
      {"help", "", "Print this list", 0, 0, nullptr, &Interpreter::describe_commands},
      {"exit", "", "Leave the shell", 0, 0, nullptr, &Interpreter::exit_shell},
  };
  // clang-format on
  return kCommands;
}

Result<const Interpreter::Command*> Interpreter::find_command(const Statement& statement) {
  const auto command = std::ranges::find(get_commands(), statement.front(), &Command::name);
  if (command == get_commands().end()) {
    return make_usage_error(fmt::format("unknown command {}; try help", quote_bytes(statement[0])));
  }
  const size_t argument_count = statement.size() - 1;
  if (argument_count < command->min_argument_count ||
      argument_count > command->max_argument_count) {
    return make_usage_error(fmt::format("usage: {} {}", command->name, command->usage));
  }
  return &*command;
}

Task<Result<std::string>> Interpreter::execute(Statement statement) {
  const Result<const Command*> found = find_command(statement);
  CIRRUS_CO_RETURN_IF_ERROR(found);
  const Command& command = **found;
  const Arguments arguments = Arguments(statement).subspan(1);
  Output task = command.access_data != nullptr ? run_data_command(command, arguments)
                                               : (this->*command.control_session)(arguments);
  std::optional<Result<std::string>> output = co_await run_with_timeout(std::move(task), timeout_);
  if (!output) {
    output = make_error(ErrorCode::timed_out,
                        "no answer within {} s, and a write may or may not have applied; see "
                        "`cirruskv status`",
                        to_seconds(timeout_));
  }
  if (command.name == "commit") end_transaction();
  co_return *std::move(output);
}

void Interpreter::fail_statements(std::span<const Statement> statements) {
  const auto is_begin = [](const Statement& statement) { return statement.front() == "begin"; };
  has_transaction_failed_ = is_in_transaction() || std::ranges::any_of(statements, is_begin);
}

void Interpreter::end_transaction() {
  transaction_.reset();
  has_transaction_failed_ = false;
}

Task<std::vector<Bytes>> Interpreter::find_completions(Statement preceding_words, Bytes prefix) {
  std::vector<Bytes> names;
  if (preceding_words.empty()) {
    for (const Command& command : get_commands()) {
      if (command.name.starts_with(prefix)) names.emplace_back(command.name);
    }
    co_return names;
  }
  const bool is_tenant = preceding_words.front() == "use" || preceding_words.front() == "tenants";
  Task<std::vector<Bytes>> search =
      is_tenant ? find_tenant_names(database_, prefix) : find_keys(database_, tenant_, prefix);
  const auto found = co_await run_with_timeout(std::move(search), kCompletionTimeout);
  co_return found.value_or(names);
}

std::string Interpreter::get_prompt() const {
  const char* state = has_transaction_failed_ ? " (failed)" : transaction_ ? " (transaction)" : "";
  return fmt::format("{}{}> ", quote_bytes(tenant_.get_name()), state);
}

Interpreter::Output Interpreter::run_data_command(const Command& command, Arguments arguments) {
  if (!is_in_transaction()) {
    co_return co_await run_transaction(database_, tenant_, [&](Transaction& transaction) {
      return command.access_data(transaction, arguments);
    });
  }
  if (has_transaction_failed_)
    co_return make_usage_error("the transaction has failed; use rollback");
  co_return co_await command.access_data(*transaction_, arguments);
}

Interpreter::Output Interpreter::begin_transaction(Arguments) {
  if (is_in_transaction())
    co_return make_usage_error("a transaction is open; use commit or rollback");
  transaction_.emplace(database_, tenant_);
  co_return "";
}

Interpreter::Output Interpreter::commit_transaction(Arguments) {
  if (!is_in_transaction()) co_return make_usage_error("no transaction is open; use begin");
  if (has_transaction_failed_)
    co_return make_usage_error("the transaction had failed and is discarded");
  const Status status = co_await transaction_->commit();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const std::optional<CommitPosition> position = transaction_->get_commit_position();
  co_return position ? fmt::format("# committed at version {}\n", position->version) : "";
}

Interpreter::Output Interpreter::roll_back_transaction(Arguments) {
  if (!is_in_transaction()) co_return make_usage_error("no transaction is open");
  end_transaction();
  co_return "";
}

Interpreter::Output Interpreter::use_tenant(Arguments arguments) {
  if (is_in_transaction())
    co_return make_usage_error("a transaction stays in one tenant; end it first");
  const Result<TenantId> id = co_await database_.find_tenant_id(arguments[0]);
  CIRRUS_CO_RETURN_IF_ERROR(id);
  tenant_ = database_.open_tenant(arguments[0]);
  co_return "";
}

Interpreter::Output Interpreter::list_tenants(Arguments arguments) {
  const KeyRange names = make_prefix_range(arguments.empty() ? "" : arguments[0]);
  const Result<std::vector<TenantInfo>> tenants = co_await database_.list_tenants(names);
  CIRRUS_CO_RETURN_IF_ERROR(tenants);
  std::string output;
  for (const TenantInfo& tenant : *tenants) output += quote_bytes(tenant.name) + "\n";
  co_return output;
}

Interpreter::Output Interpreter::describe_commands(Arguments) {
  std::string output;
  for (const Command& command : get_commands()) {
    output += fmt::format("{:<11}{:<30}{}\n", command.name, command.usage, command.description);
  }
  co_return output +
      "Write any byte as \\xNN, quote spaces with \"\", and separate statements with ;\n";
}

Interpreter::Output Interpreter::exit_shell(Arguments) {
  has_exited_ = true;
  co_return "";
}

}  // namespace cirrus::cli
