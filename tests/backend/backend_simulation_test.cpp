// A backend beside moving players in the simulator, under faults.
#include <gmock/gmock.h>

#include <random>

#include "backend/audit_checker.h"
#include "backend/audited_game.h"
#include "logic/backend/outbox.h"
#include "simulator/procedures.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

using testing::HasSubstr;

enum class BackendDefect : std::uint8_t { none, ignores_rollback, loses_page, renumbers_repeats };

/// Sends each request to a random node, and forgets one reply in ten, as a crash before its transaction would.
class SimulatedBackend {
 public:
  SimulatedBackend(SimulatedCluster& cluster, std::uint64_t seed, BackendDefect defect)
      : cluster_(cluster), random_(seed), defect_(defect) {
    run_step();
  }

  bool is_producing = true;
  std::vector<std::uint64_t> command_ticks;
  std::vector<StoredEvent> events;
  std::uint64_t reverted_event_count = 0;
  std::uint64_t reverted_command_count = 0;

 private:
  /// At most one request at a time. A crashed node never replies.
  struct Channel {
    Duration deadline{};
    std::uint64_t request_count = 0;
  };

  template <typename Reply>
  void send_request(Channel& channel, auto request, auto handle_reply) {
    SimulatedLogicNode& node = *cluster_.get_logic_nodes()[random_() % cluster_.get_logic_nodes().size()];
    if (cluster_.get_time() < channel.deadline || !node.is_running()) {
      return;
    }
    channel.deadline = cluster_.get_time() + 3s;
    request.callback = [this, &channel, handle_reply, number = ++channel.request_count](const Reply& reply) {
      if (number == channel.request_count) {
        channel.deadline = {};
        if (reply.error != BackendError::unavailable) {
          handle_reply(reply, random_() % 10 == 0);
        }
      }
    };
    node.call_node([request](LogicNode& logic, TimePoint now) { logic.handle_backend_request(now, request); });
  }

  void run_step() {
    cluster_.schedule_at(cluster_.get_time() + 10ms, [this] { run_step(); });
    command_ticks.resize(command_ticks.size() + (is_producing ? random_() % 4 : 0));
    CommandBatch batch{"test", next_sequence_};
    for (std::uint64_t value = next_value_; value < std::min(command_ticks.size(), next_value_ + 500); ++value) {
      batch.payloads.push_back(encode_audit_command(AuditCommand::echo, std::uint8_t{2}, value));
    }
    send_request<BackendResult>(writer_, OperationRequest{batch},
                                std::bind_front(&SimulatedBackend::store_result, this));
    send_request<EventPage>(reader_, EventRequest{{cursor_, 1 + random_() % 400, 200ms}},
                            std::bind_front(&SimulatedBackend::store_page, this));
    if (cursor_) {
      send_request<BackendResult>(acknowledger_, OperationRequest{*cursor_}, [](const BackendResult&, bool) {});
    }
  }

  void store_result(const BackendResult& result, bool is_lost) {
    EXPECT_THAT(result.error, testing::AnyOf(BackendError::none, BackendError::sequence_gap));
    if (is_lost) {
      next_sequence_ = defect_ == BackendDefect::renumbers_repeats ? result.next_sequence : next_sequence_;
      return;
    }
    std::ranges::copy(result.command_ticks, command_ticks.begin() + next_value_);
    reverted_command_count += next_sequence_ - std::min(next_sequence_, result.next_sequence);
    next_value_ += result.next_sequence - std::exchange(next_sequence_, result.next_sequence);
    std::fill(command_ticks.begin() + std::min(next_value_, command_ticks.size()), command_ticks.end(), 0);
  }

  void store_page(const EventPage& page, bool is_lost) {
    EXPECT_EQ(page.error, BackendError::none);
    EXPECT_EQ(page.missed_count, 0);
    if (is_lost) {
      cursor_ = defect_ == BackendDefect::loses_page ? page.cursor : cursor_;
      return;
    }
    reverted_event_count += page.rolled_back_count;
    events.resize(events.size() - (defect_ == BackendDefect::none ? page.rolled_back_count : 0));
    EXPECT_TRUE(visit_records<OutboxEvent>(page.events, [&](const OutboxEvent& event, ByteView) {
      events.push_back({event.tick, {event.payload.begin(), event.payload.end()}});
    }));
    cursor_ = page.cursor;
  }

  SimulatedCluster& cluster_;
  std::mt19937_64 random_;
  BackendDefect defect_;
  Channel writer_;
  Channel reader_;
  Channel acknowledger_;
  std::uint64_t next_sequence_ = 1;
  std::uint64_t next_value_ = 0;
  std::optional<EventCursor> cursor_;
};

Scenario create_scenario(std::uint64_t seed) {
  Scenario scenario = create_street(3, 30);
  scenario.seed = seed;
  add_players(scenario, 3, 80, 560);
  return scenario;
}

struct BackendRun {
  explicit BackendRun(std::uint64_t seed, BackendDefect defect = BackendDefect::none)
      : cluster(create_scenario(seed), game, {.has_accounts = true}), backend(cluster, seed, defect) {
    cluster.advance_time(2s);
  }

  void kill_leader() {
    SimulatedLogicNode& leader = *cluster.find_leader();
    leader.crash();
    cluster.advance_time(1500ms);
    leader.start();
    cluster.advance_time(2s);
  }
  void isolate_leader() {
    SimulatedLogicNode& leader = *cluster.find_leader();
    leader.isolate();
    cluster.advance_time(1500ms);
    leader.reconnect();
    cluster.advance_time(2s);
  }
  void restore_earlier_world() {
    const auto backup = std::make_shared<Backup>();
    ASSERT_TRUE(run_procedure(cluster, {create_backup_step(cluster, backup), create_delay_step(cluster, 1s)}));
    ASSERT_TRUE(run_procedure(cluster, restore_backup(cluster, backup)));
  }
  [[nodiscard]] std::string find_violation() {
    cluster.advance_time(5s);
    backend.is_producing = false;
    cluster.advance_time(3s);
    EXPECT_GT(backend.command_ticks.size(), 1000);
    return find_audit_violation(backend.command_ticks, backend.events);
  }

