#include <benchmark/benchmark.h>

#include "protocol/datagram.h"
#include "protocol/erasure_code.h"
#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

constexpr std::size_t shard_size = 1100;

void seal_datagram(benchmark::State& state) {
  StreamCipher cipher({}, {}, DatagramType::downlink);
  const Bytes plaintext(state.range(0));
  Bytes datagram;
  for ([[maybe_unused]] auto iteration : state) {
    datagram.clear();
    cipher.seal(plaintext, datagram);
  }
}
BENCHMARK(seal_datagram)->Arg(100)->Arg(shard_size);

void seal_and_open_datagram(benchmark::State& state) {
  StreamCipher sender({}, {}, DatagramType::downlink);
  StreamCipher receiver({}, {}, DatagramType::uplink);
  const Bytes plaintext(state.range(0));
  Bytes datagram;
  for ([[maybe_unused]] auto iteration : state) {
    datagram.clear();
    sender.seal(plaintext, datagram);
    if (!receiver.open(datagram)) {
      state.SkipWithError("the datagram is not authentic");
    }
  }
}
BENCHMARK(seal_and_open_datagram)->Arg(100)->Arg(shard_size);

void create_stream_cipher(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(StreamCipher({}, {}, DatagramType::downlink));
  }
}
BENCHMARK(create_stream_cipher);

/// The argument is 1 for a forged request.
void authenticate_handshake(benchmark::State& state) {
  const std::array keys{TokenKey{}};
  SeededRandom random(1);
  const TokenKey issuing_key{.secret = {static_cast<std::uint8_t>(state.range(0))}};
  const Bytes request =
      seal_handshake(DatagramType::handshake_request, issue_credentials(issuing_key, 1, 100), Bytes(256), random);
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(open_handshake_request(keys, request, random));
  }
}
BENCHMARK(authenticate_handshake)->Arg(0)->Arg(1);

/// The argument is the number of data shards.
void encode_two_parity_shards(benchmark::State& state) {
  const ShardLayout layout{static_cast<std::size_t>(state.range(0)), shard_size};
  const Bytes data(layout.data_count * shard_size, 1);
  Bytes parity(2 * shard_size);
  for ([[maybe_unused]] auto iteration : state) {
    encode_parity(layout, data, layout.data_count, parity);
  }
}
BENCHMARK(encode_two_parity_shards)->Arg(2)->Arg(10);

/// The argument is the number of data shards, of two, that parity replaces.
void assemble_frame(benchmark::State& state) {
  const Bytes shard(shard_size, 1);
  ShardAssembler assembler;
  for ([[maybe_unused]] auto iteration : state) {
    assembler.reset(2 * shard_size, {2, shard_size});
    assembler.add_shard(state.range(0), shard);
    assembler.add_shard(state.range(0) + 1, shard);
  }
}
BENCHMARK(assemble_frame)->DenseRange(0, 2);

}  // namespace
}  // namespace twinrender
