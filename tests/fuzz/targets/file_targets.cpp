// Targets for the files that users and operators supply. A form feed separates the files of one input.
#include <absl/strings/str_split.h>
#include <zlib.h>

#include <fstream>

#include "daemon/cluster_config.h"
#include "daemon/keys.h"
#include "fuzz/fuzz_target.h"
#include "history/history_replay.h"
#include "history/history_tables.h"
#include "protocol/wire.h"
#include "runner/host_list.h"
#include "runner/host_result.h"
#include "scenario/generator/city_files.h"
#include "scenario/traces.h"
#include "sdk/settings_conversion.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

const fs::path& get_directory() {
  static const TemporaryDirectory directory;
  return directory.get_path();
}

fs::path write_file(std::string_view name, const std::string& contents) {
  fs::path path = get_directory() / name;
  std::ofstream(path, std::ios::binary) << contents;
  return path;
}

/// A file for which input has no part is empty.
void write_files(ByteView input, std::initializer_list<std::string_view> names) {
  std::vector<std::string> parts = absl::StrSplit(convert_to_text(input), '\f');
  parts.resize(names.size());
  for (std::size_t index = 0; index < parts.size(); ++index) {
    write_file(names.begin()[index], parts[index]);
  }
}

Bytes read_file(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

bool run_scenario_input(ByteView input) {
  // Without a slash or an escape sequence, the TOML file cannot name a file outside the directory.
  if (std::ranges::any_of(input, [](char character) { return character == '/' || character == '\\'; })) {
    return false;
  }
  write_files(input, {"scenario.toml", "sites.csv", "waypoints.csv", "taps.csv"});
  try_parse<InputError>([] { std::ignore = read_site_positions(get_directory() / "sites.csv"); });
  try_parse<InputError>([] { std::ignore = read_route_vertices(get_directory() / "sites.csv"); });
  return try_parse<InputError>([] { std::ignore = load_scenario(get_directory() / "scenario.toml"); });
}

std::vector<Bytes> create_scenario_seeds() {
  const std::string toml = R"(name = "seed"
seed = 1
duration_s = 10
warmup_s = 1
logic_voters = 3
sites_file = "sites.csv"
waypoints_file = "waypoints.csv"
taps_file = "taps.csv"
link = { jitter_ms = 2.5 }
client = { strategy = "gated" }
edge = { codec = "lz4" }
[[link_events]]
start_s = 1
end_s = 2
players = ["p1"]
sites = ["s1"]
loss_percent = 5
[[faults]]
at_s = 2
action = "kill"
target = "edge:s1"
duration_s = 1
)";
  const std::string other_tables =
      "\fplayer_id,time_s,latitude,longitude\np1,0,1,2\np1,9,1.001,2\n\fplayer_id,start_s,end_s,taps_per_s\np1,0,9,2\n";
  return {convert_to_bytes(toml + "\fsite_id,latitude,longitude,max_sessions,backhaul_ms\ns1,1,2,9,3\n" + other_tables),
          convert_to_bytes(toml + "\f\xEF\xBB\xBFLatitude;site_id;longitude;max_sessions;backhaul_ms\r\n\r\n" +
                           "1,5;\"s1\";2;9;3\r\n" + other_tables),
          convert_to_bytes("\froute_id\tlatitude\tlongitude\nr1\t1\t2\nr1\t1.1\t2\n")};
}

bool run_traces_input(ByteView input) {
  const fs::path path = write_file("trace", convert_to_text(input));
  try_parse<InputError>([&] {
    const DeliveryTrace trace(path);
    const Duration time = trace.get_opportunity_time(trace.find_opportunity(1h));
    check_invariant(time >= 1h, "the opportunity after 1 h has time_ms={}", time / 1ms);
  });
  try_parse<InputError>([&] { std::ignore = HeadTrace(path).get_pose(3600.25); });
  return try_parse<InputError>([&] { std::ignore = from_seconds(RoundTripTrace(path).get_round_trip_ms(1h) / 1000); });
}

std::vector<Bytes> create_traces_seeds() {
  return {convert_to_bytes("time_ms,round_trip_ms\n0,20\n10,2.5e1\n"), convert_to_bytes("0\n5\n5\r\n12\n"),
          convert_to_bytes("time_s,yaw_rad,pitch_rad,roll_rad\n0,3.1,0.1,0\n0.7,-3.1,1e-1,0\n")};
}

bool run_configuration_input(ByteView input) {
  const std::string text = convert_to_text(input);
  const fs::path path = write_file("token_keys.toml", text);
  write_file("admin_secret", text);
  try_parse<InputError>([&] { std::ignore = load_token_keys(get_directory()); });
  try_parse<InputError>([&] { std::ignore = load_admin_secret(get_directory()); });
  try_parse<InputError>([&] { std::ignore = load_hosts(path); });
  try_parse<ArgumentError>([&] { std::ignore = parse_credentials(text.c_str()); });
  try_parse<ArgumentError>([&] {
    const twinrender_site site{.id = "s1", .address = text.c_str()};
    const std::string credentials(2 * encode_message(SessionCredentials{}).size(), '1');
    twinrender_settings settings{};
    settings.credentials = credentials.c_str();
    settings.sites = &site;
    settings.site_count = 1;
    settings.frame_format = {8, 8};
    std::ignore = convert_settings(settings);
  });
  return try_parse<InputError>([&] { std::ignore = load_cluster_config(path); });
}

