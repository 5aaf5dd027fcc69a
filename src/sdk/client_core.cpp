#include "sdk/client_core.h"

#include "protocol/datagram.h"
#include "sdk/settings_conversion.h"

namespace twinrender {

ClientCore::ClientCore(ClientSettings settings, std::unique_ptr<DecoderFactory> decoders, HostFunctions host)
    : host_(std::move(host)), decoders_(std::move(decoders)) {
  client_.emplace(std::move(settings), *decoders_, static_cast<DatagramSender&>(*this),
                  static_cast<RandomSource&>(*this));
  client_->defer_video_work();
}

void ClientCore::receive_datagram(ByteView datagram) {
  // The client decrypts in place. It rejects the empty datagram that stands for an oversized one.
  std::array<std::uint8_t, datagram_size_max> buffer{};
  const std::size_t size = datagram.size() <= buffer.size() ? datagram.size() : 0;
  std::copy_n(datagram.data(), size, buffer.data());
  run_operation([&](Client& client, TimePoint now) { client.handle_datagram(now, std::span(buffer).first(size)); });
}

TimePoint ClientCore::handle_timeout() {
  return run_operation([](Client& client, TimePoint now) {
    client.handle_timeout(now);
    return now;
  });
}

void ClientCore::run_video_work(const UnlockedRunner& run_unlocked) {
  run_operation([&](Client& client, TimePoint start_time) {
    const VideoStep step = client.run_video_work(start_time, run_unlocked);
    client.record_video_work_time(step, read_clock() - start_time);
  });
}

void ClientCore::close_session() noexcept {
  try {
    run_operation([](Client& client, TimePoint now) { client.close(now); });
  } catch (...) {  // NOLINT(bugprone-empty-catch): failure_ holds the exception.
  }
}

void ClientCore::destroy_decoders(const UnlockedRunner& run_unlocked) noexcept {
  failure_ = std::make_exception_ptr(ArgumentError{TWINRENDER_ERROR_SESSION_CLOSED});
  client_.reset();
  while (decoders_->has_deferred_call()) {
    try {
      decoders_->run_deferred_call(run_unlocked);
    } catch (...) {  // NOLINT(bugprone-empty-catch): a callback has thrown, and the other decoders must still end.
    }
  }
}

void ClientCore::send_segments(const Address& destination, ByteView data, std::size_t segment_size) {
  while (!data.empty()) {
    const ByteView datagram = data.first(std::min(data.size(), segment_size));
    host_.send_datagram(destination, client_->get_flow_id(), datagram);
    data = data.subspan(datagram.size());
  }
}

}  // namespace twinrender
