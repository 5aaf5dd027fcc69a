#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>
#include <memory>

#include "client/sites/nat64_prefix.h"
#include "protocol/site.h"
#include "protocol/time.h"

namespace twinrender {

/// Selects the address at which this client reaches a site. The application's address differs from the advertised one
/// if it is outdated, but also behind NAT64, port forwarding or split DNS, and only a reply tells which applies. A
/// handshake therefore goes to all of a site's addresses until one replies. See journal/client-paths.md.
class AddressSelector {
 public:
  struct Route {
    Address address;
    std::uint32_t tag = 0;  ///< For HandshakePrefix::tag.
  };
  using Routes = absl::InlinedVector<Route, 3>;

  explicit AddressSelector(std::shared_ptr<const SiteList> configured_sites)
      : configured_sites_(std::move(configured_sites)) {}

  /// Takes sites from an edge's directory.
  void record_advertised_sites(const SiteList& sites);
  /// Returns where to send a handshake for site. tag is the Candidate's.
  [[nodiscard]] Routes select_routes(TimePoint now, const SiteDescriptor& site, std::uint32_t tag);
  /// Takes the tag of a reply. Returns the Candidate's, or nothing if the reply must be ignored: an address cookie is
  /// valid on one path only, and a preferred one works.
  [[nodiscard]] std::optional<std::uint32_t> accept_reply(TimePoint now, std::uint32_t route_tag);
  /// Returns the address of the last accepted reply of site.
  [[nodiscard]] Address get_address(const SiteDescriptor& site) const;
  /// Another server has answered at get_address() of the site with site_id.
  void record_other_server(const std::string& site_id);

 private:
  /// A site that has had another address than the advertised one.
  struct SiteAddresses {
    Address advertised_address;
    std::optional<Address> configured_address;
    std::optional<Address> selected_address;
    /// Of the first handshake since the last accepted reply.
    TimePoint request_time = never;

    [[nodiscard]] bool has_working_address(TimePoint now) const;
  };

  struct SentRoute {
    SiteAddresses* site = nullptr;
    Address address;
    std::uint32_t candidate_tag = 0;
  };

  /// Returns distinct addresses, the preferred one first.
  [[nodiscard]] absl::InlinedVector<Address, 3> list_addresses(const SiteAddresses& site) const;

  std::shared_ptr<const SiteList> configured_sites_;
  std::optional<Nat64Prefix> nat64_prefix_;
  std::map<std::string, SiteAddresses> sites_;  ///< By id. No element is erased.
  /// The newest last. A tag with route_tag_flag holds the number of the routes that were sent before its own.
  std::deque<SentRoute> sent_routes_;
  std::uint32_t sent_route_count_ = 0;
};

}  // namespace twinrender
