#include "determinism/determinism_check.h"

#include <fstream>
#include <map>
#include <sstream>

#include "determinism/input_stream.h"
#include "determinism/recording_rules.h"
#include "edge/replica/world_version.h"
#include "imaging/frame_views.h"
#include "loadgen/headset.h"
#include "loadgen/player_context.h"
#include "logic/state/logic_state.h"
#include "protocol/errors.h"
#include "world/record_set.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

/// The twin replays a batch of ticks after the source has run them all, so state outside World is then ahead of it.
constexpr std::size_t batch_tick_count_max = 60;
/// Bounds the frames that a replica keeps of a batch.
constexpr std::size_t batch_size_max = std::size_t{128} << 20U;
constexpr std::string_view file_header = "tick inputs state frames";

/// Returns the checksum of the state after input. Throws InputError if the migration to rules_version throws.
std::uint64_t apply_tick(LogicState& state, const TickInput& input, RulesVersion rules_version) {
  Bytes commands = input.commands;
  if (input.backend_batch) {
    WireWriter{commands}(Command(BackendCommand{
        input.tick.get_value(), state.get_backend().outbox.get_end().get_branch_id(), *input.backend_batch}));
  }
  state.apply_entry({.tick = input.tick, .clock_epoch = 1, .commands = commands, .rules_version = rules_version});
  if (state.get_rules_version() != rules_version) {
    throw InputError(fmt::format("the migration to rules_version={} has failed: {}", rules_version,
                                 state.get_rule_failures().last_description));
  }
  return hash_bytes(state.save_snapshot());
}

/// The logic states and the renderers of one machine. The twin differs in everything that a game must not depend on.
class Replica {
 public:
  Replica(const Game& game, const Scenario& scenario, const GameVersions& versions, bool is_twin)
      : game_(game),
        scenario_(scenario),
        versions_(versions),
        is_twin_(is_twin),
        rules_(game.get_logic()),
        state_(create_state()) {
    const GameLogic* rules = rules_.get_previous_rules();
    for (; rules != nullptr; rules = rules->get_previous_rules()) {
      const RulesVersion version = rules->get_rules_version();
      if (version >= versions.rules_version_min && version < versions.rules_version) {
        earlier_worlds_.push_back({version, version, create_state()});
      }
    }
    if (!earlier_worlds_.empty()) {
      earlier_worlds_.push_back({versions.rules_version_min, versions.rules_version, create_state()});
    }
  }

  /// Returns the frames of each tick, one for each eye in stereo. That of a session that is not open has no pixels.
  std::vector<std::vector<MaskedFrame>> run_batch(std::span<const TickInput> batch) {
    std::vector<std::vector<MaskedFrame>> frames;
    if (is_twin_) {
      reload_state(state_);
      for (EarlierWorld& world : earlier_worlds_) {
        reload_state(world.state);
      }
    }
    for (const TickInput& input : batch) {
      TickChecksums tick{extend_hash(hash_bytes(input.commands), hash_bytes(encode_message(input.poses))),
                         apply_tick(*state_, input, versions_.rules_version)};
      const bool is_second_half = 2 * static_cast<double>(input.tick) > scenario_.duration_s * ticks_per_second;
      for (const EarlierWorld& world : earlier_worlds_) {
        tick.state = extend_hash(
            tick.state, apply_tick(*world.state, input, is_second_half ? world.final_version : world.initial_version));
      }
      std::vector<MaskedFrame>& tick_frames = frames.emplace_back();
      for (std::size_t index = 0; index < input.poses.size(); ++index) {
        append_views(index, input.poses[index], tick_frames);
      }
      for (const MaskedFrame& frame : tick_frames) {
        has_cosmetic_masks_ = has_cosmetic_masks_ || !frame.cosmetic_mask.empty();
        tick.frames = extend_hash(tick.frames,
                                  frame.pixels.empty() || !frame.cosmetic_mask.empty() ? 0 : hash_bytes(frame.pixels));
      }
      checksums_.push_back(tick);
    }
    return frames;
  }

  [[nodiscard]] bool has_cosmetic_masks() const { return has_cosmetic_masks_; }
  [[nodiscard]] const ChecksumList& get_checksums() const { return checksums_; }
  [[nodiscard]] const RecordingRules& get_rules() const { return rules_; }

 private:
  /// Starts with earlier rules, and is not rendered.
  struct EarlierWorld {
    RulesVersion initial_version = 0;
    RulesVersion final_version = 0;  ///< From half of the scenario on.
    std::unique_ptr<LogicState> state;
  };

