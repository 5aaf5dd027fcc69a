#pragma once

#include <vector>

#include "protocol/seeded_random.h"
#include "protocol/time.h"

namespace twinrender {

/// Names a logic node, an edge, or the radio network that stands for all players.
using EndpointIndex = std::size_t;

struct ServerNetworkConditions {
  /// Mean of an exponential extra delay per message. It reorders peer messages.
  Duration jitter = 100us;
  /// A lost peer message is gone. On a connection, a loss delays the message by a retransmission.
  double loss_probability = 0;
  /// Of peer messages.
  double duplicate_probability = 0;
};

/// Which endpoints reach each other, and how well.
class ServerNetwork {
 public:
  static constexpr EndpointIndex radio_endpoint = 0;

  ServerNetwork(std::size_t endpoint_count, std::uint64_t seed)
      : endpoint_count_(endpoint_count), block_counts_(endpoint_count * endpoint_count), random_(seed) {}

  /// Silently drops what source sends to destination. Blocks are counted, so overlapping faults end independently.
  void block(EndpointIndex source, EndpointIndex destination) { ++block_counts_[get_index(source, destination)]; }
  void unblock(EndpointIndex source, EndpointIndex destination) { --block_counts_[get_index(source, destination)]; }
  [[nodiscard]] bool can_send(EndpointIndex source, EndpointIndex destination) const {
    return source == destination || block_counts_[get_index(source, destination)] == 0;
  }
  [[nodiscard]] bool can_exchange(EndpointIndex first, EndpointIndex second) const {
    return can_send(first, second) && can_send(second, first);
  }
  [[nodiscard]] std::size_t get_endpoint_count() const { return endpoint_count_; }

  void set_conditions(const ServerNetworkConditions& conditions) { conditions_ = conditions; }
  [[nodiscard]] bool draw_loss() { return random_.draw_bernoulli(conditions_.loss_probability); }
  [[nodiscard]] bool draw_duplicate() { return random_.draw_bernoulli(conditions_.duplicate_probability); }
  [[nodiscard]] Duration draw_jitter() {
    return Duration(std::llround(random_.draw_exponential(static_cast<double>(conditions_.jitter.count()))));
  }

 private:
  [[nodiscard]] std::size_t get_index(EndpointIndex source, EndpointIndex destination) const {
    return source * endpoint_count_ + destination;
  }

  std::size_t endpoint_count_;
  std::vector<int> block_counts_;
  ServerNetworkConditions conditions_;
  SeededRandom random_;
};

}  // namespace twinrender
