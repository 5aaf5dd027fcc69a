#include "history/summary.h"

#include <zlib.h>

#include <algorithm>
#include <tuple>

#include "protocol/errors.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr std::uint32_t summary_format_version = 2;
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

}  // namespace

void HistorySummary::add_reason_count(const ReasonCount& addition) {
  const auto get_key = [](const ReasonCount& entry) { return std::tie(entry.kind, entry.outcome, entry.reason); };
  const auto entry = std::ranges::lower_bound(reason_counts, get_key(addition), std::less{}, get_key);
  if (entry != reason_counts.end() && get_key(*entry) == get_key(addition)) {
    entry->count += addition.count;
  } else {
    reason_counts.insert(entry, addition);
  }
}

void HistorySummary::merge(HistorySummary other) {
  std::ranges::move(other.players, std::back_inserter(players));
  violations.merge(other.violations);
  frame_count += other.frame_count;
  measured_predicted_frame_count += other.measured_predicted_frame_count;
  tap_count += other.tap_count;
  join_refusal_count += other.join_refusal_count;
  pose_age_ms.merge(other.pose_age_ms);
  tap_latency_ms.merge(other.tap_latency_ms);
  ack_latency_ms.merge(other.ack_latency_ms);
  flicker_thousandths.merge(other.flicker_thousandths);
  extra_frames.merge(other.extra_frames);
  view_error_hundredths.merge(other.view_error_hundredths);
  verified_frame_count += other.verified_frame_count;
  measured_decode_count += other.measured_decode_count;
  measured_late_decode_count += other.measured_late_decode_count;
  for (const ReasonCount& addition : other.reason_counts) {
    add_reason_count(addition);
  }
  seconds.resize(std::max(seconds.size(), other.seconds.size()));
  for (std::size_t index = 0; index < other.seconds.size(); ++index) {
    SecondTotals& totals = seconds[index];
    const SecondTotals& addition = other.seconds[index];
    totals.frame_count += addition.frame_count;
    totals.predicted_frame_count += addition.predicted_frame_count;
    totals.pose_age_sum_us += addition.pose_age_sum_us;
    totals.displayed_tap_count += addition.displayed_tap_count;
    totals.tap_latency_sum_us += addition.tap_latency_sum_us;
  }
  load_generator.lag.merge(other.load_generator.lag);
  load_generator.socket_drop_count += other.load_generator.socket_drop_count;
}

void write_summary(const std::filesystem::path& path, const HistorySummary& summary) {
  Bytes bytes;
  WireWriter writer(bytes);
  writer(summary_format_version, summary);
  HistorySummary::visit_version_2_fields(summary, writer);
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
  if (!reader.is_valid() || version < 1 || version > summary_format_version) {
    throw InputError(fmt::format("{}: expected an intact history summary of format version 1 to {}", path.string(),
                                 summary_format_version));
  }
  return summary;
}

}  // namespace twinrender
