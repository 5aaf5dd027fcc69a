#pragma once

#include <future>
#include <memory>

namespace twinrender {

/// Destroys large objects on another thread, since freeing the tables of a world takes longer than a tick. Its own
/// destructor waits for them.
class BackgroundDisposer {
 public:
  /// object may be null. If it has other owners, only this reference ends.
  void dispose_object(std::shared_ptr<const void> object) {
    if (object != nullptr) {
      disposal_ = std::async([object = std::move(object), previous_disposal = std::move(disposal_)]() mutable {
        object.reset();
        previous_disposal = {};
      });
    }
  }

 private:
  std::future<void> disposal_;
};

}  // namespace twinrender
