#include "history/history_replay.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <fstream>

#include "history/capacity_check.h"
#include "history/csv_fields.h"
#include "history/definitions.h"
#include "history/history_checker.h"
#include "history/history_tables.h"

namespace twinrender {
namespace {

/// Returns NAME for a path that ends in TABLE-NAME-THREAD.csv, and otherwise an empty string.
std::string get_load_generator_name(const std::filesystem::path& path) {
  const std::string stem = path.stem();
  const std::size_t first_dash_index = stem.find('-');
  const std::size_t last_dash_index = stem.rfind('-');
  return first_dash_index < last_dash_index ? stem.substr(0, last_dash_index).substr(first_dash_index + 1) : "";
}

/// Returns NAME-THREAD.csv for a path that ends in TABLE-NAME-THREAD.csv.
std::string get_recorder_suffix(const std::filesystem::path& path) {
  const std::string name = path.filename();
  return name.substr(name.find('-') + 1);
}

/// Returns the suffixes of the load generator threads that left a table empty or in mid-row, and reports each. Their
/// tables end at different times, so together they would show inputs as lost.
absl::flat_hash_set<std::string> find_truncated_recorders(const std::filesystem::path& history_directory,
                                                          Violations& violations) {
  absl::flat_hash_set<std::string> suffixes;
  for (const std::string_view prefix : player_table_prefixes) {
    for (const std::filesystem::path& path : list_files(history_directory, prefix, ".csv")) {
      if (!get_load_generator_name(path).empty() && std::ifstream(path).seekg(-1, std::ios::end).get() != '\n' &&
          suffixes.insert(get_recorder_suffix(path)).second) {
        violations.add(Promise::history, "{} is truncated, so the tables *-{} are ignored", path.string(),
                       get_recorder_suffix(path));
      }
    }
  }
  return suffixes;
}

/// Feeds the players' tables to a sink, one file at a time.
class TableReplayer {
 public:
  TableReplayer(const Scenario& scenario, HistorySink& sink) : sink_(sink) {
    for (std::size_t player_index = 0; player_index < scenario.players.size(); ++player_index) {
      player_indexes_.emplace(scenario.players[player_index].id, player_index);
    }
  }

  void replay_inputs(CsvReader reader) {
    const auto [player_id, sequence_column, kind, payload_hex, created_us, ack_us, ack_tick] =
        get_columns(reader, "player_id", "sequence", "kind", "payload_hex", "created_us", "ack_us", "ack_tick");
    while (reader.read_row()) {
      const std::size_t player_index = get_player_index(reader, player_id);
      const auto sequence = reader.get_number<api::InputSequence>(sequence_column);
      if (const std::optional<std::int64_t> time_us = find_time_us(reader, created_us)) {
        sink_.record_input(player_index, sequence, get_enum<InputKind>(reader, kind, input_kind_names),
                           get_hex_bytes(reader, payload_hex), *time_us);
      }
      if (const std::optional<Tick> tick = reader.find_number<api::Tick>(ack_tick)) {
        sink_.record_acknowledgement(player_index, sequence, *tick, get_time_us(reader, ack_us));
      }
    }
  }

