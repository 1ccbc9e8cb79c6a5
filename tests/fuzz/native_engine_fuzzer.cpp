// Edits the manifests and tables of a native engine, then opens, reads, writes and compacts it.
// Checksums are constant, so rows may be wrong; the engine must not crash, hang or exhaust memory.

#include "base/random.h"
#include "constant_checksum.h"
#include "protocol/atomic_operation_list.h"
#include "simulator/engines/engine_openers.h"
#include "simulator/world/simulated_file_system.h"

namespace cirrus::simulator {
namespace {

constexpr int kKeyCount = 300;
constexpr int kMaxMaintenanceStepCount = 8;

Bytes make_key(int number) { return fmt::format("tenant{}/{:04}", number / 100, number); }

Result<std::shared_ptr<Engine>> open_engine(FileSystem& file_system, bool create_if_missing) {
  return make_simulated_native_opener(1)(file_system, {.directory = "engine",
                                                       .create_if_missing = create_if_missing,
                                                       .block_cache_bytes = 64 * kKibibyte,
                                                       .write_buffer_bytes = 4 * kKibibyte});
}

// Writes every kind of mutation, with values that compress and values that do not.
Status write_batch(Engine& engine, int round) {
  Random random(static_cast<uint64_t>(round));
  AtomicOperationList operations;
  operations.push_back(MutationType::add, "\x01");
  MutationList batch;
  batch.push_back({MutationType::clear_range, make_key(20 * round + 1), make_key(20 * round + 9)});
  for (int number = 20 * round + 10; number < kKeyCount; number += 1 + round) {
    const uint64_t kind = random.draw_below(8);
    if (kind == 0) {
      batch.push_back({MutationType::clear, make_key(number), {}});
    } else if (kind == 1) {
      batch.push_back({MutationType::merge, make_key(number), operations.get_encoded()});
    } else {
      const Bytes value = number < 100 ? Bytes(200, 'v') : random.draw_bytes(kind * 8);
      batch.push_back({MutationType::set, make_key(number), value});
    }
  }
  std::vector<MutationView> views;
  for (const MutationView& mutation : batch) views.push_back(mutation);
  return engine.write(views);
}

void run_maintenance(Engine& engine) {
  for (int step = 0; step < kMaxMaintenanceStepCount; ++step) {
    static_cast<void>(engine.run_compaction_step());
    static_cast<void>(engine.delete_obsolete_file());
  }
}

DiskImage make_valid_image() {
  DiskDevice device;
  SimulatedFileSystem file_system(device);
  const std::shared_ptr<Engine> engine = *open_engine(file_system, true);
  for (int round = 0; round < 6; ++round) {
    CIRRUS_ASSERT(write_batch(*engine, round).is_ok());
    if (round == 3) run_maintenance(*engine);
  }
  return device.image.clone();
}

// Each four bytes of `input` are an edit: a file, a distance from its end, and an exclusive-or
// mask. A mask of zero truncates the file.
void apply_edits(DiskImage& image, BytesView input) {
  const std::vector<std::string> paths = image.list_files();
  for (; input.size() >= 4; input.remove_prefix(4)) {
    const auto get_byte = [&](size_t index) { return static_cast<uint8_t>(input[index]); };
    FileContent& content = image.find(paths[get_byte(0) % paths.size()])->content;
    const uint64_t size = content.get_bytes().size();
    if (size == 0) continue;
    const uint64_t offset = size - 1 - (get_byte(1) * 256U + get_byte(2)) % size;
    if (get_byte(3) == 0) content.resize(offset);
    for (int bit_index = 0; bit_index < 8; ++bit_index) {
      if ((get_byte(3) >> bit_index) % 2 == 1) content.flip_bit(offset, bit_index);
    }
  }
}

void read_rows(Engine& engine) {
  // The copy lets the sanitizer check the bounds of each row.
  Bytes row;
  const auto visit = [&](BytesView key, BytesView value) {
    row.assign(key).append(value);
    return true;
  };
  for (const bool is_reverse : {false, true}) {
    static_cast<void>(engine.scan("", kEngineKeyEnd, is_reverse, ReadMode::blocking, visit));
    static_cast<void>(
        engine.scan(make_key(90), make_key(150), is_reverse, ReadMode::blocking, visit));
  }
  for (int number = 0; number < kKeyCount; number += 13) {
    static_cast<void>(engine.get(make_key(number), ReadMode::blocking));
  }
  const KeyRange range{make_key(50), make_key(250)};
  engine.estimate_bytes(range);
  engine.estimate_live_bytes(range, 4);
  engine.find_split_keys(range, 4);
}

void use_edited_engine(BytesView input) {
  static const DiskImage kValidImage = make_valid_image();
  DiskDevice device{.image = kValidImage.clone()};
  apply_edits(device.image, input);
  SimulatedFileSystem file_system(device);
  const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, false);
  if (!engine.is_ok()) return;
  read_rows(**engine);
  static_cast<void>((*engine)->verify());
  for (int round = 6; round < 9; ++round) static_cast<void>(write_batch(**engine, round));
  run_maintenance(**engine);
  read_rows(**engine);
}

}  // namespace
}  // namespace cirrus::simulator

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  cirrus::simulator::use_edited_engine({data, size});
  return 0;
}
