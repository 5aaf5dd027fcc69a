#pragma once

#include <absl/container/btree_map.h>

#include "protocol/feed_messages.h"

namespace twinrender {

/// A lease counts log entries, so that it does not expire during an outage.
inline constexpr std::uint64_t site_lease_entry_count = 2 * ticks_per_second;

/// An edge whose lease has had no renewal for this long is disconnected: it may still hear its clients, but cannot
/// renew their sessions.
inline constexpr std::uint64_t disconnection_entry_count = site_lease_entry_count / 2;
/// After this long without a renewal, an edge is presumed to have stopped.
inline constexpr std::uint64_t disconnection_entry_count_max = 10min / 1s * ticks_per_second;
/// LogicState looks for disconnected edges at this interval, so it finds each before another edge can take its lease.
inline constexpr std::uint64_t disconnection_check_entry_count = site_lease_entry_count / 8;

/// After this long without a renewal, which outlasts a restart, a site leaves the lists of edges and clients.
inline constexpr std::uint64_t withdrawal_entry_count = 10 * ticks_per_second;

/// The replicated list of sites, the running edge that holds each site's id, and the content version that they render.
class SiteRegistry {
 public:
  void begin_entry() { ++entry_number_; }
  /// Both return true if the advertised sites may have changed.
  bool apply_command(const RegisterSiteCommand& command);
  bool apply_command(const RemoveSiteCommand& command);
  void apply_command(const ActivateContentCommand& command);

  /// A cluster starts with the newest version of the first edge that registers. Returns 0 before that.
  [[nodiscard]] ContentVersion get_content_version() const { return content_version_; }
  /// Returns a reason unless some live edge has version, and so does each that can render the active one. A restarted
  /// edge serves before it has the lease. No snapshot lists those, so the log's own check must omit them.
  [[nodiscard]] std::optional<std::string> find_content_refusal(ContentVersion version,
                                                                bool includes_restarted_edges = true) const;

  /// Returns the ids that are no longer advertised from this entry on. Their next registration ends that.
  [[nodiscard]] std::vector<std::string> withdraw_silent_sites();

  /// Omits the withdrawn ones, which only operators still need.
  [[nodiscard]] SiteList list_advertised_sites() const;
  /// In ascending id order.
  [[nodiscard]] const SiteList& get_sites() const { return sites_; }
  [[nodiscard]] const SiteLease* find_lease(const std::string& site_id) const;

  /// Returns the owners of the leases that have not expired, also those of removed sites.
  [[nodiscard]] std::vector<RegisterSiteCommand> list_lease_owners() const;
  [[nodiscard]] bool has_connected_edge() const;
  /// Omits the edges that are presumed to have stopped.
  [[nodiscard]] std::vector<BootId> list_disconnected_edges() const;

  void save(WireWriter& writer, FormatVersion format_version) const;
  void load(WireReader& reader, std::uint32_t snapshot_version);

 private:
  struct Record {
    SiteLease lease;
    std::uint64_t renewal_entry_number = 0;
    bool is_withdrawn = false;
    /// Those of the last edge that has been refused the lease at the owner's address. It is not stored.
    std::optional<ContentVersions> restarted_content_versions;

    static void visit_fields(auto& self, auto& visit) {
      visit(self.renewal_entry_number, self.lease, self.is_withdrawn);
    }
    static constexpr std::size_t fixed_field_count = 1;
  };

  /// Sites of that age must have been withdrawn, since no edge is told.
  void forget_stopped_sites(std::uint64_t renewal_age_min);
  [[nodiscard]] std::uint64_t get_renewal_age(const Record& record) const {
    return entry_number_ - record.renewal_entry_number;
  }
  /// The registry in a snapshot of version 7.
  struct Stored;

  [[nodiscard]] bool has_expired(const Record& record, std::uint64_t lead_entry_count = 0) const {
    return get_renewal_age(record) + lead_entry_count >= site_lease_entry_count;
  }

  std::uint64_t entry_number_ = 0;
  ContentVersion content_version_ = 0;
  SiteList sites_;
  absl::btree_map<std::string, Record> records_;
};

}  // namespace twinrender
