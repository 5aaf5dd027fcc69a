// An incarnation is one client process's use of a session. The log commits each change of incarnation, which ends the
// previous one's instances and restarts the session's input sequence and digest.
#pragma once

#include "protocol/wire.h"

namespace twinrender {

/// Identifies the incarnation of an input in three bytes. See get_incarnation_number().
using IncarnationNumber = std::uint32_t;

/// Derives the number of an incarnation from the tick of its start. Unlike a counter in the session, it does not repeat
/// when the session is closed and opened again, or restored from a backup. It wraps after 9.7 hours.
constexpr IncarnationNumber get_incarnation_number(Tick start_tick, IncarnationNumber previous_number) {
  constexpr IncarnationNumber number_count = 1U << 21U;
  const auto number = static_cast<IncarnationNumber>(start_tick % number_count);
  // Several incarnations can start in one entry, and only the last one's number reaches an edge.
  return number == previous_number ? number + 1 : number;
}

/// How a session's incarnation began. It takes 8 bytes, so that a Session fits two cache lines.
class IncarnationStart {
 public:
  IncarnationStart() = default;
  IncarnationStart(Tick tick, bool is_resumption) : value_(tick.get_value() << 1U | (is_resumption ? 1U : 0U)) {}

  [[nodiscard]] Tick get_tick() const { return value_ >> 1U; }
  /// Returns false if the incarnation opened the session.
  [[nodiscard]] bool is_resumption() const { return (value_ & 1U) != 0; }

  bool operator==(const IncarnationStart&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(Compact(self.value_)); }

 private:
  std::uint64_t value_ = 0;
};

/// What a joining client needs to resume a session that another incarnation holds.
struct ResumeHint {
  IncarnationId incarnation_id = 0;
  StreamEpoch highest_epoch = 0;

  bool operator==(const ResumeHint&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.incarnation_id, self.highest_epoch); }
};

}  // namespace twinrender
