#include "roles/storage/conversion/conversion_format.h"

#include "base/checksum.h"
#include "base/probe.h"
#include "base/serialization.h"

namespace cirrus::conversion {
namespace {

// Frequent syncs keep the dirty pages few, so that the syncs of logs on the same disk stay short.
constexpr size_t kSyncIntervalBytes = 2 * kMebibyte;

std::string get_batch_path(const std::string& directory) {
  return fmt::format("{}/{}", directory, kBatchFileName);
}

Result<Bytes> read_whole_file(FileSystem& file_system, const std::string& path) {
  const Result<std::unique_ptr<File>> file = file_system.open_file(path, OpenMode::existing);
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<uint64_t> size = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(size);
  return (*file)->read(0, *size);
}

}  // namespace

Result<std::optional<ConversionState>> read_state(Engine& engine, ReadMode mode) {
  const Result<std::optional<Bytes>> value = engine.get(kStateKey, mode);
  CIRRUS_RETURN_IF_ERROR(value);
  if (!value->has_value()) return std::optional<ConversionState>();
  Result<ConversionState> state = deserialize<ConversionState>(**value);
  if (state.is_ok() && state->boundary < kStateKey) return std::optional(*std::move(state));
  return make_error(ErrorCode::data_corrupt, "cannot decode the state of the engine conversion");
}

Status write_with_state(Engine& engine, std::vector<MutationView> batch,
                        const ConversionState& state) {
  const Bytes value = serialize(state);
  batch.push_back({MutationType::set, kStateKey, value});
  return engine.write(batch);
}

uint64_t add_to_checksum(uint64_t checksum, const MutationView& mutation) {
  const uint64_t seed = checksum + static_cast<uint64_t>(mutation.type);
  return compute_checksum(mutation.value, compute_checksum(mutation.key, seed));
}

Result<uint64_t> write_batch_file(FileSystem& file_system, const std::string& directory,
                                  MutationSpan batch) {
  const auto file = file_system.open_file(get_batch_path(directory), OpenMode::truncate);
  CIRRUS_RETURN_IF_ERROR(file);
  uint64_t checksum = 0;
  uint64_t offset = 0;
  MutationList chunk;
  for (const MutationView& mutation : batch) {
    checksum = add_to_checksum(checksum, mutation);
    chunk.push_back(mutation);
    if (chunk.get_byte_size() < kSyncIntervalBytes && &mutation != &batch.back()) continue;
    CIRRUS_RETURN_IF_ERROR((*file)->write(offset, chunk.get_encoded()));
    CIRRUS_RETURN_IF_ERROR((*file)->sync());
    offset += chunk.get_byte_size();
    chunk.clear();
  }
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(directory));
  return checksum;
}

Status replay_batch_file(FileSystem& file_system, const std::string& directory,
                         const ConversionState& source_state, Engine& target) {
  CIRRUS_PROBE("the native part of a half-converted copy replays a batch");
  const std::string path = get_batch_path(directory);
  const Result<Bytes> content = read_whole_file(file_system, path);
  if (content.has_error(ErrorCode::unavailable)) return content.get_error();
  if (!content.is_ok()) return Error{ErrorCode::data_corrupt, content.get_error().message};
  std::vector<MutationView> batch;
  uint64_t checksum = 0;
  Reader reader(*content);
  while (!reader.is_at_end() && !reader.has_failed())
    checksum = add_to_checksum(checksum, batch.emplace_back(MutationView::decode(reader)));
  if (reader.has_failed() || checksum != source_state.batch_checksum) {
    return make_error(ErrorCode::data_corrupt, "{}/{} has a checksum mismatch",
                      file_system.get_root_path(), path);
  }
  Status status = write_with_state(target, std::move(batch), {source_state.batch_number});
  if (!status.has_error(kEngineStopped)) return status;
  return Error{ErrorCode::disk_full, status.get_error().message};
}

Status remove_batch_file(FileSystem& file_system, const std::string& directory) {
  return file_system.remove_recursively(get_batch_path(directory));
}

}  // namespace cirrus::conversion
