#include "runtime/udp_socket.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <cstring>
#include <system_error>

#include "protocol/datagram.h"
#include "protocol/errors.h"
#include "protocol/prefetch.h"
#include "runtime/address_text.h"
#include "runtime/reply_addresses.h"

namespace twinrender {
namespace {

/// Messages per system call.
constexpr std::size_t batch_size = 32;
/// The kernel's limits for one message with UDP_SEGMENT.
constexpr std::size_t segment_count_max = 64;
constexpr std::size_t message_size_max = 65'507;
/// Holds any coalesced message. It is no power of two, so that the buffers of a batch use different cache sets.
constexpr std::size_t coalesced_buffer_size = 65'536 + 4096 + 64;
constexpr std::size_t single_buffer_size = 1536;
/// The kernel lowers it to net.core.rmem_max and net.core.wmem_max.
constexpr int kernel_buffer_size = 32 << 20;
/// Holds about 500 requests. Behind a longer queue, a reply would arrive after its client's timeout.
constexpr int handshake_buffer_size = 256 << 10;
constexpr int discarded_error_count_max = 1024;

int check_result(int result, std::string_view operation) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), std::string(operation));
  }
  return result;
}

void set_option(int descriptor, int level, int name, const auto& value) {
  const std::string operation = fmt::format("cannot set UDP socket option level={} name={}", level, name);
  check_result(setsockopt(descriptor, level, name, &value, sizeof value), operation);
}

using MemoryCounters = std::array<std::uint32_t, SK_MEMINFO_VARS>;

MemoryCounters read_memory_counters(int descriptor) {
  MemoryCounters memory{};
  socklen_t size = sizeof memory;
  check_result(getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, memory.data(), &size), "SO_MEMINFO failed");
  return memory;
}

constexpr std::size_t segment_control_size = CMSG_SPACE(sizeof(int));

/// The memory that one mmsghdr points to.
struct MessageSlot {
  SocketAddress address{};
  iovec data{};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + segment_control_size> control{};
  std::size_t offset = 0;  ///< Of a queued message in the send buffer.
  std::size_t datagram_count = 0;
  std::size_t segment_size = 0;
};

struct MessageBatch {
  /// Makes the header at index point to its slot.
  msghdr& prepare_header(std::size_t index) {
    MessageSlot& slot = slots[index];
    return headers[index].msg_hdr = {.msg_name = &slot.address,
                                     .msg_namelen = sizeof slot.address,
                                     .msg_iov = &slot.data,
                                     .msg_iovlen = 1,
                                     .msg_control = slot.control.data(),
                                     .msg_controllen = slot.control.size()};
  }

  std::array<mmsghdr, batch_size> headers{};
  std::array<MessageSlot, batch_size> slots{};
};

template <typename Value>
std::optional<Value> find_control_value(msghdr header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == level && control->cmsg_type == type) {
      Value value{};
      std::memcpy(&value, CMSG_DATA(control), sizeof value);
      return value;
    }
  }
  return std::nullopt;
}

void append_control_value(msghdr& header, int level, int type, const auto& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<std::uint8_t*>(header.msg_control) + header.msg_controllen);
  *control = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

std::size_t get_segment_size(const mmsghdr& message) {
  return find_control_value<int>(message.msg_hdr, SOL_UDP, UDP_GRO).value_or(message.msg_len);
}

/// Requires IP_PKTINFO on an IPv4 socket, or IPV6_RECVPKTINFO, which also covers a dual-stack socket's IPv4 peers.
ReplyAddresses::Ip get_destination_ip(const msghdr& header) {
  if (const auto ipv4 = find_control_value<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO)) {
    return from_socket_address({.ipv4 = {.sin_family = AF_INET, .sin_addr = ipv4->ipi_spec_dst}}).ip;
  }
  return std::bit_cast<ReplyAddresses::Ip>(
      find_control_value<in6_pktinfo>(header, IPPROTO_IPV6, IPV6_PKTINFO).value_or(in6_pktinfo{}).ipi6_addr);
}