  /// Returns the indexes of the file's players.
  absl::flat_hash_set<std::size_t> replay_frames(CsvReader reader) {
    const auto [player_id, display_us, received_us, pose_us, tick, state_tick, site_id, epoch, sequence, digest] =
        get_columns(reader, "player_id", "display_us", "received_us", "pose_us", "tick", "state_tick", "site_id",
                    "stream_epoch", "input_sequence", "input_digest");
    const std::optional<std::size_t> decoded_us = reader.find_column("decoded_us");
    const std::optional<std::size_t> view_error_deg = reader.find_column("view_error_deg");
    const std::optional<std::size_t> gap_cause = reader.find_column("gap_cause");
    const std::optional<std::size_t> is_verified = reader.find_column("is_verified");
    const std::optional<std::size_t> is_corrupt = reader.find_column("is_corrupt");
    const std::optional<std::size_t> displayed_view_error_deg = reader.find_column("displayed_view_error_deg");
    const std::optional<std::size_t> is_uncovered = reader.find_column("is_uncovered");
    const std::optional<std::size_t> host_stall_us = reader.find_column("host_stall_us");
    absl::flat_hash_set<std::size_t> player_indexes;
    while (reader.read_row()) {
      const std::size_t player_index = get_player_index(reader, player_id);
      player_indexes.insert(player_index);
      sink_.record_frame(
          player_index,
          {get_time_us(reader, display_us), get_time_us(reader, received_us), get_time_us(reader, pose_us),
           reader.get_number<api::Tick>(tick), reader.get_number<api::Tick>(state_tick), reader.get_text(site_id),
           reader.get_number<api::StreamEpoch>(epoch), reader.get_number<api::InputSequence>(sequence),
           reader.get_number<std::uint32_t>(digest), find_time_us(reader, decoded_us),
           reader.find_number(view_error_deg, 0.0, 180.0),
           gap_cause && !reader.get_text(*gap_cause).empty()
               ? std::optional(get_enum<FreezeCause>(reader, *gap_cause, freeze_cause_names))
               : std::nullopt,
           reader.find_number<std::uint32_t>(is_verified, 0, 1) == 1U,
           reader.find_number<std::uint32_t>(is_corrupt, 0, 1) == 1U,
           reader.find_number(displayed_view_error_deg, 0.0, 180.0),
           reader.find_number<std::uint32_t>(is_uncovered, 0, 1) == 1U,
           reader.find_number<std::int64_t>(host_stall_us, 0, 60 * second_us).value_or(0)});
    }
    return player_indexes;
  }

  void replay_handovers(CsvReader reader) {
    const auto [player_id, kind, source, destination, start_us, switch_us, end_us, outcome, reason, matched, flicker] =
        get_columns(reader, "player_id", "kind", "source_site_id", "destination_site_id", "start_us", "switch_us",
                    "end_us", "outcome", "reason", "matched_frames", "flicker");
    const std::optional<std::size_t> extra_frames = reader.find_column("extra_frames");
    const std::optional<std::size_t> frame_flicker = reader.find_column("frame_flicker");
    const std::optional<std::size_t> gate_limit = reader.find_column("gate_limit");
    const std::optional<std::size_t> gate_region = reader.find_column("gate_region");
    while (reader.read_row()) {
      sink_.record_handover(
          get_player_index(reader, player_id),
          {get_enum<AttemptKind>(reader, kind, attempt_kind_names), std::string(reader.get_text(source)),
           std::string(reader.get_text(destination)), get_time_us(reader, start_us), find_time_us(reader, switch_us),
           get_time_us(reader, end_us), get_enum<AttemptOutcome>(reader, outcome, attempt_outcome_names),
           std::string(reader.get_text(reason)), reader.find_number<std::uint32_t>(matched).value_or(0),
           reader.find_number<double>(flicker), reader.find_number<std::uint32_t>(extra_frames).value_or(0),
           reader.find_number<double>(frame_flicker), std::string(gate_limit ? reader.get_text(*gate_limit) : ""),
           std::string(gate_region ? reader.get_text(*gate_region) : "")});
    }
  }

  void replay_join_refusals(CsvReader reader) {
    const auto [player_id, time_us] = get_columns(reader, "player_id", "time_us");
    while (reader.read_row()) {
      sink_.record_join_refusal(get_player_index(reader, player_id), get_time_us(reader, time_us));
    }
  }

  void replay_traffic(CsvReader reader) {
    const auto [player_id, byte_count] = get_columns(reader, "player_id", "byte_count");
    while (reader.read_row()) {
      sink_.record_traffic(get_player_index(reader, player_id), reader.get_number<std::uint64_t>(byte_count));
    }
  }

  void replay_blackouts(CsvReader reader) {
    const auto [player_id, start_us, end_us] = get_columns(reader, "player_id", "start_us", "end_us");
    while (reader.read_row()) {
      sink_.record_blackout(get_player_index(reader, player_id), get_time_us(reader, start_us),
                            get_time_us(reader, end_us));
    }
  }

