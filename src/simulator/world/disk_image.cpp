#include "simulator/world/disk_image.h"

#include <absl/functional/function_ref.h>

namespace cirrus::simulator {
namespace {

using InodeVisitor = absl::FunctionRef<void(const std::string& path, Inode& inode)>;

// Visits a directory before it reads that directory's entries.
void visit_tree(const std::string& path, Inode& inode, InodeVisitor visit) {
  visit(path, inode);
  for (const auto& [name, child] : inode.entries) {
    visit_tree(path.empty() ? name : fmt::format("{}/{}", path, name), *child, visit);
  }
}

uint64_t count_bytes(const Inode& inode) {
  uint64_t byte_count = inode.content.get_bytes().size();
  for (const auto& [name, child] : inode.entries) byte_count += count_bytes(*child);
  return byte_count;
}

std::shared_ptr<Inode> clone_tree(const Inode& inode) {
  auto copy = std::make_shared<Inode>(inode);
  copy->content.sync();
  for (auto& [name, child] : copy->entries) child = clone_tree(*child);
  copy->durable_entries = copy->entries;
  return copy;
}

// Of the entries of `inode`, copies only those on `path` and below it.
std::shared_ptr<Inode> clone_durable_tree(const Inode& inode, std::string_view path) {
  auto copy = std::make_shared<Inode>(Inode{inode.is_directory, inode.content});
  Random unused_random(0);
  copy->content.lose_power({}, unused_random);
  const std::string_view first_name = path.substr(0, path.find('/'));
  path.remove_prefix(std::min(path.size(), first_name.size() + 1));
  for (const auto& [name, child] : inode.durable_entries) {
    if (first_name.empty() || name == first_name) {
      copy->entries[name] = clone_durable_tree(*child, path);
    }
  }
  copy->durable_entries = copy->entries;
  return copy;
}

}  // namespace

void DiskImage::EntryChange::apply(Inode::Entries Inode::* entries) const {
  if (removed.directory != nullptr) ((*removed.directory).*entries).erase(removed.name);
  if (added.directory != nullptr) ((*added.directory).*entries)[added.name] = inode;
}

DiskImage::DiskImage() : root_(std::make_shared<Inode>()) { root_->is_directory = true; }

std::shared_ptr<Inode> DiskImage::find(std::string_view path) const {
  std::shared_ptr<Inode> inode = root_;
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(path.size(), name.size() + 1));
    if (name.empty() || name == ".") continue;
    const auto entry = inode->entries.find(name);
    if (entry == inode->entries.end()) return nullptr;
    inode = entry->second;
  }
  return inode;
}

DiskImage::Entry DiskImage::find_entry(std::string_view path) const {
  while (path.ends_with('/')) path.remove_suffix(1);
  const size_t name_offset = path.rfind('/') + 1;
  std::shared_ptr<Inode> directory = find(path.substr(0, name_offset));
  if (path.empty() || directory == nullptr || !directory->is_directory) return {};
  return {std::move(directory), std::string(path.substr(name_offset))};
}

void DiskImage::record_change(EntryChange change) {
  change.apply(&Inode::entries);
  unsynced_changes_.push_back(std::move(change));
}

Result<std::shared_ptr<Inode>> DiskImage::create(std::string_view path, bool is_directory) {
  Entry entry = find_entry(path);
  if (entry.directory == nullptr) {
    return make_error(ErrorCode::file_not_found, "the parent of {} does not exist", path);
  }
  auto inode = std::make_shared<Inode>();
  inode->is_directory = is_directory;
  record_change({.inode = inode, .added = std::move(entry)});
  return inode;
}

Status DiskImage::rename(std::string_view old_path, std::string_view new_path) {
  EntryChange change{find(old_path), find_entry(old_path), find_entry(new_path)};
  if (change.inode == nullptr || change.added.directory == nullptr) {
    return make_error(ErrorCode::file_not_found, "cannot rename {} to {}", old_path, new_path);
  }
  const std::shared_ptr<Inode> replaced = find(new_path);
  if (replaced != nullptr &&
      (!replaced->entries.empty() || replaced->is_directory != change.inode->is_directory)) {
    return make_error(ErrorCode::io_error, "cannot replace {} with {}", new_path, old_path);
  }
  record_change(std::move(change));
  return {};
}

void DiskImage::remove(std::string_view path) {
  const std::shared_ptr<Inode> inode = find(path);
  if (inode == nullptr) return;
  // A tree is removed entry by entry, so a power loss can leave a part of it.
  while (!inode->entries.empty()) remove(fmt::format("{}/{}", path, inode->entries.begin()->first));
  record_change({.inode = inode, .removed = find_entry(path)});
}

void DiskImage::sync_directory(const Inode& directory) {
  const auto contains = [&](const Entry& entry) { return entry.directory.get() == &directory; };
  std::vector<std::shared_ptr<Inode>> removed_directories;
  std::erase_if(unsynced_changes_, [&](const EntryChange& change) {
    if (!contains(change.removed) && !contains(change.added)) return false;
    change.apply(&Inode::durable_entries);
    if (change.added.directory == nullptr && change.inode->is_directory) {
      removed_directories.push_back(change.inode);
    }
    return true;
  });
  for (const std::shared_ptr<Inode>& removed : removed_directories) sync_directory(*removed);
}

void DiskImage::lose_power(const PowerLossModel& model, Random& random) {
  for (const EntryChange& change : std::exchange(unsynced_changes_, {})) {
    if (change.removed.directory != nullptr) {
      const Inode::Entries& entries = change.removed.directory->durable_entries;
      const auto source = entries.find(change.removed.name);
      if (source == entries.end() || source->second != change.inode) continue;
    }
    if (random.draw_boolean(model.survival_probability)) change.apply(&Inode::durable_entries);
  }
  visit_tree("", *root_, [&](const std::string& /*path*/, Inode& inode) {
    inode.entries = inode.durable_entries;
    inode.content.lose_power(model, random);
    inode.cached_bytes.reset();
  });
}

DiskImage DiskImage::clone() const {
  DiskImage copy;
  copy.root_ = clone_tree(*root_);
  return copy;
}

DiskImage DiskImage::clone_durable(std::string_view path) const {
  DiskImage copy;
  copy.root_ = clone_durable_tree(*root_, path);
  return copy;
}

std::vector<std::string> DiskImage::list_files() const {
  std::vector<std::string> paths;
  visit_tree("", *root_, [&](const std::string& path, const Inode& inode) {
    if (!inode.is_directory) paths.push_back(path);
  });
  return paths;
}

uint64_t DiskImage::get_used_bytes() const { return count_bytes(*root_); }

}  // namespace cirrus::simulator
