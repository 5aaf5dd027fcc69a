#include "determinism/determinism_check.h"

#include <fstream>
#include <map>
#include <sstream>
#include <thread>

#include "determinism/input_stream.h"
#include "logic/state/logic_state.h"
#include "protocol/errors.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

/// The twin replays this many ticks after the source has run them all, so state outside World is then ahead of it.
constexpr std::size_t batch_tick_count = 60;
constexpr Duration ready_timeout = 60s;
constexpr std::string_view file_header = "tick inputs state frames";

/// One logic state and its renderers. The twin differs in everything that a game must not depend on.
class Replica {
 public:
  Replica(const Game& game, bool is_twin)
      : game_(game), is_twin_(is_twin), state_(std::make_unique<LogicState>(game.get_profile(), game.get_logic())) {}

  void run_batch(std::span<const TickInput> batch) {
    if (is_twin_) {
      auto restored = std::make_unique<LogicState>(game_.get_profile(), game_.get_logic());
      restored->restore_snapshot(state_->save_snapshot());
      state_ = std::move(restored);
    }
    for (const TickInput& input : batch) {
      state_->apply_entry({.tick = input.tick, .clock_epoch = 1, .commands = input.commands});
      TickChecksums tick{extend_hash(hash_bytes(input.commands), hash_bytes(encode_message(input.poses))),
                         hash_bytes(state_->save_snapshot())};
      for (std::size_t index = 0; index < input.poses.size(); ++index) {
        tick.frames = extend_hash(tick.frames, hash_frame(index + 1, input.poses[index]));
      }
      checksums_.push_back(tick);
    }
  }

  [[nodiscard]] const ChecksumList& get_checksums() const { return checksums_; }

 private:
  /// Returns 0 if the session is not open.
  std::uint64_t hash_frame(SessionId session_id, const ViewPose& pose) {
    const GameProfile& profile = game_.get_profile();
    const Entity* avatar = state_->get_entities().find_entity(session_id);
    if (avatar == nullptr) {
      return 0;
    }
    std::vector<const Entity*> entities = state_->get_entities().find_nearest(
        avatar->position, profile.view_range_cm, std::size_t{profile.visible_entity_count_max} + 1);
    std::erase_if(entities, [&](const Entity* entity) { return entity->id == avatar->id; });
    entities.resize(std::min<std::size_t>(entities.size(), profile.visible_entity_count_max));
    if (is_twin_) {
      std::ranges::reverse(entities);
    }
    Bytes frame(profile.frame_format.get_frame_size(), is_twin_ ? 0xFF : 0);
    get_renderer(session_id).render({state_->get_tick(), state_->get_tick(), pose, avatar, entities}, frame);
    return hash_bytes(frame);
  }

  Renderer& get_renderer(SessionId session_id) {
    std::unique_ptr<Renderer>& renderer = renderers_[session_id];
    if (!renderer) {
      renderer = game_.create_renderer({});
    }
    for (Duration waited{}; !renderer->is_ready(); waited += tick_period) {
      if (waited > ready_timeout) {
        throw InputError(fmt::format("Renderer::is_ready() stayed false for {} s", ready_timeout / 1s));
      }
      std::this_thread::sleep_for(tick_period);
    }
    return *renderer;
  }

  const Game& game_;
  bool is_twin_;
  std::unique_ptr<LogicState> state_;
  std::map<SessionId, std::unique_ptr<Renderer>> renderers_;
  ChecksumList checksums_;
};

std::vector<TickInput> generate_batch(InputStream& stream) {
  std::vector<TickInput> batch;
  for (std::optional<TickInput> input; batch.size() < batch_tick_count && (input = stream.generate_tick());) {
    batch.push_back(std::move(*input));
  }
  return batch;
}

}  // namespace

DeterminismResult check_determinism(const Game& game, const Scenario& scenario, std::size_t rendered_player_count) {
  InputStream stream(scenario, game, rendered_player_count);
  Replica source(game, false);
  Replica twin(game, true);
  for (auto batch = generate_batch(stream); !batch.empty(); batch = generate_batch(stream)) {
    source.run_batch(batch);
    twin.run_batch(batch);
    if (const auto divergence = find_divergence(source.get_checksums(), twin.get_checksums())) {
      return {source.get_checksums(), divergence};
    }
  }
  return {source.get_checksums()};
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

void write_checksums(const ChecksumList& checksums, const std::filesystem::path& path) {
  std::ofstream file(path);
  file << file_header << '\n';
  for (api::Tick tick = 0; const TickChecksums& row : checksums) {
    file << fmt::format("{} {:016x} {:016x} {:016x}\n", ++tick, row.inputs, row.state, row.frames);
  }
  if (!file.flush()) {
    throw InputError(fmt::format("{}: cannot write the file", path.string()));
  }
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