void set_source_ip(msghdr& header, const ReplyAddresses::Ip& ip) {
  if (const SocketAddress source = to_socket_address({ip}); source.generic.sa_family == AF_INET) {
    append_control_value(header, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = source.ipv4.sin_addr});
  } else {
    append_control_value(header, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = source.ipv6.sin6_addr});
  }
}

/// The kernel refuses UDP_SEGMENT with EIO on a route through IPsec or a device without checksum offload, and with
/// EINVAL or EMSGSIZE if a segment exceeds the path's MTU. It accepts the same datagrams one by one.
bool is_offload_error(int error) {
  return error == EIO || error == EINVAL || error == EMSGSIZE;
}

/// With IP_RECVERR, each ICMP error is queued on the socket and fails its next call, whichever peer that concerns.
/// Returns true if an error was queued. It preserves errno.
bool discard_queued_errors(int descriptor) {
  const int error = errno;
  int error_count = 0;
  for (msghdr header{}; error_count < discarded_error_count_max && recvmsg(descriptor, &header, MSG_ERRQUEUE) >= 0;) {
    ++error_count;
  }
  errno = error;
  return error_count > 0;
}

/// Returns the result of system_call, which is repeated once if a queued error has failed it.
int call_ignoring_queued_errors(int descriptor, const auto& system_call) {
  const int result = system_call();
  return result < 0 && errno != EAGAIN && errno != ENOBUFS && discard_queued_errors(descriptor) ? system_call()
                                                                                                : result;
}

/// Returns the number of datagrams that the kernel refused. The last control message of header is UDP_SEGMENT.
std::size_t send_separately(int descriptor, msghdr header, const MessageSlot& slot) {
  iovec datagram{};
  header.msg_iov = &datagram;
  header.msg_controllen -= segment_control_size;
  std::size_t drop_count = 0;
  for (std::size_t offset = 0; offset < slot.data.iov_len; offset += slot.segment_size) {
    datagram = {static_cast<std::uint8_t*>(slot.data.iov_base) + offset,
                std::min(slot.segment_size, slot.data.iov_len - offset)};
    drop_count +=
        call_ignoring_queued_errors(descriptor, [&] { return static_cast<int>(sendmsg(descriptor, &header, 0)); }) < 0
            ? 1
            : 0;
  }
  return drop_count;
}

}  // namespace

struct UdpSocket::State {
  void allocate_receive_buffers(std::size_t buffer_size) {
    receive_buffer = std::make_unique_for_overwrite<std::uint8_t[]>(batch_size * buffer_size);
    for (std::size_t index = 0; index < batch_size; ++index) {
      incoming.slots[index].data = {&receive_buffer[index * buffer_size], buffer_size};
      incoming.prepare_header(index);
    }
  }

  int descriptor = -1;
  UdpOptions options;
  MessageBatch outgoing;
  std::size_t queued_count = 0;
  Bytes send_buffer;
  MessageBatch incoming;
  std::size_t handled_index = 0;
  std::size_t previous_datagram_count = 0;  ///< Of the last call of receive().
  /// Two clocks' readings after the batch was read, and a time at which the socket was empty.
  std::chrono::system_clock::time_point batch_system_time;
  TimePoint batch_time;
  TimePoint empty_time;
  /// Uninitialized, so that only the pages that receive data take memory.
  std::unique_ptr<std::uint8_t[]> receive_buffer;
  /// Only for a socket of a group on a wildcard address.
  std::optional<ReplyAddresses> reply_addresses;
  std::atomic<std::uint64_t> send_drop_count = 0;
  std::atomic<std::uint64_t> overflow_byte_count = 0;
  std::atomic<std::uint64_t> truncated_count = 0;
};

