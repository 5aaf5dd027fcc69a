#pragma once

#include "client/client.h"

namespace twinrender {

/// All that ClientCore takes from its platform.
struct HostFunctions {
  std::function<TimePoint()> read_clock;
  std::function<void(const Address& destination, FlowId flow_id, ByteView datagram)> send_datagram;
  std::function<void(MutableByteView output)> fill_random;
};

/// The part of a C API handle that is the same in every host. It has no threads and no I/O, and calls must not overlap.
class ClientCore final : private DatagramSender, private RandomSource {
 public:
  ClientCore(ClientSettings settings, std::unique_ptr<DecoderFactory> decoders, HostFunctions host);

  /// Returns operation(client, now). An exception may leave the client inconsistent, so every later call throws it
  /// again.
  auto run_operation(const auto& operation) {
    if (failure_) {
      std::rethrow_exception(failure_);
    }
    try {
      return operation(*client_, read_clock());
    } catch (...) {
      failure_ = std::current_exception();
      throw;
    }
  }

  void receive_datagram(ByteView datagram);
  /// Handles the client's timer if it has expired, and returns the time.
  TimePoint handle_timeout();
  [[nodiscard]] TimePoint get_deadline() const { return client_->get_deadline(); }
  [[nodiscard]] bool has_video_work() const { return !failure_ && client_->has_video_work(); }
  /// Does one step, and measures it.
  void run_video_work(const UnlockedRunner& run_unlocked);
  /// Ends the session. A client that has failed leaves it open, so that a new one can resume it.
  void close_session() noexcept;
  /// Releases every surface and decoder. From its start, operations throw TWINRENDER_ERROR_SESSION_CLOSED. It must not
  /// overlap with run_video_work().
  void destroy_decoders(const UnlockedRunner& run_unlocked) noexcept;
  /// For a failure of the host outside run_operation().
  void record_failure(std::exception_ptr failure) noexcept { failure_ = std::move(failure); }

 private:
  void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override;
  void fill(MutableByteView output) override { host_.fill_random(output); }
  /// Never decreases, even if the host's clock does.
  TimePoint read_clock() { return now_ = std::max(now_, host_.read_clock()); }

  HostFunctions host_;
  std::unique_ptr<DecoderFactory> decoders_;
  std::optional<Client> client_;  ///< Empty only with failure_.
  TimePoint now_;
  std::exception_ptr failure_;
};

}  // namespace twinrender