std::vector<Bytes> create_configuration_seeds() {
  LogicConfig logic{{"127.0.0.1:7001", "", "127.0.0.1:8001"}, 1, true, "data"};
  EdgeConfig edge{{"[::1]:7101", "[::]:7101", "127.0.0.1:8101"}};
  edge.settings.site.id = "s1";
  edge.feed_node_ids = {1};
  const ClusterConfig config{
      .keys_directory = "keys", .is_emulation_enabled = true, .logic_nodes = {logic}, .edges = {edge}};
  write_cluster_config(config, get_directory() / "cluster.toml");
  return {read_file(get_directory() / "cluster.toml"),
          convert_to_bytes(fmt::format("[[key]]\nid = 1\nsecret = \"{:a<64}\"\n", "")),
          convert_to_bytes("name,address,role,weight\na,127.0.0.1,logic,\nb,::1,district,2\n"),
          convert_to_bytes(std::string(2 * encode_message(SessionCredentials{}).size(), 'a') + "\n"),
          convert_to_bytes("[::1]:7000")};
}

const Scenario& get_history_scenario() {
  static const Scenario scenario{.duration_s = 10,
                                 .sites = {{.id = "s1", .max_sessions = 9}, {.id = "s2", .max_sessions = 9}},
                                 .players = {{.id = "p1", .waypoints = {{0, {}}, {10, {100, 0}}}}}};
  return scenario;
}

bool run_history_input(ByteView input) {
  write_files(input, {"frames.csv", "inputs.csv", "handovers.csv", "faults.csv", "site_load.csv", "join_refusals.csv"});
  return try_parse<InputError>(
      [] { std::ignore = evaluate_recorded_history(get_history_scenario(), get_directory()); });
}

std::vector<Bytes> create_history_seeds() {
  return {convert_to_bytes(
      "player_id,display_us,received_us,pose_us,tick,state_tick,site_id,stream_epoch,input_sequence,input_digest\n"
      "p1,100000,90000,70000,5,5,s1,1,0,0\np1,116667,110000,90000,6,6,s1,1,1,7\np1,900000,890000,9,50,49,s2,2,1,7\n"
      "\fplayer_id,sequence,kind,payload_hex,created_us,ack_us,ack_tick\np1,1,tap,01ff,80000,110000,6\np1,2,move,,9,,\n"
      "\fplayer_id,kind,source_site_id,destination_site_id,start_us,switch_us,end_us,outcome,reason,matched_frames,"
      "flicker\np1,handover,s1,s2,110000,900000,900000,completed,closer_site,6,0.5\n"
      "\faction,target,start_us,end_us\nkill,edge:s1,120000,\npause,logic:all,2000000,3000000\n"
      "\fsite_id,time_us,peak_instance_count,utilization\ns1,1000000,1,0.5\n"
      "\fplayer_id,time_us\np1,50000\n")};
}

bool run_results_input(ByteView input) {
  // The summary's reader also accepts an uncompressed file, so the fuzzer needs no checksum.
  const fs::path path = write_file("result", convert_to_text(input));
  const bool is_summary = try_parse<InputError>([&] { std::ignore = read_summary(path); });
  try_parse<InputError>([&] { std::ignore = read_host_result(path); });
  return is_summary;
}

std::vector<Bytes> create_results_seeds() {
  HistorySummary summary{.players = {{0, {{1, 2, 3, 4}}, {{}}, {5}}}, .reason_counts = {{}}, .seconds = {{}}};
  summary.pose_age_ms.add(30);
  summary.violations.add(Promise::history, "example");
  Bytes uncompressed;
  WireWriter{uncompressed}(std::uint32_t{1}, summary);
  const fs::path path = get_directory() / "result";
  write_summary(path, summary);
  const Bytes compressed = read_file(path);
  Bytes decompressed(8192);
  gzFile file = gzopen(path.c_str(), "rbe");
  decompressed.resize(gzfread(decompressed.data(), 1, decompressed.size(), file));
  gzclose(file);
  write_host_result(path, {.name = "a", .cpu_seconds = {{"edge", 1}}, .faults = {{0, {"kill", "edge:s1", 1, 2}}}});
  return {decompressed, uncompressed, compressed, read_file(path)};
}

}  // namespace

std::vector<FuzzTarget> list_file_targets() {
  return {{"scenario", run_scenario_input, create_scenario_seeds},
          {"traces", run_traces_input, create_traces_seeds},
          {"configuration", run_configuration_input, create_configuration_seeds},
          {"history", run_history_input, create_history_seeds},
          {"results", run_results_input, create_results_seeds}};
}

}  // namespace twinrender
