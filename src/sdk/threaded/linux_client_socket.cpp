#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <system_error>
#include <tuple>

#include "client/transport/flow_monitor.h"
#include "runtime/address_text.h"
#include "sdk/threaded/client_socket.h"

namespace twinrender {
namespace {

/// Holds the keyframes of two streams. The system may grant less.
constexpr int receive_buffer_size = 4 << 20;

void set_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof value);
}

class LinuxClientSocket final : public ClientSocket {
 public:
  LinuxClientSocket() { descriptors_.fill(unused_descriptor); }
  LinuxClientSocket(const LinuxClientSocket&) = delete;
  LinuxClientSocket& operator=(const LinuxClientSocket&) = delete;
  ~LinuxClientSocket() override {
    for (const pollfd& descriptor : descriptors_) {
      close(descriptor.fd);
    }
    close(interrupt_descriptor_);
  }

  void open_descriptors() {
    std::array<int, 2> pipe{-1, -1};
    if (!try_open_socket() || pipe2(pipe.data(), O_NONBLOCK | O_CLOEXEC) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot open a UDP socket and a pipe");
    }
    descriptors_.back().fd = pipe[0];
    interrupt_descriptor_ = pipe[1];
  }

  void open_flow() override { try_open_socket(); }

  void send_datagram(const Address& destination, ByteView datagram) override {
    const SocketAddress address = to_socket_address(destination);
    sendto(descriptors_.front().fd, datagram.data(), datagram.size(), MSG_NOSIGNAL, &address.generic, sizeof address);
  }

  std::optional<std::size_t> receive_datagram(MutableByteView buffer) override {
    for (pollfd& descriptor : get_sockets()) {
      const ssize_t size = descriptor.revents != 0 ? recv(descriptor.fd, buffer.data(), buffer.size(), 0) : -1;
      if (size >= 0) {
        return size;
      }
      descriptor.revents = 0;
    }
    return std::nullopt;
  }

  void wait_for_datagram(Duration timeout) override {
    const timespec timeout_specification{static_cast<time_t>(timeout / 1s), static_cast<long>((timeout % 1s).count())};
    ppoll(descriptors_.data(), descriptors_.size(), &timeout_specification, nullptr);
    // A socket that has been shut down or closed would end every wait at once. The client's next flow replaces it.
    for (pollfd& descriptor : get_sockets()) {
      if ((descriptor.revents & (POLLHUP | POLLRDHUP | POLLNVAL)) != 0) {
        close((descriptor.revents & POLLNVAL) == 0 ? descriptor.fd : -1);
        descriptor = unused_descriptor;
      }
    }
    if (descriptors_.back().revents != 0) {
      std::array<char, 64> interrupts{};
      std::ignore = read(descriptors_.back().fd, interrupts.data(), interrupts.size());
    }
  }

  void interrupt_wait() noexcept override { std::ignore = write(interrupt_descriptor_, "", 1); }

 private:
  static constexpr pollfd unused_descriptor{-1, POLLIN | POLLRDHUP};

  [[nodiscard]] std::span<pollfd> get_sockets() { return std::span(descriptors_).first(open_flow_count_max); }

  bool try_open_socket() {
    constexpr int type = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
    int descriptor = socket(AF_INET6, type, 0);
    descriptor = descriptor >= 0 ? descriptor : socket(AF_INET, type, 0);
    if (descriptor < 0) {
      return false;
    }
    set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    set_option(descriptor, SOL_SOCKET, SO_RCVBUF, receive_buffer_size);
    const std::span<pollfd> sockets = get_sockets();
    close(sockets.back().fd);
    std::shift_right(sockets.begin(), sockets.end(), 1);
    sockets.front() = {descriptor, unused_descriptor.events};
    return true;
  }

  /// The sockets from the newest to the oldest, and then the pipe that interrupts a wait.
  std::array<pollfd, open_flow_count_max + 1> descriptors_{};
  int interrupt_descriptor_ = -1;
};

}  // namespace

std::unique_ptr<ClientSocket> open_client_socket() {
  auto socket = std::make_unique<LinuxClientSocket>();
  socket->open_descriptors();
  return socket;
}

}  // namespace twinrender
