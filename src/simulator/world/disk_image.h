#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "simulator/world/file_content.h"

namespace cirrus::simulator {

// A file or a directory.
struct Inode {
  using Entries = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

  bool is_directory = false;
  FileContent content;
  Entries entries;
  Entries durable_entries;
  bool is_unreadable = false;  // Reads fail with io_error.
  // If it is set, reads return it instead of `content`: the page cache after a failed writeback.
  std::optional<SparseBytes> cached_bytes;
};

// The directory tree of one data directory, with what a power loss would leave of it.
class DiskImage {
 public:
  DiskImage();
  DiskImage(DiskImage&&) = default;
  DiskImage& operator=(DiskImage&&) = default;

  // Returns null if `path` is absent.
  std::shared_ptr<Inode> find(std::string_view path) const;

  Result<std::shared_ptr<Inode>> create(std::string_view path, bool is_directory);
  Status rename(std::string_view old_path, std::string_view new_path);
  void remove(std::string_view path);
  void sync_directory(const Inode& directory);

  void lose_power(const PowerLossModel& model, Random& random);

  // Returns an independent copy of the current content, all of it durable.
  DiskImage clone() const;

  // Returns what would remain of the file or directory `path` if all unsynced changes were lost.
  DiskImage clone_durable(std::string_view path) const;

  // Returns the paths of all files, in sorted order.
  std::vector<std::string> list_files() const;
  uint64_t get_used_bytes() const;

 private:
  struct Entry {
    std::shared_ptr<Inode> directory;  // Null if there is no such entry.
    std::string name;
  };

  // A creation, removal or rename, which reaches the medium atomically.
  struct EntryChange {
    std::shared_ptr<Inode> inode;
    Entry removed;
    Entry added;

    void apply(Inode::Entries Inode::* entries) const;
  };

  Entry find_entry(std::string_view path) const;
  void record_change(EntryChange change);

  std::shared_ptr<Inode> root_;
  std::vector<EntryChange> unsynced_changes_;
};

}  // namespace cirrus::simulator
