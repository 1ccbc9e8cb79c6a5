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
  const Result<Bytes> content =
      co_await repository.get_store().read_object(name, 0, kMaxObjectBytes);
  Result<RevokedIds> revoked = decode_object(repository, name, content);
  if (revoked.is_ok()) co_return revoked;
  co_return describe_object_error(repository.get_store(), name, revoked.get_error());
}

Task<Result<std::vector<Result<RevokedIds>>>> read_all_objects(const Repository& repository) {
  Result<std::vector<std::string>> names = co_await repository.get_store().list_objects(
      std::string(kRevocationPrefix), "", kMaxObjectCount);
  CIRRUS_CO_RETURN_IF_ERROR(names);
  std::erase_if(*names, [](const std::string& name) { return !is_revocation_name(name); });
  std::vector<Result<RevokedIds>> objects;
  for (auto name = names->begin(); name != names->end();) {
    std::vector<Task<Result<RevokedIds>>> reads;
    while (name != names->end() && reads.size() < kConcurrentReadCount) {
      reads.push_back(read_object(repository, *name++));
    }
    std::vector<Result<RevokedIds>> results = co_await run_all(std::move(reads));
    std::ranges::move(results, std::back_inserter(objects));
  }
  co_return objects;
}

}  // namespace

Task<Result<std::vector<uint64_t>>> read_revocations(const Repository& repository) {
  const auto objects = co_await read_all_objects(repository);
  CIRRUS_CO_RETURN_IF_ERROR(objects);
  std::vector<uint64_t> ids;
  for (const Result<RevokedIds>& object : *objects) {
    if (!object.is_ok() && is_damage(object.get_error())) {
      co_return make_error(ErrorCode::data_corrupt,
                           "{}. It lists revoked credentials; delete it, and revoke them again "
                           "unless the `.revoked` file has them",
                           object.get_error().message);
    }
    CIRRUS_CO_RETURN_IF_ERROR(object);
    ids.insert(ids.end(), object->ids.begin(), object->ids.end());
  }
  co_return ids;
}

Task<Status> RevocationWriter::write_ids(const Repository& repository, std::vector<uint64_t> ids) {
  if (ids.empty()) co_return Status();
  if (!stored_ids_.has_value()) {
    const auto objects = co_await read_all_objects(repository);
    CIRRUS_CO_RETURN_IF_ERROR(objects);
    std::set<uint64_t> stored_ids;
    for (const Result<RevokedIds>& object : *objects) {
      // The ids of a damaged object are written again.
      if (!object.is_ok() && is_damage(object.get_error())) continue;
      CIRRUS_CO_RETURN_IF_ERROR(object);
      stored_ids.insert(object->ids.begin(), object->ids.end());
    }
    stored_ids_ = std::move(stored_ids);
  }
  std::erase_if(ids, [this](uint64_t id) { return stored_ids_->contains(id); });
  if (ids.empty()) co_return Status();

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
  stored_ids_->insert(ids.begin(), ids.end());
  co_return Status();
}

}  // namespace cirrus::backup
