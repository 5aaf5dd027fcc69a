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

void check_renderer_load(const RendererSettings& settings, const Game& game) {
  RendererSlot listener(game.get_profile().frame_format);
  if (!game.create_async_renderer(settings, listener)) {
    std::ignore = game.create_renderer(settings);
  }
}

}  // namespace

std::string describe_start_failure(const EdgeSettings& settings, std::string_view cause) {
  return fmt::format("the edge with site_id={} cannot start: {}", settings.site.id, cause);
}

void check_edge_start(EdgeSettings settings, const Game& game) {
  const auto throw_error = [&](const std::exception& error) {
    throw InputError(describe_start_failure(settings, error.what()));
  };
  settings.worker_count = 1;
  settings.feed_node_count = 1;
  NullSender sender;
  SystemRandom random;
  try {
    const std::shared_ptr<const Game> scaled_game = scale_game(game, settings.frame_scale);
    const EdgeNode node({}, settings, *scaled_game, std::array<DatagramSender*, 1>{&sender}, sender, random);
    if (!scaled_game->get_profile().has_inline_renderers && !settings.get_renderer_settings().defect.empty()) {
      check_renderer_load(settings.get_renderer_settings(), *scaled_game);
    }
  } catch (const std::invalid_argument& error) {
    throw_error(error);
  } catch (const InputError& error) {
    throw_error(error);
  }
}

}  // namespace twinrender
