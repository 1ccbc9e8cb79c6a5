#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/shell/tokenizer.h"
#include "client/transaction.h"

namespace cirrus::cli {

// Runs shell statements. Outside `begin` and `commit`, each is a transaction with retries.
class Interpreter {
 public:
  // `timeout` bounds each statement.
  Interpreter(Database& database, Duration timeout);

  // Returns the statement's output.
  Task<Result<std::string>> execute(Statement statement);

  // `statements` have failed or were skipped. A transaction that is open, or that they would have
  // begun, stays open, so that the later statements meant for it cannot apply on their own. It can
  // no longer read, write or commit.
  void fail_statements(std::span<const Statement> statements);

  // Returns the commands, tenants or keys that can follow `preceding_words` and begin with
  // `prefix`.
  Task<std::vector<Bytes>> find_completions(Statement preceding_words, Bytes prefix);

  std::string get_prompt() const;
  bool is_in_transaction() const { return transaction_.has_value() || has_transaction_failed_; }
  bool has_exited() const { return has_exited_; }

 private:
  using Arguments = std::span<const Bytes>;
  using Output = Task<Result<std::string>>;

  // Exactly one of the two functions is set.
  struct Command {
    std::string_view name;
    std::string_view usage;
    std::string_view description;
    size_t min_argument_count;
    size_t max_argument_count;
    Output (*access_data)(Transaction&, Arguments);
    Output (Interpreter::*control_session)(Arguments);
  };

  static std::span<const Command> get_commands();
  static Result<const Command*> find_command(const Statement& statement);

  void end_transaction();
  Output run_data_command(const Command& command, Arguments arguments);
  Output begin_transaction(Arguments arguments);
  Output commit_transaction(Arguments arguments);
  Output roll_back_transaction(Arguments arguments);
  Output use_tenant(Arguments arguments);
  Output list_tenants(Arguments arguments);
  Output describe_commands(Arguments arguments);
  Output exit_shell(Arguments arguments);

  Database& database_;
  Tenant tenant_;
  Duration timeout_;
  std::optional<Transaction> transaction_;
  bool has_transaction_failed_ = false;
  bool has_exited_ = false;
};

}  // namespace cirrus::cli
