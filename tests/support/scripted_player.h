#pragma once

#include "client/client.h"
#include "support/scripted_cluster.h"
#include "video/stream_codecs.h"

namespace twinrender {

/// A real Client that stands near the first site of a ScriptedCluster, taps and displays frames.
class ScriptedPlayer final : private DatagramSender {
 public:
  ScriptedPlayer(ScriptedCluster& cluster, SessionId session_id)
      : address{.port = static_cast<std::uint16_t>(session_id)},
        cluster_(cluster),
        codec_(create_game_codec(get_tiny_game(), "")),
        pixels_(get_tiny_game().get_profile().frame_format.get_frame_size()),
        refresh_time_(cluster.now),
        client_({.credentials = ScriptedCluster::create_credentials(session_id),
                 .sites = std::make_shared<SiteList>(cluster.sites),
                 .join_payload = get_tiny_game().encode_move({}, {}),
                 .compatibility_id = get_tiny_game().get_profile().compatibility_id,
                 .frame_format = get_tiny_game().get_profile().frame_format},
                *codec_, *this, cluster.random) {}

  void handle_packet(Packet& packet) { client_.handle_datagram(cluster_.now, packet.data); }

  /// Throws InvariantError if the displayed ticks do not increase.
  void run_step() {
    const TimePoint now = cluster_.now;
    if (step_count_++ % input_interval_step_count == 0) {
      client_.set_position(now, {0, 0.0008});
      client_.send_input(now, get_tiny_game().encode_tap({}));
    }
    client_.set_pose(now, {});
    client_.handle_timeout(now);
    if (now >= refresh_time_) {
      refresh_time_ += tick_period;
      if (const std::optional<PresentedFrame> frame = client_.get_frame(now, refresh_time_, pixels_)) {
        check_invariant(frame->tick > displayed_tick_, "tick={} follows displayed_tick={}", frame->tick,
                        displayed_tick_);
        displayed_tick_ = frame->tick;
        frame_time = now;
      }
    }
  }

  [[nodiscard]] Client& get_client() { return client_; }
  [[nodiscard]] ClientStatus get_status() const { return client_.get_status(); }

  const Address address;
  /// Of the last displayed frame.
  TimePoint frame_time = distant_past;

 private:
  static constexpr std::size_t input_interval_step_count = 25;

  /// A datagram for a site outside the cluster is lost.
  void send_segments(const Address& destination, ByteView data, std::size_t /*segment_size*/) override {
    if (destination.port < cluster_.sites.size()) {
      cluster_.send_packet({Channel::uplink, 0, destination.port, address, {data.begin(), data.end()}});
    }
  }

  ScriptedCluster& cluster_;
  std::unique_ptr<StreamCodec> codec_;
  Bytes pixels_;
  TimePoint refresh_time_;
  Tick displayed_tick_ = 0;
  std::size_t step_count_ = 0;
  Client client_;
};

}  // namespace twinrender
