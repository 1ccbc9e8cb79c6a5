#include "node/commit_mark.h"

#include "base/checksum.h"

namespace cirrus::node {
namespace {

// Layout: timeline, version, and their checksum seeded with the node id; 8 big-endian bytes each.
constexpr size_t kFieldBytes = sizeof(uint64_t);
constexpr size_t kMarkBytes = 3 * kFieldBytes;

Bytes encode_mark(const HistoryPoint& point, NodeId node) {
  Bytes mark;
  append_big_endian(mark, static_cast<uint64_t>(point.timeline));
  append_big_endian(mark, static_cast<uint64_t>(point.version));
  append_big_endian(mark, compute_checksum(mark, node));
  return mark;
}

}  // namespace

HistoryPoint CommitMark::read_point(FileSystem& file_system, NodeId node) {
  const Result<std::unique_ptr<File>> file =
      file_system.open_file(kProbeFileName, OpenMode::existing);
  if (!file.is_ok()) return {};
  const Result<Bytes> mark = (*file)->read(0, kMarkBytes);
  if (!mark.is_ok() || mark->size() < kMarkBytes) return {};
  const auto read_field = [&](size_t index) {
    return static_cast<Version>(decode_big_endian(BytesView(*mark).substr(index * kFieldBytes)));
  };
  const HistoryPoint point{read_field(0), read_field(1)};
  return encode_mark(point, node) == *mark ? point : HistoryPoint();
}

Bytes CommitMark::encode_block(size_t byte_count) {
  CIRRUS_ASSERT(byte_count >= kMarkBytes);
  if (const std::shared_ptr<const ClusterView> view = context_.views.get()) {
    const Version timeline = view->get_generation().start_version;
    const Version version = context_.metadata.get_position();
    // The follower of a restarted node begins below the stored mark.
    if (version > timeline && (timeline != point_.timeline || version > point_.version))
      point_ = {timeline, version};
  }
  Bytes block = encode_mark(point_, context_.node.id);
  block.resize(byte_count, '\0');
  return block;
}

}  // namespace cirrus::node
