#include "logic/state/site_registry.h"

#include <fmt/ranges.h>

#include "logic/state/format_migration.h"
#include "world/site_table.h"

namespace twinrender {
namespace {

/// An edge at the owner's address gets the lease this much earlier than any other, so that a restarted edge, which
/// already serves, does not race a duplicate for it.
constexpr std::uint64_t restart_lead_entry_count = site_lease_entry_count / 4;
static_assert(disconnection_entry_count + disconnection_check_entry_count + restart_lead_entry_count <=
              site_lease_entry_count);
constexpr std::size_t named_site_count_max = 10;

/// Returns whether the site leaves the directory without an operator, once its edge has stopped.
bool is_forgettable(const RegisterSiteCommand& owner) {
  return owner.is_ephemeral || owner.is_leaving;
}

}  // namespace

bool SiteRegistry::apply_command(const RegisterSiteCommand& command) {
  auto entry = records_.find(command.site.id);
  const bool is_owner = entry != records_.end() && entry->second.lease.owner.boot_id == command.boot_id;
  if (command.is_leaving || (is_owner && entry->second.lease.owner.is_leaving)) {
    if (is_owner) {
      // withdraw_silent_sites() tells the edges.
      entry->second.lease.owner.is_leaving = true;
      apply_command(RemoveSiteCommand{command.site.id});
    }
    return false;
  }
  const bool was_withdrawn = entry != records_.end() && entry->second.is_withdrawn;
  if (entry != records_.end()) {
    Record& record = entry->second;
    const bool is_restart = record.lease.owner.site.address == command.site.address;
    if (!is_owner && !record.lease.is_removed && !has_expired(record, is_restart ? restart_lead_entry_count : 0)) {
      if (is_restart) {
        record.restarted_content_versions = command.content_versions;
      }
      return false;
    }
    record = {{command, is_owner && record.lease.is_removed}, entry_number_};
    if (record.lease.is_removed) {
      return false;
    }
  } else if (command.boot_id != 0) {
    if (records_.size() >= site_count_max) {
      forget_stopped_sites(withdrawal_entry_count + disconnection_check_entry_count);
      absl::erase_if(records_, [&](const auto& other) {
        return has_expired(other.second) && !is_forgettable(other.second.lease.owner);
      });
    }
    if (records_.size() >= site_count_max) {
      return false;
    }
    records_.emplace(command.site.id, Record{{command}, entry_number_});
  }
  content_version_ = content_version_ != 0 ? content_version_ : command.content_versions.max;
  return apply_site_change(sites_, command) || was_withdrawn;
}

bool SiteRegistry::apply_command(const RemoveSiteCommand& command) {
  if (const auto entry = records_.find(command.site_id); entry != records_.end()) {
    entry->second.lease.is_removed = true;
  }
  return apply_site_change(sites_, command);
}

void SiteRegistry::apply_command(const ActivateContentCommand& command) {
  if (!find_content_refusal(command.version, /*includes_restarted_edges=*/false)) {
    content_version_ = command.version;
  }
}

std::optional<std::string> SiteRegistry::find_content_refusal(ContentVersion version,
                                                              bool includes_restarted_edges) const {
  bool is_available = false;
  std::vector<std::string_view> lacking_ids;
  for (const auto& [site_id, record] : records_) {
    if (has_expired(record) || record.lease.is_removed) {
      continue;
    }
    const ContentVersions& owner_versions = record.lease.owner.content_versions;
    const ContentVersions versions =
        includes_restarted_edges ? record.restarted_content_versions.value_or(owner_versions) : owner_versions;
    if (versions.contains(version)) {
      is_available = true;
    } else if (versions.contains(content_version_)) {
      lacking_ids.push_back(site_id);
    }
  }
  if (!is_available) {
    return fmt::format("no live edge has content_version={}", version);
  }
  if (lacking_ids.empty()) {
    return std::nullopt;
  }
  const std::size_t lacking_count = lacking_ids.size();
  lacking_ids.resize(std::min(lacking_count, named_site_count_max));
  return fmt::format("content_version={} is missing on {} of the live edges, such as {}; update or stop them", version,
                     lacking_count, lacking_ids);
}

std::vector<std::string> SiteRegistry::withdraw_silent_sites() {
  std::vector<std::string> site_ids;
  if (entry_number_ % disconnection_check_entry_count == 0) {
    for (auto& [site_id, record] : records_) {
      // A registration without a boot_id has no edge that would renew it.
      const RegisterSiteCommand& owner = record.lease.owner;
      if ((owner.is_leaving || (get_renewal_age(record) >= withdrawal_entry_count && owner.boot_id != 0)) &&
          !std::exchange(record.is_withdrawn, true)) {
        site_ids.push_back(site_id);
      }
    }
    forget_stopped_sites(disconnection_entry_count_max);
  }
  return site_ids;
}

void SiteRegistry::forget_stopped_sites(std::uint64_t renewal_age_min) {
  absl::erase_if(records_, [&](const auto& entry) {
    const bool has_stopped =
        is_forgettable(entry.second.lease.owner) && get_renewal_age(entry.second) >= renewal_age_min;
    if (has_stopped) {
      apply_site_change(sites_, RemoveSiteCommand{entry.first});
    }
    return has_stopped;
  });
}

SiteList SiteRegistry::list_advertised_sites() const {
  SiteList sites;
  std::ranges::copy_if(sites_, std::back_inserter(sites), [this](const SiteDescriptor& site) {
    const auto entry = records_.find(site.id);
    return entry == records_.end() || !entry->second.is_withdrawn;
  });
  return sites;
}

const SiteLease* SiteRegistry::find_lease(const std::string& site_id) const {
  const auto entry = records_.find(site_id);
  return entry == records_.end() ? nullptr : &entry->second.lease;
}

std::vector<RegisterSiteCommand> SiteRegistry::list_lease_owners() const {
  std::vector<RegisterSiteCommand> owners;
  for (const auto& [site_id, record] : records_) {
    if (!has_expired(record)) {
      owners.push_back(record.lease.owner);
    }
  }
  return owners;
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

struct SiteRegistry::Stored {
  SiteList sites;
  std::uint64_t entry_number = 0;
  std::vector<Record> records;
  ContentVersion content_version = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.entry_number, self.sites, self.records, self.content_version);
  }
  static constexpr std::size_t fixed_field_count = 1;
};

void SiteRegistry::save(WireWriter& writer, FormatVersion format_version) const {
  Stored stored{sites_, entry_number_, {}, content_version_};
  for (const auto& [site_id, record] : records_) {
    stored.records.push_back(record);
  }
  Bytes encoding;
  TaggedWriter(encoding, format_version).write_message(stored);
  writer(encoding);
}

void SiteRegistry::load(WireReader& reader, std::uint32_t snapshot_version) {
  Stored stored;
  if (snapshot_version >= 7) {
    ByteView encoding;
    reader(encoding);
    check_invariant(!reader.is_valid() || read_tagged_message(encoding, stored) == DecodeStatus::valid,
                    "the snapshot's sites are malformed");
  } else {
    reader(stored.sites);
    Varint record_count;
    if (snapshot_version > 2) {
      reader(stored.entry_number, record_count);
    }
    while (stored.records.size() < record_count.value && reader.is_valid()) {
      reader(stored.records.emplace_back(Record{read_version_3_lease(reader)}).renewal_entry_number);
    }
  }
  *this = {};
  sites_ = std::move(stored.sites);
  entry_number_ = stored.entry_number;
  content_version_ = stored.content_version;
  for (const Record& record : stored.records) {
    records_.emplace(record.lease.owner.site.id, record);
  }
}

}  // namespace twinrender
