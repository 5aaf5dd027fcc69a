#include "daemon/worker_loop.h"

#include <poll.h>
#include <sched.h>
#include <sys/socket.h>

#include "runtime/system_random.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

/// A rendered frame waits for at most this many others before it is sent.
constexpr std::size_t batch_frame_count_max = 64;
/// Slow frames make the batches smaller, so that one takes about this long at most.
constexpr Duration batch_duration_max = 1ms;
/// A busy worker reads its socket and the feed again after it has rendered for this long. Reading does not count, or an
/// overloaded worker would do little else.
constexpr Duration render_duration_max = 2ms;
constexpr std::size_t handshake_batch_size = 32;
constexpr Duration handshake_cost_max = 30us;
/// One pass may spend the handshakes' share of this time.
constexpr Duration handshake_burst_time = 8ms;
constexpr Duration idle_threshold = 1s;
/// An idle worker wakes only to end leases. Its timeout is a tenth of its idle time, up to this.
constexpr Duration idle_timeout_max = 1s;

}  // namespace

void WorkerLoop::run(EdgeNode& node, const std::stop_token& stop_token, const std::function<void()>& poll_site) {
  const Duration poll_interval = node.get_poll_interval();
  // The random phase keeps the edges of one machine from waking together.
  const TimePoint origin = Clock::now() - poll_interval * SystemRandom().draw<std::uint16_t>() / 65536;
  // This ends an idle worker's poll(), although the socket is not connected.
  const std::stop_callback interrupt_poll(stop_token, [this] { shutdown(socket_->get_descriptor(), SHUT_RD); });
  affinity_.attach_thread();
  while (!stop_token.stop_requested()) {
    const TimePoint start_time = Clock::now();
    const bool has_due_frames = run_pass(node, poll_site);
    const TimePoint now = Clock::now();
    const bool is_idle = !poll_site && now - activity_time_ > idle_threshold;
    const bool may_follow = predecessor_ != nullptr && !is_idle && node.has_cheap_frames();
    chain_link_.record_pass(start_time, now, may_follow ? &predecessor_->chain_link_ : nullptr);
    if (!chain_link_.is_following()) {
      affinity_.set_core(std::nullopt);
    }
    if (has_due_frames) {
      continue;
    }
    wake_successor();
    if (is_idle) {
      socket_->wait_for_datagram(std::min((now - activity_time_) / 10, idle_timeout_max));
    } else if (chain_link_.is_following()) {
      // The timeout applies only if the predecessor's wake-up is a poll interval overdue.
      wait_for_completion(std::max(start_time + 2 * poll_interval - now, Duration{}), false);
    } else {
      // A pass that overruns a poll time must not omit that poll, or datagrams would wait for two intervals.
      const TimePoint poll_time = start_time + poll_interval - (start_time - origin) % poll_interval;
      wait_for_poll(node, poll_time);
    }
  }
}

void WorkerLoop::wake_successor() {
  if (successor_ != nullptr && successor_->chain_link_.is_following()) {
    successor_->affinity_.set_core(sched_getcpu());
    successor_->wake_up();
  }
}

void WorkerLoop::wait_for_poll(EdgeNode& node, TimePoint poll_time) {
  TimePoint now = Clock::now();
  // Completed frames get their time even if the pass has overrun.
  const TimePoint end_time = std::max(poll_time, now + render_duration_max);
  while (now < end_time) {
    if (node.send_completed_frame(worker_index_, now)) {
      socket_->flush();
      node.record_busy_time(worker_index_, Clock::now() - now);
    } else if (now >= poll_time || !wait_for_completion(poll_time - now, node.should_poll_on_arrival(worker_index_))) {
      return;
    }
    now = Clock::now();
  }
}

bool WorkerLoop::wait_for_completion(Duration timeout, bool should_watch_socket) {
  std::array<pollfd, 2> descriptors{{{completion_event_.get_value(), POLLIN}, {socket_->get_descriptor(), POLLIN}}};
  const timespec time{timeout / 1s, timeout % 1s / 1ns};
  ppoll(descriptors.data(), should_watch_socket ? 2 : 1, &time, nullptr);
  if ((descriptors[1].revents & POLLERR) != 0) {
    // It discards the error, which would end every wait.
    socket_->wait_for_datagram({});
  }
  eventfd_t count = 0;
  return descriptors[0].revents != 0 && eventfd_read(completion_event_.get_value(), &count) == 0;
}

bool WorkerLoop::run_pass(EdgeNode& node, const std::function<void()>& poll_site) {
  const TimePoint start_time = Clock::now();
  std::size_t event_count =
      socket_->receive(std::bind_front(&WorkerLoop::pass_datagram, this, std::ref(node)),
                       [&](std::span<const ByteView> datagrams) { node.prefetch_receivers(worker_index_, datagrams); });
  if (poll_site) {
    answer_handshakes(node);
    poll_site();
  }
  const TimePoint render_start_time = Clock::now();
  TimePoint now = render_start_time;
  bool is_batch_full = false;
  do {
    const std::size_t frame_count = node.poll_worker(worker_index_, now, batch_frame_count_);
    socket_->flush();
    event_count += frame_count;
    is_batch_full = frame_count == batch_frame_count_;
    const Duration batch_duration = Clock::now() - now;
    now += batch_duration;
    if (frame_count > 0) {
      const std::size_t fitting_count = frame_count * batch_duration_max / (batch_duration + 1ns);
      batch_frame_count_ =
          std::clamp<std::size_t>(fitting_count, 1, std::min(2 * batch_frame_count_, batch_frame_count_max));
    }
  } while (is_batch_full && now - render_start_time < render_duration_max);
  node.record_busy_time(worker_index_, now - start_time);
  if (event_count > 0) {
    activity_time_ = now;
  }
  return is_batch_full;
}

void WorkerLoop::answer_handshakes(EdgeNode& node) {
  const auto handle_request = std::bind_front(&WorkerLoop::pass_datagram, this, std::ref(node));
  sending_socket_ = handshake_socket_.get();
  const TimePoint start_time = Clock::now();
  next_handshake_time_ = std::max(next_handshake_time_, start_time - handshake_burst_time);
  for (TimePoint now = start_time; next_handshake_time_ <= start_time;) {
    const std::size_t request_count = handshake_socket_->receive(handle_request, handshake_batch_size);
    if (request_count == 0) {
      break;
    }
    handshake_socket_->flush();
    const Duration batch_duration = Clock::now() - now;
    now += batch_duration;
    // A longer batch includes a stall.
    const Duration cost = std::min<Duration>(batch_duration, request_count * handshake_cost_max);
    handshake_time_ += cost;
    next_handshake_time_ += std::chrono::round<Duration>(cost / node.get_handshake_load());
    if (request_count < handshake_batch_size) {
      break;
    }
  }
  sending_socket_ = socket_.get();
}

void WorkerLoop::pass_datagram(EdgeNode& node, const Address& source, MutableByteView datagram) const {
  if (should_pass_datagram()) {
    node.handle_datagram(worker_index_, Clock::now(), source, datagram);
  }
}

void WorkerLoop::send_segments(const Address& destination, ByteView data, std::size_t segment_size) {
  if (should_pass_datagram()) {
    sending_socket_->send_segments(destination, data, segment_size);
  }
}

std::uint64_t WorkerLoop::count_dropped_datagrams() const {
  const UdpCounters counters = socket_->get_counters();
  return counters.send_drop_count + counters.receive_drop_count + counters.oversized_datagram_count;
}

}  // namespace twinrender
