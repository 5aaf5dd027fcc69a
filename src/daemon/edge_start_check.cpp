#include "daemon/edge_start_check.h"

#include "edge/edge_node.h"
#include "protocol/errors.h"
#include "runtime/system_random.h"
#include "video/scaled_game.h"

namespace twinrender {
namespace {

struct NullSender final : DatagramSender, MessageSender {
  void send_segments(const Address& /*destination*/, ByteView /*data*/, std::size_t /*segment_size*/) override {}
  void send_message(ConnectionId /*connection_id*/, Bytes /*message*/) override {}
};

}  // namespace

void check_edge_start(EdgeSettings settings, const Game& game) {
  const auto throw_error = [&](const std::exception& error) {
    throw InputError(fmt::format("the edge with site_id={} cannot start: {}", settings.site.id, error.what()));
  };
  settings.worker_count = 1;
  settings.feed_node_count = 1;
  NullSender sender;
  SystemRandom random;
  try {
    const std::shared_ptr<const Game> scaled_game = scale_game(game, settings.frame_scale);
    const EdgeNode node({}, settings, *scaled_game, std::array<DatagramSender*, 1>{&sender}, sender, random);
  } catch (const std::invalid_argument& error) {
    throw_error(error);
  } catch (const InputError& error) {
    throw_error(error);
  }
}

}  // namespace twinrender
