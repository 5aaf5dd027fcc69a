#include "daemon/login_directory.h"

#include <set>

namespace twinrender {

std::vector<RegisterSiteCommand> list_advertised_registrations(const SiteRegistry& registry) {
  std::set<std::string> leased_ids;
  std::set<std::pair<double, double>> leased_positions;
  for (const RegisterSiteCommand& owner : registry.list_lease_owners()) {
    if (!registry.find_lease(owner.site.id)->is_removed) {
      leased_ids.insert(owner.site.id);
      leased_positions.emplace(owner.site.position.latitude, owner.site.position.longitude);
    }
  }
  std::vector<RegisterSiteCommand> registrations;
  for (SiteDescriptor& site : registry.list_advertised_sites()) {
    if (!leased_ids.contains(site.id) && leased_positions.contains({site.position.latitude, site.position.longitude})) {
      continue;
    }
    const SiteLease* lease = registry.find_lease(site.id);
    registrations.push_back(
        {.site = std::move(site),
         .client_requirements = lease != nullptr ? lease->owner.client_requirements : std::nullopt});
  }
  return registrations;
}

LoginDirectory create_login_directory(std::span<const RegisterSiteCommand> registrations,
                                      const std::function<ClientRequirements()>& get_configured_requirements) {
  std::optional<ClientRequirements> configured;
  const auto get_requirements = [&](const RegisterSiteCommand& registration) -> const ClientRequirements& {
    if (registration.client_requirements) {
      return *registration.client_requirements;
    }
    return configured ? *configured : configured.emplace(get_configured_requirements());
  };
  LoginDirectory best;
  std::vector<ClientRequirements> examined;
  for (const RegisterSiteCommand& registration : registrations) {
    LoginDirectory candidate{get_requirements(registration)};
    if (std::ranges::count(examined, candidate.requirements) > 0) {
      continue;
    }
    examined.push_back(candidate.requirements);
    for (const RegisterSiteCommand& other : registrations) {
      if (get_requirements(other).accepts_client(candidate.requirements)) {
        candidate.servers.push_back(other.site);
      }
    }
    if (std::pair(candidate.servers.size(), candidate.requirements.compatibility_id_max) >
        std::pair(best.servers.size(), best.requirements.compatibility_id_max)) {
      best = std::move(candidate);
    }
  }
  return best;
}

}  // namespace twinrender
