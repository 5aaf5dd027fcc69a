#include "runtime/system_random.h"

#include <openssl/rand.h>

#include "protocol/errors.h"

namespace twinrender {

void SystemRandom::fill(MutableByteView output) {
  check_invariant(RAND_bytes(output.data(), output.size()) == 1, "RAND_bytes failed for size={}", output.size());
}

}  // namespace twinrender
