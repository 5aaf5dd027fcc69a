#pragma once

#include <algorithm>

#include "protocol/time.h"

namespace twinrender {

/// What commands take of an entry: its bytes, and the time for which every node applies it.
struct EntryCost {
  std::size_t size = 0;
  Duration time{};

  [[nodiscard]] bool is_zero() const { return size == 0 && time == Duration{}; }
  [[nodiscard]] bool is_within(const EntryCost& limit) const { return size <= limit.size && time <= limit.time; }
  [[nodiscard]] EntryCost limit_to(const EntryCost& limit) const {
    return {std::min(size, limit.size), std::min(time, limit.time)};
  }
  EntryCost operator+(const EntryCost& other) const { return {size + other.size, time + other.time}; }
  /// Each component is at least 0.
  EntryCost operator-(const EntryCost& other) const {
    return {size - std::min(size, other.size), time - std::min(time, other.time)};
  }
};

/// Divides one entry's limit among the queues of inputs, session commands and backend commands, which take their parts
/// in that order. Each is sure of a third, and may also take what the others do not need.
class EntryBudget {
 public:
  explicit EntryBudget(const EntryCost& limit)
      : remainder_(limit), share_{limit.size / queue_count, limit.time / queue_count} {}

  [[nodiscard]] const EntryCost& get_share() const { return share_; }
  /// Returns what a queue may take while later queues need reserved_cost.
  [[nodiscard]] EntryCost get_allowance(const EntryCost& reserved_cost = {}) const {
    return remainder_ - reserved_cost;
  }
  void add_cost(const EntryCost& cost) { remainder_ = remainder_ - cost; }

 private:
  static constexpr int queue_count = 3;

  EntryCost remainder_;
  EntryCost share_;
};

}  // namespace twinrender
