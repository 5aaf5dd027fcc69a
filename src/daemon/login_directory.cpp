#include "daemon/login_directory.h"

namespace twinrender {

std::vector<RegisterSiteCommand> list_advertised_registrations(const SiteRegistry& registry) {
  std::vector<RegisterSiteCommand> registrations;
  for (SiteDescriptor& site : registry.list_advertised_sites()) {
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
