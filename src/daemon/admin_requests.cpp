#include "daemon/admin_requests.h"

#include <absl/strings/numbers.h>

#include "daemon/status_json.h"
#include "logic/operator_requests.h"
#include "logic/tick_entry.h"
#include "protocol/errors.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

using nlohmann::json;

constexpr double sessions_per_s_max = 1e6;

}  // namespace

RestoreOptions parse_restore_options(const std::string& restore_id, const std::string& allow_other_cluster,
                                     const std::string& staged) {
  RestoreOptions options{.allows_other_cluster = allow_other_cluster == "true", .is_staged = staged == "true"};
  if (!absl::SimpleAtoi(restore_id, &options.restore_id) || options.restore_id == 0) {
    throw InputError("restore_id must be a positive 64-bit integer");
  }
  return options;
}

std::uint64_t parse_integer_parameter(const QueryParameters& parameters, const std::string& name) {
  const auto entry = parameters.find(name);
  std::uint64_t value = 0;
  if (entry == parameters.end() || !absl::SimpleAtoi(entry->second, &value)) {
    throw InputError(fmt::format("{} must be a nonnegative decimal integer of at most 64 bits", name));
  }
  return value;
}

json parse_request_body(const std::string& text) {
  return text.empty() ? json::object() : json::parse(text);
}

TimePoint parse_request_deadline(const json& body, TimePoint now) {
  const TimePoint request_time =
      body.contains("request_time_ns") ? TimePoint(body.at("request_time_ns").get<std::int64_t>() * 1ns) : now;
  if (request_time > now || request_time <= now - operator_request_lifetime) {
    throw InputError(fmt::format("the request has no effect, since its request_time_ns is not within the last {} s",
                                 operator_request_lifetime / 1s));
  }
  return request_time + operator_request_lifetime;
}

Member parse_member(const json& body) {
  const NodeId id = parse_member_id(body);
  auto member = body.get<Member>();
  if (split_address(member.address).port == 0) {
    throw InputError(fmt::format("the port of member {} must not be 0", id));
  }
  return member;
}

NodeId parse_member_id(const json& body) {
  // The library would convert any number, so that an id of 1.5 would name member 1.
  const json& id = body.at("id");
  if (!id.is_number_unsigned() || id == 0) {
    throw InputError("id must be a positive 64-bit integer");
  }
  return id.get<NodeId>();
}

std::string parse_site_id(const json& body) {
  return body.at("site_id").get<std::string>();
}

FormatVersion parse_format_version(const json& body) {
  const json& version = body.at("format_version");
  if (!version.is_number_unsigned() || version > tick_entry_version) {
    throw InputError(fmt::format("format_version must be an integer of at most {}, the newest in this node's build",
                                 tick_entry_version));
  }
  return version.get<FormatVersion>();
}

ContentVersion parse_content_version(const json& body) {
  const json& version = body.at("content_version");
  if (!version.is_number_unsigned() || version == 0 || version > std::numeric_limits<ContentVersion>::max()) {
    throw InputError("content_version must be a positive 32-bit integer");
  }
  return version.get<ContentVersion>();
}

double parse_drain_rate(const json& body, double default_sessions_per_s) {
  const double rate = body.value("sessions_per_s", default_sessions_per_s);
  if (rate <= 0 || rate > sessions_per_s_max) {
    throw InputError(fmt::format("sessions_per_s={} must be above 0 and at most {}", rate, sessions_per_s_max));
  }
  return rate;
}

bool parse_flag(const json& body, const char* key) {
  return body.at(key).get<bool>();
}

}  // namespace twinrender
