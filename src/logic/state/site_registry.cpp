#include "logic/state/site_registry.h"

#include "world/site_table.h"

namespace twinrender {
namespace {

/// An edge at the owner's address gets the lease this much earlier than any other, so that a restarted edge, which
/// already serves, does not race a duplicate for it.
constexpr std::uint64_t restart_lead_entry_count = site_lease_entry_count / 4;
static_assert(disconnection_entry_count + disconnection_check_entry_count + restart_lead_entry_count <=
              site_lease_entry_count);

}  // namespace

bool SiteRegistry::apply_command(const RegisterSiteCommand& command) {
  auto entry = records_.find(command.site.id);
  if (entry != records_.end()) {
    Record& record = entry->second;
    const bool is_owner = record.lease.owner.boot_id == command.boot_id;
    const bool is_restart = record.lease.owner.site.address == command.site.address;
    if (!is_owner && !record.lease.is_removed && !has_expired(record, is_restart ? restart_lead_entry_count : 0)) {
      return false;
    }
    record = {{command, is_owner && record.lease.is_removed}, entry_number_};
    if (record.lease.is_removed) {
      return false;
    }
  } else if (command.boot_id != 0) {
    if (records_.size() >= site_count_max) {
      absl::erase_if(records_, [&](const auto& other) { return has_expired(other.second); });
    }
    if (records_.size() >= site_count_max) {
      return false;
    }
    records_.emplace(command.site.id, Record{{command}, entry_number_});
  }
  return apply_site_change(sites_, command);
}

bool SiteRegistry::apply_command(const RemoveSiteCommand& command) {
  if (const auto entry = records_.find(command.site_id); entry != records_.end()) {
    entry->second.lease.is_removed = true;
  }
  return apply_site_change(sites_, command);
}

const SiteLease* SiteRegistry::find_lease(const std::string& site_id) const {
  const auto entry = records_.find(site_id);
  return entry == records_.end() ? nullptr : &entry->second.lease;
}

std::vector<BootId> SiteRegistry::list_lease_holders() const {
  std::vector<BootId> boot_ids;
  for (const auto& [site_id, record] : records_) {
    // The owner of an expired lease can renew it and acknowledge inputs. Only a removal tells that it has stopped.
    if (record.lease.owner.boot_id != 0 && !(record.lease.is_removed && has_expired(record))) {
      boot_ids.push_back(record.lease.owner.boot_id);
    }
  }
  return boot_ids;
}

std::vector<std::string> SiteRegistry::list_leased_site_ids() const {
  std::vector<std::string> site_ids;
  for (const auto& [site_id, record] : records_) {
    if (!has_expired(record)) {
      site_ids.push_back(site_id);
    }
  }
  return site_ids;
}

bool SiteRegistry::has_connected_edge() const {
  return std::ranges::any_of(
      records_, [&](const auto& entry) { return get_renewal_age(entry.second) < disconnection_entry_count; });
}

std::vector<BootId> SiteRegistry::list_disconnected_edges() const {
  std::vector<BootId> boot_ids;
  for (const auto& [site_id, record] : records_) {
    if (const std::uint64_t age = get_renewal_age(record);
        age >= disconnection_entry_count && age < disconnection_entry_count_max) {
      boot_ids.push_back(record.lease.owner.boot_id);
    }
  }
  return boot_ids;
}

void SiteRegistry::save(WireWriter& writer) const {
  writer(sites_, entry_number_, Varint{records_.size()});
  for (const auto& [site_id, record] : records_) {
    writer(record);
  }
}

void SiteRegistry::load(WireReader& reader, std::uint32_t snapshot_version) {
  *this = {};
  reader(sites_);
  if (snapshot_version > 2) {
    std::vector<Record> records;
    reader(entry_number_, records);
    for (const Record& record : records) {
      records_.emplace(record.lease.owner.site.id, record);
    }
  }
}

}  // namespace twinrender
