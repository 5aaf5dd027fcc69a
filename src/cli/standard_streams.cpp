#include "cli/standard_streams.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <system_error>

namespace twinrender {

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // open() returns the lowest free descriptor.
    if (fcntl(descriptor, F_GETFD) < 0 && open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY) < 0) {
      throw std::system_error(errno, std::generic_category(), "cannot open /dev/null for a closed standard stream");
    }
  }
}

void flush_standard_output() {
  constexpr const char* message = "cannot write to standard output";
  if (std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), message);
  }
  if (std::ferror(stdout) != 0) {
    throw std::runtime_error(message);
  }
}

void write_exit_message(std::string_view text) {
  constexpr int timeout_ms = 2000;
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
  while (!text.empty() && TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) == 1) {
    const ssize_t size = write(STDERR_FILENO, text.data(), std::min<std::size_t>(text.size(), PIPE_BUF));
    if (size <= 0) {
      return;
    }
    text.remove_prefix(size);
  }
}

}  // namespace twinrender
