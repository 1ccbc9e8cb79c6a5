#pragma once

// A subcommand is one file that defines `void add_<name>_command(CommandSet&)`, and one line in
// command_list.inc:
//
//   void add_example_command(CommandSet& commands) {
//     auto options = std::make_shared<ExampleOptions>();
//     CLI::App& command = commands.add("example", "Do something", [options] {
//       return run_with_cluster(options->connection, [&](ClusterSession& session) {
//         return run_example(session, *options);
//       });
//     });
//     add_connection_options(command, options->connection);
//   }

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>

#include "base/error.h"

namespace cirrus::cli {

// Runs after the whole command line is parsed. An error goes to stderr, with exit status 1.
using Action = std::function<Status()>;

// The subcommands at one level of the command line. Parsing stores the selected action.
class CommandSet {
 public:
  CommandSet(CLI::App& parent, Action& selected_action)
      : parent_(parent), selected_action_(selected_action) {
    parent_.require_subcommand(1);
  }

  // Returns the subcommand, for the caller to add options to.
  CLI::App& add(const std::string& name, const std::string& description, Action action) {
    CLI::App& command = *parent_.add_subcommand(name, description);
    command.callback([&selected = selected_action_, action] { selected = action; });
    return command;
  }

  // Adds a subcommand that only has subcommands of its own, such as `local`.
  CommandSet add_group(const std::string& name, const std::string& description) {
    return {*parent_.add_subcommand(name, description), selected_action_};
  }

 private:
  CLI::App& parent_;
  Action& selected_action_;
};

#define CIRRUS_COMMAND(name) void add_##name##_command(CommandSet& commands);
#include "cli/command_list.inc"
#undef CIRRUS_COMMAND

}  // namespace cirrus::cli
