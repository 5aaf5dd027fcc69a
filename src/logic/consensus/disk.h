#pragma once

#include <string>

namespace twinrender {

struct DiskCompletion {};

/// A logic node's data directory. The host passes each DiskCompletion to the node.
class Disk {
 public:
  virtual ~Disk() = default;
};

}  // namespace twinrender
