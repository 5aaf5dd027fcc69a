// The program with the stand-in game, and with the changes that these environment variables select:
//   TEST_RULES=undeclared   A tap scores 10 more points, under the same rules version.
//   TEST_RULES=declared     The same change as rules version 2.
//   TEST_RULES=newest       Version 2 without its predecessor.
//   TEST_MARKER_DIRECTORY   A logic node that finds its marker here has restarted, and takes TEST_RULES=undeclared.
//   TEST_MIGRATION_MS       The migration to version 2 takes this much longer.
//   TEST_LOAD_MS            Renderers are pooled, and each creation takes this much longer.
//   TEST_SYNC_DELAY_MS      fdatasync takes this much longer.
//   TEST_SYNC_BLOCK_PATH    fdatasync blocks while this file exists.
//   TEST_CLOCK_STEP_PATH    The wall clock is a minute ahead while this file exists.
//   TEST_LOST_TIME_MS       The monotonic clock is this far behind, as after a return to a memory snapshot.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <filesystem>
#include <thread>

#include "creatures/creatures_game.h"
#include "creatures/entities.h"
#include "simulator/forwarding_game.h"
#include "twinrender/command_line.h"

namespace twinrender {
namespace {

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing changes the environment
  return value != nullptr ? value : "";
}

std::chrono::milliseconds get_duration_variable(const char* name) {
  return std::chrono::milliseconds(std::stoi("0" + get_variable(name)));
}

/// Aborts if the rules, which are not thread-safe, are called on a second thread.
void check_rules_thread() {
  static const std::thread::id first_id = std::this_thread::get_id();
  if (std::this_thread::get_id() != first_id) {
    std::abort();
  }
}

/// Scores the player's taps after the first paid_tap_count.
void add_bonus(World& world, EntityId player_id, std::uint32_t paid_tap_count) {
  check_rules_thread();
  Entity player = *world.find_entity(player_id);
  creatures::PlayerData data = creatures::get_player_data(player);
  data.score += 10 * (data.tap_count - paid_tap_count);
  creatures::set_player_data(player, data);
  world.put_entity(player);
}

class BonusRules : public GameLogic {
 public:
  explicit BonusRules(const GameLogic& base) : base_(base) {}

  Entity open_session(World& world, api::SessionId session_id, ByteView join_payload) const override {
    return base_.open_session(world, session_id, join_payload);
  }
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    const std::uint32_t tap_count = creatures::get_player_data(*world.find_entity(session_id)).tap_count;
    base_.apply_input(world, session_id, payload);
    add_bonus(world, session_id, tap_count);
  }
  void handle_timer(World& world, EntityId id) const override { base_.handle_timer(world, id); }
  void close_session(World& world, api::SessionId session_id) const override { base_.close_session(world, session_id); }

 protected:
  [[nodiscard]] const GameLogic& get_base() const { return base_; }

 private:
  const GameLogic& base_;
};

class DeclaredBonusRules final : public BonusRules {
 public:
  using BonusRules::BonusRules;

  [[nodiscard]] std::uint32_t get_rules_version() const override { return get_base().get_rules_version() + 1; }
  [[nodiscard]] const GameLogic* get_previous_rules() const override {
    return get_variable("TEST_RULES") == "newest" ? nullptr : &get_base();
  }
  /// Pays the bonus for the earlier taps.
  void migrate_state(World& world, std::span<const EntityId> entity_ids) const override {
    check_rules_thread();
    std::puts("migrate_state");
    std::fflush(stdout);
    std::this_thread::sleep_for(get_duration_variable("TEST_MIGRATION_MS"));
    for (const EntityId id : entity_ids) {
      if ((id & game_entity_bit) == 0) {
        add_bonus(world, id, 0);
      }
    }
  }
};

class BonusGame final : public ForwardingGame {
 public:
  explicit BonusGame(const Game& game) : ForwardingGame(game) {
    profile_.has_inline_renderers = load_time_.count() == 0;
  }
  BonusGame(const BonusGame&) = delete;
  BonusGame& operator=(const BonusGame&) = delete;
  ~BonusGame() override {
    if (load_count_ > 0) {
      std::abort();
    }
  }

  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    ++load_count_;
    std::this_thread::sleep_for(load_time_);
    --load_count_;
    return get_game().create_renderer(settings);
  }
  [[nodiscard]] const GameLogic& get_logic() const override {
    if (mode_ == "declared" || mode_ == "newest") {
      return declared_rules_;
    }
    return mode_ == "undeclared" ? bonus_rules_ : get_game().get_logic();
  }

 private:
  GameProfile profile_ = get_game().get_profile();
  std::chrono::milliseconds load_time_ = get_duration_variable("TEST_LOAD_MS");
  mutable std::atomic<int> load_count_ = 0;  ///< In progress.
  std::string mode_ = get_variable("TEST_RULES");
  BonusRules bonus_rules_{get_game().get_logic()};
  DeclaredBonusRules declared_rules_{get_game().get_logic()};
};

}  // namespace
}  // namespace twinrender

// Takes precedence over the C library's function.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the library's name is reserved
extern "C" int fdatasync(int descriptor) {
  static const std::string block_path = twinrender::get_variable("TEST_SYNC_BLOCK_PATH");
  while (access(block_path.c_str(), F_OK) == 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  static const std::chrono::milliseconds delay = twinrender::get_duration_variable("TEST_SYNC_DELAY_MS");
  std::this_thread::sleep_for(delay);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

// Takes precedence over the C++ library's function.
std::chrono::system_clock::time_point std::chrono::system_clock::now() noexcept {
  static const std::string step_path = twinrender::get_variable("TEST_CLOCK_STEP_PATH");
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  const minutes step(!step_path.empty() && access(step_path.c_str(), F_OK) == 0 ? 1 : 0);
  return time_point(seconds(time.tv_sec) + nanoseconds(time.tv_nsec) + step);
}

// Takes precedence over the C++ library's function.
std::chrono::steady_clock::time_point std::chrono::steady_clock::now() noexcept {
  static const milliseconds lost_time = twinrender::get_duration_variable("TEST_LOST_TIME_MS");
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time_point(seconds(time.tv_sec) + nanoseconds(time.tv_nsec) - lost_time);
}

int main(int argc, char** argv) {
  const std::filesystem::path marker_directory = twinrender::get_variable("TEST_MARKER_DIRECTORY");
  for (const std::string_view argument : std::span(argv, argc)) {
    if (!marker_directory.empty() && argument.starts_with("--id=") && !create_directory(marker_directory / argument)) {
      setenv("TEST_RULES", "undeclared", 1);  // NOLINT(concurrency-mt-unsafe): no other thread runs yet
    }
  }
  return twinrender::run_command_line(argc, argv, twinrender::BonusGame(*twinrender::create_creatures_game()));
}
