#include "roles/storage/persistence/former_copies.h"

#include <map>

#include "cluster/disaster_recovery/quarantine.h"
#include "roles/storage/persistence/damaged_copy.h"
#include "runtime/record_file.h"

namespace cirrus::storage {
namespace {

using CopiesByDirectory = std::map<std::string, FormerCopy>;

std::string get_description_path(const std::string& directory) {
  return directory + "/former-copy";
}

Result<CopiesByDirectory> read_copy_descriptions(FileSystem& file_system) {
  const Result<std::vector<std::string>> names = file_system.list_directory("");
  CIRRUS_RETURN_IF_ERROR(names);
  CopiesByDirectory copies;
  for (const std::string& name : *names) {
    if (!name.starts_with(kQuarantinePrefix)) continue;
    Result<FormerCopy> copy = read_record_file<FormerCopy>(file_system, get_description_path(name));
    if (copy.is_ok()) copies.emplace(name, *std::move(copy));
  }
  return copies;
}

}  // namespace

Status write_copy_description(FileSystem& file_system, const std::string& directory,
                              const FormerCopy& copy) {
  return write_record_file(file_system, get_description_path(directory), copy);
}

Status remove_copy_description(FileSystem& file_system, const std::string& directory) {
  const std::string path = get_description_path(directory);
  if (!file_system.open_file(path, OpenMode::existing).is_ok()) return {};
  CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(path));
  return file_system.sync_directory(directory);
}

Result<OpenedFormerCopy> open_former_copy(FileSystem& file_system, const EngineOpener& open_engine,
                                          const StorageOptions& options, uint64_t id,
                                          Version version, bool is_damaged) {
  const Result<CopiesByDirectory> copies = read_copy_descriptions(file_system);
  CIRRUS_RETURN_IF_ERROR(copies);
  // After a restore of the data directory, two states of an engine may have the same id.
  const auto found = std::ranges::find_if(*copies, [&](const auto& entry) {
    return entry.second.id == id && entry.second.description.point.version == version;
  });
  if (found == copies->end()) {
    return make_error(ErrorCode::file_not_found, "{} has no description of a copy at version {}",
                      get_quarantine_name(id), version);
  }
  auto [directory, copy] = *found;
  EngineOptions engine_options = make_engine_options(options, id);
  engine_options.directory = directory;
  Result<StoredReplica> stored =
      is_damaged ? open_damaged_copy(file_system, open_engine, engine_options, copy.description)
                 : open_exact_copy(file_system, open_engine, engine_options, copy.description.team);
  CIRRUS_RETURN_IF_ERROR(stored);
  if (stored->marker.version != version) {
    return make_error(ErrorCode::data_corrupt, "{} has version {}, expected version {}", directory,
                      stored->marker.version, version);
  }
  return OpenedFormerCopy{std::move(copy), std::move(engine_options), *std::move(stored)};
}

void FormerCopyService::record_failure(uint64_t id, Version version, const Error& error) {
  if (error.code == ErrorCode::file_not_found || unreadable_ids_.contains(id)) return;
  if (error.code != ErrorCode::data_corrupt) return mark_unreadable(id);
  damaged_copies_.emplace(id, version);
  work_added_.notify_all();
}

Task<std::pair<uint64_t, Version>> FormerCopyService::take_damaged_copy() {
  while (damaged_copies_.empty()) co_await work_added_.wait();
  co_return damaged_copies_.extract(damaged_copies_.begin()).value();
}

Task<ContinueFormerCopyMessage> FormerCopyService::take_continuation() {
  while (!continuation_.has_value()) co_await work_added_.wait();
  co_return *std::exchange(continuation_, std::nullopt);
}

void FormerCopyService::handle_continue_copy(ContinueFormerCopyMessage message) {
  continuation_ = std::move(message);
  work_added_.notify_all();
}

Task<Result<FormerCopies>> FormerCopyService::handle_list_copies(
    ListFormerCopiesRequest /*request*/) {
  const auto job = disk_.run(DiskLane::control, [&file_system = disk_.get_file_system()] {
    return read_copy_descriptions(file_system);
  });
  Result<CopiesByDirectory> copies = std::move(co_await job);
  CIRRUS_CO_RETURN_IF_ERROR(copies);
  FormerCopies reply;
  for (auto& [directory, copy] : *copies) {
    if (!unreadable_ids_.contains(copy.id)) reply.copies.push_back(std::move(copy));
  }
  co_return reply;
}

}  // namespace cirrus::storage
