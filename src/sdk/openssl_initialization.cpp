#include <openssl/crypto.h>

namespace {

/// A handle may outlive main(), so OpenSSL must not free its global state in an exit handler. Its first initialization
/// decides that, and the application's own comes after this library's constructors, of which this is the first.
[[gnu::constructor(101)]] void disable_openssl_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

}  // namespace
