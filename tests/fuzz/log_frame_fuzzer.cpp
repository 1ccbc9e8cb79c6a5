// Reads arbitrary bytes as the frames of a log segment.

#include "constant_checksum.h"
#include "roles/log/frame.h"
#include "simulator/world/simulated_file_system.h"

namespace cirrus::log_role {
namespace {

constexpr uint64_t kSegmentKey = 1;

// The input overlays a valid frame by exclusive or, so that short inputs are nearly valid.
Bytes overlay_valid_frame(BytesView input) {
  FrameBuilder builder;
  builder.add_record({0, 10, 0, {{1, "delta"}, {3, "first team"}}});
  builder.add_record({10, 20, 10, {{3, "again"}, {4, "second team"}}});
  Bytes bytes = builder.encode(kSegmentKey, 0, kFrameAlignment).bytes;
  bytes.resize(std::max(bytes.size(), input.size()));
  for (size_t index = 0; index < input.size(); ++index) {
    bytes[index] = static_cast<char>(bytes[index] ^ input[index]);
  }
  return bytes;
}

void read_frames(BytesView content) {
  simulator::DiskDevice device;
  simulator::SimulatedFileSystem file_system(device);
  const std::unique_ptr<File> file = *file_system.open_file("segment", OpenMode::truncate);
  CIRRUS_ASSERT(file->write(0, content).is_ok());

  FrameReader reader(*file, kSegmentKey, kFrameAlignment);
  for (uint64_t offset = 0; offset < content.size(); offset += kFrameAlignment) {
    const Result<std::optional<FrameInfo>> frame = reader.read_frame_info(offset);
    if (!frame.is_ok() || !frame->has_value()) continue;
    static_cast<void>(reader.verify_chunks(**frame));
    std::vector<LogEntry> entries;
    const EntryQuery all_streams{{1, 0}, 0, std::numeric_limits<Version>::max()};
    static_cast<void>(reader.read_entries(**frame, all_streams, entries));
    for (const LogEntry& entry : entries) CIRRUS_ASSERT(content.find(entry.payload) != Bytes::npos);
  }
}

}  // namespace
}  // namespace cirrus::log_role

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  cirrus::log_role::read_frames(cirrus::log_role::overlay_valid_frame({data, size}));
  return 0;
}
