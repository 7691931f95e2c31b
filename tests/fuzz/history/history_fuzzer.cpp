#include <zstd.h>

#include <algorithm>
#include <fstream>

#include "core/temporary_directory.h"
#include "history/checksum.h"
#include "history/reader.h"

namespace peerex {
namespace {

/// Stores `block` with correct checksums, so that the input reaches the code behind them, and reads it.
void read_segment(BlockEntry entry, ByteView block) {
  static const TemporaryDirectory directory;
  entry.checksum = compute_block_checksum(block);
  // Zero bytes in the input give a well-formed entry.
  entry.size += block.size();
  entry.row_count += 1;
  std::ofstream(directory.get_path() / "segment")
      .write(reinterpret_cast<const char*>(block.data()), std::ssize(block))
      .write(reinterpret_cast<const char*>(&entry), sizeof entry);
  try {
    const HistoryReader reader(directory.get_path(),
                               {{"segment", block.size(), 1, compute_checksum_text(get_bytes(entry))}});
    reader.verify_segment(0);
    boost::mp11::mp_for_each<RowTypes>([&]<typename Row>(const Row&) {
      const auto rows = read_rows<Row>(reader, 0);
      check_invariant(rows.size() <= entry.row_count && std::ranges::is_sorted(rows, {}, &Timed<Row>::time_ns),
                      "the reader returns at most row_count rows, in time order");
    });
  } catch (const EvidenceError&) {
    return;
  }
}

}  // namespace
}  // namespace peerex

/// The input is an index entry and a block's content. The reader either returns rows or throws EvidenceError.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace peerex;
  if (size < sizeof(BlockEntry)) return 0;
  const ByteView input = std::as_bytes(std::span(data, size));
  const ByteView content = input.subspan(sizeof(BlockEntry));
  std::vector<std::byte> compressed(ZSTD_compressBound(content.size()));
  compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), content.data(), content.size(), 1));
  for (const ByteView block : {content, ByteView(compressed)})
    read_segment(load_value<BlockEntry>(input.data()), block);
  return 0;
}