UdpSocket::UdpSocket(int family, UdpOptions options) : state_(std::make_unique<State>()) {
  state_->options = options;
  state_->descriptor =
      check_result(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot open a UDP socket");
}

UdpSocket::UdpSocket(const Address& bind_address, UdpOptions options)
    : UdpSocket(to_socket_address(bind_address).generic.sa_family, options) {
  state_->allocate_receive_buffers(options.is_offload_enabled ? coalesced_buffer_size : single_buffer_size);
  if (options.is_offload_enabled) {
    set_option(state_->descriptor, SOL_UDP, UDP_GRO, 1);
  }
  if (options.has_receive_times) {
    set_option(state_->descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  }
  bind_to(bind_address);
}

UdpSocket::~UdpSocket() {
  close(state_->descriptor);
}

void UdpSocket::bind_to(const Address& address) {
  set_option(state_->descriptor, SOL_SOCKET, SO_RCVBUF, kernel_buffer_size);
  set_option(state_->descriptor, SOL_SOCKET, SO_SNDBUF, kernel_buffer_size);
  if (!is_ipv4(address)) {
    set_option(state_->descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  }
  const SocketAddress socket_address = to_socket_address(address);
  const std::string operation = "cannot bind UDP address " + format_address(address);
  check_result(bind(state_->descriptor, &socket_address.generic, sizeof socket_address), operation);
}

// The sockets do not use UDP_GRO: it would merge a sender's datagrams for different workers before they are steered.
std::vector<std::unique_ptr<UdpSocket>> UdpSocket::open_group(const Address& bind_address, std::size_t worker_count,
                                                              UdpOptions options, bool has_gateway) {
  std::vector<std::unique_ptr<UdpSocket>> sockets;
  const auto add_socket = [&] {
    const int family = to_socket_address(bind_address).generic.sa_family;
    UdpSocket* socket = sockets.emplace_back(std::unique_ptr<UdpSocket>(new UdpSocket(family, options))).get();
    socket->state_->allocate_receive_buffers(single_buffer_size);
    // Without these options, Linux reports success for a datagram that the interface's queue has dropped.
    set_option(socket->get_descriptor(), IPPROTO_IP, IP_RECVERR, 1);
    if (family == AF_INET6) {
      set_option(socket->get_descriptor(), IPPROTO_IPV6, IPV6_RECVERR, 1);
    }
    if (bind_address.ip == get_wildcard_address(bind_address).ip) {
      set_option(socket->get_descriptor(), family == AF_INET ? IPPROTO_IP : IPPROTO_IPV6,
                 family == AF_INET ? IP_PKTINFO : IPV6_RECVPKTINFO, 1);
      socket->state_->reply_addresses.emplace();
    }
    return socket;
  };
  // The first socket sets SO_REUSEPORT only after bind(), which therefore fails if another group has the address.
  UdpSocket* first = add_socket();
  first->bind_to(bind_address);
  set_option(first->get_descriptor(), SOL_SOCKET, SO_REUSEPORT, 1);
  while (sockets.size() <= worker_count + (has_gateway ? 1 : 0)) {
    UdpSocket* next = add_socket();
    set_option(next->get_descriptor(), SOL_SOCKET, SO_REUSEPORT, 1);
    next->bind_to(first->get_local_address());
  }
  set_option(sockets[worker_count]->get_descriptor(), SOL_SOCKET, SO_RCVBUF, handshake_buffer_size);
  // The program returns an index in the order of binding. A load beyond the datagram's end returns 0.
  std::array<sock_filter, 12> program{{
      // A STUN binding request, or a DTLS record of content type 20 to 23 (RFC 7983).
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0x0001, 2, 0),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, 0xfcff),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0x14fe, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, static_cast<std::uint32_t>(worker_count + 1)),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint32_t>(DatagramType::handshake_request), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, static_cast<std::uint32_t>(worker_count)),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, worker_index_offset),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, static_cast<std::uint32_t>(worker_count), 1, 0),
      BPF_STMT(BPF_RET | BPF_A, 0),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const std::span instructions = std::span(program).subspan(has_gateway ? 0 : 5);
  set_option(first->get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
             sock_fprog{static_cast<std::uint16_t>(instructions.size()), instructions.data()});
  return sockets;
}

