#include "logic/tick_entry.h"

#include "logic/clock_epoch.h"
#include "protocol/overloaded.h"
#include "twinrender/game.h"

namespace twinrender {
namespace {

/// A clock that jumps here runs for 30 days before it reaches tick_max.
constexpr TickCount advanced_tick_max = tick_max - 30 * 24h / 1s * ticks_per_second;

}  // namespace

FormatVersion get_format_version(const Command& command) {
  return std::visit(
      []<typename Alternative>(const Alternative& /*alternative*/) {
        if constexpr (requires { Alternative::format_version; }) {
          return Alternative::format_version;
        }
        return tagged_entry_version_min;
      },
      command);
}

bool is_valid_command(const Command& command) {
  return std::visit(
      Overloaded{
          [](const InputCommand& input) {
            return input.payload.size() <= input_payload_size_max && input.confirmed_sequence < input.sequence &&
                   input.sequence - input.confirmed_sequence <= pending_input_count_max;
          },
          [](const AttachCommand& attach) {
            return attach.session_id != 0 && (attach.session_id.get_value() & game_entity_bit) == 0 &&
                   attach.epoch > attach.source_epoch && (attach.join_payload || !attach.replaced_incarnation_id) &&
                   (!attach.join_payload || attach.join_payload->size() <= input_payload_size_max);
          },
          [](const RegisterSiteCommand& registration) {
            const SiteDescriptor& site = registration.site;
            return !site.id.empty() && site.id.size() <= site_id_size_max && std::abs(site.position.latitude) <= 90 &&
                   std::abs(site.position.longitude) <= 180 &&
                   (!registration.client_requirements ||
                    registration.client_requirements->codec_name.size() <= codec_name_size_max);
          },
          [](const RemoveSiteCommand& removal) { return removal.site_id.size() <= site_id_size_max; },
          [](const AdvanceClockCommand& advance) {
            return advance.tick < advanced_tick_max && get_clock_generation(advance.clock_epoch) < tick_max;
          },
          [](const ReportStallsCommand& report) {
            return report.boundary_sample.gaps_ms.size() <= gaps_per_sample_max &&
                   report.interior_sample.gaps_ms.size() <= gaps_per_sample_max;
          },
          [](const BackendCommand& request) {
            const auto* batch = std::get_if<CommandBatch>(&request.operation);
            return batch == nullptr || !find_batch_error(*batch);
          },
          [](const auto&) { return true; },
      },
      command);
}

bool is_permitted_for_edge(const Command& command, BootId boot_id) {
  if (const auto* registration = std::get_if<RegisterSiteCommand>(&command)) {
    return boot_id != 0 && registration->boot_id == boot_id;
  }
  if (const auto* report = std::get_if<ReportStallsCommand>(&command)) {
    return boot_id != 0 && report->boot_id == boot_id;
  }
  return !std::holds_alternative<RemoveSiteCommand>(command) && !std::holds_alternative<RestorePartCommand>(command) &&
         !std::holds_alternative<ActivateContentCommand>(command) && !std::holds_alternative<BackendCommand>(command) &&
         !std::holds_alternative<FinishCloseCommand>(command);
}

}  // namespace twinrender
