#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <string_view>

#include "protocol/time.h"

namespace twinrender {

enum class Stage : std::uint8_t {
  // These divide the event loop's time in a LogicNode.
  intake,       ///< Decoding the edges' requests, and forwarding their commands.
  sequencing,   ///< Ordering the commands, and encoding the entry.
  replication,  ///< Raft, the log's records, the peers' reports and sending to peers.
  snapshot,     ///< Serializing the state.
  preparation,  ///< Updating the queries' index, and starting the speculation.
  apply,        ///< The whole entry, with the part of its inputs that the event loop runs or waits for.
  feed,         ///< Building the updates or collecting them from the threads, and the subscriptions that have waited.
  // These overlap the above.
  input_commit,  ///< The part of apply that validates and commits speculated inputs, or runs them serially.
  speculation,   ///< From its start to the end of its last task.
  feed_build,    ///< Until the threads have built the updates of the previous entry.
  log_write,     ///< The longest time until an operation on the log was durable.
  quorum_wait,   ///< From sealing to commit, on the leader.
};

inline constexpr std::array<std::string_view, 12> stage_names{
    "intake", "sequencing",   "replication", "snapshot",   "preparation", "apply",
    "feed",   "input_commit", "speculation", "feed_build", "log_write",   "quorum_wait"};

struct StageSummary {
  Duration mean{};
  Duration p50{};
  Duration p99{};
  Duration max{};
};

/// The elapsed time of each Stage for each of a node's last entries. Only the event loop uses it.
class StageProfile {
 public:
  static constexpr std::size_t entry_count_max = 600;
  using EntryTimes = std::array<Duration, stage_names.size()>;

  /// Charges its lifetime to a stage, except for the lifetimes of the scopes within it. profile may be null.
  class Scope {
   public:
    Scope(StageProfile* profile, Stage stage);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    StageProfile* profile_;
    std::optional<Stage> outer_stage_;
  };

  explicit StageProfile(std::function<TimePoint()> read_clock) : read_clock_(std::move(read_clock)) {}

  /// For the stages that overlap others. An entry keeps the longest time.
  void record_time(Stage stage, Duration time);
  /// Later times belong to the next entry.
  void finish_entry();
  [[nodiscard]] const std::deque<EntryTimes>& get_entries() const { return entries_; }

 private:
  /// Returns the previous stage.
  std::optional<Stage> switch_stage(std::optional<Stage> stage);

  std::function<TimePoint()> read_clock_;
  std::optional<Stage> stage_;
  TimePoint stage_start_time_;
  EntryTimes times_{};
  std::deque<EntryTimes> entries_;
};

/// Returns zeros if entries is empty.
[[nodiscard]] StageSummary summarize_stage(const std::deque<StageProfile::EntryTimes>& entries, Stage stage);

}  // namespace twinrender
