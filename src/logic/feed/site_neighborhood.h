#pragma once

#include "protocol/feed_messages.h"

namespace twinrender {

/// The part of the site directory that one edge holds: see select_edge_servers(). It is a function of the directory
/// alone, so all feed nodes give an edge the same.
class SiteNeighborhood {
 public:
  /// Without center, it is the whole directory.
  explicit SiteNeighborhood(std::optional<GeoPosition> center = {}) : center_(center) {}

  /// As update_servers(), for a directory that has had changes since the last call. It reads directory only if this
  /// part has lost a server.
  [[nodiscard]] std::vector<SiteChange> apply_changes(std::span<const SiteChange> changes, const SiteList& directory);
  /// Returns the changes since the last call. directory is in ascending id order.
  [[nodiscard]] std::vector<SiteChange> update_servers(const SiteList& directory);

 private:
  [[nodiscard]] bool has_server(const std::string& id) const;

  std::optional<GeoPosition> center_;
  SiteList servers_;  ///< In ascending id order.
};

}  // namespace twinrender
