#include "protocol/feed_messages.h"
#include "security/security_fixture.h"

namespace twinrender {
namespace {

constexpr IncarnationId old_incarnation = 11;
constexpr IncarnationId new_incarnation = 22;

/// Starts with old_incarnation attached to the first edge at epoch 1, and its first input committed.
class Incarnations : public SecurityFixture {
 protected:
  Incarnations() {
    cluster.intercept_packet = [this](Packet& packet) {
      if (packet.channel == Channel::feed_request) {
        filter_commands(packet);
      }
    };
    cluster.run_for(100ms);
    send_first_input(old_stream);
    cluster.run_for(100ms);
  }

  AttachRequest create_join(IncarnationId incarnation_id, StreamEpoch epoch,
                            std::optional<IncarnationId> replaced_id = {}, std::size_t edge_index = 0) {
    AttachRequest request = create_attach(credentials, epoch, 0, edge_index);
    request.incarnation_id = incarnation_id;
    request.replaced_incarnation_id = replaced_id;
    return request;
  }

  /// Throws unless the first edge refuses request.
  Refusal get_refusal(const AttachRequest& request) {
    return std::get<Refusal>(exchange_request(credentials, seal_request(credentials, request)).attach.value().decision);
  }

  void send_message(OpenStream& stream, const UplinkMessage& message) {
    send_datagram(stream.seal_message(message), client_address, stream.edge_index);
  }

  void send_first_input(OpenStream& stream) {
    StreamUpdate update = create_update();
    update.inputs.payloads.emplace_back(input_payload);
    send_message(stream, update);
  }

  /// Returns the messages of type Message that stream receives during duration.
  template <typename Message>
  std::vector<Message> receive_messages(OpenStream& stream, Duration duration) {
    downlinks.clear();
    cluster.run_for(duration);
    std::vector<Message> messages;
    for (Packet& packet : downlinks) {
      const std::optional<OpenedDatagram> opened = stream.cipher.open(packet.data);
      const auto message = opened ? decode_message<DownlinkMessage>(opened->plaintext) : std::nullopt;
      if (message && std::holds_alternative<Message>(*message)) {
        messages.push_back(std::get<Message>(*message));
      }
    }
    return messages;
  }

  template <typename Alternative>
  [[nodiscard]] std::size_t count_submitted() const {
    return std::ranges::count_if(submitted_commands,
                                 [](const Command& command) { return std::holds_alternative<Alternative>(command); });
  }

  /// Loses every command of type Alternative on its way to the log.
  template <typename Alternative>
  void drop_commands() {
    submitted_commands.clear();
    should_drop = [](const Command& command) { return std::holds_alternative<Alternative>(command); };
  }

  [[nodiscard]] LogicStatistics get_logic_statistics() { return cluster.get_logic().get_statistics(); }

  const Bytes input_payload{1};
  std::function<bool(const Command&)> should_drop;
  std::vector<Command> submitted_commands;
  OpenStream old_stream = open_stream(credentials, create_join(old_incarnation, 1));

