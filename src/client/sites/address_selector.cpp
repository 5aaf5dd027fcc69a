#include "client/sites/address_selector.h"

#include <algorithm>

#include "client/sites/probe_scheduler.h"

namespace twinrender {
namespace {

/// A Candidate's tag counts up from 1, and never has this bit.
constexpr std::uint32_t route_tag_flag = 1U << 31U;
/// Covers several seconds of the widest search. The reply to an older route is ignored.
constexpr std::size_t sent_route_count_max = 2048;

}  // namespace

bool AddressSelector::SiteAddresses::has_working_address(TimePoint now) const {
  return selected_address && now - long_round_trip < request_time;
}

void AddressSelector::record_advertised_sites(const SiteList& sites) {
  for (const SiteDescriptor& site : sites) {
    const auto configured = std::ranges::find(*configured_sites_, site.id, &SiteDescriptor::id);
    if (configured != configured_sites_->end() && configured->address != site.address) {
      sites_.try_emplace(site.id, SiteAddresses{site.address, configured->address});
      nat64_prefix_ = nat64_prefix_ ? nat64_prefix_ : Nat64Prefix::find_prefix(site.address, configured->address);
    }
  }
}

absl::InlinedVector<Address, 3> AddressSelector::list_addresses(const SiteAddresses& site) const {
  absl::InlinedVector<Address, 3> addresses{site.advertised_address};
  for (const std::optional<Address>& address :
       {nat64_prefix_ ? nat64_prefix_->translate_address(site.advertised_address) : std::nullopt,
        site.configured_address}) {
    if (address && std::ranges::count(addresses, *address) == 0) {
      addresses.push_back(*address);
    }
  }
  return addresses;
}

AddressSelector::Routes AddressSelector::select_routes(TimePoint now, const SiteDescriptor& site, std::uint32_t tag) {
  if (!nat64_prefix_ && !sites_.contains(site.id)) {
    return {{site.address, tag}};
  }
  SiteAddresses& known = sites_[site.id];
  // A search that began before the directory arrived may still have the application's descriptor.
  if (site.address != known.advertised_address && site.address != known.configured_address) {
    known = {site.address, known.configured_address};
  }
  known.request_time = std::min(known.request_time, now);
  Routes routes;
  for (const Address& address : list_addresses(known)) {
    if (address == known.selected_address || !known.has_working_address(now)) {
      routes.push_back({address, sent_route_count_++ | route_tag_flag});
      sent_routes_.push_back({&known, address, tag});
    }
  }
  while (sent_routes_.size() > sent_route_count_max) {
    sent_routes_.pop_front();
  }
  return routes;
}

std::optional<std::uint32_t> AddressSelector::accept_reply(TimePoint now, std::uint32_t route_tag) {
  if ((route_tag & route_tag_flag) == 0) {
    return route_tag;
  }
  const std::uint32_t later_route_count = (sent_route_count_ - 1 - route_tag) & ~route_tag_flag;
  if (later_route_count >= sent_routes_.size()) {
    return std::nullopt;
  }
  const SentRoute& route = sent_routes_[sent_routes_.size() - 1 - later_route_count];
  SiteAddresses& site = *route.site;
  const auto addresses = list_addresses(site);
  const auto* position = std::ranges::find(addresses, route.address);
  if (position == addresses.end() ||
      (site.has_working_address(now) && position > std::ranges::find(addresses, site.selected_address))) {
    return std::nullopt;
  }
  site.selected_address = route.address;
  site.request_time = never;
  return route.candidate_tag;
}

Address AddressSelector::get_address(const SiteDescriptor& site) const {
  const auto known = sites_.find(site.id);
  return known != sites_.end() ? known->second.selected_address.value_or(site.address) : site.address;
}

void AddressSelector::record_other_server(const std::string& site_id) {
  if (const auto known = sites_.find(site_id);
      known != sites_.end() && known->second.selected_address == known->second.configured_address) {
    known->second = {known->second.advertised_address};
  }
}

}  // namespace twinrender
