#pragma once

#include <openssl/err.h>

#include <memory>
#include <stdexcept>
#include <string>

namespace twinrender {

template <typename Object, void (*free_object)(Object*)>
struct OpensslDeleter {
  void operator()(Object* object) const { free_object(object); }
};

template <typename Object, void (*free_object)(Object*)>
using OpensslPointer = std::unique_ptr<Object, OpensslDeleter<Object, free_object>>;

/// Returns the first cause in this thread's error queue, and empties the queue.
inline std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "no cause reported";
}

inline void check_openssl(bool has_succeeded, const char* operation) {
  if (!has_succeeded) {
    throw std::runtime_error(std::string(operation) + " failed: " + take_openssl_error());
  }
}

}  // namespace twinrender
