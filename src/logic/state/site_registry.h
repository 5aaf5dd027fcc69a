#pragma once

#include <absl/container/btree_map.h>

#include "protocol/feed_messages.h"

namespace twinrender {

/// A lease counts log entries, so that it does not expire during an outage.
inline constexpr std::uint64_t site_lease_entry_count = 2 * ticks_per_second;

/// The replicated list of sites, and the running edge that holds each site's id.
class SiteRegistry {
 public:
  void begin_entry() { ++entry_number_; }
  /// Both return true if the list of sites has changed.
  bool apply_command(const RegisterSiteCommand& command);
  bool apply_command(const RemoveSiteCommand& command);

  /// In ascending id order.
  [[nodiscard]] const SiteList& get_sites() const { return sites_; }
  [[nodiscard]] const SiteLease* find_lease(const std::string& site_id) const;

  void save(WireWriter& writer) const;
  void load(WireReader& reader, std::uint32_t snapshot_version);

 private:
  struct Record {
    SiteLease lease;
    std::uint64_t renewal_entry_number = 0;

    static void visit_fields(auto& self, auto& visit) { visit(self.lease, self.renewal_entry_number); }
  };

  [[nodiscard]] bool has_expired(const Record& record, std::uint64_t lead_entry_count = 0) const {
    return entry_number_ + lead_entry_count - record.renewal_entry_number >= site_lease_entry_count;
  }

  std::uint64_t entry_number_ = 0;
  SiteList sites_;
  absl::btree_map<std::string, Record> records_;
};

}  // namespace twinrender
