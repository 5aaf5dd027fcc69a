#pragma once

#include <map>
#include <vector>

#include "protocol/identifiers.h"

namespace twinrender {

/// The sessions and inputs that reached the game's rules. It relies on no record that the service keeps.
class InputLedger {
 public:
  /// Distinguishes the runs of all logic processes. The first to reach a tick records it.
  using WriterId = std::uint64_t;

  struct Input {
    Tick tick = 0;
    Bytes payload;
  };
  struct SessionRecord {
    std::vector<Tick> opening_ticks;
    std::vector<Input> inputs;
    std::vector<Tick> discarded_input_ticks;
  };

  [[nodiscard]] WriterId create_writer_id() { return ++last_writer_id_; }

  void record_opening(WriterId writer_id, Tick tick, SessionId session_id) {
    if (try_claim_tick(writer_id, tick)) {
      sessions_[session_id].opening_ticks.push_back(tick);
    }
  }

  void record_input(WriterId writer_id, Tick tick, SessionId session_id, ByteView payload) {
    if (try_claim_tick(writer_id, tick)) {
      sessions_[session_id].inputs.push_back({tick, Bytes(payload.begin(), payload.end())});
    }
  }

  /// Discards the ticks after restored_tick, up to last_tick.
  void roll_back(Tick restored_tick, Tick last_tick) {
    const auto is_discarded = [&](Tick tick) { return restored_tick < tick && tick <= last_tick; };
    for (auto& [session_id, session] : sessions_) {
      for (const Input& input : session.inputs) {
        if (is_discarded(input.tick)) {
          session.discarded_input_ticks.push_back(input.tick);
        }
      }
      std::erase_if(session.inputs, [&](const Input& input) { return is_discarded(input.tick); });
      std::erase_if(session.opening_ticks, is_discarded);
    }
  }

  /// Accepts the ticks after restored_tick again, for a log that was itself rolled back.
  void rewind(Tick restored_tick) {
    tick_ = restored_tick;
    writer_id_ = 0;
  }

  [[nodiscard]] const SessionRecord& get_session(SessionId session_id) { return sessions_[session_id]; }

 private:
  bool try_claim_tick(WriterId writer_id, Tick tick) {
    if (tick > tick_) {
      tick_ = tick;
      writer_id_ = writer_id;
    }
    return tick == tick_ && writer_id == writer_id_;
  }

  std::map<SessionId, SessionRecord> sessions_;
  Tick tick_ = 0;
  WriterId writer_id_ = 0;  ///< Of tick_.
  WriterId last_writer_id_ = 0;
};

}  // namespace twinrender
