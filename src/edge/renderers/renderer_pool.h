#pragma once

#include <deque>
#include <list>

#include "edge/instance_record.h"
#include "edge/renderers/latency_floor.h"
#include "edge/renderers/load_estimator.h"
#include "edge/renderers/renderer_driver.h"
#include "edge/renderers/renderer_quotas.h"
#include "edge/worker_context.h"

namespace twinrender {

/// What admission leaves to the pool.
struct PoolLimits {
  std::optional<std::size_t> instance_count_max;  ///< Absent until the edge has measured its host.
  double spare_core_count = 0;
};

/// Keeps loaded renderers ready and assigns them to instances. Half of the spare ones are reserved for recoveries.
/// Only the control thread uses it, and it never waits for the game. See journal/renderer-pool.md.
class RendererPool {
 public:
  /// The arguments outlive this object. failures receives those that no worker reports.
  RendererPool(const EdgeSettings& settings, const Game& game, Mailbox<RendererFailure>& failures)
      : settings_(settings), game_(game), failures_(failures) {}
  RendererPool(const RendererPool&) = delete;
  RendererPool& operator=(const RendererPool&) = delete;
  /// Requests the destruction of every renderer. The workers must have detached.
  ~RendererPool();

  /// Sets InstanceRecord::renderer_slot now or in a later update(), or ends the instance if its load fails.
  void request_renderer(std::shared_ptr<InstanceRecord> record, AttemptKind kind);
  /// Collects, assigns and loads renderers. Call it once per LoadSample, and at each poll while has_requests().
  void update(TimePoint now, const PoolLimits& limits, EdgeHost& host);
  /// See assign_frame_credits(). Call it at each poll.
  void regulate_backlog(TimePoint now);

  [[nodiscard]] bool has_requests() const { return count_requests() > 0; }
  [[nodiscard]] const RendererQuotas& get_quotas() const { return quotas_; }
  /// Returns how long a further request of kind would wait, or 0 if a renderer is ready for it.
  [[nodiscard]] std::uint32_t get_load_delay_ms(AttemptKind kind) const;
  /// See SiteStatus.
  [[nodiscard]] std::uint8_t get_render_latency_ms() const { return render_latency_ms_; }
  /// Returns how many renderers the memory holds, which may be infinite.
  [[nodiscard]] double get_renderer_count_max() const;
  /// Returns the work since the last call.
  [[nodiscard]] RendererWork take_work() { return std::exchange(work_, {}); }
  /// Returns the failure of the first load, unless another has succeeded.
  [[nodiscard]] const std::optional<std::string>& get_start_failure() const { return start_failure_; }
  /// Also clears is_ready until the reserve for recoveries has first been filled, and while no renderer is usable.
  void fill_statistics(EdgeStatistics& statistics) const;

 private:
  enum class Stage : std::uint8_t { loading, ready, serving, resetting, destroying };
  struct Entry {
    std::shared_ptr<RendererSlot> slot;
    std::unique_ptr<RendererExecutor> executor;
    Stage stage = Stage::loading;
    TimePoint stage_time;
    /// Its load, reset or destruction may never end, so nothing waits for it.
    bool is_overdue = false;
    std::shared_ptr<InstanceRecord> record;  ///< Set while it serves.
    RendererQuotas::UseKind use_kind{};      ///< Of the request that it serves.
    /// The last user, from the end of its use until the renderer is ready again.
    std::optional<RendererQuotas::Player> last_player;
    /// The totals at the last update.
    RendererUsage usage;
    Duration thread_cpu_time{};
    std::uint64_t frame_count = 0;
    /// The CPU time, up to that of one core, beyond a tick per frame. It carries a deficit to the next update.
    Duration excess_time{};
    TimePoint usage_time;  ///< When usage.cpu_time last rose.
  };
  using Requests = std::deque<std::shared_ptr<InstanceRecord>>;
  /// In the order of service.
  static constexpr std::array request_kinds{AttemptKind::recovery, AttemptKind::join, AttemptKind::handover};

