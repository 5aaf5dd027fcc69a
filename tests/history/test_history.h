// A valid history of one player, which each test then changes.
#pragma once

#include "history/definitions.h"
#include "history/evaluation.h"
#include "history/history_checker.h"
#include "protocol/input_digest.h"

namespace twinrender {

struct TestInput {
  InputSequence sequence = 0;
  std::int64_t created_us = 0;
  std::int64_t ack_us = 0;
  std::optional<Tick> ack_tick;
};

constexpr std::int64_t get_refresh_us(std::int64_t refresh_index) {
  return refresh_index * second_us / ticks_per_second;
}

/// For 20 s, player p taps twice a second and sees each tap 50 ms later. It moves from site a to site b, requests a
/// twin at 5.5 s and switches at 6 s. Refresh i shows tick i + tick_offset.
struct TestHistory {
  static constexpr TickCount tick_offset = 1000;
  static constexpr std::int64_t first_refresh_index = 6;
  static constexpr std::int64_t switch_refresh_index = 360;
  static constexpr std::array<std::uint8_t, 3> payload{0x00, 0xAB, 0x0F};

  Scenario scenario{.duration_s = 20, .warmup_s = 1};
  std::vector<TestInput> inputs;
  std::vector<FrameRecord> frames;
  std::vector<HandoverRecord> handovers{{.kind = AttemptKind::handover,
                                         .source_site_id = "a",
                                         .destination_site_id = "b",
                                         .start_us = 5'500'000,
                                         .switch_us = 6'000'000,
                                         .end_us = 6'000'000,
                                         .outcome = AttemptOutcome::completed,
                                         .reason = "closer_site",
                                         .matched_frames = 6,
                                         .flicker = 0.25,
                                         .extra_frames = 14}};
  std::vector<SummaryInterval> blackouts;
  std::uint64_t received_byte_count = 1'194'000;
  std::vector<FaultRecord> faults;
  std::vector<SiteLoadRecord> site_loads{{"a", second_us, 1, 0.5}};

  TestHistory() {
    scenario.sites = {{"a", {0, 0}, 1}, {"b", Projection({0, 0}).unproject({400, 0}), 1}};
    scenario.players = {{"p", {{0, {0, 0}}, {5, {0, 0}}, {7, {400, 0}}, {20, {400, 0}}}, {{0, 20, 2}}}};
    for (std::int64_t index = 30; index < 1200; index += 30) {
      inputs.push_back(
          {inputs.size() + 1, get_refresh_us(index), get_refresh_us(index) + 30'500, index + 3 + tick_offset});
    }
    auto input = inputs.begin();
    FrameRecord frame;
    for (std::int64_t index = first_refresh_index; index < 1200; ++index) {
      frame.display_us = get_refresh_us(index);
      frame.received_us = frame.display_us - 5000;
      frame.decoded_us = frame.display_us - 1500;
      frame.view_error_deg = 0.5;
      frame.pose_us = frame.display_us - 29'001;
      frame.tick = frame.state_tick = index + tick_offset;
      frame.site_id = index < switch_refresh_index ? "a" : "b";
      frame.stream_epoch = index < switch_refresh_index ? 1 : 2;
      if (input != inputs.end() && input->ack_tick == frame.tick) {
        frame.input_sequence = (input++)->sequence;
        frame.input_digest = update_input_digest(frame.input_digest, frame.input_sequence, frame.tick, payload);
      }
      frames.push_back(frame);
    }
  }

  FrameRecord& get_frame(std::int64_t refresh_index) {
    return *std::ranges::find(frames, get_refresh_us(refresh_index), &FrameRecord::display_us);
  }

  /// Removes the frames from first_index until before end_index.
  void remove_frames(std::int64_t first_index, std::int64_t end_index) {
    std::erase_if(frames, [&](const FrameRecord& frame) {
      return frame.display_us >= get_refresh_us(first_index) && frame.display_us < get_refresh_us(end_index);
    });
  }

  /// Makes the player switch at refresh_index, with a request 0.5 s earlier.
  void add_switch(AttemptKind kind, std::int64_t refresh_index, std::string_view site_id) {
    HandoverRecord record = handovers.front();
    record.kind = kind;
    record.source_site_id = get_frame(refresh_index).site_id;
    record.destination_site_id = site_id;
    record.switch_us = record.end_us = get_refresh_us(refresh_index);
    record.start_us = record.end_us - 500'000;
    handovers.push_back(record);
    for (FrameRecord& frame : std::span(&get_frame(refresh_index), &frames.back() + 1)) {
      frame.site_id = site_id;
      ++frame.stream_epoch;
    }
  }

  /// Records in time order. Acknowledgements keep the order of inputs.
  void replay(HistorySink& sink, std::size_t player_index = 0) const {
    auto created = inputs.begin();
    auto acknowledged = inputs.begin();
    const auto replay_inputs_until = [&](std::int64_t time_us) {
      for (; created != inputs.end() && created->created_us <= time_us; ++created) {
        sink.record_input(player_index, created->sequence, InputKind::tap, payload, created->created_us);
      }
      for (; acknowledged != created && acknowledged->ack_us <= time_us; ++acknowledged) {
        if (acknowledged->ack_tick) {
          sink.record_acknowledgement(player_index, acknowledged->sequence, *acknowledged->ack_tick,
                                      acknowledged->ack_us);
        }
      }
    };
    for (const FrameRecord& frame : frames) {
      replay_inputs_until(frame.display_us);
      sink.record_frame(player_index, frame);
    }
    replay_inputs_until(std::numeric_limits<std::int64_t>::max());
    for (const HandoverRecord& handover : handovers) {
      sink.record_handover(player_index, handover);
    }
    for (const SummaryInterval& blackout : blackouts) {
      sink.record_blackout(player_index, blackout.start_us, blackout.end_us);
    }
    sink.record_traffic(player_index, received_byte_count);
  }

  [[nodiscard]] HistorySummary summarize(std::size_t player_index = 0) const {
    HistoryChecker checker(scenario);
    replay(checker, player_index);
    return checker.finish();
  }

  [[nodiscard]] Evaluation evaluate() const { return evaluate_history(scenario, summarize(), faults, site_loads); }
};

}  // namespace twinrender
