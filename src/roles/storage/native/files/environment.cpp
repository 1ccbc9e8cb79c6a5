#include "roles/storage/native/files/environment.h"

#include "runtime/io_call_timer.h"

namespace cirrus::native_engine {
namespace {

class FileInput final : public TableInput {
 public:
  explicit FileInput(std::unique_ptr<File> file) : file_(std::move(file)) {}

  Result<BytesView> read(uint64_t offset, size_t size, Access access,
                         ReadBuffer& buffer) const override {
    if (access == Access::memory_only) return Error{ErrorCode::would_block, {}};
    if (access == Access::verification) file_->evict_cached_pages();
    const Result<Bytes> bytes = file_->read(offset, size);
    CIRRUS_RETURN_IF_ERROR(bytes);
    char* output = buffer.reserve_bytes(bytes->size());
    return BytesView(output, bytes->copy(output, bytes->size()));
  }

 private:
  std::unique_ptr<File> file_;
};

class FileOutput final : public TableOutput {
 public:
  FileOutput(std::unique_ptr<File> file, uint64_t old_size)
      : file_(std::move(file)), old_size_(old_size) {}

  Status append(BytesView bytes) override {
    return file_->write(std::exchange(size_, size_ + bytes.size()), bytes);
  }
  Status sync() override {
    if (size_ < old_size_) CIRRUS_RETURN_IF_ERROR(file_->resize(size_));
    return file_->sync();
  }

 private:
  std::unique_ptr<File> file_;
  uint64_t old_size_;
  uint64_t size_ = 0;
};

}  // namespace

Result<std::unique_ptr<TableInput>> Environment::open_table(const std::string& path) {
  Result<std::unique_ptr<File>> file = file_system_.open_file(path, OpenMode::existing);
  CIRRUS_RETURN_IF_ERROR(file);
  return std::make_unique<FileInput>(*std::move(file));
}

Result<std::unique_ptr<TableOutput>> Environment::create_table(const std::string& path) {
  Result<std::unique_ptr<File>> file = file_system_.open_file(path, OpenMode::truncate);
  CIRRUS_RETURN_IF_ERROR(file);
  return std::make_unique<FileOutput>(*std::move(file), 0);
}

Result<std::unique_ptr<TableOutput>> Environment::reuse_table(const std::string& old_path,
                                                              const std::string& path) {
  Result<std::unique_ptr<File>> file = file_system_.open_file(old_path, OpenMode::existing);
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<uint64_t> size = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(size);
  CIRRUS_RETURN_IF_ERROR(file_system_.rename(old_path, path));
  return std::make_unique<FileOutput>(*std::move(file), *size);
}

Status Environment::link_table(const std::string& path, const std::string& new_path) {
  const Result<std::unique_ptr<File>> input = file_system_.open_file(path, OpenMode::existing);
  CIRRUS_RETURN_IF_ERROR(input);
  const Result<std::unique_ptr<TableOutput>> output = create_table(new_path);
  CIRRUS_RETURN_IF_ERROR(output);
  for (uint64_t offset = 0;; offset += kMebibyte) {
    const Result<Bytes> bytes = (*input)->read(offset, kMebibyte);
    CIRRUS_RETURN_IF_ERROR(bytes);
    CIRRUS_RETURN_IF_ERROR((*output)->append(*bytes));
    if (bytes->size() < kMebibyte) return (*output)->sync();
  }
}

Status Environment::remove_table(const std::string& path, bool /*is_paced*/) {
  return file_system_.remove_recursively(path);
}

void Environment::run_jobs(size_t job_count, absl::FunctionRef<void(size_t)> run_job) {
  for (size_t index = 0; index < job_count; ++index) run_job(index);
}

Status Environment::time_call(absl::FunctionRef<Status()> call) const {
  IoCallTimer* timer = file_system_.get_library_call_timer();
  return timer == nullptr ? call() : timer->time_call(call);
}

}  // namespace cirrus::native_engine
