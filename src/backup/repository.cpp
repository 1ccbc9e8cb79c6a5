#include "backup/repository.h"

#include "backup/block_codec.h"
#include "backup/encryption_key.h"
#include "backup/manifest_validation.h"
#include "base/checksum.h"
#include "runtime/combinators.h"

namespace cirrus::backup {
namespace {

constexpr const char* kIdentityName = "identity";
constexpr const char* kExportPrefix = "exports/";
constexpr size_t kListedSequenceCount = 64;
constexpr size_t kMaxRecordBytes = 256 * kMebibyte;
constexpr size_t kSaltBytes = 2 * sizeof(uint64_t);

constexpr Duration kNodeRetryTimeout = 3s;
// A command reports a wrong address soon. Once the store has answered, it outlasts an outage.
constexpr Duration kOpeningRetryTimeout = 10s;
constexpr Duration kCommandRetryTimeout = 120s;

std::string format_sequence(SequenceNumber sequence) {
  return fmt::format("{:013x}/{:03x}", sequence >> 12, sequence & 0xfff);
}

// `text` is the part of a name after its prefix.
std::optional<SequenceNumber> parse_inverted_sequence(const std::string& text) {
  std::string digits = text;
  std::erase(digits, '/');
  const SequenceNumber inverted = std::strtoull(digits.c_str(), nullptr, 16);
  return format_sequence(inverted) == text ? std::optional(~inverted) : std::nullopt;
}

// Layout: checksum (8 bytes, seeded with the format version), format version (4 bytes), payload.
Bytes encode_record(BytesView payload) {
  Bytes content;
  Writer writer(content);
  writer.write_fixed(compute_checksum(payload, kBackupFormatVersion));
  writer.write_fixed(kBackupFormatVersion);
  return content.append(payload);
}

Result<Bytes> decode_record(const Result<Bytes>& content) {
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
  return Bytes(reader.get_remaining());
}

Result<StoreIdentity> decode_identity(const Result<Bytes>& content) {
  const Result<Bytes> payload = decode_record(content);
  CIRRUS_RETURN_IF_ERROR(payload);
  return deserialize<StoreIdentity>(*payload);
}

// The payload is a random salt and one block. Several writers may encode a manifest of one name.
Result<Manifest> decode_manifest(const Result<Bytes>& content, BytesView backup_key,
                                 BytesView name) {
  const Result<Bytes> payload = decode_record(content);
  CIRRUS_RETURN_IF_ERROR(payload);
  const Bytes salt = payload->substr(0, kSaltBytes);
  const Result<Bytes> block =
      BlockCodec(backup_key, concatenate(name, salt)).decode_block(payload->substr(salt.size()), 0);
  CIRRUS_RETURN_IF_ERROR(block);
  return deserialize<Manifest>(*block);
}

Status check_owner(const StoreOwner& actual, const StoreOwner& expected, std::string_view url) {
  const char* content = actual.exported_tenant == kNoTenant ? "the backup" : "the export";
  if (actual.instance_id != expected.instance_id) {
    return make_error(ErrorCode::wrong_cluster,
                      "{} holds {} of another cluster; choose another URL", url, content);
  }
  if (actual.exported_tenant == expected.exported_tenant) return {};
  return make_error(ErrorCode::invalid_argument, "{} holds {} of {}; choose another URL", url,
                    content,
                    actual.exported_tenant == kNoTenant
                        ? "this cluster"
                        : fmt::format("tenant {:016x} (`cirruskv tenant list --json` has the ids)",
                                      actual.exported_tenant));
}

Error make_foreign_store_error(std::string_view url, uint64_t actual_id, uint64_t expected_id) {
  return make_error(ErrorCode::backup_not_found,
                    "{} holds backup {:016x} instead of backup {:016x}", url, actual_id,
                    expected_id);
}

}  // namespace

std::string make_manifest_name(SequenceNumber sequence) {
  return concatenate(kManifestPrefix, format_sequence(~sequence));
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

Result<Repository> Repository::open_store(Runtime& runtime, const ObjectStoreLocation& location,
                                          Duration retry_timeout) {
  const Result<std::shared_ptr<ObjectStore>> store = runtime.open_object_store(location);
  CIRRUS_RETURN_IF_ERROR(store);
  Repository repository;
  repository.runtime_ = &runtime;
  repository.store_ = std::make_shared<RetryingStore>(runtime, *store, retry_timeout);
  repository.destination_.location = {(*store)->get_url(), location.s3};
  return repository;
}

Task<Result<StoreIdentity>> Repository::fetch_identity() const {
  const Result<Bytes> content = co_await store_->read_object(kIdentityName, 0, kMaxRecordBytes);
  Result<StoreIdentity> identity = decode_identity(content);
  if (identity.has_error(ErrorCode::file_not_found)) {
    co_return make_error(ErrorCode::backup_not_found,
                         "{} holds no backup, because its object '{}' is missing; check the URL, "
                         "and that a directory is mounted",
                         store_->get_url(), kIdentityName);
  }
  if (!identity.is_ok())
    co_return describe_object_error(*store_, kIdentityName, identity.get_error());
  co_return identity;
}

Task<Status> Repository::read_identity() {
  const Result<StoreIdentity> identity = co_await fetch_identity();
  CIRRUS_CO_RETURN_IF_ERROR(identity);
  identity_ = *identity;
  destination_.store_id = identity_.store_id;
  co_return Status();
}

Task<Status> Repository::check_identity() const {
  const Result<StoreIdentity> identity = co_await fetch_identity();
  CIRRUS_CO_RETURN_IF_ERROR(identity);
  if (identity->store_id == identity_.store_id) co_return Status();
  co_return make_foreign_store_error(store_->get_url(), identity->store_id, identity_.store_id);
}

Task<Status> Repository::create_identity() const {
  return store_->create_object(kIdentityName, encode_record(serialize(identity_)));
}

Status Repository::adopt_user_key(BytesView user_key) {
  destination_.backup_key = derive_backup_key(user_key, identity_.store_id);
  if (derive_key_check(destination_.backup_key) == identity_.key_check) return {};
  const char* cause = "is encrypted with another key than that of --key-file";
  if (user_key.empty()) cause = "is encrypted; pass its key with --key-file";
  if (identity_.key_check.empty()) cause = "is not encrypted, but --key-file is given";
  return make_error(ErrorCode::wrong_key, "{} {}", store_->get_url(), cause);
}

Task<Result<Repository>> Repository::open_existing(Runtime& runtime, StoreAccess access) {
  Result<Repository> repository = open_store(runtime, access.location, kOpeningRetryTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  const Status status = co_await repository->read_identity();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  CIRRUS_CO_RETURN_IF_ERROR(repository->adopt_user_key(access.user_key));
  repository->store_->set_retry_timeout(kCommandRetryTimeout);
  co_return repository;
}

Task<Result<Repository>> Repository::open_destination(Runtime& runtime,
                                                      BackupDestination destination) {
  Result<Repository> repository = open_store(runtime, destination.location, kNodeRetryTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  const Status status = co_await repository->read_identity();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const StoreIdentity& identity = repository->identity_;
  if (identity.store_id != destination.store_id ||
      identity.key_check != derive_key_check(destination.backup_key)) {
    co_return make_foreign_store_error(destination.location.url, identity.store_id,
                                       destination.store_id);
  }
  repository->destination_ = std::move(destination);
  co_return repository;
}

Task<Result<Repository>> Repository::open_or_create(Runtime& runtime, StoreAccess access,
                                                    StoreOwner owner) {
  Result<Repository> repository = open_store(runtime, access.location, kOpeningRetryTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  // A new identity would hide that the manifests have lost theirs.
  const auto manifest_names =
      co_await repository->store_->list_objects(std::string(kManifestPrefix), "", 1);
  CIRRUS_CO_RETURN_IF_ERROR(manifest_names);
  repository->store_->set_retry_timeout(kCommandRetryTimeout);
  if (manifest_names->empty()) {
    const uint64_t store_id = runtime.get_random().draw_bits();
    repository->identity_ = {store_id, owner,
                             derive_key_check(derive_backup_key(access.user_key, store_id))};
    const Status status = co_await repository->create_identity();
    if (!status.has_error(ErrorCode::object_exists)) CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  repository = co_await open_existing(runtime, access);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  CIRRUS_CO_RETURN_IF_ERROR(check_owner(repository->identity_.owner, owner, access.location.url));
  const Status status = co_await repository->check_conditional_writes();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return repository;
}

// Only the failure of a second creation fences a replaced manager. A full store must stay usable,
// so that a shorter retention can shrink it.
Task<Status> Repository::check_conditional_writes() const {
  const Status status = co_await create_identity();
  if (status.has_error(ErrorCode::object_exists) || status.has_error(ErrorCode::disk_full)) {
    co_return Status();
  }
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return make_error(
      ErrorCode::unsupported_operation,
      "{} overwrites objects despite `If-None-Match: *`; use a server with conditional writes",
      store_->get_url());
}

Task<Status> Repository::check_object(const DataObject& object) const {
  const Result<Bytes> last_byte = co_await read_object(object.name, object.size - 1, 1);
  if (!last_byte.is_ok()) {
    co_return describe_object_error(*store_, object.name, last_byte.get_error());
  }
  if (!last_byte->empty()) co_return Status();
  co_return describe_object_error(
      *store_, object.name,
      make_error(ErrorCode::data_corrupt, "it has fewer than {} bytes", object.size));
}

Task<Status> Repository::check_objects(const Manifest& manifest) const {
  std::vector<Task<Status>> checks;
  for (const DataObject* object : list_data_objects(manifest)) {
    checks.push_back(check_object(*object));
  }
  const std::vector<Status> statuses = co_await run_all(std::move(checks));
  for (const Status& status : statuses) CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Status> Repository::check_previous_manifest(SequenceNumber sequence,
                                                 const std::optional<Manifest>& previous) const {
  if (!previous.has_value()) {
    const auto sequences = co_await list_sequences(kManifestPrefix);
    CIRRUS_CO_RETURN_IF_ERROR(sequences);
    if (sequences->empty() || sequences->front() < sequence) co_return Status();
    co_return make_error(ErrorCode::object_exists, "{} has manifest {}", store_->get_url(),
                         sequences->front());
  }
  co_return co_await check_stored_manifest(*previous);
}

Task<Status> Repository::check_stored_manifest(const Manifest& manifest) const {
  Result<Manifest> stored = co_await read_manifest(manifest.sequence);
  CIRRUS_CO_RETURN_IF_ERROR(stored);
  stored->store_id = manifest.store_id;
  if (serialize(*stored) == serialize(manifest)) co_return Status();
  co_return make_error(ErrorCode::object_exists, "another writer has replaced manifest {} of {}",
                       manifest.sequence, store_->get_url());
}

Task<Result<Bytes>> Repository::read_object(std::string name, uint64_t offset, size_t size) const {
  constexpr int kMaxAttemptCount = 8;
  constexpr Duration kRetryDelay = 100ms;
  for (int attempt = 1;; ++attempt, co_await sleep_for(kRetryDelay)) {
    Result<Bytes> content = co_await store_->read_object(name, offset, size);
    const bool is_missing = content.has_error(ErrorCode::file_not_found);
    if (!is_missing && !content.has_error(ErrorCode::io_error)) co_return content;
    const Status identity = co_await check_identity();
    // Every object is missing below a lost mount.
    if (is_missing && identity.has_error(ErrorCode::backup_not_found))
      co_return identity.get_error();
    // The mount may have returned since the read.
    if (is_missing) co_return co_await store_->read_object(name, offset, size);
    if (!identity.is_ok()) co_return content;
    if (attempt == kMaxAttemptCount) {
      co_return Error{ErrorCode::data_corrupt, content.get_error().message};
    }
  }
}

Task<Status> Repository::create_object(std::string name, Bytes content) const {
  // An export checks beside its writes instead, which saves a round trip in each of its steps.
  if (identity_.owner.exported_tenant == kNoTenant) {
    const Status status = co_await check_identity();
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return co_await store_->create_object(std::move(name), std::move(content));
}

Task<Status> Repository::mark_export_complete(SequenceNumber sequence) const {
  const Status status = co_await create_object(kExportPrefix + format_sequence(~sequence), {});
  if (!status.has_error(ErrorCode::object_exists)) CIRRUS_CO_RETURN_IF_ERROR(status);
  // No later manifest checks this one.
  co_return (co_await read_manifest(sequence)).to_status();
}

Task<Status> Repository::write_manifest(Manifest manifest,
                                        const std::optional<Manifest>& previous) const {
  // This check comes first, because the directory below a mount point may have `previous` too.
  Status status = co_await check_identity();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  std::vector<Task<Status>> checks;
  checks.push_back(check_previous_manifest(manifest.sequence, previous));
  checks.push_back(check_objects(manifest));
  const std::vector<Status> results = co_await run_all(std::move(checks));
  for (const Status& result : results) CIRRUS_CO_RETURN_IF_ERROR(result);
  status = co_await create_manifest(manifest);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  // A mount may have vanished since the first check.
  status = co_await check_identity();
  // It may also have returned. Only the last manifest of an export is listed, after another read.
  const bool is_directory = store_->get_url().starts_with("file://");
  if (!status.is_ok() || !is_directory || identity_.owner.exported_tenant != kNoTenant)
    co_return status;
  co_return co_await check_stored_manifest(manifest);
}

Task<Status> Repository::create_manifest(Manifest manifest) const {
  CIRRUS_ASSERT(manifest.begin_version <= manifest.end_version && !manifest.time_samples.empty());
  manifest.store_id = identity_.store_id;
  std::string name = make_manifest_name(manifest.sequence);
  Bytes payload;
  while (payload.size() < kSaltBytes)
    append_big_endian(payload, runtime_->get_random().draw_bits());
  BlockCodec codec(get_backup_key(), name + payload);
  payload += codec.encode_block(serialize(manifest), 0);
  return store_->create_object(std::move(name), encode_record(payload));
}

Task<Result<Manifest>> Repository::read_manifest(SequenceNumber sequence) const {
  const std::string name = make_manifest_name(sequence);
  const Result<Bytes> content = co_await read_object(name, 0, kMaxRecordBytes);
  Result<Manifest> manifest = decode_manifest(content, get_backup_key(), name);
  if (!manifest.is_ok()) co_return describe_object_error(*store_, name, manifest.get_error());
  if (manifest->sequence != sequence || manifest->store_id != identity_.store_id ||
      manifest->time_samples.empty()) {
    co_return describe_object_error(
        *store_, name,
        make_error(ErrorCode::data_corrupt, "it holds manifest {} of backup {:016x}",
                   manifest->sequence, manifest->store_id));
  }
  const Status validity = validate_manifest(*manifest);
  if (!validity.is_ok()) co_return describe_object_error(*store_, name, validity.get_error());
  co_return manifest;
}

Task<Result<std::vector<SequenceNumber>>> Repository::list_sequences(
    std::string_view prefix, std::string start_after) const {
  const auto objects =
      co_await store_->list_objects(std::string(prefix), start_after, kListedSequenceCount);
  CIRRUS_CO_RETURN_IF_ERROR(objects);
  std::vector<SequenceNumber> sequences;
  for (const auto& [name, size] : *objects) {
    // A few names may be those of other programs' files.
    const auto sequence = parse_inverted_sequence(name.substr(prefix.size()));
    if (sequence.has_value()) sequences.push_back(*sequence);
  }
  if (!sequences.empty() || objects->size() < kListedSequenceCount) co_return sequences;
  co_return make_error(ErrorCode::data_corrupt, "{}/{} is not a manifest; remove it",
                       store_->get_url(), escape_bytes(objects->front().name));
}

Task<Result<SequenceNumber>> Repository::find_first_absent_manifest(SequenceNumber sequence) const {
  const auto sequences = co_await list_sequences(kManifestPrefix, make_manifest_name(sequence));
  CIRRUS_CO_RETURN_IF_ERROR(sequences);
  co_return sequences->empty() ? 0 : sequences->front() + 1;
}

// The directory below a mount point may have older manifests. One outage of the mount cannot cover
// both listings if the identity is readable between them.
Task<Result<std::vector<SequenceNumber>>> Repository::list_newest_manifests() const {
  Result<std::vector<SequenceNumber>> first = co_await list_sequences(kManifestPrefix);
  CIRRUS_CO_RETURN_IF_ERROR(first);
  const Status status = co_await check_identity();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  Result<std::vector<SequenceNumber>> second = co_await list_sequences(kManifestPrefix);
  CIRRUS_CO_RETURN_IF_ERROR(second);
  co_return std::max(*first, *second);
}

Task<Result<ChainEnd>> Repository::find_chain_end() const {
  std::vector<SequenceNumber> completions;
  if (identity_.owner.exported_tenant != kNoTenant) {
    const auto listed = co_await list_sequences(kExportPrefix);
    CIRRUS_CO_RETURN_IF_ERROR(listed);
    completions = *listed;
  }
  Result<std::vector<SequenceNumber>> sequences = co_await list_newest_manifests();
  CIRRUS_CO_RETURN_IF_ERROR(sequences);
  if (!completions.empty() && (sequences->empty() || completions.front() > sequences->front())) {
    sequences->insert(sequences->begin(), completions.front());
  }

  ChainEnd end{.next_sequence = sequences->empty() ? 0 : sequences->front() + 1};
  for (const SequenceNumber sequence : *sequences) {
    Result<Manifest> manifest = co_await read_manifest(sequence);
    if (manifest.is_ok()) {
      end.manifest = *std::move(manifest);
      break;
    }
    if (!is_damage(manifest.get_error())) co_return manifest.get_error();
    end.errors.push_back(manifest.get_error());
  }
  // An unfinished export continues the newest readable manifest, whose windows may be older.
  const std::vector<Window> windows = end.manifest.value_or(Manifest()).state.windows;
  if (end.errors.empty() && !completions.empty() &&
      (windows.empty() || windows.back().last_sequence < completions.front())) {
    const std::string name = make_manifest_name(completions.front());
    const Result<Manifest> lost = co_await read_manifest(completions.front());
    end.errors.push_back(
        lost.is_ok() ? make_error(ErrorCode::data_corrupt,
                                  "an unfinished export has superseded {}/{} while that was "
                                  "unreadable; repeat the export",
                                  store_->get_url(), name)
                     : lost.get_error());
  }
  // The names may be those of the directory below a mount point, or of another store.
  const Status status = co_await check_identity();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  // Only a readable manifest has the windows, which a new chain would abandon to retention.
  if (!end.manifest.has_value() && end.errors.size() > kListedSequenceCount / 2) {
    co_return end.errors.front();
  }
  co_return end;
}

Task<Result<std::optional<Manifest>>> Repository::read_newest_manifest() const {
  Result<ChainEnd> end = co_await find_chain_end();
  CIRRUS_CO_RETURN_IF_ERROR(end);
  if (!end->errors.empty()) co_return end->errors.front();
  co_return std::move(end->manifest);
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
