// The functions of client_host.h.
#include <absl/cleanup/cleanup.h>

#include "protocol/datagram.h"
#include "sdk/async_decoder.h"
#include "sdk/handle.h"
#include "twinrender/client_host.h"

using namespace twinrender;

namespace {

static_assert(TWINRENDER_DATAGRAM_SIZE_MAX == datagram_size_max &&
              TWINRENDER_OPEN_FLOW_COUNT_MAX == open_flow_count_max);

HostFunctions convert_host(const twinrender_settings& settings, const twinrender_host& host) {
  return {.read_clock = create_clock(settings),
          .send_datagram =
              [host](const Address& destination, FlowId flow_id, ByteView data) {
                twinrender_datagram datagram{{}, destination.port, flow_id, data.data(), data.size()};
                std::ranges::copy(destination.ip, datagram.ip);
                host.send_datagram(host.user_data, &datagram);
              },
          .fill_random =
              [host](MutableByteView output) {
                if (!host.fill_random(host.user_data, output.data(), output.size())) {
                  throw std::system_error(std::make_error_code(std::errc::io_error),
                                          "twinrender_host.fill_random returned false");
                }
              }};
}

/// A handle that the application runs.
class HostedClient final : public twinrender_client {
 public:
  HostedClient(const twinrender_settings& settings, ClientSettings client_settings,
               std::unique_ptr<DecoderFactory> decoders, const twinrender_host& host)
      : twinrender_client(settings, *decoders),
        core_(std::move(client_settings), std::move(decoders), convert_host(settings, host)) {}

  ~HostedClient() override {
    is_core_in_use_ = true;
    core_.close_session();
    core_.destroy_decoders(run_unlocked_);
  }

  twinrender_result access_core(absl::FunctionRef<twinrender_result(ClientCore&)> operation) override {
    if (std::exchange(is_core_in_use_, true)) {
      return TWINRENDER_ERROR_INVALID_ARGUMENT;
    }
    const absl::Cleanup release = [&] { is_core_in_use_ = false; };
    return operation(core_);
  }

  twinrender_result process(std::int64_t& deadline_ns) {
    if (is_in_video_work_) {
      return TWINRENDER_ERROR_INVALID_ARGUMENT;
    }
    return access_core([&](ClientCore& core) {
      const TimePoint now = core.handle_timeout();
      if (has_video_work()) {
        core.run_video_work(run_unlocked_);
      }
      deadline_ns = (has_video_work() ? now : core.get_deadline()).time_since_epoch().count();
      return TWINRENDER_OK;
    });
  }

 private:
  [[nodiscard]] bool has_video_work() const { return !should_decode_in_get_frame && core_.has_video_work(); }

  ClientCore core_;
  bool is_core_in_use_ = false;
  bool is_in_video_work_ = false;
  /// Lets a decoder's callback report to the handle.
  const UnlockedRunner run_unlocked_ = [this](const std::function<void()>& work) {
    std::swap(is_core_in_use_, is_in_video_work_);
    const absl::Cleanup restore = [this] { std::swap(is_core_in_use_, is_in_video_work_); };
    work();
  };
};

}  // namespace

twinrender_result twinrender_client_connect_with_host(const twinrender_settings* settings, const twinrender_host* host,
                                                      const twinrender_async_decoder* decoder,
                                                      twinrender_client** client) {
  return connect_client(settings, client, [&](ClientSettings converted) {
    if (host == nullptr || host->send_datagram == nullptr || host->fill_random == nullptr) {
      throw ArgumentError{TWINRENDER_ERROR_INVALID_ARGUMENT};
    }
    std::unique_ptr<DecoderFactory> decoders = decoder != nullptr ? adapt_async_decoder(*settings, decoder)
                                                                  : create_decoders(*settings, converted.frame_format);
    return std::make_unique<HostedClient>(*settings, std::move(converted), std::move(decoders), *host);
  });
}

twinrender_result twinrender_client_receive_datagram(twinrender_client* client, const uint8_t* data, size_t size) {
  if (dynamic_cast<HostedClient*>(client) == nullptr || (data == nullptr && size > 0)) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  return catch_errors([&] {
    return client->access_core([&](ClientCore& core) {
      core.receive_datagram({data, size});
      return TWINRENDER_OK;
    });
  });
}

twinrender_result twinrender_client_process(twinrender_client* client, int64_t* deadline_ns) {
  auto* hosted = dynamic_cast<HostedClient*>(client);
  return hosted != nullptr && deadline_ns != nullptr ? catch_errors([&] { return hosted->process(*deadline_ns); })
                                                     : TWINRENDER_ERROR_INVALID_ARGUMENT;
}
