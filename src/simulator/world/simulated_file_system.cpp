#include "simulator/world/simulated_file_system.h"

namespace cirrus::simulator {

uint64_t DiskDevice::get_available_bytes() const {
  // Measuring takes time in proportion to the file count, and cannot matter at this capacity.
  if (capacity_bytes >= kDefaultCapacityBytes) return capacity_bytes;
  return capacity_bytes - std::min(image.get_used_bytes(), capacity_bytes);
}

class SimulatedFileSystem::SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedFileSystem& owner, std::shared_ptr<Inode> inode, std::string path)
      : owner_(owner), inode_(std::move(inode)), path_(std::move(path)) {}

  Result<Bytes> read(uint64_t offset, size_t size) override {
    CIRRUS_RETURN_IF_ERROR(owner_.check_connected());
    const auto& choose_fault = owner_.device_.choose_read_fault;
    const ReadFault fault = choose_fault ? choose_fault(path_) : ReadFault::none;
    if (inode_->is_unreadable || fault == ReadFault::io_error) {
      return make_error(ErrorCode::io_error, "injected read failure");
    }
    const SparseBytes& content =
        inode_->cached_bytes.has_value() ? *inode_->cached_bytes : inode_->content.get_bytes();
    Bytes bytes = content.read(offset, size);
    if (fault == ReadFault::flipped_bit && !bytes.empty()) bytes[bytes.size() / 2] ^= 1;
    ++owner_.work_.read_count;
    owner_.work_.byte_count += std::ssize(bytes);
    if (path_.starts_with("logs/")) owner_.work_.log_read_bytes += std::ssize(bytes);
    return bytes;
  }

  Status write(uint64_t offset, BytesView bytes) override {
    const Status status = owner_.begin_write(get_growth(offset + bytes.size()));
    if (status.has_error(ErrorCode::disk_full) && owner_.device_.reports_full_disk_at_sync) {
      has_lost_write_ = true;
      return {};
    }
    CIRRUS_RETURN_IF_ERROR(status);
    inode_->content.write(offset, bytes);
    owner_.work_.byte_count += std::ssize(bytes);
    return {};
  }

  Status resize(uint64_t size) override {
    CIRRUS_RETURN_IF_ERROR(owner_.begin_write(get_growth(size)));
    inode_->content.resize(size);
    return {};
  }

  Status sync() override {
    CIRRUS_RETURN_IF_ERROR(owner_.begin_sync(path_));
    if (std::exchange(has_lost_write_, false)) {
      return make_error(ErrorCode::disk_full, "no space to sync /{}", path_);
    }
    if (owner_.device_.sync_observer) owner_.device_.sync_observer(inode_->content);
    inode_->content.sync();
    return {};
  }

  void evict_cached_pages() override { inode_->cached_bytes.reset(); }

  Result<uint64_t> get_size() override { return inode_->content.get_bytes().size(); }

 private:
  uint64_t get_growth(uint64_t end_offset) const {
    return end_offset - std::min(end_offset, inode_->content.get_bytes().size());
  }

  SimulatedFileSystem& owner_;
  std::shared_ptr<Inode> inode_;
  std::string path_;
  bool has_lost_write_ = false;
};

void SimulatedFileSystem::record_engine_opening(FileSystem& file_system) {
  if (auto* simulated = dynamic_cast<SimulatedFileSystem*>(&file_system)) {
    simulated->work_.has_opened_engine = true;
  }
}

void SimulatedFileSystem::charge_compaction(FileSystem& file_system, uint64_t byte_count) {
  if (auto* simulated = dynamic_cast<SimulatedFileSystem*>(&file_system)) {
    simulated->work_.compacted_bytes += static_cast<int64_t>(byte_count);
  }
}

Status SimulatedFileSystem::check_connected() const {
  if (remaining_modification_count_ > 0) return {};
  return make_error(ErrorCode::io_error, "the process has crashed");
}

Status SimulatedFileSystem::begin_modification() {
  CIRRUS_RETURN_IF_ERROR(check_connected());
  --remaining_modification_count_;
  return {};
}

