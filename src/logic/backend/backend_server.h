#pragma once

#include <list>

#include "logic/backend/backend_requests.h"
#include "logic/state/logic_state.h"

namespace twinrender {

/// A request fails if its result is not confirmed within this time.
inline constexpr Duration backend_request_timeout = 2s;

/// A node's pending requests of backends. Like the feed, it reveals only what a quorum of the voters has computed too.
class BackendServer {
 public:
  /// seed must differ between nodes, and between the starts of one node.
  BackendServer(const LogicState& state, std::uint64_t seed) : state_(state), request_id_(seed) {}

  /// The operation must pass is_valid_command(). Call serve_requests() afterwards.
  void add_request(TimePoint now, BackendRequest request);
  /// Takes the entry that the state has just applied.
  void add_results(const TickEvents& events);
  /// Completes the requests that it can, and returns the Command records to submit. See StateConfirmation for the
  /// ticks.
  [[nodiscard]] Bytes serve_requests(TimePoint now, bool is_enabled, Tick confirmed_tick, Tick rejected_tick);
  [[nodiscard]] TimePoint get_deadline() const;

 private:
  struct PendingOperation {
    std::uint64_t request_id = 0;
    Bytes record;
    ResultCallback callback;
    TimePoint deadline;
    TimePoint submit_time = distant_past;
    std::optional<BackendResult> result;  ///< Unconfirmed.
  };

  enum class Barrier : std::uint8_t { absent, pending, passed, failed };

  struct PendingQuery {
    EventRequest request;
    TimePoint wait_end_time;
    Barrier barrier = Barrier::absent;
  };

  void add_operation(TimePoint now, BackendOperation operation, ResultCallback callback);
  [[nodiscard]] std::optional<BackendResult> find_result(TimePoint now, PendingOperation& operation,
                                                         Tick rejected_tick) const;
  [[nodiscard]] std::optional<EventPage> find_page(TimePoint now, PendingQuery& query);
  [[nodiscard]] const Outbox& get_outbox() const { return state_.get_backend().outbox; }

  const LogicState& state_;
  std::uint64_t request_id_;
  std::list<PendingOperation> operations_;
  std::list<PendingQuery> queries_;
  std::size_t operation_size_ = 0;
  bool is_enabled_ = false;
  Tick confirmed_tick_ = 0;
  /// The node serves no backend from this time on, unless it confirms another tick.
  TimePoint expiry_time_ = distant_past;
  TimePoint serving_time_ = distant_past;
  /// The state's branch, and a tick in it. A restore replaces the events of earlier ticks too.
  std::uint64_t branch_id_ = 0;
  Tick branch_tick_ = 0;
};

}  // namespace twinrender