void UdpSocket::send_segments(const Address& destination, ByteView data, std::size_t segment_size) {
  check_invariant(data.empty() || (segment_size > 0 && segment_size <= message_size_max),
                  "segment_size={} must be from 1 to {}", segment_size, message_size_max);
  while (!data.empty()) {
    const std::size_t segment_count =
        state_->options.is_offload_enabled ? std::min(segment_count_max, message_size_max / segment_size) : 1;
    const std::size_t size = std::min(data.size(), segment_count * segment_size);
    queue_message(destination, data.first(size), segment_size);
    data = data.subspan(size);
  }
}

void UdpSocket::queue_message(const Address& destination, ByteView data, std::size_t segment_size) {
  State& state = *state_;
  MessageSlot& slot = state.outgoing.slots[state.queued_count];
  slot.address = to_socket_address(destination);
  slot.offset = state.send_buffer.size();
  slot.data.iov_len = data.size();
  slot.segment_size = segment_size;
  slot.datagram_count = (data.size() + segment_size - 1) / segment_size;
  state.send_buffer.insert(state.send_buffer.end(), data.begin(), data.end());
  msghdr& header = state.outgoing.prepare_header(state.queued_count);
  header.msg_controllen = 0;
  if (const ReplyAddresses::Ip* ip =
          state.reply_addresses ? state.reply_addresses->find_source(destination) : nullptr) {
    set_source_ip(header, *ip);
  }
  if (slot.datagram_count > 1) {
    append_control_value(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(segment_size));
  }
  if (++state.queued_count == batch_size) {
    flush();
  }
  prefetch_object(state.outgoing.slots[state.queued_count]);
  prefetch_object(state.outgoing.headers[state.queued_count]);
}

void UdpSocket::flush() {
  State& state = *state_;
  for (MessageSlot& slot : std::span(state.outgoing.slots).first(state.queued_count)) {
    slot.data.iov_base = &state.send_buffer[slot.offset];
  }
  // sendmmsg() stops at a message that fails, and reports the error only if that message is the first.
  for (std::size_t index = 0; index < state.queued_count;) {
    const int sent_count = call_ignoring_queued_errors(state.descriptor, [&] {
      return sendmmsg(state.descriptor, &state.outgoing.headers[index], state.queued_count - index, 0);
    });
    if (sent_count > 0) {
      index += sent_count;
      if (index < state.queued_count) {
        discard_queued_errors(state.descriptor);
      }
    } else if (const MessageSlot& slot = state.outgoing.slots[index++];
               slot.datagram_count > 1 && is_offload_error(errno)) {
      state.send_drop_count += send_separately(state.descriptor, state.outgoing.headers[index - 1].msg_hdr, slot);
    } else {
      state.send_drop_count += slot.datagram_count;
      state.overflow_byte_count += errno == ENOBUFS || errno == EAGAIN ? slot.data.iov_len : 0;
    }
  }
  state.queued_count = 0;
  state.send_buffer.clear();
}

