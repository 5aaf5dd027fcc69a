#pragma once

#include <atomic>

#include "edge/admission/frame_rate_limit.h"
#include "edge/replica/world_version.h"
#include "imaging/eyes.h"
#include "protocol/stream_messages.h"

namespace twinrender {

class RendererSlot;

enum class InstanceState : std::uint8_t {
  reserved,  ///< May be dropped under pressure.
  granted,   ///< The client may switch to it, so it counts as served.
  ended,
};

/// The state of an instance's pooled renderer.
struct alignas(4) RendererBacklog {
  std::uint8_t in_flight_count = 0;
  /// The latency for which the client's requests allow. Beyond the LatencyFloor, a rise of it does not count.
  std::uint8_t expected_latency_ms = 0;
  bool was_last_frame_late = false;
};

/// How many frames a worker may submit to a pooled renderer until the RendererPool's next poll.
enum class FrameCredit : std::uint8_t { unlimited, one, none };

/// The part of an instance that its worker and the site's InstanceTable share. Either side may end the instance.
struct InstanceRecord {
  /// Constant once the worker has the record.
  StreamIdentity identity;
  IncarnationId incarnation_id = 0;
  AccountId account_id = 0;
  SecretKey session_key{};
  std::uint32_t token_key_id = 0;
  Address address;
  TimePoint admission_time;          ///< Starts the first lease.
  std::unique_ptr<const Eyes> eyes;  ///< Null for a mono session.
  bool is_recovery = false;
  bool is_departure = false;  ///< It is the twin of a session whose edge drains or sheds.
  bool is_relayed = false;    ///< Its client is a browser, whose datagrams pass the gateway.

  std::atomic<InstanceState> state = InstanceState::reserved;
  std::atomic<StreamRole> role = StreamRole::replacement;
  /// Its frames test a CPU limit, and are not sent until they have passed. See CpuSupply.
  std::atomic<bool> is_on_trial = false;
  std::atomic<bool> should_leave = false;
  std::atomic<bool> should_evacuate = false;
  std::atomic<std::uint8_t> frame_rate_max = ticks_per_second;
  std::atomic<bool> is_throttled = false;      ///< See FrameQueue::update_throttling().
  std::atomic<std::uint8_t> loss_percent = 0;  ///< See StreamUpdate.
  /// Its client still sends updates, but has decoded no new frame for a while.
  std::atomic<bool> is_stalled = false;
  /// Its client has sent nothing for LeaseDurations::reserved.
  std::atomic<bool> is_silent = false;
  /// Set before the instance ends, if its client has closed the session.
  std::atomic<bool> should_close_session = false;
  /// Publishes final_inputs, which the worker writes at most once.
  std::atomic<bool> has_final_inputs = false;
  /// The uncommitted inputs that must precede the close, in order. The client does not repeat them.
  std::vector<InputCommand> final_inputs;
  /// Set before the instance ends, if its renderer or encoder has thrown.
  std::atomic<bool> has_renderer_failed = false;
  /// Publishes rejection, which the control thread writes at most once.
  std::atomic<bool> is_rejected = false;
  StreamEnd rejection;
  /// Publishes renderer_slot, which the RendererPool writes at most once.
  std::atomic<bool> has_renderer_slot = false;
  /// The worker has ended its use of renderer_slot, or will never start it.
  std::atomic<bool> is_renderer_released = false;
  /// How long the RendererPool expects to take until has_renderer_slot.
  std::atomic<std::uint32_t> load_delay_ms = 0;
  /// See StreamStatus. It starts at the median of the site.
  std::atomic<std::uint8_t> render_latency_ms = 0;
  /// See LatencyFloor.
  std::atomic<std::uint8_t> latency_floor_ms = 0;
  /// These two are the input and the output of assign_frame_credits().
  std::atomic<RendererBacklog> backlog;
  std::atomic<FrameCredit> frame_credit = FrameCredit::unlimited;
  std::shared_ptr<RendererSlot> renderer_slot;

  /// Returns false if the instance has ended. A grant and a drop exclude each other.
  bool try_grant() {
    InstanceState expected = InstanceState::reserved;
    return state == InstanceState::granted || state.compare_exchange_strong(expected, InstanceState::granted);
  }

  bool try_drop() {
    InstanceState expected = InstanceState::reserved;
    return state.compare_exchange_strong(expected, InstanceState::ended);
  }

  void mark_ended() { state = InstanceState::ended; }

  /// Ends the instance with a decision of the log that the client needs. Only the control thread calls it.
  void mark_rejected(const StreamEnd& stream_end) {
    if (!is_rejected) {
      rejection = stream_end;
      is_rejected = true;
    }
    mark_ended();
  }

  [[nodiscard]] std::span<const InputCommand> get_final_inputs() const {
    return has_final_inputs ? std::span(final_inputs) : std::span<const InputCommand>();
  }

  [[nodiscard]] CloseCommand create_close() const {
    const std::span<const InputCommand> inputs = get_final_inputs();
    return {identity.session_id, identity.epoch, incarnation_id,
            inputs.empty() ? InputSequence{} : inputs.back().sequence};
  }

  [[nodiscard]] StreamEnd get_stream_end() const {
    if (is_rejected) {
      return rejection;
    }
    return {has_renderer_failed ? AttemptReason::renderer_failed : AttemptReason::twin_ended};
  }

  /// Returns the session if version shows this instance as attached, with its incarnation and epoch.
  [[nodiscard]] const SessionView* find_attached_session(const WorldVersion& version) const {
    const SessionView* session = version.find_session(identity.session_id);
    return session != nullptr && session->has_instance(incarnation_id, identity.epoch) ? session : nullptr;
  }

  /// See StreamStatus::frame_rate_max. The gate needs the consecutive frames of both sides of a handover.
  [[nodiscard]] std::uint8_t get_frame_rate_max() const {
    const bool is_compared = role == StreamRole::twin || role == StreamRole::handing_over;
    return is_throttled && !is_compared ? lowest_frame_rate : frame_rate_max.load();
  }

  /// Capacity and work count in views.
  [[nodiscard]] std::uint32_t get_view_count() const { return count_views(eyes); }
  [[nodiscard]] bool has_ended() const { return state == InstanceState::ended; }
  [[nodiscard]] bool is_displayed() const { return role >= StreamRole::displayed; }
};

}  // namespace twinrender
