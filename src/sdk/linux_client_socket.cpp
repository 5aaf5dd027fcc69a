#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <system_error>
#include <tuple>

#include "runtime/address_text.h"
#include "sdk/client_socket.h"

namespace twinrender {
namespace {

/// Holds the keyframes of two streams. The system may grant less.
constexpr int receive_buffer_size = 4 << 20;

class LinuxClientSocket final : public ClientSocket {
 public:
  LinuxClientSocket() = default;
  LinuxClientSocket(const LinuxClientSocket&) = delete;
  LinuxClientSocket& operator=(const LinuxClientSocket&) = delete;
  ~LinuxClientSocket() override {
    for (const int descriptor : {socket_, pipe_[0], pipe_[1]}) {
      close(descriptor);
    }
  }

  void open_descriptors() {
    constexpr int type = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
    socket_ = socket(AF_INET6, type, 0);
    socket_ = socket_ >= 0 ? socket_ : socket(AF_INET, type, 0);
    if (socket_ < 0 || pipe2(pipe_.data(), O_NONBLOCK | O_CLOEXEC) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot open a UDP socket and a pipe");
    }
    set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
    set_option(SOL_SOCKET, SO_RCVBUF, receive_buffer_size);
  }

  void send_datagram(const Address& destination, ByteView datagram) override {
    const SocketAddress address = to_socket_address(destination);
    sendto(socket_, datagram.data(), datagram.size(), 0, &address.generic, sizeof address);
  }

  std::optional<std::size_t> receive_datagram(MutableByteView buffer) override {
    const ssize_t size = recv(socket_, buffer.data(), buffer.size(), 0);
    return size >= 0 ? std::optional<std::size_t>(size) : std::nullopt;
  }

  void wait_for_datagram(Duration timeout) override {
    std::array<pollfd, 2> descriptors{{{socket_, POLLIN}, {pipe_[0], POLLIN}}};
    const timespec timeout_specification{timeout / 1s, (timeout % 1s).count()};
    ppoll(descriptors.data(), descriptors.size(), &timeout_specification, nullptr);
    if (descriptors[1].revents != 0) {
      std::array<char, 64> interrupts{};
      std::ignore = read(pipe_[0], interrupts.data(), interrupts.size());
    }
  }

  void interrupt_wait() noexcept override { std::ignore = write(pipe_[1], "", 1); }

 private:
  void set_option(int level, int name, int value) const { setsockopt(socket_, level, name, &value, sizeof value); }

  int socket_ = -1;
  std::array<int, 2> pipe_{-1, -1};
};

}  // namespace

std::unique_ptr<ClientSocket> open_client_socket() {
  auto socket = std::make_unique<LinuxClientSocket>();
  socket->open_descriptors();
  return socket;
}

}  // namespace twinrender