 private:
  [[nodiscard]] std::size_t get_player_index(const CsvReader& reader, std::size_t column) const {
    const auto player = player_indexes_.find(reader.get_text(column));
    if (player == player_indexes_.end()) {
      reader.throw_error(fmt::format("player_id \"{}\" is not in the scenario", reader.get_text(column)));
    }
    return player->second;
  }

  static Bytes get_hex_bytes(const CsvReader& reader, std::size_t column) {
    const std::string text(reader.get_text(column));
    if (text.size() % 2 != 0 || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
      reader.throw_error(fmt::format("\"{}\" is not an even number of hexadecimal digits", text));
    }
    const std::string bytes = absl::HexStringToBytes(text);
    return {bytes.begin(), bytes.end()};
  }

  HistorySink& sink_;
  absl::flat_hash_map<std::string_view, std::size_t> player_indexes_;
};

}  // namespace

Evaluation evaluate_recorded_history(const Scenario& scenario, const std::filesystem::path& history_directory) {
  Violations missing_tables;
  const absl::flat_hash_set<std::string> truncated_suffixes =
      find_truncated_recorders(history_directory, missing_tables);
  const auto list_optional_table = [&](std::string_view table) {
    std::vector<std::filesystem::path> paths = list_files(history_directory, table, ".csv");
    std::erase_if(paths, [&](const auto& path) { return truncated_suffixes.contains(get_recorder_suffix(path)); });
    return paths;
  };
  const auto list_table = [&](std::string_view table) {
    if (list_files(history_directory, table, ".csv").empty()) {
      missing_tables.add(Promise::history, "table {} is missing from {}", table, history_directory.string());
    }
    return list_optional_table(table);
  };

  HistoryChecker checker(scenario);
  TableReplayer replayer(scenario, checker);
  // The checker needs each input before the frames that include it, and each handover before those of its window.
  for (const std::filesystem::path& path : list_table("inputs")) {
    replayer.replay_inputs(CsvReader(path));
  }
  for (const std::filesystem::path& path : list_table("handovers")) {
    replayer.replay_handovers(CsvReader(path));
  }
  std::vector<std::string> load_generator_names(scenario.players.size());
  for (const std::filesystem::path& path : list_table("frames")) {
    for (const std::size_t player_index : replayer.replay_frames(CsvReader(path))) {
      load_generator_names[player_index] = get_load_generator_name(path);
    }
  }
  for (const std::filesystem::path& path : list_optional_table("join_refusals")) {
    replayer.replay_join_refusals(CsvReader(path));
  }
  for (const std::filesystem::path& path : list_optional_table("traffic")) {
    replayer.replay_traffic(CsvReader(path));
  }
  for (const std::filesystem::path& path : list_optional_table("blackouts")) {
    replayer.replay_blackouts(CsvReader(path));
  }
  // A player that left before its first frame may have no rows.
  for (std::size_t player_index = 0; player_index < scenario.players.size(); ++player_index) {
    checker.record_leave(player_index);
  }

  std::vector<FaultRecord> faults;
  for (const std::filesystem::path& path : list_table("faults")) {
    std::ranges::move(read_faults(path), std::back_inserter(faults));
  }
  std::vector<SiteLoadRecord> site_loads;
  for (const std::filesystem::path& path : list_table("site_load")) {
    std::ranges::move(read_site_loads(path), std::back_inserter(site_loads));
  }
  HistorySummary summary = checker.finish();
  for (PlayerSummary& player : summary.players) {
    player.load_generator_name = load_generator_names[player.player_index];
  }
  for (const std::filesystem::path& path : list_optional_table("failures")) {
    for (const std::string& message : read_failures(path)) {
      summary.violations.add(Promise::history, "{}", message);
    }
  }
  summary.violations.merge(missing_tables);
  Evaluation evaluation = evaluate_history(scenario, summary, faults, site_loads);
  // The runner, which copies the scenario, collects load samples. The load generator alone has none.
  if (std::filesystem::exists(history_directory / "scenario")) {
    check_load_samples(scenario, summary, site_loads, evaluation.violations);
  }
  return evaluation;
}

}  // namespace twinrender