  [[nodiscard]] std::unique_ptr<LogicState> create_state() const {
    return std::make_unique<LogicState>(game_.get_profile(), rules_);
  }

  void reload_state(std::unique_ptr<LogicState>& state) const {
    const Bytes snapshot = state->save_snapshot();
    state = create_state();
    state->restore_snapshot(snapshot);
  }

  void append_views(std::size_t player_index, ViewPose pose, std::vector<MaskedFrame>& frames) {
    if (!scenario_.is_stereo_player(player_index)) {
      frames.push_back(render_frame(player_index + 1, pose));
      return;
    }
    pose.field_of_view = headset_eyes.get_head_field_of_view();
    const MaskedFrame frame = render_frame(player_index + 1, pose, headset_eyes.compute_views(pose));
    const FrameViews views{get_stereo_format(game_.get_profile().frame_format), eye_count};
    for (std::size_t index = 0; index < eye_count; ++index) {
      const ByteView mask = views.get_rows(ByteView(frame.cosmetic_mask), index);
      MaskedFrame& view = frames.emplace_back(MaskedFrame{{}, {mask.begin(), mask.end()}});
      std::ignore = views.extract_view(frame.pixels, index, view.pixels);
    }
  }

  MaskedFrame render_frame(SessionId session_id, const ViewPose& pose, const std::optional<EyeViews>& eyes = {}) {
    const GameProfile& profile = game_.get_profile();
    const Entity* avatar = state_->get_entities().find_entity(session_id);
    if (avatar == nullptr) {
      return {};
    }
    std::vector<const Entity*> entities = state_->get_entities().find_nearest(
        avatar->position, profile.view_range_cm, std::size_t{profile.visible_entity_count_max} + 1);
    std::erase_if(entities, [&](const Entity* entity) { return entity->id == avatar->id; });
    entities.resize(std::min<std::size_t>(entities.size(), profile.visible_entity_count_max));
    if (is_twin_) {
      std::ranges::reverse(entities);
    }
    BlockingRenderer& renderer = renderers_.try_emplace(session_id, game_).first->second;
    Scene scene{state_->get_tick(), state_->get_tick(), pose, avatar, entities};
    scene.content_version = versions_.content_version;
    scene.eyes = eyes;
    SessionView session;
    session.account_id = state_->get_backend().logins.get_account(session_id);
    std::vector<SharedRecordPointer> shared_records;
    if (session.account_id != 0) {
      for (const StoredRecord& record : state_->get_backend().records.list_records(session.account_id)) {
        shared_records.push_back(create_shared_record(record.key, *record.data));
      }
    }
    session.records = std::make_shared<const RecordSet>(std::move(shared_records));
    session.add_account(scene);
    return renderer.render_frame(scene, is_twin_ ? 0xFF : 0);
  }

  const Game& game_;
  const Scenario& scenario_;
  GameVersions versions_;
  bool is_twin_;
  RecordingRules rules_;
  std::unique_ptr<LogicState> state_;
  std::vector<EarlierWorld> earlier_worlds_;
  std::map<SessionId, BlockingRenderer> renderers_;
  ChecksumList checksums_;
  bool has_cosmetic_masks_ = false;
};

std::vector<TickInput> generate_batch(InputStream& stream, std::size_t batch_tick_count) {
  std::vector<TickInput> batch;
  for (std::optional<TickInput> input; batch.size() < batch_tick_count && (input = stream.generate_tick());) {
    batch.push_back(std::move(*input));
  }
  return batch;
}

std::optional<FrameDifference> find_first_difference(const FrameFormat& format,
                                                     std::span<const MaskedFrame> source_frames,
                                                     std::span<const MaskedFrame> twin_frames) {
  for (std::size_t index = 0; index < source_frames.size(); ++index) {
    if (auto difference = find_frame_difference(format, source_frames[index], twin_frames[index])) {
      return difference;
    }
  }
  return std::nullopt;
}

GameVersions resolve_versions(const Game& game, const std::optional<GameVersions>& versions) {
  const RulesChain chain(game.get_logic());
  const GameProfile& profile = game.get_profile();
  if (!versions) {
    return {chain.get_version_min(), chain.get_version_max(), profile.content_version_max};
  }
  for (const std::uint32_t version : {versions->rules_version_min, versions->rules_version}) {
    if (chain.find_rules(version) == nullptr) {
      throw InputError(fmt::format("the other run had rules_version={}, which this build lacks", version));
    }
  }
  if (versions->content_version < profile.content_version_min ||
      versions->content_version > profile.content_version_max) {
    throw InputError(
        fmt::format("the other run had content_version={}, which this build lacks", versions->content_version));
  }
  return *versions;
}

}  // namespace

