#include "simulator/feed_link.h"

#include "protocol/time.h"
#include "simulator/simulated_edge.h"
#include "simulator/simulated_logic_node.h"

namespace twinrender {
namespace {

/// These follow LocalNode::idle_timeout and the Dialer's backoff and connect timeout.
constexpr Duration idle_timeout = 2s;
constexpr double dial_time_s_max = 0.4;
constexpr int handshake_delay_count = 6;
/// A fast retransmission, which the following messages trigger.
constexpr Duration retransmission_delay = 30ms;

}  // namespace

FeedLink::FeedLink(SimulationContext& context, SimulatedEdge& edge, ConnectionId feed_index, Duration delay)
    : context_(context),
      edge_(edge),
      feed_index_(feed_index),
      delay_(delay),
      to_logic_node_{.source = edge.get_endpoint()},
      to_edge_{.destination = edge.get_endpoint()} {}

void FeedLink::set_target(SimulatedLogicNode* logic_node) {
  close_connection(false);
  open_time_.reset();
  logic_node_ = logic_node;
  if (logic_node != nullptr) {
    to_logic_node_.destination = logic_node->get_endpoint();
    to_edge_.source = logic_node->get_endpoint();
  }
}

void FeedLink::check_connection() {
  if (logic_node_ == nullptr) {
    return;
  }
  const Duration now = context_.scheduler.get_time();
  const bool has_path = context_.network.can_exchange(edge_.get_endpoint(), logic_node_->get_endpoint());
  const bool has_contact = has_path && edge_.is_responsive() && logic_node_->is_responsive();
  if (connection_id_) {
    deliver_messages(to_logic_node_);
    deliver_messages(to_edge_);
    contact_time_ = has_contact ? now : contact_time_;
    if (now - contact_time_ > idle_timeout || (has_path && (has_edge_crashed() || has_logic_node_crashed()))) {
      reset();
    }
  } else if (!has_contact) {
    open_time_.reset();
  } else if (!open_time_) {
    open_time_ = now + handshake_delay_count * delay_ + from_seconds(context_.random.draw_uniform(0, dial_time_s_max));
  } else if (now >= *open_time_) {
    open();
  }
}

void FeedLink::open() {
  open_time_.reset();
  contact_time_ = context_.scheduler.get_time();
  edge_crash_count_ = edge_.get_crash_count();
  logic_node_crash_count_ = logic_node_->get_crash_count();
  connection_id_ = logic_node_->accept_connection(*this);
  edge_.handle_feed_connect(feed_index_);
}

void FeedLink::close_connection(bool should_tell_edge) {
  const std::optional<ConnectionId> connection_id = std::exchange(connection_id_, std::nullopt);
  if (!connection_id) {
    return;
  }
  for (Direction* direction : {&to_logic_node_, &to_edge_}) {
    direction->messages.clear();
    direction->departure_time = {};
  }
  if (should_tell_edge && !has_edge_crashed()) {
    edge_.handle_feed_disconnect(feed_index_);
  }
  if (!has_logic_node_crashed()) {
    logic_node_->handle_edge_disconnect(*connection_id);
  }
}

void FeedLink::send_message(Direction& direction, Bytes message) {
  if (!connection_id_ || has_edge_crashed() || has_logic_node_crashed()) {
    return;
  }
  context_.trace.record_message(message);
  direction.departure_time = std::max(direction.departure_time, context_.scheduler.get_time());
  if (direction.kbit_per_s > 0) {
    direction.departure_time += from_seconds(static_cast<double>(message.size()) * 8 / (direction.kbit_per_s * 1000));
  }
  Duration arrival_time = direction.departure_time + delay_ + context_.network.draw_jitter();
  if (context_.network.draw_loss()) {
    arrival_time += retransmission_delay;
  }
  if (!direction.messages.empty()) {
    arrival_time = std::max(arrival_time, direction.messages.back().first);
  }
  direction.messages.emplace_back(arrival_time, std::move(message));
  context_.scheduler.schedule_at(arrival_time, [this, &direction] { deliver_messages(direction); });
}

void FeedLink::deliver_messages(Direction& direction) {
  while (!direction.messages.empty() && direction.messages.front().first <= context_.scheduler.get_time() &&
         context_.network.can_send(direction.source, direction.destination)) {
    Bytes message = std::move(direction.messages.front().second);
    direction.messages.pop_front();
    if (&direction == &to_edge_ && !has_edge_crashed()) {
      edge_.handle_feed_message(feed_index_, std::move(message));
    } else if (&direction == &to_logic_node_ && !has_logic_node_crashed()) {
      logic_node_->handle_edge_message(*connection_id_, std::move(message));
    }
  }
}

bool FeedLink::has_edge_crashed() const {
  return edge_.get_crash_count() != edge_crash_count_;
}

bool FeedLink::has_logic_node_crashed() const {
  return logic_node_->get_crash_count() != logic_node_crash_count_;
}

}  // namespace twinrender
