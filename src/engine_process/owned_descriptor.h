#pragma once

#include <unistd.h>

#include <system_error>
#include <utility>

namespace twinrender {

/// Returns result, or throws std::system_error with errno if it is negative.
inline int check_system_call(int result, const char* function_name) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), function_name);
  }
  return result;
}

class OwnedDescriptor {
 public:
  explicit OwnedDescriptor(int value = -1) : value_(value) {}
  OwnedDescriptor(OwnedDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  OwnedDescriptor& operator=(OwnedDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~OwnedDescriptor() {
    if (value_ >= 0) {
      close(value_);
    }
  }

  [[nodiscard]] int get_value() const { return value_; }

 private:
  int value_;
};

}  // namespace twinrender