 private:
  void filter_commands(Packet& packet) {
    FeedRequest request = decode_message<FeedRequest>(packet.data).value();
    Bytes commands;
    EXPECT_TRUE(visit_records<Command>(request.commands, [&](const Command& command, ByteView) {
      submitted_commands.push_back(command);
      if (!should_drop || !should_drop(command)) {
        WireWriter{commands}(command);
      }
    }));
    request.commands = commands;
    packet.data = encode_message(request);
  }
};

TEST_F(Incarnations, a_join_with_an_equal_epoch_gets_a_hint_instead_of_the_other_admission) {
  const Refusal refusal = get_refusal(create_join(new_incarnation, 1));
  EXPECT_EQ(refusal.resume_hint, (ResumeHint{old_incarnation, 1}));
  EXPECT_EQ(refusal.retry_delay, Duration{});
  EXPECT_EQ(get_refusal(create_join(new_incarnation, 1, old_incarnation)).resume_hint, refusal.resume_hint);
  EXPECT_EQ(get_refusal(create_join(new_incarnation, 2)).resume_hint, refusal.resume_hint);
}

TEST_F(Incarnations, another_edge_repeats_the_hint_of_the_log_until_the_release) {
  OpenStream stream = open_stream(credentials, create_join(new_incarnation, 1, {}, 1), 1);
  const std::vector<StreamEnd> ends = receive_messages<StreamEnd>(stream, 300ms);
  ASSERT_GE(ends.size(), 3U);
  EXPECT_EQ(ends.back().resume_hint, (ResumeHint{old_incarnation, 1}));

  send_message(stream, StreamRelease{true});
  EXPECT_LE(receive_messages<StreamEnd>(stream, 1s).size(), 2U);
  EXPECT_EQ(get_logic_statistics().instance_count, 1U);
}

TEST_F(Incarnations, a_resumed_session_applies_the_first_input_of_the_new_process_once) {
  ASSERT_EQ(get_logic_statistics().applied_input_count, 1U);
  OpenStream stream = open_stream(credentials, create_join(new_incarnation, 2, old_incarnation));
  EXPECT_EQ(receive_messages<StreamEnd>(old_stream, 200ms).at(0).reason, AttemptReason::session_replaced);
  for (int repeat = 0; repeat < 3; ++repeat) {
    send_first_input(stream);
    cluster.run_for(100ms);
  }
  EXPECT_EQ(get_logic_statistics().applied_input_count, 2U);
  EXPECT_EQ(count_edge_instances(), 1U);
}

TEST_F(Incarnations, an_uncommitted_incarnation_neither_sees_nor_affects_the_current_one) {
  drop_commands<AttachCommand>();
  OpenStream stream = open_stream(credentials, create_join(new_incarnation, 2, old_incarnation));
  StreamUpdate update = create_update();
  update.inputs.payloads.assign(2, input_payload);
  send_message(stream, update);
  const std::vector<StreamStatus> statuses = receive_messages<StreamStatus>(stream, 200ms);
  ASSERT_FALSE(statuses.empty());
  for (const StreamStatus& status : statuses) {
    EXPECT_TRUE(status.acknowledged_ticks.empty());
  }
  EXPECT_EQ(count_submitted<InputCommand>() + count_submitted<DetachCommand>(), 0U);
  send_message(old_stream, create_update());
  EXPECT_FALSE(receive_messages<FrameShard>(old_stream, 100ms).empty());
  EXPECT_FALSE(get_refusal(create_join(new_incarnation.get_value() + 1, 3, old_incarnation)).resume_hint);
}

TEST_F(Incarnations, a_replaced_process_learns_it_and_cannot_end_its_successor) {
  OpenStream stream = open_stream(credentials, create_join(new_incarnation, 2, old_incarnation, 1), 1);
  cluster.run_for(200ms);
  AttachRequest recovery = create_join(old_incarnation, 2, {}, 1);
  recovery.join_payload.reset();
  recovery.kind = AttemptKind::recovery;
  const HandshakeReply reply = exchange_request(credentials, seal_request(credentials, recovery), client_address, 1);
  EXPECT_TRUE(std::holds_alternative<Refusal>(reply.attach.value().decision));

  recovery.epoch = 3;
  OpenStream replaced_stream = open_stream(credentials, recovery, 1);
  EXPECT_EQ(receive_messages<StreamEnd>(replaced_stream, 200ms).at(0).reason, AttemptReason::session_replaced);
  send_message(stream, create_update());
  EXPECT_FALSE(receive_messages<FrameShard>(stream, 100ms).empty());
}

TEST_F(Incarnations, edge_that_has_lost_an_epoch_to_another_edge_does_not_detach_it) {
  OpenStream stream = open_stream(credentials, create_join(old_incarnation, 1, {}, 1), 1);
  cluster.run_for(300ms);
  EXPECT_GT(count_submitted<DetachCommand>(), 0U);
  EXPECT_EQ(get_logic_statistics().instance_count, 1U);
}

TEST_F(Incarnations, a_release_detaches_the_instance_from_the_log) {
  send_message(old_stream, StreamRelease{false});
  cluster.run_for(150ms);
  EXPECT_EQ(get_logic_statistics().instance_count, 0U);
  EXPECT_EQ(get_logic_statistics().session_count, 1U);
}

using SessionClose = Incarnations;

TEST_F(SessionClose, is_repeated_until_it_commits_and_no_detach_overtakes_it) {
  drop_commands<CloseCommand>();
  send_message(old_stream, StreamRelease{true});
  cluster.run_for(2s);
  EXPECT_EQ(count_submitted<DetachCommand>(), 0U);
  EXPECT_EQ(count_edge_instances(), 0U);
  EXPECT_EQ(get_refusal(create_join(old_incarnation, 2)).reason, AttemptReason::session_closed);
  should_drop = nullptr;
  cluster.run_for(400ms);
  EXPECT_EQ(get_logic_statistics().session_count, 0U);
  submitted_commands.clear();
  cluster.run_for(1s);
  EXPECT_EQ(count_submitted<CloseCommand>(), 0U);
}

TEST_F(SessionClose, follows_final_inputs_that_the_logic_tier_has_dropped) {
  drop_commands<InputCommand>();
  send_message(old_stream, FinalInputs{{{1, {input_payload, input_payload}}}, 3});
  cluster.run_for(600ms);
  should_drop = nullptr;
  cluster.run_for(400ms);
  EXPECT_EQ(get_logic_statistics().applied_input_count, 3U);
  EXPECT_EQ(get_logic_statistics().session_count, 0U);
}

TEST_F(SessionClose, follows_final_inputs_that_an_overload_delays_for_30_s) {
  drop_commands<InputCommand>();
  send_message(old_stream, FinalInputs{{{1, {input_payload, input_payload}}}, 3});
  cluster.run_for(30s);
  should_drop = nullptr;
  cluster.run_for(400ms);
  EXPECT_EQ(get_logic_statistics().applied_input_count, 3U);
  EXPECT_EQ(get_logic_statistics().session_count, 0U);
}

TEST_F(SessionClose, stops_repeating_final_inputs_when_the_session_expires) {
  drop_commands<InputCommand>();
  send_message(old_stream, FinalInputs{{{1, {input_payload, input_payload}}}, 3});
  cluster.run_for(130s);
  EXPECT_EQ(get_logic_statistics().session_count, 0U);
  const std::size_t close_count = count_submitted<CloseCommand>();
  cluster.run_for(1s);
  EXPECT_EQ(count_submitted<CloseCommand>(), close_count);
}

TEST_F(SessionClose, does_not_wait_forever_for_an_input_that_the_log_lacks) {
  send_message(old_stream, FinalInputs{{{5, {input_payload}}}, 6});
  cluster.run_for(12s);
  EXPECT_EQ(get_logic_statistics().session_count, 0U);
}

TEST_F(SessionClose, succeeds_although_the_attach_of_its_instance_was_lost) {
  drop_commands<AttachCommand>();
  OpenStream stream = open_stream(credentials, create_join(old_incarnation, 2, {}, 1), 1);
  send_message(stream, StreamRelease{true});
  cluster.run_for(200ms);
  should_drop = nullptr;
  cluster.run_for(400ms);
  EXPECT_EQ(get_logic_statistics().session_count, 0U);
}

TEST_F(SessionClose, is_repeated_a_bounded_number_of_times) {
  drop_commands<CloseCommand>();
  send_message(old_stream, StreamRelease{true});
  cluster.run_for(20s);
  EXPECT_EQ(count_submitted<CloseCommand>(), 41U);
  EXPECT_EQ(get_logic_statistics().instance_count, 0U);
}

}  // namespace
}  // namespace twinrender
