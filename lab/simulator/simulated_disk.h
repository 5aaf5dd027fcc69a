#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <random>

#include "logic/consensus/disk.h"
#include "protocol/time.h"

namespace twinrender {

/// A data directory in memory and in virtual time. It outlives the node: call cut_power() when the node stops.
/// At get_deadline(), the host passes each result of take_completion() to the node.
class SimulatedDisk final : public Disk {
 public:
  using Files = std::map<std::string, Bytes>;

  SimulatedDisk(std::function<TimePoint()> get_time, std::uint64_t seed);

  [[nodiscard]] std::vector<std::string> list_files() const override;
  [[nodiscard]] Bytes read_file(const std::string& name) const override;
  [[nodiscard]] std::uint64_t generate_secret() override { return secret_random_(); }
  void archive_files(const std::string& /*subdirectory_name*/, const std::string& /*last_name*/) override {
    files_.clear();
  }
  void submit_operation(DiskQueue queue, std::uint64_t sequence, DiskOperation operation) override;

  /// Returns the time of the next completion, or never. It may change with every call to the node.
  [[nodiscard]] TimePoint get_deadline() const;
  /// Finishes one operation that is due, if there is one.
  [[nodiscard]] std::optional<DiskCompletion> take_completion();

  void seed_secrets(std::uint64_t seed) { secret_random_.seed(seed); }
  /// Each later operation takes a uniformly distributed time in this range. The default is 1 to 4 ms.
  void set_latency(Duration latency_min, Duration latency_max);
  /// While the disk is full, each write completes with an error.
  void set_full(bool is_full) { is_full_ = is_full; }
  /// While the disk is blocked, no operation completes.
  void set_blocked(bool is_blocked) { is_blocked_ = is_blocked; }
  /// Ends all pending operations without a completion. In each queue, some finish, one is torn and the rest are lost.
  void cut_power();
  /// Inverts one random bit of one random file.
  void corrupt_random_bit();

  /// Returns the durable contents.
  [[nodiscard]] const Files& get_files() const { return files_; }
  /// Drops all pending operations and replaces the contents: with an earlier copy for an old disk, or with {}.
  void restore_files(Files files);

  struct PendingOperation {
    TimePoint completion_time;
    std::uint64_t sequence = 0;
    DiskOperation operation;
  };
  struct Queue {
    std::deque<PendingOperation> operations;
    bool has_failed = false;

    [[nodiscard]] TimePoint get_deadline() const {
      return operations.empty() || has_failed ? never : operations.front().completion_time;
    }
  };

  /// The contents and the pending operations.
  struct State {
    Files files;
    std::array<Queue, disk_queue_count> queues;
  };

  [[nodiscard]] State get_state() const { return {files_, queues_}; }
  void restore_state(const State& state) {
    files_ = state.files;
    queues_ = state.queues;
  }

 private:
  void execute_operation(const DiskOperation& operation);
  void tear_operation(DiskOperation operation);

  std::function<TimePoint()> get_time_;
  std::mt19937_64 random_;
  std::mt19937_64 secret_random_;
  Files files_;
  std::array<Queue, disk_queue_count> queues_;
  Duration latency_min_ = 1ms;
  Duration latency_max_ = 4ms;
  bool is_full_ = false;
  bool is_blocked_ = false;
};

}  // namespace twinrender
