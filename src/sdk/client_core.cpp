#include "sdk/client_core.h"

#include "protocol/datagram.h"

namespace twinrender {

ClientCore::ClientCore(ClientSettings settings, std::unique_ptr<StreamCodec> codec, HostFunctions host)
    : host_(std::move(host)), codec_(std::move(codec)), client_(std::move(settings), *codec_, *this, *this) {
  client_.defer_video_work();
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

void ClientCore::send_segments(const Address& destination, ByteView data, std::size_t segment_size) {
  while (!data.empty()) {
    const ByteView datagram = data.first(std::min(data.size(), segment_size));
    host_.send_datagram(destination, client_.get_flow_id(), datagram);
    data = data.subspan(datagram.size());
  }
}

}  // namespace twinrender
