#pragma once

#include "simulator/forwarding_game.h"

namespace twinrender {

enum class NearestQueryKind : std::uint8_t { none, current, tick_start };
/// The values of the option --find-nearest, in the enumerators' order.
inline constexpr std::array<const char*, 3> nearest_query_names{"none", "current", "tick-start"};

/// What a benchmark adds to a game's rules.
struct RulesLoad {
  /// The CPU time that each input spends on a chain of dependent multiplications, beside the query below.
  double cost_us = 0;
  /// Each input asks for the 8 entities that are nearest to its avatar.
  NearestQueryKind query_kind = NearestQueryKind::none;
  std::int32_t query_range_cm = 15'000;
  /// The first join starts to create this many entities, evenly within extent_cm of the origin along each axis.
  std::uint64_t entity_count = 0;
  std::int32_t extent_cm = 0;
};

/// A game whose rules are those of another, with the added load.
class BenchmarkGame final : public ForwardingGame, private GameLogic {
 public:
  static constexpr std::uint64_t created_entities_per_tick = 5000;

  /// Calibrates load.cost_us on this processor, which takes about 20 ms.
  BenchmarkGame(const Game& game, const RulesLoad& load);

  [[nodiscard]] const GameLogic& get_logic() const override { return *this; }

 private:
  Entity open_session(World& world, api::SessionId session_id, ByteView join_payload) const override;
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override;
  [[nodiscard]] EntityId predict_input_target(const Entity& avatar, api::Tick tick, ByteView payload) const override {
    return rules_.predict_input_target(avatar, tick, payload);
  }
  void apply_backend_command(World& world, std::string_view producer, ByteView payload) const override {
    rules_.apply_backend_command(world, producer, payload);
  }
  void handle_timer(World& world, EntityId id) const override;
  void close_session(World& world, api::SessionId session_id) const override {
    rules_.close_session(world, session_id);
  }
  [[nodiscard]] bool is_thread_safe() const override { return rules_.is_thread_safe(); }

  const GameLogic& rules_;
  RulesLoad load_;
  std::uint64_t round_count_;
};

}  // namespace twinrender
