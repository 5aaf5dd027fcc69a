#include "simulator/simulated_edge.h"

#include "protocol/datagram.h"

namespace twinrender {
namespace {

constexpr std::size_t socket_datagram_count_max = 4096;
constexpr std::size_t handshake_datagram_count_max = 500;
/// The frames of one batch leave at its start, so this bounds how much too early a frame is. A frame that takes
/// longer leaves when it is finished.
constexpr Duration batch_duration_max = 200us;
/// See the stages in journal/edge-speed.md. One send takes all segments of a frame.
constexpr Duration receive_cost = 4us;
constexpr Duration send_cost = 4us;
constexpr Duration byte_cost = 2ns;
/// The part of frame_cost that these three stand for.
constexpr Duration typical_datagram_cost = 10us;

}  // namespace

SimulatedEdge::SimulatedEdge(SimulationContext& context, NodeClock clock, EndpointIndex endpoint, EdgeSettings settings,
                             Duration frame_cost, DatagramHandler datagram_handler, const LogicNodeList& logic_nodes,
                             Duration backhaul_delay)
    : SimulatedServer(context, "edge:" + settings.site.id, clock, endpoint),
      settings_(std::move(settings)),
      frame_cost_(frame_cost),
      datagram_handler_(std::move(datagram_handler)),
      logic_nodes_(logic_nodes),
      random_(context.random()) {
  install_game(context.game);
  while (feed_links_.size() < settings_.feed_node_count + spare_feed_node_count) {
    feed_links_.emplace_back(context, *this, feed_links_.size(), backhaul_delay);
  }
}

void SimulatedEdge::install_game(const Game& game) {
  check_invariant(!node_, "{} must stop before it gets another build", get_name());
  game_ = std::make_unique<ThrowingGame>(game, [this](GameCall call) { handle_game_call(call); });
}

void SimulatedEdge::throttle_feed(double kbit_per_s) {
  get_context().trace.log("{}: feed_kbit_per_s={}", get_name(), kbit_per_s);
  is_feed_throttled_ = kbit_per_s > 0;
  for (FeedLink& link : feed_links_) {
    link.throttle(kbit_per_s);
  }
}

void SimulatedEdge::set_throwing_call(std::optional<GameCall> call) {
  get_context().trace.log("{}: throwing_call={}", get_name(), call ? get_enum_name(game_call_names, *call) : "none");
  throwing_call_ = call;
}

void SimulatedEdge::steal_cpu_time(Duration duration) {
  for (std::size_t worker_index = 0; worker_index < workers_.size(); ++worker_index) {
    if (Worker& worker = workers_[worker_index]; worker.busy_end_time > read_clock()) {
      worker.busy_end_time += duration;
      worker.wake_time = std::max(worker.wake_time, worker.busy_end_time);
      // A real worker measures its busy time with the wall clock.
      node_->record_busy_time(worker_index, duration);
    }
  }
  stall(duration);
}

void SimulatedEdge::handle_game_call(GameCall call) {
  advance_cost_sum_ += call == GameCall::advance ? advance_cost_ : Duration{};
  if (call == GameCall::render && game_->get_profile().has_inline_renderers) {
    send_delay_ += slow_render_time_;
  }
  // node_ is null during the start-up check of the renderer's settings.
  if (call == throwing_call_ && node_) {
    get_context().trace.count_event("renderer exceptions");
    throw std::runtime_error(fmt::format("{}() has failed", get_enum_name(game_call_names, call)));
  }
}

std::unique_ptr<RendererExecutor> SimulatedEdge::start_renderer(std::unique_ptr<RendererDriver> driver) {
  return std::make_unique<SimulatedRendererThread>(*this, get_context().scheduler, renderer_step_time_,
                                                   std::move(driver));
}

void SimulatedEdge::wake_worker(std::size_t worker_index) {
  Worker& worker = workers_.at(worker_index);
  worker.wake_time = std::min(worker.wake_time, std::max(read_clock(), worker.busy_end_time));
  set_timer(worker.wake_time);
}

void SimulatedEdge::handle_start() {
  const TimePoint now = read_clock();
  const std::vector<DatagramSender*> senders(settings_.worker_count, this);
  MessageSender& feed_sender = *this;
  node_ = std::make_unique<EdgeNode>(now, settings_, *game_, senders, feed_sender, random_);
  node_->set_host(*this);
  for (std::size_t index = 0; index < feed_links_.size(); ++index) {
    SimulatedLogicNode* target =
        index < settings_.feed_node_count ? logic_nodes_.at(settings_.feed_node_ids.at(index) - 1).get() : nullptr;
    if (target != feed_links_[index].get_target()) {
      feed_links_[index].set_target(target);
    }
  }
  const TimePoint first_poll_time = now + Duration(random_() % settings_.poll_interval.count());
  workers_.assign(settings_.worker_count, {first_poll_time, first_poll_time});
  set_timer(first_poll_time);
}

void SimulatedEdge::handle_crash() {
  node_.reset();
  workers_.clear();
  handshake_socket_.clear();
}

void SimulatedEdge::handle_timer() {
  const TimePoint now = read_clock();
  for (std::size_t worker_index = 0; worker_index < workers_.size(); ++worker_index) {
    if (now >= workers_[worker_index].wake_time) {
      run_worker(worker_index, now);
    }
  }
  set_timer(std::ranges::min_element(workers_, {}, &Worker::wake_time)->wake_time);
}

void SimulatedEdge::answer_handshakes(TimePoint now) {
  const auto cost = std::chrono::round<Duration>((receive_cost + send_cost) / cpu_share_);
  for (; !handshake_socket_.empty() && handshake_allowance_.get_balance(now) > Duration{};
       handshake_socket_.pop_front()) {
    auto& [source, datagram] = handshake_socket_.front();
    node_->handle_datagram(0, now, source, datagram);
    datagram_cost_sum_ += receive_cost;
    host_.record_handshake_time(receive_cost + send_cost);
    handshake_allowance_.spend(now, std::chrono::round<Duration>(cost / node_->get_handshake_load()));
  }
}

void SimulatedEdge::run_worker(std::size_t worker_index, TimePoint now) {
  Worker& worker = workers_[worker_index];
  datagram_cost_sum_ = advance_cost_sum_ = send_delay_ = {};
  if (now >= worker.poll_time) {
    worker.poll_time += ((now - worker.poll_time) / settings_.poll_interval + 1) * settings_.poll_interval;
    for (auto& [source, datagram] : worker.socket) {
      node_->handle_datagram(worker_index, now, source, datagram);
    }
    datagram_cost_sum_ += receive_cost * std::ssize(worker.socket);
    worker.socket.clear();
    if (worker_index == 0) {
      answer_handshakes(now);
      node_->poll(now, read_wall_clock_s());
      follow_spare_targets();
    }
  }
  const auto get_wall_time = [&](Duration cpu_time) { return std::chrono::round<Duration>(cpu_time / cpu_share_); };
  const Duration render_time = get_wall_time(std::max<Duration>(frame_cost_ - typical_datagram_cost, 1us));
  const std::size_t batch_size =
      std::max<std::int64_t>(1, batch_duration_max / (render_time + get_wall_time(typical_datagram_cost)));
  send_count_ = 0;
  // A pooled renderer's frame takes the worker's time when it is complete.
  const bool is_inline = game_->get_profile().has_inline_renderers;
  slow_render_time_ = is_inline && render_time > batch_duration_max ? render_time : Duration{};
  encoding_time_ = render_time - slow_render_time_;
  const std::size_t frame_count = node_->poll_worker(worker_index, now, batch_size);
  send_delay_ = render_time > batch_duration_max ? render_time : Duration{};
  const bool has_completion = frame_count < batch_size && node_->send_completed_frame(worker_index, now);
  // A tick that the frame rate omits sends nothing.
  const std::size_t sent_count = std::min<std::size_t>(is_inline ? frame_count : has_completion ? 1 : 0, send_count_);
  const Duration busy_time =
      render_time * static_cast<std::int64_t>(sent_count) + get_wall_time(datagram_cost_sum_ + advance_cost_sum_);
  node_->record_busy_time(worker_index, busy_time);
  if (const Duration throttled_time =
          host_.use_cpu(get_context().scheduler.get_time(), std::chrono::round<Duration>(busy_time * cpu_share_));
      throttled_time > Duration{}) {
    stall(throttled_time);
  }
  worker.busy_end_time = now + busy_time;
  worker.wake_time =
      frame_count == batch_size || has_completion ? now + busy_time : std::max(now + busy_time, worker.poll_time);
}

void SimulatedEdge::follow_spare_targets() {
  for (std::size_t index = 0; index < spare_feed_node_count; ++index) {
    const std::optional<FeedNode>& node = node_->get_feed().get_spare_targets()[index];
    SimulatedLogicNode* target = node ? logic_nodes_.at(node->id - 1).get() : nullptr;
    if (FeedLink& link = feed_links_[settings_.feed_node_count + index]; target != link.get_target()) {
      get_context().trace.log("{}: spare link {} leads to node_id={}", get_name(), index, node ? node->id : 0);
      link.set_target(target);
    }
  }
}

void SimulatedEdge::receive_datagram(const Address& source, ByteView datagram) {
  if (!is_running()) {
    return;
  }
  const std::size_t named_index = datagram.size() > worker_index_offset ? datagram[worker_index_offset] : 0;
  const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
  const bool is_handshake = header && header->type == DatagramType::handshake_request;
  const std::size_t worker_index = named_index < workers_.size() ? named_index : 0;
  auto& socket = is_handshake ? handshake_socket_ : workers_[worker_index].socket;
  if (socket.size() < (is_handshake ? handshake_datagram_count_max : socket_datagram_count_max)) {
    socket.emplace_back(source, Bytes(datagram.begin(), datagram.end()));
  }
  if (!is_handshake && node_->should_poll_on_arrival(worker_index)) {
    workers_[worker_index].poll_time = std::min(workers_[worker_index].poll_time, read_clock());
    wake_worker(worker_index);
  }
}

void SimulatedEdge::send_segments(const Address& destination, ByteView data, std::size_t segment_size) {
  ++send_count_;
  datagram_cost_sum_ += send_cost;
  for (std::size_t offset = 0; offset < data.size(); offset += segment_size) {
    const ByteView datagram = data.subspan(offset, std::min(segment_size, data.size() - offset));
    datagram_cost_sum_ += byte_cost * std::ssize(datagram);
    const std::optional<Duration> queueing_delay =
        host_.enqueue_datagram(get_context().scheduler.get_time(), datagram.size());
    if (!queueing_delay) {
      continue;
    }
    if (const Duration delay = send_delay_ + *queueing_delay; delay == Duration{}) {
      datagram_handler_(destination, datagram);
    } else {
      get_context().scheduler.schedule_after(delay,
                                             [this, destination, copy = Bytes(datagram.begin(), datagram.end())] {
                                               datagram_handler_(destination, copy);
                                             });
    }
  }
}

void SimulatedEdge::send_message(ConnectionId connection_id, Bytes message) {
  feed_links_.at(connection_id).send_to_logic_node(std::move(message));
}

void SimulatedEdge::handle_feed_connect(ConnectionId feed_index) {
  execute([this, feed_index] { node_->get_feed().handle_connect(read_clock(), feed_index); });
}

void SimulatedEdge::handle_feed_message(ConnectionId feed_index, Bytes message) {
  execute([this, feed_index, data = std::move(message)] {
    node_->get_feed().handle_message(read_clock(), feed_index, data);
  });
}

void SimulatedEdge::handle_feed_disconnect(ConnectionId feed_index) {
  execute([this, feed_index] { node_->get_feed().handle_disconnect(read_clock(), feed_index); });
}

}  // namespace twinrender
