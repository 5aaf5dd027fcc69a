#pragma once

#include <optional>

#include "client/rate/one_way_delay.h"
#include "protocol/congestion_controller.h"

namespace twinrender {

/// Applies a CongestionController to the uplink, and divides its bytes between updates and repeated inputs. An edge
/// renders the ticks between two updates with the latest pose.
class UplinkBudget {
 public:
  /// An edge has received delivered_size more bytes. delay is the uplink's one-way delay plus any constant.
  void record_feedback(TimePoint now, Duration delay, std::size_t delivered_size);
  /// Call it after each update. fixed_size is all that the streams have sent since the previous one, without the
  /// payloads of inputs, and pending_input_size is that of the unacknowledged inputs.
  void plan_updates(TimePoint now, std::size_t fixed_size, std::size_t pending_input_size);

  /// Returns the number of ticks from one update to the next.
  [[nodiscard]] int get_update_interval() const { return update_interval_; }
  [[nodiscard]] bool has_queue() const { return queue_time_ > Duration{}; }
  /// True if the link has been saturated recently, although it may have no queue now.
  [[nodiscard]] bool has_recent_limit() const {
    return controller_.get_time_since_saturation() < CongestionController::demand_hold_time_max;
  }
  /// Returns the bytes of inputs that may be repeated with the next update.
  [[nodiscard]] std::size_t get_input_size_max() const { return input_size_max_; }

 private:
  CongestionController controller_;
  std::optional<OneWayDelay> delay_;
  /// The delay that the session's own datagrams cause, or 0.
  Duration queue_time_{};
  /// The incomplete sample.
  DeliverySample sample_;
  TimePoint sample_start_time_;
  double delivered_bytes_per_s_ = 0;  ///< In the latest complete sample.
  double fixed_size_ = 0;             ///< A moving average.
  int update_interval_ = 1;
  std::size_t input_size_max_ = 0;
};

}  // namespace twinrender
