#include <filesystem>

#include "cli/command.h"
#include "cli/offline_directory.h"
#include "node/restore_mark.h"
#include "runtime/real/real_runtime.h"

namespace cirrus::cli {
namespace {

struct MarkOptions {
  std::string data_directory;
  std::optional<std::string> id;
};

// Without `id_text`, a repeated command keeps the id that the first one drew.
Result<IncarnationId> choose_restore_id(const std::optional<std::string>& id_text,
                                        const node::NodeIdentity& identity) {
  if (id_text.has_value()) {
    const uint64_t id = parse_hexadecimal_id(*id_text).value_or(0);
    if (id != 0) return id;
    return make_error(ErrorCode::invalid_argument,
                      "--id '{}' is not a nonzero number of 1 to 16 hexadecimal digits",
                      escape_bytes(*id_text));
  }
  const Lineage lineage = identity.published_value.value_or(RegisterValue{}).state.history.lineage;
  if (lineage.has_pending_restore()) return lineage.get_restore_id();
  return draw_identifier(RealRuntime().get_random());
}

Status mark_directory(const MarkOptions& options) {
  PosixFileSystem file_system(std::filesystem::absolute(options.data_directory));
  CIRRUS_RETURN_IF_ERROR(lock_offline_directory(file_system));
  const Result<node::NodeIdentity> identity = node::read_identity(file_system);
  CIRRUS_RETURN_IF_ERROR(identity);
  const Result<IncarnationId> id = choose_restore_id(options.id, *identity);
  CIRRUS_RETURN_IF_ERROR(id);
  CIRRUS_RETURN_IF_ERROR(node::mark_restored(file_system, *id));
  fmt::print(
      "Node {0:x} is part of restore {1:x}. Mark every other restored directory with --id {1:x}.\n",
      identity->node_id, *id);
  return {};
}

}  // namespace

void add_mark_restored_command(CommandSet& commands) {
  auto options = std::make_shared<MarkOptions>();
  CLI::App& command =
      commands.add("mark-restored", "Mark a stopped node's directory as a restored snapshot",
                   [options] { return mark_directory(*options); });
  command.add_option("--data-directory", options->data_directory, "The node's data directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--id", options->id,
                     "The restore's id, the same for every directory: up to 16 hexadecimal digits. "
                     "By default the command draws one");
}

}  // namespace cirrus::cli
