#include "runtime/system_random.h"

#include <sys/random.h>

#include <cerrno>

#include "protocol/errors.h"

namespace twinrender {

void SystemRandom::fill(MutableByteView output) {
  // Unlike OpenSSL's generator, the kernel's has no state that an exit handler frees.
  while (!output.empty()) {
    const ssize_t size = getrandom(output.data(), output.size(), 0);
    check_invariant(size >= 0 || errno == EINTR, "getrandom failed with errno={}", errno);
    output = output.subspan(size > 0 ? size : 0);
  }
}

}  // namespace twinrender
