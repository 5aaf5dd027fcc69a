#pragma once

#include "edge/edge_node.h"
#include "protocol/burst_allowance.h"
#include "simulator/feed_link.h"
#include "simulator/simulated_host.h"
#include "simulator/simulated_logic_node.h"
#include "simulator/simulated_renderer_thread.h"
#include "simulator/throwing_game.h"

namespace twinrender {

/// Hosts an EdgeNode. Each worker wakes every poll_interval, and is busy for about frame_cost per frame. A part of
/// that is charged per datagram and per byte, so resends, repeated requests and larger frames take CPU time.
class SimulatedEdge final : public SimulatedServer, private DatagramSender, private MessageSender, private EdgeHost {
 public:
  /// Receives each datagram that the edge sends.
  using DatagramHandler = std::function<void(const Address& destination, ByteView datagram)>;

  /// backhaul_delay applies in each direction between the edge and logic_nodes.
  SimulatedEdge(SimulationContext& context, NodeClock clock, EndpointIndex endpoint, EdgeSettings settings,
                Duration frame_cost, DatagramHandler datagram_handler, const LogicNodeList& logic_nodes,
                Duration backhaul_delay);

  /// Changes EdgeSettings::feed_node_ids, which the next start reads.
  void replace_feed_node(NodeId old_id, NodeId new_id) {
    std::ranges::replace(settings_.feed_node_ids, old_id, new_id);
  }
  /// Takes effect at the next start.
  void set_cluster_id(std::uint64_t id) { settings_.cluster_id = id; }
  /// Replaces the build. Requires !is_running().
  void install_game(const Game& game);
  /// The spare links come last.
  [[nodiscard]] std::deque<FeedLink>& get_feed_links() { return feed_links_; }
  /// Call it every few milliseconds.
  void supervise_feed_links() { std::ranges::for_each(feed_links_, &FeedLink::check_connection); }
  /// Limits the rate at which each logic node sends to this edge. 0 removes the limit.
  void throttle_feed(double kbit_per_s);
  [[nodiscard]] bool is_feed_throttled() const { return is_feed_throttled_; }
  void set_frame_cost(Duration frame_cost) { frame_cost_ = frame_cost; }
  /// Of each Renderer::advance() call, which is otherwise free.
  void set_advance_cost(Duration advance_cost) { advance_cost_ = advance_cost; }
  /// Each step of a pooled renderer then first blocks its thread for the result, instead of no time.
  void set_renderer_step_time(SimulatedRendererThread::StepTime step_time) {
    renderer_step_time_ = std::move(step_time);
  }
  void set_memory(const HostMemory& memory) { memory_ = memory; }
  /// While it is set, every instance's call of that function throws.
  void set_throwing_call(std::optional<GameCall> call);
  [[nodiscard]] bool has_throwing_call() const { return throwing_call_.has_value(); }
  /// Gives each worker cpu_share of a core, as beside a competing process. Requires cpu_share > 0.
  void set_cpu_share(double cpu_share) { cpu_share_ = cpu_share; }
  void steal_cpu_time(Duration duration) override;
  [[nodiscard]] SimulatedHost& get_host() { return host_; }

  [[nodiscard]] const SiteDescriptor& get_site() const { return settings_.site; }
  /// Requires is_running().
  [[nodiscard]] EdgeNode& get_node() { return *node_; }
  /// Returns zeros unless is_running().
  [[nodiscard]] EdgeStatistics get_statistics() const { return node_ ? node_->get_statistics() : EdgeStatistics{}; }

  /// Puts datagram into the socket of the worker that it names.
  void receive_datagram(const Address& source, ByteView datagram);

  // For FeedLink.
  void handle_feed_connect(ConnectionId feed_index);
  void handle_feed_message(ConnectionId feed_index, Bytes message);
  void handle_feed_disconnect(ConnectionId feed_index);

 private:
  struct Worker {
    TimePoint wake_time;
    TimePoint poll_time;  ///< The next regular wake-up.
    std::deque<std::pair<Address, Bytes>> socket;
    TimePoint busy_end_time;
  };

  void handle_start() override;
  void handle_crash() override;
  void handle_timer() override;
  void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override;
  void send_message(ConnectionId connection_id, Bytes message) override;
  [[nodiscard]] HostSample take_sample() const override { return host_.get_sample(get_context().scheduler.get_time()); }
  [[nodiscard]] Duration read_cpu_time() const override { return take_sample().cpu_time; }
  [[nodiscard]] TimePoint read_work_clock() const override {
    return TimePoint(advance_cost_sum_ + send_delay_ + encoding_time_ * static_cast<std::int64_t>(send_count_));
  }
  [[nodiscard]] std::uint64_t measure_send_queue(std::size_t /*worker_index*/) override {
    return take_sample().queued_byte_count / workers_.size();
  }
  [[nodiscard]] HostMemory get_memory() const override { return memory_; }
  [[nodiscard]] std::unique_ptr<RendererExecutor> start_renderer(std::unique_ptr<RendererDriver> driver) override;
  void wake_worker(std::size_t worker_index) override;
  void handle_game_call(GameCall call);
  void follow_spare_targets();
  /// Answers requests within EdgeNode::get_handshake_load().
  void answer_handshakes(TimePoint now);
  void run_worker(std::size_t worker_index, TimePoint now);

  EdgeSettings settings_;
  std::optional<GameCall> throwing_call_;
  std::unique_ptr<ThrowingGame> game_;
  Duration frame_cost_;
  Duration advance_cost_{};
  double cpu_share_ = 1;
  SimulatedHost host_;
  HostMemory memory_;
  SimulatedRendererThread::StepTime renderer_step_time_ = [](RendererStep) { return Duration{}; };
  /// Of the current run_worker() call.
  Duration datagram_cost_sum_{};
  Duration advance_cost_sum_{};
  std::size_t send_count_ = 0;
  Duration send_delay_{};
  Duration slow_render_time_{};  ///< Of an inline frame that leaves when it is finished, or else 0.
  Duration encoding_time_{};
  bool is_feed_throttled_ = false;
  DatagramHandler datagram_handler_;
  const LogicNodeList& logic_nodes_;
  SeededRandom random_;
  std::deque<FeedLink> feed_links_;
  std::vector<Worker> workers_;
  std::deque<std::pair<Address, Bytes>> handshake_socket_;
  BurstAllowance handshake_allowance_{2 * settings_.poll_interval};
  std::unique_ptr<EdgeNode> node_;
};

using EdgeList = std::vector<std::unique_ptr<SimulatedEdge>>;

}  // namespace twinrender
