#include <benchmark/benchmark.h>

#include <chrono>

#include "runtime/address_text.h"
#include "runtime/udp_socket.h"

namespace twinrender {
namespace {

/// Sends frames over loopback in batches of 16, and reports the time per frame of each side.
void transfer_frames(benchmark::State& state) {
  using Clock = std::chrono::steady_clock;
  constexpr int frame_count = 16;
  const UdpOptions options{.is_offload_enabled = state.range(0) != 0};
  UdpSocket sender(resolve_address("127.0.0.1:0"), options);
  UdpSocket receiver(resolve_address("127.0.0.1:0"), options);
  const Address destination = receiver.get_local_address();
  const std::size_t segment_size = state.range(2);
  const Bytes frame(state.range(1) * segment_size);
  std::chrono::duration<double, std::micro> send_time{};
  std::chrono::duration<double, std::micro> receive_time{};
  for ([[maybe_unused]] auto iteration : state) {
    const auto send_start = Clock::now();
    for (int index = 0; index < frame_count; ++index) {
      sender.send_segments(destination, frame, segment_size);
    }
    sender.flush();
    const auto receive_start = Clock::now();
    receiver.receive([](const Address&, MutableByteView) {});
    send_time += receive_start - send_start;
    receive_time += Clock::now() - receive_start;
  }
  state.counters["send_us"] = {send_time.count() / frame_count, benchmark::Counter::kAvgIterations};
  state.counters["receive_us"] = {receive_time.count() / frame_count, benchmark::Counter::kAvgIterations};
  state.counters["drops"] = static_cast<double>(receiver.get_counters().receive_drop_count);
}
BENCHMARK(transfer_frames)
    ->ArgNames({"offload", "datagrams", "size"})
    ->Args({0, 1, 100})
    ->Args({1, 1, 100})
    ->Args({0, 4, 1100})
    ->Args({1, 4, 1100});

}  // namespace
}  // namespace twinrender
