#include "backup/repository.h"

#include "base/checksum.h"

namespace cirrus::backup {
namespace {

constexpr const char* kIdentityName = "identity";
constexpr const char* kManifestPrefix = "manifests/";
constexpr size_t kMaxRecordBytes = 256 * kMebibyte;

std::string format_sequence(SequenceNumber sequence) {
  return fmt::format("{:013x}/{:03x}", sequence >> 12, sequence & 0xfff);
}

std::optional<SequenceNumber> parse_manifest_name(const std::string& name) {
  std::string digits = name.substr(std::string_view(kManifestPrefix).size());
  std::erase(digits, '/');
  const SequenceNumber sequence = ~std::strtoull(digits.c_str(), nullptr, 16);
  return make_manifest_name(sequence) == name ? std::optional(sequence) : std::nullopt;
}

// Layout: checksum (8 bytes, seeded with the format version), format version (4 bytes), payload.
Bytes encode_record(BytesView payload) {
  Bytes content;
  Writer writer(content);
  writer.write_fixed(compute_checksum(payload, kBackupFormatVersion));
  writer.write_fixed(kBackupFormatVersion);
  return content.append(payload);
}

template <typename Record>
Result<Record> decode_record(const Result<Bytes>& content) {
  CIRRUS_RETURN_IF_ERROR(content);
  Reader reader(*content);
  const auto checksum = reader.read_fixed<uint64_t>();
  const auto format_version = reader.read_fixed<uint32_t>();
  if (reader.has_failed() || checksum != compute_checksum(reader.get_remaining(), format_version)) {
    return make_error(ErrorCode::data_corrupt, "it does not match its checksum");
  }
  if (format_version > kBackupFormatVersion) {
    return make_error(ErrorCode::unsupported_format,
                      "the backup has format version {}, but this binary supports versions up to "
                      "{}; run a newer cirruskv",
                      format_version, kBackupFormatVersion);
  }
  return deserialize<Record>(reader.get_remaining());
}

template <typename Record>
Task<Result<Record>> read_record(ObjectStore& store, std::string name) {
  const Result<Bytes> content = co_await store.read_object(name, 0, kMaxRecordBytes);
  Result<Record> record = decode_record<Record>(content);
  if (!record.is_ok()) co_return describe_object_error(store, name, record.get_error());
  co_return record;
}

}  // namespace

std::string make_manifest_name(SequenceNumber sequence) {
  return kManifestPrefix + format_sequence(~sequence);
}

std::string make_data_name_prefix(SequenceNumber sequence) {
  return concatenate(kDataPrefix, format_sequence(sequence));
}

std::string draw_data_name(SequenceNumber sequence, std::string_view kind, Random& random) {
  return fmt::format("{}-{}-{:016x}", make_data_name_prefix(sequence), kind, random.draw_bits());
}

bool is_data_name(std::string_view name) {
  const std::string pattern = make_data_name_prefix(0) + "-";
  return std::ranges::equal(
      name.substr(0, pattern.size()), pattern, [](char actual, char expected) {
        return expected == '0' ? std::isxdigit(static_cast<uint8_t>(actual)) != 0
                               : actual == expected;
      });
}

Task<Result<Repository>> Repository::open_existing(Runtime& runtime, std::string url) {
  const Result<std::shared_ptr<ObjectStore>> store = runtime.open_object_store(url);
  CIRRUS_CO_RETURN_IF_ERROR(store);
  const auto identity = co_await read_record<StoreIdentity>(**store, kIdentityName);
  if (identity.has_error(ErrorCode::file_not_found)) {
    co_return make_error(ErrorCode::backup_not_found,
                         "{} holds no backup, because its object '{}' is missing; check the URL, "
                         "and that the directory is mounted",
                         url, kIdentityName);
  }
  CIRRUS_CO_RETURN_IF_ERROR(identity);
  co_return Repository(*store, *identity);
}

Task<Result<Repository>> Repository::open_destination(Runtime& runtime,
                                                      BackupDestination destination) {
  Result<Repository> repository = co_await open_existing(runtime, destination.url);
  if (repository.is_ok() && repository->identity_.store_id != destination.store_id) {
    co_return make_error(ErrorCode::backup_not_found,
                         "{} holds backup {:016x} instead of backup {:016x}", destination.url,
                         repository->identity_.store_id, destination.store_id);
  }
  co_return repository;
}

Task<Result<Repository>> Repository::open_or_create(Runtime& runtime, std::string url,
                                                    uint64_t instance_id) {
  const Result<std::shared_ptr<ObjectStore>> store = runtime.open_object_store(url);
  CIRRUS_CO_RETURN_IF_ERROR(store);
  // A new identity would hide that the manifests have lost theirs.
  const auto manifest_names = co_await (*store)->list_objects(kManifestPrefix, 1);
  CIRRUS_CO_RETURN_IF_ERROR(manifest_names);
  if (manifest_names->empty()) {
    const StoreIdentity identity{runtime.get_random().draw_bits(), instance_id};
    const Status status =
        co_await (*store)->create_object(kIdentityName, encode_record(serialize(identity)));
    if (!status.has_error(ErrorCode::object_exists)) CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  Result<Repository> repository = co_await open_existing(runtime, url);
  if (repository.is_ok() && repository->identity_.instance_id != instance_id) {
    co_return make_error(ErrorCode::wrong_cluster,
                         "{} holds the backup of another cluster; choose another directory", url);
  }
  co_return repository;
}

Task<Status> Repository::write_manifest(Manifest manifest) const {
  CIRRUS_ASSERT(manifest.begin_version <= manifest.end_version && !manifest.time_samples.empty());
  manifest.store_id = identity_.store_id;
  return store_->create_object(make_manifest_name(manifest.sequence),
                               encode_record(serialize(manifest)));
}

Task<Result<Manifest>> Repository::read_manifest(SequenceNumber sequence) const {
  const std::string name = make_manifest_name(sequence);
  Result<Manifest> manifest = co_await read_record<Manifest>(*store_, name);
  CIRRUS_CO_RETURN_IF_ERROR(manifest);
  if (manifest->sequence != sequence || manifest->store_id != identity_.store_id ||
      manifest->time_samples.empty()) {
    co_return describe_object_error(
        *store_, name,
        make_error(ErrorCode::data_corrupt, "it holds manifest {} of backup {:016x}",
                   manifest->sequence, manifest->store_id));
  }
  co_return manifest;
}

Task<Result<std::optional<Manifest>>> Repository::read_newest_manifest() const {
  // A few names may be those of other programs' files.
  constexpr size_t kListedNameCount = 16;
  const auto names = co_await store_->list_objects(kManifestPrefix, kListedNameCount);
  CIRRUS_CO_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    const std::optional<SequenceNumber> sequence = parse_manifest_name(name);
    if (!sequence.has_value()) continue;
    Result<Manifest> manifest = co_await read_manifest(*sequence);
    CIRRUS_CO_RETURN_IF_ERROR(manifest);
    co_return *std::move(manifest);
  }
  if (names->size() < kListedNameCount) co_return std::nullopt;
  co_return make_error(ErrorCode::data_corrupt, "{}/{} is not a manifest; remove it",
                       store_->get_url(), escape_bytes(names->front()));
}

Task<Result<Manifest>> Repository::find_manifest(
    Window window, std::function<bool(const Manifest&)> is_reached) const {
  SequenceNumber low = window.first_pass.last_sequence;
  SequenceNumber high = window.last_sequence;
  while (low < high) {
    const SequenceNumber middle = low + (high - low) / 2;
    // The nearest readable predecessor stands in for a damaged manifest.
    SequenceNumber probed = middle;
    Result<Manifest> manifest = co_await read_manifest(probed);
    while (!manifest.is_ok() && is_damage(manifest.get_error()) && probed > low) {
      manifest = co_await read_manifest(--probed);
    }
    if (!manifest.is_ok() && !is_damage(manifest.get_error())) co_return manifest;
    if (manifest.is_ok() && is_reached(*manifest)) {
      high = probed;
    } else {
      low = middle + 1;
    }
  }
  if (low > window.first_pass.last_sequence) {
    // A damaged predecessor may be the first that satisfies `is_reached`.
    const Result<Manifest> predecessor = co_await read_manifest(low - 1);
    CIRRUS_CO_RETURN_IF_ERROR(predecessor);
  }
  co_return co_await read_manifest(low);
}

}  // namespace cirrus::backup
