// Replaces getaddrinfo() in this test program for the names that end in ".test". No name server is asked for them.
#pragma once

#include <atomic>

namespace twinrender {

/// "fast.test" is 127.0.0.1, and so is "slow.test" once is_blocked is false. "failing.test" has a temporary failure,
/// and no other name exists.
struct FakeNameService {
  ~FakeNameService() { is_blocked = false; }

  inline static std::atomic<bool> is_blocked = false;
};

}  // namespace twinrender
