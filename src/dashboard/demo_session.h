#pragma once

#include "client/client.h"
#include "dashboard/cluster_monitor.h"
#include "dashboard/demo_route.h"
#include "runtime/system_random.h"
#include "runtime/udp_socket.h"

namespace twinrender {

/// The frames of one tick that the similarity gate compared.
struct ComparedPair {
  Tick tick = 0;
  std::string source_site_id;
  std::string twin_site_id;
  Bytes source;
  Bytes twin;
  SimilarityScores scores;
  std::uint32_t matched_frame_count = 0;
};

struct DemoTap {
  int number = 0;
  InputSequence sequence = 0;
  TimePoint time;
  std::optional<InputAcknowledged> acknowledgement;
};

struct DemoState {
  std::string error;  ///< Why there is no session.
  std::optional<GeoPosition> position;
  HandoverPhase phase = HandoverPhase::idle;
  /// Of the last displayed frame. displayed is empty before the first.
  Bytes displayed;
  Tick tick = 0;
  std::string site_id;
  TimePoint display_time;
  std::shared_ptr<const ComparedPair> pair;  ///< The latest, or null.
  std::optional<DemoTap> tap;                ///< The latest.
};

/// One session of the real Client on a socket of its own, from construction to destruction.
class DemoSession {
 public:
  /// Throws std::runtime_error if no site is ready or the token keys cannot be read.
  DemoSession(const Game& game, const ClusterSnapshot& cluster);
  ~DemoSession();

  /// Does what is due, and returns whether a refresh has changed the state. Call it every millisecond.
  /// Throws std::runtime_error if the session has expired or the token keys cannot be read.
  bool run_step(const ClusterSnapshot& cluster);
  /// x is from 0 at the displayed frame's left edge to 1 at its right edge.
  void send_tap(double x);

  [[nodiscard]] const DemoState& get_state() const { return state_; }

 private:
  [[nodiscard]] ClientSettings create_settings(const ClusterSnapshot& cluster) const;
  [[nodiscard]] Bytes encode_move() const;
  void present_frame(TimePoint now);
  void record_overlap(const OverlapSnapshot& snapshot);
  void handle_events();

  const Game& game_;
  SystemRandom random_;
  SessionId session_id_;
  DemoRoute route_;
  std::unique_ptr<StreamCodec> codec_;
  UdpSocket socket_;
  Client client_;
  Bytes pixels_;
  ViewPose displayed_pose_;
  TimePoint step_time_ = std::chrono::steady_clock::now();
  TimePoint display_time_ = step_time_;
  TimePoint move_time_ = step_time_;
  TimePoint renewal_time_ = step_time_;
  DemoState state_;
};

}  // namespace twinrender
