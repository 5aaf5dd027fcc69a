#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "protocol/environment.h"
#include "protocol/time.h"

namespace twinrender {

struct UdpOptions {
  /// Uses UDP_SEGMENT and UDP_GRO, so that the datagrams of one send_segments() call pass the kernel's network stack
  /// once. Where the kernel cannot segment, each datagram then costs a system call, so turn it off there.
  /// See journal/udp-transport.md.
  bool is_offload_enabled = true;
  /// Enables UdpSocket::get_receive_time(). It is off because the kernel then reads its clock for every packet of the
  /// machine. See journal/load-generator.md.
  bool has_receive_times = false;
};

/// Totals since the socket was opened, except for queued_byte_count.
struct UdpCounters {
  /// Datagrams that the kernel refused: a queue was full or it had no route. This is a lower bound of the host's drops:
  /// a queueing discipline reports neither a drop at its head, nor a message that it has segmented and dropped in part.
  std::uint64_t send_drop_count = 0;
  /// Messages that the kernel dropped since its receive buffer was full. A message holds several datagrams only with
  /// offload.
  std::uint64_t receive_drop_count = 0;
  /// Bytes that did not fit the send buffer or, for a socket of a group, the interface's queue. Also a lower bound.
  std::uint64_t overflow_byte_count = 0;
  /// An estimate of the bytes that wait in those queues now.
  std::uint64_t queued_byte_count = 0;
  /// Received datagrams that were too long. Anyone can send them, so they say nothing about the receiver's load.
  std::uint64_t oversized_datagram_count = 0;
};

/// A non-blocking UDP socket. Calls come from one thread, except for the const ones.
class UdpSocket final : public DatagramSender {
 public:
  /// datagram is valid during the call. The handler may send, and must not call receive().
  using DatagramHandler = absl::FunctionRef<void(const Address& source, MutableByteView datagram)>;

  /// Receives the first datagram of each message of a batch.
  using BatchPreview = absl::FunctionRef<void(std::span<const ByteView> datagrams)>;

  /// Port 0 selects a free port. [::] also serves IPv4. Throws std::system_error, also if the address is in use.
  explicit UdpSocket(const Address& bind_address, UdpOptions options = {});
  ~UdpSocket() override;

  /// Opens worker_count + 1 sockets on one address. The last one receives the handshake requests, so that a flood of
  /// them displaces no other datagram. Any other goes to the worker that its byte at worker_index_offset names, or to
  /// worker 0 if there is no such worker. On a wildcard address, each socket replies from the local address that the
  /// peer sent to. With has_gateway, one more socket follows, which receives STUN and DTLS. Throws like the
  /// constructor.
  [[nodiscard]] static std::vector<std::unique_ptr<UdpSocket>> open_group(const Address& bind_address,
                                                                          std::size_t worker_count,
                                                                          UdpOptions options = {},
                                                                          bool has_gateway = false);

  /// Queues the datagrams until flush(), or until the queue is full.
  void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override;
  void flush();

  /// Passes the waiting datagrams to handler and returns their number. Under a flood it returns after about
  /// message_count_max messages, so that the caller keeps its deadlines.
  std::size_t receive(DatagramHandler handler, std::size_t message_count_max = 1024) {
    return receive(handler, [](std::span<const ByteView>) {}, message_count_max);
  }
  /// Calls preview before handler for each batch, so that the caller can prefetch the state that the batch needs.
  std::size_t receive(DatagramHandler handler, BatchPreview preview, std::size_t message_count_max = 1024);

  /// Blocks until a datagram or an ICMP error arrives, or for timeout. It discards the error.
  void wait_for_datagram(Duration timeout) const;

  /// Returns when the kernel received the handler's datagram. Requires UdpOptions::has_receive_times.
  [[nodiscard]] TimePoint get_receive_time() const;
  [[nodiscard]] Address get_local_address() const;
  /// Returns the address to which peer has last sent. Only a socket of a group resolves a wildcard. Unlike the other
  /// const methods, it must run on the socket's thread.
  [[nodiscard]] Address get_local_address(const Address& peer) const;
  [[nodiscard]] UdpCounters get_counters() const;
  /// Returns the smaller of the sizes that the kernel granted for SO_RCVBUF and SO_SNDBUF, in the unit of
  /// net.core.rmem_max.
  [[nodiscard]] std::size_t get_buffer_size() const;
  /// For poll().
  [[nodiscard]] int get_descriptor() const;

 private:
  struct State;

  /// Opens the socket without binding it.
  UdpSocket(int family, UdpOptions options);
  void bind_to(const Address& address);
  void queue_message(const Address& destination, ByteView data, std::size_t segment_size);

  std::unique_ptr<State> state_;
};

}  // namespace twinrender