DeterminismResult check_determinism(const Game& game, const Scenario& scenario, std::size_t rendered_player_count,
                                    std::optional<GameVersions> versions) {
  DeterminismResult result{.versions = resolve_versions(game, versions)};
  check_stereo_support(scenario, game);
  InputStream stream(scenario, game, rendered_player_count);
  Replica source(game, scenario, result.versions, false);
  Replica twin(game, scenario, result.versions, true);
  const FrameFormat& format = game.get_profile().frame_format;
  const std::size_t tick_size = std::min(rendered_player_count, scenario.players.size()) *
                                (scenario.stereo_percent > 0 ? eye_count : 1) *
                                (format.get_frame_size() + format.get_luma_size());
  const std::size_t batch_tick_count =
      std::clamp<std::size_t>(batch_size_max / (tick_size + 1), 1, batch_tick_count_max);
  for (std::vector<TickInput> batch;
       !result.divergence && !(batch = generate_batch(stream, batch_tick_count)).empty();) {
    const auto source_frames = source.run_batch(batch);
    const auto twin_frames = twin.run_batch(batch);
    result.divergence = find_divergence(source.get_checksums(), twin.get_checksums());
    // Checksums omit masked frames, so these may diverge earlier.
    const auto has_equal_states = [&](Tick tick) {
      return !result.divergence || tick < result.divergence->tick || result.divergence->part == "frames";
    };
    for (std::size_t index = 0; index < batch.size() && !result.frame_difference && has_equal_states(batch[index].tick);
         ++index) {
      result.frame_difference = find_first_difference(format, source_frames[index], twin_frames[index]);
      result.divergence = result.frame_difference ? Divergence{batch[index].tick, "frames"} : result.divergence;
    }
  }
  result.checksums = source.get_checksums();
  result.has_cosmetic_masks = source.has_cosmetic_masks();
  result.uncalled_function_names = source.get_rules().list_uncalled_functions();
  return result;
}

std::optional<Divergence> find_divergence(const ChecksumList& first, const ChecksumList& second) {
  const auto [left, right] = std::ranges::mismatch(first, second);
  if (left == first.end() || right == second.end()) {
    return std::nullopt;
  }
  return Divergence{static_cast<Tick>(left - first.begin() + 1), left->inputs != right->inputs ? "inputs"
                                                                 : left->state != right->state ? "state"
                                                                                               : "frames"};
}

void write_checksums(const ChecksumList& checksums, const std::filesystem::path& path, const GameVersions& versions) {
  std::ofstream file(path);
  file << fmt::format("{} rules {} {} content {}\n", file_header, versions.rules_version_min, versions.rules_version,
                      versions.content_version);
  for (api::Tick tick = 0; const TickChecksums& row : checksums) {
    file << fmt::format("{} {:016x} {:016x} {:016x}\n", ++tick, row.inputs, row.state, row.frames);
  }
  if (!file.flush()) {
    throw InputError(fmt::format("{}: cannot write the file", path.string()));
  }
}

GameVersions read_game_versions(const std::filesystem::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  std::istringstream fields(line.substr(std::min(line.size(), file_header.size())));
  GameVersions versions;
  // A file of release 0.6.0 states none.
  if (std::string name; fields >> name && !(fields >> versions.rules_version_min >> versions.rules_version >> name >>
                                            versions.content_version)) {
    throw InputError(fmt::format("{}:1: expected two rules versions and a content version", path.string()));
  }
  return versions;
}

ChecksumList read_checksums(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string line;
  if (!std::getline(file, line) || !line.starts_with(file_header)) {
    throw InputError(fmt::format("{}:1: expected a readable file with the header \"{}\"", path.string(), file_header));
  }
  ChecksumList checksums;
  while (std::getline(file, line)) {
    TickChecksums& row = checksums.emplace_back();
    std::istringstream fields(line);
    if (api::Tick tick = 0;
        !(fields >> tick >> std::hex >> row.inputs >> row.state >> row.frames) || tick != checksums.size()) {
      throw InputError(fmt::format("{}:{}: expected tick {} and three hexadecimal checksums", path.string(),
                                   checksums.size() + 1, checksums.size()));
    }
  }
  return checksums;
}

}  // namespace twinrender