Status SimulatedFileSystem::begin_write(uint64_t added_bytes) {
  CIRRUS_RETURN_IF_ERROR(begin_modification());
  if (std::exchange(device_.should_fail_next_write, false)) {
    return make_error(ErrorCode::io_error, "injected write failure");
  }
  if (added_bytes > 0 && added_bytes > device_.get_available_bytes()) {
    return make_error(ErrorCode::disk_full, "no space for {} more bytes", added_bytes);
  }
  return {};
}

Status SimulatedFileSystem::begin_sync(const std::string& path) {
  CIRRUS_RETURN_IF_ERROR(begin_write(0));
  if (device_.should_fail_sync && device_.should_fail_sync(path)) {
    return make_error(ErrorCode::io_error, "injected failure to sync {}", path);
  }
  ++work_.sync_count;
  return {};
}

Result<std::shared_ptr<Inode>> SimulatedFileSystem::find_inode(const std::string& path,
                                                               bool is_directory) const {
  CIRRUS_RETURN_IF_ERROR(check_connected());
  std::shared_ptr<Inode> inode = device_.image.find(path);
  if (inode == nullptr) return make_error(ErrorCode::file_not_found, "{} does not exist", path);
  if (inode->is_directory != is_directory) {
    return make_error(ErrorCode::io_error, "{} is not a {}", path,
                      is_directory ? "directory" : "file");
  }
  return inode;
}

Result<std::unique_ptr<File>> SimulatedFileSystem::open_file(const std::string& path,
                                                             OpenMode mode) {
  Result<std::shared_ptr<Inode>> inode = find_inode(path, false);
  if (mode == OpenMode::truncate) {
    CIRRUS_RETURN_IF_ERROR(begin_modification());
    if (inode.is_ok()) (*inode)->content.resize(0);
    if (inode.has_error(ErrorCode::file_not_found)) inode = device_.image.create(path, false);
  }
  CIRRUS_RETURN_IF_ERROR(inode);
  return std::make_unique<SimulatedFile>(*this, *std::move(inode), path);
}

Status SimulatedFileSystem::create_directory(const std::string& path) {
  const Result<std::shared_ptr<Inode>> inode = find_inode(path, true);
  if (!inode.has_error(ErrorCode::file_not_found)) return inode.to_status();
  CIRRUS_RETURN_IF_ERROR(begin_modification());
  return device_.image.create(path, true).to_status();
}

Status SimulatedFileSystem::sync_directory(const std::string& path) {
  const Result<std::shared_ptr<Inode>> directory = find_inode(path, true);
  CIRRUS_RETURN_IF_ERROR(directory);
  CIRRUS_RETURN_IF_ERROR(begin_sync(path));
  if (device_.is_full_at_directory_sync && device_.is_full_at_directory_sync()) {
    return make_error(ErrorCode::disk_full, "no space to sync /{}", path);
  }
  device_.image.sync_directory(**directory);
  return {};
}

Result<std::vector<std::string>> SimulatedFileSystem::list_directory(const std::string& path) {
  const Result<std::shared_ptr<Inode>> directory = find_inode(path, true);
  CIRRUS_RETURN_IF_ERROR(directory);
  std::vector<std::string> names;
  for (const auto& [name, inode] : (*directory)->entries) names.push_back(name);
  return names;
}

Status SimulatedFileSystem::rename(const std::string& old_path, const std::string& new_path) {
  CIRRUS_RETURN_IF_ERROR(begin_modification());
  return device_.image.rename(old_path, new_path);
}

Status SimulatedFileSystem::remove_recursively(const std::string& path) {
  CIRRUS_RETURN_IF_ERROR(begin_modification());
  device_.image.remove(path);
  return {};
}

Result<DiskSpace> SimulatedFileSystem::get_space() {
  CIRRUS_RETURN_IF_ERROR(check_connected());
  if (device_.is_capacity_hidden) {
    return DiskSpace{DiskDevice::kDefaultCapacityBytes, DiskDevice::kDefaultCapacityBytes};
  }
  return DiskSpace{device_.capacity_bytes, device_.get_available_bytes()};
}

}  // namespace cirrus::simulator
