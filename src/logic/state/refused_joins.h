#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "protocol/commands.h"

namespace twinrender {

/// Keeps the copies of a join that are still in transit from opening a session, once the log has refused the join for
/// good or a restore has discarded it. It is empty before format 9.
class RefusedJoins {
 public:
  /// Discards the refusals that have lasted as long as a tombstone.
  void begin_entry();
  /// Records the reason with which the log has ended the client of command. It holds for each join of that client that
  /// an edge has admitted before it had the state of tick.
  void add_refusal(const AttachCommand& command, AttemptReason reason, Tick tick);
  /// Refuses every join that an edge has admitted before it had the state of tick.
  void refuse_requests_before(Tick tick) { request_tick_min_ = std::max(request_tick_min_, tick); }
  /// Returns the recorded reason, or stale_request, after which a client asks again.
  [[nodiscard]] std::optional<AttemptReason> find_refusal(const AttachCommand& command) const;

  void save(WireWriter& writer) const { writer(entry_count_, request_tick_min_, refusals_); }
  void load(WireReader& reader);

 private:
  using ClientKey = std::tuple<SessionId, IncarnationId, AccountId>;

  struct Refusal {
    SessionId session_id = 0;
    IncarnationId incarnation_id = 0;
    AccountId account_id = 0;
    AttemptReason reason{};
    std::uint64_t entry_count = 0;
    Tick tick = 0;

    [[nodiscard]] ClientKey get_key() const { return {session_id, incarnation_id, account_id}; }
    static void visit_fields(auto& self, auto& visit) {
      visit(self.session_id, self.incarnation_id, self.account_id, self.reason, Compact(self.entry_count),
            Compact(self.tick));
    }
  };

  std::uint64_t entry_count_ = 0;
  Tick request_tick_min_ = 0;
  std::deque<Refusal> refusals_;  ///< Oldest first.
  absl::btree_map<ClientKey, Refusal> latest_refusals_;
};

}  // namespace twinrender