  [[nodiscard]] Requests& get_requests(AttemptKind kind) { return requests_.at(static_cast<std::size_t>(kind)); }
  [[nodiscard]] const Requests& get_requests(AttemptKind kind) const {
    return requests_.at(static_cast<std::size_t>(kind));
  }
  [[nodiscard]] std::size_t count_requests() const;
  [[nodiscard]] std::size_t count_spares() const { return ready_.size() + pending_times_.size(); }
  [[nodiscard]] double get_renderer_size() const;
  /// Returns how many renderers should be ready or loading beyond the requests.
  [[nodiscard]] std::size_t get_spare_target() const;
  [[nodiscard]] std::size_t get_reserve() const;
  [[nodiscard]] bool is_over_quota(const InstanceRecord& record, AttemptKind kind) const;
  /// Returns how many ready renderers a deferred request leaves to other players.
  [[nodiscard]] std::size_t get_retained_count(const InstanceRecord& record) const;
  /// is_recovery excludes a player whose failures alone exceed the quota.
  [[nodiscard]] std::size_t get_retained_count(bool is_recovery) const;
  [[nodiscard]] std::uint32_t estimate_delay_ms(AttemptKind kind, std::size_t request_index) const;

  /// Returns false once entry is to be removed.
  bool update_entry(TimePoint now, Duration timeout, Entry& entry);
  void measure_entry(TimePoint now, Entry& entry, const SlotStatus& status);
  void recycle_renderer(TimePoint now, Entry& entry, const SlotStatus& status);
  void change_stage(TimePoint now, Entry& entry, Stage stage);
  void handle_load_failure(TimePoint now, const std::string& message);
  void count_entries(TimePoint now);
  /// Moves the handovers whose source has failed to the recoveries' queue.
  void promote_replacements();
  /// Returns false unless more than retained_count renderers are ready.
  bool try_assign_renderer(const std::shared_ptr<InstanceRecord>& record, AttemptKind kind, std::size_t retained_count);
  /// Serves the requests of kind while more than retained_count renderers are ready.
  void assign_renderers(AttemptKind kind, std::size_t retained_count);
  /// Serves deferred_requests_ while nobody else waits.
  void assign_surplus_renderers();
  void start_loads(TimePoint now, EdgeHost& host);

  const EdgeSettings& settings_;
  const Game& game_;
  Mailbox<RendererFailure>& failures_;
  PoolLimits limits_;
  HostMemory memory_;
  LoadEstimator loads_;
  std::list<Entry> entries_;
  std::vector<Entry*> ready_;
  std::vector<InstanceRecord*> serving_;                 ///< Of the entries, oldest first.
  std::array<Requests, request_kinds.size()> requests_;  ///< By AttemptKind: departures, then the oldest.
  RendererQuotas quotas_;
  /// Of the players who have exceeded the quota for their kind of request.
  Requests deferred_requests_;
  TimePoint update_time_ = distant_past;

  // These follow from entries_.
  /// The elapsed times of the loads and resets that are not overdue, in descending order.
  std::vector<Duration> pending_times_;
  std::size_t overdue_count_ = 0;
  std::size_t overdue_load_count_ = 0;
  std::uint64_t memory_bytes_ = 0;
  /// It keeps its value while no renderer serves. The first value is high, since a client can only lower the
  /// presentation delay that it has chosen at its join.
  std::uint8_t render_latency_ms_ = tick_period / 1ms;

  RendererWork work_;
  TimePoint credit_time_ = distant_past;   ///< Of the last assignment of frame credits.
  TimePoint backlog_time_ = distant_past;  ///< Of the last one that has held a session back.
  LatencyFloor latency_floor_;
  /// HostMemory::resident_bytes before the first load.
  std::uint64_t base_resident_bytes_ = 0;
  /// After a failed load, spare renderers load one at a time, with this delay. It is 0 after a success.
  Duration failure_backoff_{};
  TimePoint next_spare_load_time_ = distant_past;
  std::uint64_t failure_count_ = 0;
  std::optional<std::string> start_failure_;
  bool has_filled_reserve_ = false;
  /// The latest load has failed or become overdue.
  bool has_load_failed_ = false;
};

}  // namespace twinrender