  AuditedGame game{get_tiny_game()};
  SimulatedCluster cluster;
  SimulatedBackend backend;
};

class BackendSimulation : public testing::TestWithParam<std::uint64_t> {};

TEST_P(BackendSimulation, leader_kills_and_partitions_roll_back_nothing_and_freeze_no_handover) {
  BackendRun run(GetParam());
  for (int round = 0; round < 3; ++round) {
    run.kill_leader();
    run.isolate_leader();
  }
  EXPECT_EQ(run.find_violation(), "");
  EXPECT_EQ(run.backend.reverted_event_count + run.backend.reverted_command_count, 0);
  EXPECT_GT(run.cluster.find_leader()->get_node().get_state().get_backend().records.get_record_count(), 3);
  EXPECT_EQ(std::ranges::count(run.cluster.get_attempts("p1"), AttemptOutcome::completed, &HandoverRecord::outcome), 2);
  EXPECT_TRUE(have_promises_held(run.cluster.evaluate_run()));
}

TEST_P(BackendSimulation, backend_follows_two_restores) {
  BackendRun run(GetParam());
  run.restore_earlier_world();
  run.kill_leader();
  run.restore_earlier_world();
  EXPECT_EQ(run.find_violation(), "");
  EXPECT_GT(run.backend.reverted_event_count, 0);
  EXPECT_GT(run.backend.reverted_command_count, 0);
}

TEST_P(BackendSimulation, backend_follows_a_cold_copy_with_and_without_recover) {
  for (const auto restore_copy : {restore_disks, replace_disks}) {
    BackendRun run(GetParam());
    const TierCopy copy = take_cold_copy(run.cluster);
    run.cluster.advance_time(6s);
    restore_copy(run.cluster, copy, 1s);
    run.cluster.advance_time(5s);
    EXPECT_EQ(run.find_violation(), "");
    EXPECT_GT(run.backend.reverted_event_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackendSimulation, testing::Range<std::uint64_t>(1, 5));

/// A join fills its account, and the renderers count the frames that lack a record.
class FullAccountGame final : public AuditedGame {
 public:
  using AuditedGame::AuditedGame;

  Entity open_session(World& world, api::SessionId session_id, ByteView join_payload) const override {
    for (RecordKey key = 0; key < account_record_count_max; ++key) {
      world.put_record(world.get_account(session_id), key, Bytes(record_size_max, static_cast<std::uint8_t>(key)));
    }
    return AuditedGame::open_session(world, session_id, join_payload);
  }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return std::make_unique<CountingRenderer>(AuditedGame::create_renderer(settings), incomplete_frame_count);
  }

  mutable std::size_t incomplete_frame_count = 0;

 private:
  class CountingRenderer final : public Renderer {
   public:
    CountingRenderer(std::unique_ptr<Renderer> renderer, std::size_t& count)
        : renderer_(std::move(renderer)), count_(count) {}

    void advance(const Scene& scene) override { renderer_->advance(scene); }
    void render(const Scene& scene, MutableByteView frame) override {
      count_ += scene.records.size() == account_record_count_max ? 0 : 1;
      renderer_->render(scene, frame);
    }

   private:
    std::unique_ptr<Renderer> renderer_;
    std::size_t& count_;
  };
};

TEST(FullAccounts, every_frame_has_all_records_through_joins_handovers_and_failovers) {
  const FullAccountGame game(get_tiny_game());
  SimulatedCluster cluster(create_scenario(1), game, {.has_accounts = true});
  for (const auto& node : cluster.get_logic_nodes()) {
    cluster.advance_time(4s);
    node->crash();
    cluster.advance_time(2s);
    node->start();
  }
  cluster.advance_time(31s - cluster.get_time());
  EXPECT_EQ(game.incomplete_frame_count, 0U);
  EXPECT_EQ(std::ranges::count(cluster.get_attempts("p1"), AttemptOutcome::completed, &HandoverRecord::outcome), 2);
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(BackendChecker, finds_each_defect_of_a_backend) {
  for (const auto& [defect, text] : {std::pair{BackendDefect::ignores_rollback, "does not follow"},
                                     {BackendDefect::loses_page, "does not follow"},
                                     {BackendDefect::renumbers_repeats, "is repeated"}}) {
    BackendRun run(1, defect);
    if (defect == BackendDefect::ignores_rollback) {
      run.restore_earlier_world();
    }
    EXPECT_NE(run.find_violation(), "");
    const std::vector<std::uint64_t> unknown_ticks(run.backend.command_ticks.size());
    EXPECT_THAT(find_audit_violation(unknown_ticks, run.backend.events), HasSubstr(text));
  }
}

TEST(BackendChecker, finds_a_lost_command_and_a_wrong_tick) {
  BackendRun run(1);
  ASSERT_EQ(run.find_violation(), "");
  std::vector<std::uint64_t> ticks = run.backend.command_ticks;
  ticks.push_back(0);
  EXPECT_THAT(find_audit_violation(ticks, run.backend.events), HasSubstr("is lost"));
  ticks.front() += 1;
  EXPECT_THAT(find_audit_violation(ticks, run.backend.events), HasSubstr("another tick"));
}

}  // namespace
}  // namespace twinrender
