// Derives the settings and the servers that a login states from the edges' registrations.
#pragma once

#include <functional>

#include "logic/state/site_registry.h"

namespace twinrender {

struct LoginDirectory {
  ClientRequirements requirements;
  SiteList servers;  ///< Those that accept a client with requirements.compatibility_id_max.
};

/// Omits a server whose lease has expired while a sibling's runs, since a login lists only a sample of a large site.
[[nodiscard]] std::vector<RegisterSiteCommand> list_advertised_registrations(const SiteRegistry& registry);

/// Selects the client that most servers accept, and in a tie the newest. A registration from before log format 9 has no
/// requirements, and get_configured_requirements stands for them.
[[nodiscard]] LoginDirectory create_login_directory(
    std::span<const RegisterSiteCommand> registrations,
    const std::function<ClientRequirements()>& get_configured_requirements);

}  // namespace twinrender
