#pragma once

#include <list>

#include "logic/backend/backend_requests.h"
#include "logic/state/logic_state.h"

namespace twinrender {

/// A request fails if its result is not confirmed within this time.
inline constexpr Duration backend_request_timeout = 2s;

/// A node's pending requests of backends. Like the feed, it reveals only what a quorum of the voters has computed too.
///
/// It repeats a command until it has the result, so copies may reach the log after the reply. A refusal is final
/// nevertheless, because a batch enters the log only once this node's state would accept it and lacks some
/// of its commands.
class BackendServer {
 public:
  /// seed must differ between nodes, and between the starts of one node.
  BackendServer(const LogicState& state, std::uint64_t seed) : state_(state), request_id_(seed) {}

  /// The operation must pass is_valid_command(). Call serve_requests() afterwards.
  void add_request(TimePoint now, BackendRequest request);
  /// Takes the entry that the state has just applied.
  void add_results(const TickEvents& events);
  /// Makes all operations due, since a new leader may lack them.
  void resubmit_operations();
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
    /// Of the next copy. It is absent before the first.
    std::optional<TimePoint> submit_time;
    std::optional<BackendResult> result;  ///< Unconfirmed.
    /// A batch that the state has applied, or would refuse, perhaps because it lags. record is then a read barrier.
    std::optional<CommandBatch> withheld_batch;
    bool is_batch = false;
  };

  enum class Barrier : std::uint8_t { absent, pending, passed, failed };

  struct PendingQuery {
    EventRequest request;
    TimePoint wait_end_time;
    Barrier barrier = Barrier::absent;
  };

  void add_operation(TimePoint now, BackendOperation operation, ResultCallback callback);
  /// Gives operation a new request_id and record, which is due at once.
  void set_command(PendingOperation& operation, std::uint64_t branch_id, BackendOperation content);
  /// Returns the records that are due. Batches wait in their order while too many bytes lack a result.
  [[nodiscard]] Bytes take_due_records(TimePoint now);
  /// Answers or submits operation's withheld_batch, for the result of its barrier.
  void decide_batch(PendingOperation& operation, const BackendResult& barrier_result);
  [[nodiscard]] BackendResult check_batch(const CommandBatch& batch) const {
    return state_.get_backend().producers.check_batch(batch, state_.get_format_version());
  }
  [[nodiscard]] std::optional<BackendResult> find_result(TimePoint now, PendingOperation& operation,
                                                         Tick rejected_tick) const;
  [[nodiscard]] std::optional<EventPage> find_page(TimePoint now, PendingQuery& query);
  [[nodiscard]] const Outbox& get_outbox() const { return state_.get_backend().outbox; }

  const LogicState& state_;
  std::uint64_t request_id_;
  std::list<PendingOperation> operations_;
  std::list<PendingQuery> queries_;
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