std::size_t UdpSocket::receive(DatagramHandler handler, BatchPreview preview, std::size_t message_count_max) {
  MessageBatch& batch = state_->incoming;
  const TimePoint start_time = state_->options.has_receive_times ? std::chrono::steady_clock::now() : TimePoint{};
  // The kernel would miss the cache for one header after another.
  const std::size_t expected_count = std::min(state_->previous_datagram_count, batch_size);
  preload_span(std::span(batch.headers).first(expected_count));
  preload_span(std::span(batch.slots).first(expected_count));
  for (const MessageSlot& slot : std::span(batch.slots).first(expected_count)) {
    prefetch_span(std::span(static_cast<const std::byte*>(slot.data.iov_base), 2 * cache_line_size));
  }
  std::size_t datagram_count = 0;
  int message_count = batch_size;
  for (std::size_t total = 0; message_count == batch_size && total < message_count_max; total += batch_size) {
    message_count = call_ignoring_queued_errors(
        state_->descriptor, [&] { return recvmmsg(state_->descriptor, batch.headers.data(), batch_size, 0, nullptr); });
    std::array<ByteView, batch_size> first_datagrams;
    for (int index = 0; index < message_count; ++index) {
      first_datagrams[index] = {static_cast<std::uint8_t*>(batch.slots[index].data.iov_base),
                                get_segment_size(batch.headers[index])};
    }
    if (state_->options.has_receive_times && message_count > 0) {
      state_->batch_system_time = std::chrono::system_clock::now();
      state_->batch_time = std::chrono::steady_clock::now();
    }
    preview(std::span(first_datagrams).first(std::max(message_count, 0)));
    for (int index = 0; index < message_count; ++index) {
      const mmsghdr& message = batch.headers[index];
      state_->handled_index = index;
      MutableByteView data(static_cast<std::uint8_t*>(batch.slots[index].data.iov_base), message.msg_len);
      if ((message.msg_hdr.msg_flags & MSG_TRUNC) != 0) {
        ++state_->truncated_count;
        data = {};
      }
      const Address source = from_socket_address(batch.slots[index].address);
      if (state_->reply_addresses) {
        state_->reply_addresses->record_destination(source, get_destination_ip(message.msg_hdr));
      }
      for (const std::size_t segment_size = get_segment_size(message); !data.empty(); ++datagram_count) {
        const MutableByteView datagram = data.first(std::min(segment_size, data.size()));
        data = data.subspan(datagram.size());
        handler(source, datagram);
      }
      batch.prepare_header(index);
    }
  }
  state_->empty_time = message_count != batch_size ? start_time : state_->empty_time;
  state_->previous_datagram_count = datagram_count;
  return datagram_count;
}

void UdpSocket::wait_for_datagram(Duration timeout) const {
  pollfd request{.fd = state_->descriptor, .events = POLLIN};
  // poll() returns at once while the error queue has an entry, even one that no longer fails any call.
  if (poll(&request, 1, static_cast<int>(timeout / 1ms)) > 0 && (request.revents & POLLERR) != 0) {
    discard_queued_errors(state_->descriptor);
  }
}

TimePoint UdpSocket::get_receive_time() const {
  const State& state = *state_;
  const timespec time =
      find_control_value<timespec>(state.incoming.headers[state.handled_index].msg_hdr, SOL_SOCKET, SCM_TIMESTAMPNS)
          .value();
  const Duration age = state.batch_system_time.time_since_epoch() - (time.tv_sec * 1s + time.tv_nsec * 1ns);
  // The bounds hold if the system clock steps.
  return std::clamp(state.batch_time - age, state.empty_time, state.batch_time);
}

Address UdpSocket::get_local_address(const Address& peer) const {
  Address address = get_local_address();
  if (const ReplyAddresses::Ip* ip = state_->reply_addresses ? state_->reply_addresses->find_source(peer) : nullptr) {
    address.ip = *ip;
  }
  return address;
}

Address UdpSocket::get_local_address() const {
  SocketAddress address{};
  socklen_t size = sizeof address;
  check_result(getsockname(state_->descriptor, &address.generic, &size), "getsockname failed");
  return from_socket_address(address);
}

UdpCounters UdpSocket::get_counters() const {
  const MemoryCounters memory = read_memory_counters(state_->descriptor);
  // The kernel accounts a datagram at about twice its size.
  return {state_->send_drop_count, memory[SK_MEMINFO_DROPS], state_->overflow_byte_count,
          memory[SK_MEMINFO_WMEM_ALLOC] / 2, state_->truncated_count};
}

std::size_t UdpSocket::get_buffer_size() const {
  const MemoryCounters memory = read_memory_counters(state_->descriptor);
  // The kernel doubles the requested sizes, for its own overhead.
  return std::min(memory[SK_MEMINFO_RCVBUF], memory[SK_MEMINFO_SNDBUF]) / 2;
}

int UdpSocket::get_descriptor() const {
  return state_->descriptor;
}

}  // namespace twinrender
