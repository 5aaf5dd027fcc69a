#include "edge/site_registrar.h"

namespace twinrender {
namespace {

/// A quarter of the lease.
constexpr Duration renewal_interval = 500ms;
constexpr Duration retry_interval = 100ms;

}  // namespace

std::optional<RegisterSiteCommand> SiteRegistrar::take_command(TimePoint now, Tick state_tick) {
  const bool is_pending = registration_.ownership == SiteOwnership::pending || is_answer_pending_ || is_leaving_;
  if (registration_.ownership != SiteOwnership::duplicate && state_tick != 0 &&
      now - submit_time_ >= (is_pending ? retry_interval : renewal_interval)) {
    submit_time_ = now;
    is_answer_pending_ = true;
    return RegisterSiteCommand{site_,         boot_id_,    state_tick,          content_versions_,
                               is_ephemeral_, is_leaving_, client_requirements_};
  }
  return std::nullopt;
}

void SiteRegistrar::handle_lease(const SiteLease& lease, Tick entry_tick) {
  if (registration_.ownership == SiteOwnership::duplicate) {
    return;
  }
  is_answer_pending_ = false;
  registration_.owner = lease.owner.site;
  if (lease.owner.boot_id == boot_id_) {
    registration_.ownership = lease.is_removed ? SiteOwnership::removed : SiteOwnership::owned;
    has_owned_ = true;
    const TickCount tick_count = entry_tick - std::min(entry_tick, lease.owner.request_tick);
    commit_tick_counts_ = {commit_tick_counts_.back(), static_cast<std::uint8_t>(std::min<TickCount>(
                                                           tick_count, std::numeric_limits<std::uint8_t>::max()))};
    other_owner_.reset();
  } else if (!other_owner_ || other_owner_->first != lease.owner.boot_id) {
    registration_.ownership = SiteOwnership::pending;
    other_owner_ = {lease.owner.boot_id, entry_tick};
  } else if (lease.owner.request_tick > other_owner_->second) {
    // A delayed renewal of a predecessor cannot name a tick that was committed after this edge had started.
    registration_.ownership = has_owned_ ? SiteOwnership::lost : SiteOwnership::duplicate;
  }
}

bool SiteRegistrar::is_displaced() const {
  return other_owner_ && (registration_.ownership != SiteOwnership::pending || registration_.owner != site_);
}

}  // namespace twinrender
