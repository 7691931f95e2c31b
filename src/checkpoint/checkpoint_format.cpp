#include "checkpoint/checkpoint_format.h"

#include <zstd.h>

#include "core/parallel_tasks.h"
#include "core/state_archive.h"
#include "history/run_origin.h"

namespace peerex {
namespace {

constexpr std::array<char, 8> kMagic{'p', 'e', 'e', 'r', 'e', 'x', 'C', 'P'};
/// Most of a large checkpoint is noisy waveforms, of which level 3 saves at most 15% more in 2.5 times the time
/// (journal/checkpoints.md).
constexpr int kZstdLevel = 1;
/// A Zstandard block of 4 bytes expands to at most 128 KiB.
constexpr std::uint64_t kMaxCompressionRatio = 32'768;

// A snapshot outlasts its build, so these three structures and SavedFile must stay readable in every release.

struct Prefix {
  std::array<char, 8> magic = kMagic;
  std::uint64_t header_size = 0;
  ContentId header_id{};
};

/// A Zstandard frame.
struct BlockEntry {
  std::string name;
  std::uint64_t size = 0;
  std::uint64_t compressed_size = 0;
  /// Of the compressed bytes.
  ContentId id{};
};

struct Header {
  TimeNs time_ns = 0;
  std::map<std::string, std::string> inputs;
  std::map<ContentId, std::uint64_t> content_sizes;
  /// The first is the list of the nodes' files, and the others are the sections.
  std::vector<BlockEntry> blocks;
};

/// Any change of the code can change the layout or the meaning of the state.
std::string get_program_name() { return "peerex " PEEREX_VERSION ", build " + get_program_checksum(); }

StateBytes compress_block(ByteView bytes) {
  const std::size_t capacity = ZSTD_compressBound(bytes.size());
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(capacity);
  const std::size_t size = ZSTD_compress(buffer.get(), capacity, bytes.data(), bytes.size(), kZstdLevel);
  if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
  return {buffer.get(), buffer.get() + size};
}

StateBytes decompress_block(const BlockEntry& entry, ByteView compressed) {
  if (compute_content_id(compressed) != entry.id) throw StateError("a section has a wrong checksum");
  StateBytes bytes(entry.size);
  if (ZSTD_decompress(bytes.data(), bytes.size(), compressed.data(), compressed.size()) != bytes.size())
    throw StateError("a section does not decompress to its size");
  return bytes;
}

Prefix decode_prefix(StateReader& reader) {
  Prefix prefix;
  reader(prefix);
  reader.require(prefix.magic == kMagic, "the file does not start as a checkpoint");
  reader.require(prefix.header_size <= kMaxCheckpointBytes, "the header is too large");
  return prefix;
}

Header decode_header(StateReader& reader, bool accepts_any_program = false) {
  const Prefix prefix = decode_prefix(reader);
  const ByteView bytes = reader.read_bytes(prefix.header_size);
  reader.require(compute_content_id(bytes) == prefix.header_id, "the header has a wrong checksum");
  Header header;
  read_state_bytes(bytes, [&](StateReader& header_reader) {
    std::string program_name;
    header_reader(program_name);
    if (!accepts_any_program && program_name != get_program_name()) {
      throw ForeignCheckpointError("the checkpoint was written by {:?}, and this program is {:?}", program_name,
                                   get_program_name());
    }
    header_reader(header);
  });
  return header;
}

Checkpoint decode_blocks(ByteView bytes, int job_count, bool accepts_any_program) {
  Header header;
  std::vector<ByteView> sources;
  read_state_bytes(bytes, [&](StateReader& reader) {
    header = decode_header(reader, accepts_any_program);
    reader.require(!header.blocks.empty(), "the list of files is missing");
    std::uint64_t free_size = kMaxCheckpointBytes;
    for (const BlockEntry& entry : header.blocks) {
      sources.push_back(reader.read_bytes(entry.compressed_size));
      reader.require(entry.size <= std::min(free_size, entry.compressed_size * kMaxCompressionRatio),
                     "a section is too large");
      free_size -= entry.size;
    }
  });
  std::vector<StateBytes> blocks(sources.size());
  run_parallel_tasks(sources.size(), job_count, [&](std::size_t index) {
    blocks[index] = decompress_block(header.blocks[index], sources[index]);
  });

  std::vector<SavedFiles> disks;
  load_state_bytes(blocks.front(), disks);
  Checkpoint checkpoint{header.time_ns, std::move(header.inputs), {}, make_saved_disks(std::move(disks))};
  for (std::size_t index = 1; index < blocks.size(); ++index)
    checkpoint.sections[header.blocks[index].name] = std::move(blocks[index]);
  return checkpoint;
}

}  // namespace

StateBytes encode_checkpoint(const Checkpoint& checkpoint, int job_count) {
  const StateBytes disks = save_state_bytes(checkpoint.disks.get());
  Header header{checkpoint.time_ns, checkpoint.inputs, checkpoint.list_contents(), {{"", disks.size()}}};
  std::vector<ByteView> sources{disks};
  std::uint64_t total_size = disks.size();
  for (const auto& [name, section] : checkpoint.sections) {
    header.blocks.push_back({name, section.size()});
    sources.emplace_back(section);
    total_size += section.size();
  }
  if (total_size > kMaxCheckpointBytes)
    throw StateError(fmt::format("the state has {} bytes; the limit is {}", total_size, kMaxCheckpointBytes));

  std::vector<StateBytes> blocks(sources.size());
  run_parallel_tasks(sources.size(), job_count, [&](std::size_t index) {
    blocks[index] = compress_block(sources[index]);
    header.blocks[index].compressed_size = blocks[index].size();
    header.blocks[index].id = compute_content_id(blocks[index]);
  });
  const StateBytes header_bytes = save_state_bytes(get_program_name(), header);
  StateBytes bytes = save_state_bytes(Prefix{kMagic, header_bytes.size(), compute_content_id(header_bytes)});
  std::size_t file_size = bytes.size() + header_bytes.size();
  for (const StateBytes& block : blocks) file_size += block.size();
  bytes.reserve(file_size);
  StateWriter writer(bytes);
  writer.transfer_elements(header_bytes);
  for (const StateBytes& block : blocks) writer.transfer_elements(block);
  return bytes;
}

Checkpoint decode_checkpoint(ByteView bytes, int job_count) { return decode_blocks(bytes, job_count, false); }

Checkpoint decode_any_checkpoint(ByteView bytes) { return decode_blocks(bytes, 1, true); }

std::map<ContentId, std::uint64_t> read_content_list(const std::filesystem::path& path) {
  const StateBytes prefix = read_file_bytes(path, sizeof(Prefix));
  StateReader prefix_reader(prefix);
  const StateBytes start = read_file_bytes(path, sizeof(Prefix) + decode_prefix(prefix_reader).header_size);
  StateReader reader(start);
  return decode_header(reader).content_sizes;
}

}  // namespace peerex
