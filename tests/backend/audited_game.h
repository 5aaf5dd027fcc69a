// Adds backend commands and events to a game. The rules number and chain their events themselves, so that a checker can
// tell from a backend's copy alone whether it is the surviving history. backend_checker.py repeats the layouts.
#pragma once

#include <zlib.h>

#include <cstring>

#include "protocol/wire.h"
#include "simulator/forwarding_game.h"

namespace twinrender {

/// A command is this byte and the named fields.
enum class AuditCommand : std::uint8_t {
  echo = 1,       ///< event_count (u8), value (u64), and bytes that pad each event
  put_record,     ///< owner_id, key (u64 each), data
  remove_record,  ///< owner_id, key
  close_session,  ///< session_id
  fail,           ///< It emits an event, writes a record and closes session 1, and then throws.
};

enum class AuditKind : std::uint16_t { echo = 1, echo_repeat, tap };

struct AuditEvent {
  std::uint64_t number = 0;
  std::uint64_t value = 0;         ///< Of an echo, or the account of a tap.
  std::uint32_t previous_crc = 0;  ///< Of the previous event's tick and payload.
  AuditKind kind{};
  std::uint16_t detail = 0;  ///< The last byte of an echo's producer, or the last two of a tap.
};

/// Counts the taps of its account.
inline constexpr RecordKey tap_record_key = 1;

inline Bytes encode_audit_command(AuditCommand type, const auto&... fields) {
  Bytes payload;
  WireWriter{payload}(type, fields...);
  return payload;
}

inline Bytes encode_put_record(std::uint64_t owner_id, RecordKey key, std::string_view data) {
  Bytes payload = encode_audit_command(AuditCommand::put_record, owner_id, key);
  payload.insert(payload.end(), data.begin(), data.end());
  return payload;
}

class AuditedGame : public ForwardingGame, public GameLogic {
 public:
  using ForwardingGame::ForwardingGame;

  [[nodiscard]] const GameLogic& get_logic() const override { return *this; }
  Entity open_session(World& world, api::SessionId session_id, ByteView join_payload) const override {
    return rules_.open_session(world, session_id, join_payload);
  }
  void handle_timer(World& world, EntityId id) const override { rules_.handle_timer(world, id); }
  void close_session(World& world, api::SessionId session_id) const override {
    rules_.close_session(world, session_id);
  }

  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    rules_.apply_input(world, session_id, payload);
    if (const api::AccountId account_id = world.get_account(session_id);
        account_id != 0 && payload.size() == tap_size_) {
      emit_audit_event(
          world,
          {.value = account_id,
           .kind = AuditKind::tap,
           .detail = decode_message<std::uint16_t>(payload.last(std::min<std::size_t>(payload.size(), 2))).value_or(0)},
          {});
      const ByteView record = world.find_record(account_id, tap_record_key).value_or(ByteView());
      world.put_record(account_id, tap_record_key,
                       encode_message(decode_message<std::uint64_t>(record).value_or(0) + 1));
    }
  }

  void apply_backend_command(World& world, std::string_view producer, ByteView payload) const override {
    WireReader reader(payload);
    AuditCommand type{};
    std::uint8_t event_count = 0;
    std::uint64_t value = 0;
    RecordKey key = 0;
    reader(type);
    if (type == AuditCommand::echo) {
      reader(event_count, value);
      for (int index = 0; index < event_count; ++index) {
        emit_audit_event(world,
                         {.value = value,
                          .kind = index == 0 ? AuditKind::echo : AuditKind::echo_repeat,
                          .detail = static_cast<std::uint8_t>(producer.back())},
                         reader.get_remainder());
      }
    } else if (type == AuditCommand::put_record) {
      reader(value, key);
      world.put_record(value, key, reader.get_remainder());
    } else if (type == AuditCommand::remove_record) {
      reader(value, key);
      world.remove_record(value, key);
    } else if (type == AuditCommand::close_session) {
      reader(value);
      world.close_session(value);
    } else if (type == AuditCommand::fail) {
      emit_audit_event(world, {}, {});
      world.put_record(1, 1, payload);
      world.close_session(1);
      throw std::runtime_error("the command fails");
    }
  }

 private:
  /// The unowned record 0 holds the number and the checksum of the last event.
  static void emit_audit_event(World& world, AuditEvent event, ByteView padding) {
    WireReader{world.find_record(0, 0).value_or(ByteView())}(event.number, event.previous_crc);
    ++event.number;
    Bytes bytes;
    WireWriter{bytes}(world.get_tick(), event.number, event.value, event.previous_crc, event.kind, event.detail);
    bytes.insert(bytes.end(), padding.begin(), padding.end());
    if (world.emit_event(ByteView(bytes).subspan(sizeof(api::Tick)))) {
      Bytes record;
      WireWriter{record}(event.number, static_cast<std::uint32_t>(crc32(0, bytes.data(), bytes.size())));
      world.put_record(0, 0, record);
    }
  }

  const GameLogic& rules_ = get_game().get_logic();
  std::size_t tap_size_ = get_game().encode_tap({}).size();
};

}  // namespace twinrender
