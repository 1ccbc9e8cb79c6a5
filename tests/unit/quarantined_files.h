#pragma once

#include <algorithm>

#include "cluster/disaster_recovery/quarantine.h"
#include "simulator/world.h"

namespace cirrus::simulator {

// Whether a file of `node` whose path starts with `prefix` has `bytes` in its first 4 MiB.
inline bool has_bytes_in_directory(Process& node, std::string_view prefix, BytesView bytes) {
  SimulatedFileSystem file_system(node.get_device());
  return std::ranges::any_of(node.get_device().image.list_files(), [&](const std::string& path) {
    if (!path.starts_with(prefix)) return false;
    const auto file = *file_system.open_file(path, OpenMode::existing);
    return file->read(0, 4 * kMebibyte)->find(bytes) != Bytes::npos;
  });
}

inline bool has_quarantined_bytes(Process& node, BytesView bytes) {
  return has_bytes_in_directory(node, kQuarantinePrefix, bytes);
}

inline bool has_quarantined_file(Process& node) {
  return std::ranges::any_of(node.get_device().image.list_files(), [](const std::string& path) {
    return path.starts_with(kQuarantinePrefix);
  });
}

}  // namespace cirrus::simulator
