// Each format version appends to the one before. Version 3 leaves the players and histograms of the earlier fields
// empty, and appends them in the form of code_summary().
#include <zlib.h>

#include "history/summary_file/summary_coder.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr std::uint32_t summary_format_version = 5;
constexpr unsigned read_chunk_size = 1U << 20U;

/// Returns nothing unless the whole file decompresses with a valid checksum.
std::optional<Bytes> read_compressed_file(const std::filesystem::path& path) {
  gzFile file = gzopen(path.c_str(), "rbe");
  Bytes bytes;
  int chunk_size = 0;
  do {
    const std::size_t offset = bytes.size();
    bytes.resize(offset + read_chunk_size);
    chunk_size = gzread(file, bytes.data() + offset, read_chunk_size);
    bytes.resize(offset + std::max(chunk_size, 0));
  } while (chunk_size > 0);
  return gzclose(file) == Z_OK && chunk_size == 0 ? std::optional(std::move(bytes)) : std::nullopt;
}

bool read_coded_fields(WireReader& reader, HistorySummary& summary) {
  std::vector<ByteView> column_input;
  ByteView bit_input;
  reader(column_input, bit_input);
  NumberColumns columns(column_input);
  BitCoder bits(bit_input);
  summary.players.clear();
  code_summary(summary, columns, bits);
  return columns.is_valid();
}

/// players are in the order of code_summary().
void visit_version_5_fields(HistorySummary& summary, std::vector<PlayerSummary>& players, auto& visit) {
  visit(summary.measured_host_stall_frame_count);
  for (PlayerSummary& player : players) {
    visit(player.host_stall_gaps);
  }
}

}  // namespace

void write_summary(const std::filesystem::path& path, HistorySummary summary) {
  NumberColumns columns;
  BitCoder bits;
  code_summary(summary, columns, bits);
  std::vector<PlayerSummary> players = std::exchange(summary.players, {});
  for (Histogram* histogram : summary.get_histograms()) {
    *histogram = {};
  }
  Bytes bytes;
  WireWriter writer(bytes);
  writer(summary_format_version, summary);
  HistorySummary::visit_version_2_fields(summary, writer);
  writer(columns.get_output(), bits.finish());
  HistorySummary::visit_version_4_fields(summary, writer);
  visit_version_5_fields(summary, players, writer);
  std::filesystem::create_directories(path.parent_path());
  gzFile file = gzopen(path.c_str(), "wbe");
  const std::size_t written_size = gzfwrite(bytes.data(), 1, bytes.size(), file);
  if (gzclose(file) != Z_OK || written_size != bytes.size()) {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot write {}", path.string()));
  }
}

HistorySummary read_summary(const std::filesystem::path& path) {
  const Bytes bytes = read_compressed_file(path).value_or(Bytes{});
  WireReader reader(bytes);
  std::uint32_t version = 0;
  HistorySummary summary;
  reader(version, summary);
  if (version >= 2) {
    HistorySummary::visit_version_2_fields(summary, reader);
  }
  const bool are_coded_fields_valid = version < 3 || read_coded_fields(reader, summary);
  if (version >= 4) {
    HistorySummary::visit_version_4_fields(summary, reader);
  }
  if (version >= 5) {
    visit_version_5_fields(summary, summary.players, reader);
  }
  if (version < 1 || version > summary_format_version || !are_coded_fields_valid || !reader.is_valid()) {
    throw InputError(fmt::format("{}: expected an intact history summary of format version 1 to {}", path.string(),
                                 summary_format_version));
  }
  for (PlayerSummary& player : summary.players) {
    player.load_generator_name = path.stem();
  }
  return summary;
}

}  // namespace twinrender
