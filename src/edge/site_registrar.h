#pragma once

#include <algorithm>
#include <array>

#include "protocol/commands.h"

namespace twinrender {

enum class SiteOwnership : std::uint8_t {
  /// The log has not answered, or the lease of an edge that has probably stopped is running out.
  pending,
  owned,
  removed,  ///< By an operator. The edge keeps running outside the directory.
  /// Another running edge holds the site's id, and this edge never has. The process should exit.
  duplicate,
  /// Another running edge took the id while this one was cut off. This edge takes it back when that one stops.
  lost,
};

struct SiteRegistration {
  SiteOwnership ownership = SiteOwnership::pending;
  /// The site as the holder of its id describes it, once the log has answered.
  std::optional<SiteDescriptor> owner;
};

/// Obtains and renews the lease on an edge's site id.
class SiteRegistrar {
 public:
  SiteRegistrar(SiteDescriptor site, BootId boot_id, ContentVersions content_versions = {}, bool is_ephemeral = false,
                std::optional<ClientRequirements> client_requirements = std::nullopt)
      : site_(std::move(site)),
        boot_id_(boot_id),
        content_versions_(content_versions),
        client_requirements_(std::move(client_requirements)),
        is_ephemeral_(is_ephemeral) {}

  /// Returns the registration if it is due. state_tick is 0 before the first state.
  [[nodiscard]] std::optional<RegisterSiteCommand> take_command(TimePoint now, Tick state_tick);
  void handle_lease(const SiteLease& lease, Tick entry_tick);
  /// The following commands remove the site. See RegisterSiteCommand::is_leaving.
  void start_deregistration() { is_leaving_ = true; }

  [[nodiscard]] const SiteRegistration& get_registration() const { return registration_; }
  [[nodiscard]] const ContentVersions& get_content_versions() const { return content_versions_; }
  /// See SiteStatus::commit_tick_count. It is the lesser of the last two renewals', since one may span a failover.
  [[nodiscard]] std::uint8_t get_commit_tick_count() const { return std::ranges::min(commit_tick_counts_); }
  /// Returns true if the directory leads clients to this edge. An edge that restarts at its address need not wait for
  /// its predecessor's lease.
  [[nodiscard]] bool is_listed() const {
    return !is_displaced() && registration_.ownership != SiteOwnership::removed && registration_.owner == site_;
  }
  /// Returns true if the id belongs to another edge that runs, or that has another address.
  [[nodiscard]] bool is_displaced() const;

 private:
  SiteDescriptor site_;
  BootId boot_id_;
  ContentVersions content_versions_;
  std::optional<ClientRequirements> client_requirements_;
  SiteRegistration registration_;
  bool is_ephemeral_;
  bool is_leaving_ = false;
  bool has_owned_ = false;
  bool is_answer_pending_ = false;  ///< The last command may have been lost.
  /// The other edge that holds the lease, and the tick at which this one learned of it.
  std::optional<std::pair<BootId, Tick>> other_owner_;
  TimePoint submit_time_ = distant_past;
  std::array<std::uint8_t, 2> commit_tick_counts_{};
};

}  // namespace twinrender
