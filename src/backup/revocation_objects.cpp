#include "backup/revocation_objects.h"

#include "backup/block_codec.h"
#include "base/checksum.h"
#include "runtime/combinators.h"

namespace cirrus::backup {
namespace {

constexpr std::string_view kRevocationPrefix = "revocations/";
constexpr size_t kNameDigitCount = 32;
constexpr size_t kMaxObjectCount = 1'000'000;
constexpr size_t kMaxObjectBytes = 256 * kMebibyte;
constexpr size_t kConcurrentReadCount = 16;
constexpr Duration kCheckInterval = 10s;

struct RevokedIds {
  std::vector<uint64_t> ids;
  CIRRUS_FIELDS((1, ids));
};

// False for the files of other programs.
bool is_revocation_name(std::string_view name) {
  return name.size() == kRevocationPrefix.size() + kNameDigitCount &&
         name.find_first_not_of("0123456789abcdef", kRevocationPrefix.size()) == name.npos;
}

// Layout: the checksum of the block (8 bytes, big-endian), and one block.
Result<RevokedIds> decode_object(const Repository& repository, const std::string& name,
                                 const Result<Bytes>& content) {
  CIRRUS_RETURN_IF_ERROR(content);
  const Bytes stored = content->substr(std::min(content->size(), sizeof(uint64_t)));
  if (stored.empty() || decode_big_endian(*content) != compute_checksum(stored)) {
    return make_error(ErrorCode::data_corrupt, "it does not match its checksum");
  }
  const Result<Bytes> block = BlockCodec(repository.get_backup_key(), name).decode_block(stored, 0);
  CIRRUS_RETURN_IF_ERROR(block);
  return deserialize<RevokedIds>(*block);
}

Task<Result<RevokedIds>> read_object(const Repository& repository, std::string name) {
  const Result<Bytes> content = co_await repository.read_object(name, 0, kMaxObjectBytes);
  Result<RevokedIds> revoked = decode_object(repository, name, content);
  if (revoked.is_ok()) co_return revoked;
  co_return describe_object_error(repository.get_store(), name, revoked.get_error());
}

Task<Result<std::vector<std::string>>> list_names(const Repository& repository) {
  const auto objects = co_await repository.get_store().list_objects(std::string(kRevocationPrefix),
                                                                    "", kMaxObjectCount);
  CIRRUS_CO_RETURN_IF_ERROR(objects);
  std::vector<std::string> names;
  for (const auto& [name, size] : *objects) {
    if (is_revocation_name(name)) names.push_back(name);
  }
  co_return names;
}

// Each element is the content of the object with that index, or says that it is damaged.
Task<Result<std::vector<Result<RevokedIds>>>> read_objects(const Repository& repository,
                                                           std::vector<std::string> names) {
  std::vector<Result<RevokedIds>> objects;
  for (auto name = names.begin(); name != names.end();) {
    std::vector<Task<Result<RevokedIds>>> reads;
    while (name != names.end() && reads.size() < kConcurrentReadCount) {
      reads.push_back(read_object(repository, *name++));
    }
    std::vector<Result<RevokedIds>> results = co_await run_all(std::move(reads));
    for (Result<RevokedIds>& result : results) {
      if (!result.is_ok() && !is_damage(result.get_error())) co_return result.get_error();
      objects.push_back(std::move(result));
    }
  }
  co_return objects;
}

}  // namespace

Status StoredRevocations::check_completeness() const {
  if (ids.size() >= expected_count) return {};
  return make_error(
      ErrorCode::data_corrupt,
      "the objects below {} have lost {} ids of revoked credentials. A running backup "
      "writes them again; otherwise a restore needs them in the `.revoked` file",
      kRevocationPrefix, expected_count - ids.size());
}

Task<Result<StoredRevocations>> read_revocations(const Repository& repository) {
  const Result<ChainEnd> end = co_await repository.find_chain_end();
  CIRRUS_CO_RETURN_IF_ERROR(end);
  const Result<std::vector<std::string>> names = co_await list_names(repository);
  CIRRUS_CO_RETURN_IF_ERROR(names);
  const auto objects = co_await read_objects(repository, *names);
  CIRRUS_CO_RETURN_IF_ERROR(objects);
  StoredRevocations stored;
  if (end->manifest.has_value()) stored.expected_count = end->manifest->state.revocation_count;
  for (const Result<RevokedIds>& object : *objects) {
    if (object.is_ok()) {
      stored.ids.insert(object->ids.begin(), object->ids.end());
    } else {
      stored.errors.push_back(object.get_error());
    }
  }
  co_return stored;
}

Task<Result<size_t>> RevocationWriter::write_ids(const Repository& repository,
                                                 const std::vector<uint64_t>& ids) {
  if (repository.get_runtime().get_time() >= next_check_time_) {
    const Status status = co_await check_objects(repository);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    next_check_time_ = repository.get_runtime().get_time() + kCheckInterval;
  }
  std::vector<uint64_t> missing_ids;
  std::ranges::set_difference(ids, stored_ids_, std::back_inserter(missing_ids));
  if (!missing_ids.empty()) {
    const Status status = co_await create_object(repository, std::move(missing_ids));
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  // The next check finds an object whose deletion has failed.
  for (const std::string& name : std::exchange(damaged_names_, {})) {
    static_cast<void>(co_await repository.get_store().delete_object(name));
  }
  co_return stored_ids_.size();
}

// Reads the unknown objects, and one of the known ones in turn.
Task<Status> RevocationWriter::check_objects(const Repository& repository) {
  Result<std::vector<std::string>> names = co_await list_names(repository);
  CIRRUS_CO_RETURN_IF_ERROR(names);
  std::erase_if(objects_, [&](const auto& object) {
    return !std::ranges::binary_search(*names, object.first);
  });
  if (!names->empty()) objects_.erase((*names)[check_count_++ % names->size()]);
  std::erase_if(*names, [this](const std::string& name) { return objects_.contains(name); });
  const auto contents = co_await read_objects(repository, *names);
  CIRRUS_CO_RETURN_IF_ERROR(contents);
  for (size_t index = 0; index < names->size(); ++index) {
    if ((*contents)[index].is_ok()) {
      objects_[(*names)[index]] = (*contents)[index]->ids;
    } else {
      damaged_names_.push_back((*names)[index]);
    }
  }
  stored_ids_.clear();
  for (const auto& [name, ids] : objects_) stored_ids_.insert(ids.begin(), ids.end());
  co_return Status();
}

Task<Status> RevocationWriter::create_object(const Repository& repository,
                                             std::vector<uint64_t> ids) {
  std::string name(kRevocationPrefix);
  while (!is_revocation_name(name)) {
    name += fmt::format("{:016x}", repository.get_runtime().get_random().draw_bits());
  }
  const Bytes block =
      BlockCodec(repository.get_backup_key(), name).encode_block(serialize(RevokedIds{ids}), 0);
  const Status status =
      co_await repository.create_object(name, encode_big_endian(compute_checksum(block)) + block);
  // Only a repetition of this request can have used the name.
  if (!status.has_error(ErrorCode::object_exists)) CIRRUS_CO_RETURN_IF_ERROR(status);
  stored_ids_.insert(ids.begin(), ids.end());
  objects_[name] = std::move(ids);
  co_return Status();
}

}  // namespace cirrus::backup
