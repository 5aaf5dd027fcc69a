#include "daemon/backend_json.h"

#include <absl/strings/escaping.h>

#include <charconv>
#include <cmath>

#include "logic/backend/login_table.h"
#include "logic/backend/outbox.h"
#include "protocol/feed_messages.h"

namespace twinrender {
namespace {

using nlohmann::json;
using nlohmann::ordered_json;

constexpr std::uint64_t default_lifetime_s = 3600;
constexpr std::uint64_t integer_max = std::numeric_limits<std::uint64_t>::max();
/// From here on, a double may be a rounded integer.
constexpr double exact_integer_limit = 0x1p53;

/// A misspelled optional key would otherwise be ignored.
void check_key(const std::string& key, std::initializer_list<std::string_view> known_keys) {
  if (std::ranges::count(known_keys, key) == 0) {
    throw InputError(fmt::format("{:?} is unknown; the keys are {}", key.substr(0, 64), fmt::join(known_keys, ", ")));
  }
}

json parse_object(const std::string& body, std::initializer_list<std::string_view> known_keys) {
  json object = json::parse(body);
  if (!object.is_object()) {
    throw InputError("the body must be a JSON object");
  }
  for (const auto& item : object.items()) {
    check_key(item.key(), known_keys);
  }
  // Many libraries write an absent optional field as null.
  std::erase_if(object.get_ref<json::object_t&>(), [](const auto& item) { return item.second.is_null(); });
  return object;
}

const json& get_field(const json& object, const char* key, bool (json::*has_type)() const noexcept,
                      const char* type_name) {
  const auto field = object.find(key);
  if (field == object.end() || !((*field).*has_type)()) {
    throw InputError(fmt::format("{} {}must be {}", key, field == object.end() ? "is missing, and " : "", type_name));
  }
  return *field;
}

std::uint64_t parse_integer(std::string_view name, std::string_view text, std::uint64_t min, std::uint64_t max) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || value < min || value > max) {
    // A narrower limit may apply later.
    throw InputError(max == integer_max ? fmt::format("{} must be a positive integer of at most 64 bits", name)
                                        : fmt::format("{} must be an integer from {} to {}", name, min, max));
  }
  return value;
}

/// It also takes a string, since many JSON libraries round numbers above 2^53.
std::uint64_t get_integer(const json& object, const char* key, std::uint64_t max) {
  const json& field = get_field(object, key, &json::is_primitive, "an integer");
  if (field.is_number_float()) {
    const auto value = field.get<double>();
    if (std::abs(value) >= exact_integer_limit) {
      throw InputError(
          fmt::format("{} has a decimal point or an exponent, so it must be below {:.0f}", key, exact_integer_limit));
    }
    return parse_integer(key, fmt::format("{:.{}f}", value, value == std::trunc(value) ? 0 : 1), 1, max);
  }
  return parse_integer(key, field.is_string() ? field.get<std::string>() : field.dump(), 1, max);
}

EventCursor parse_cursor_text(const std::string& text) {
  std::optional<EventCursor> cursor = parse_cursor(text);
  if (!cursor) {
    throw InputError("cursor must be a value that GET /v1/events has returned");
  }
  return std::move(*cursor);
}

std::string format_history_id(std::uint64_t branch_id) {
  return fmt::format("{:016x}", branch_id);
}

/// Returns the count events before end_sequence, or null.
ordered_json format_range(std::uint64_t end_sequence, std::uint64_t count) {
  return count == 0 ? ordered_json()
                    : ordered_json{{"first_sequence", end_sequence - count}, {"last_sequence", end_sequence - 1}};
}

}  // namespace

CommandBatch parse_command_batch(const std::string& body) {
  const json object = parse_object(body, {"producer", "first_sequence", "payloads"});
  CommandBatch batch{get_field(object, "producer", &json::is_string, "a string"),
                     get_integer(object, "first_sequence", integer_max)};
  for (const json& text : get_field(object, "payloads", &json::is_array, "an array")) {
    std::string payload;
    if (!text.is_string() || !absl::Base64Unescape(text.get_ref<const std::string&>(), &payload)) {
      throw InputError(fmt::format("payloads[{}] must be a string in base64", batch.payloads.size()));
    }
    batch.payloads.emplace_back(payload.begin(), payload.end());
  }
  if (const std::optional<std::string> error = find_batch_error(batch)) {
    throw InputError(*error);
  }
  return batch;
}

EventQuery parse_event_query(const std::multimap<std::string, std::string>& parameters) {
  EventQuery query;
  for (const auto& [key, value] : parameters) {
    check_key(key, {"cursor", "limit", "wait_ms"});
    if (key == "cursor") {
      query.cursor = parse_cursor_text(value);
    } else if (key == "limit") {
      query.event_count_max = parse_integer(key, value, 1, page_event_count_max);
    } else {
      query.wait_time = static_cast<int>(parse_integer(key, value, 0, event_wait_time_max / 1ms)) * 1ms;
    }
  }
  return query;
}

EventCursor parse_acknowledgement(const std::string& body) {
  return parse_cursor_text(get_field(parse_object(body, {"cursor"}), "cursor", &json::is_string, "a string"));
}

SessionRevocation parse_revocation(const std::string& body) {
  return {get_integer(parse_object(body, {"session_id"}), "session_id", game_entity_bit - 1)};
}

CredentialsRequest parse_credentials_request(const std::string& body) {
  const json object =
      parse_object(body, {"account_id", "session_id", "lifetime_s", "latitude", "longitude", "browser"});
  CredentialsRequest request{
      .account_id = get_integer(object, "account_id", integer_max),
      .lifetime_s = static_cast<std::int64_t>(object.contains("lifetime_s")
                                                  ? get_integer(object, "lifetime_s", token_lifetime_max / 1s)
                                                  : default_lifetime_s),
      .position = {get_field(object, "latitude", &json::is_number, "a number"),
                   get_field(object, "longitude", &json::is_number, "a number")}};
  if (object.contains("session_id")) {
    request.session_id = get_integer(object, "session_id", game_entity_bit - 1);
  }
  request.is_for_browser =
      object.contains("browser") && get_field(object, "browser", &json::is_boolean, "true or false").get<bool>();
  if (!is_valid_position(request.position)) {
    throw InputError("latitude must be from -90 to 90, and longitude from -180 to 180");
  }
  return request;
}

ordered_json format_batch_result(const BackendResult& result) {
  ordered_json ticks = ordered_json::array();
  for (const Tick tick : result.command_ticks) {
    ticks.push_back(tick.get_value());
  }
  return {{"history_id", format_history_id(result.branch_id)},
          {"next_sequence", result.next_sequence},
          {"ticks", std::move(ticks)}};
}

ordered_json format_event_page(const EventPage& page) {
  ordered_json events = ordered_json::array();
  std::ignore = visit_records<OutboxEvent>(page.events, [&](const OutboxEvent& event, ByteView) {
    const std::uint64_t sequence = page.first_sequence + events.size();
    ordered_json& object = events.emplace_back();
    object["sequence"] = sequence;
    object["tick"] = event.tick.get_value();
    object["payload"] = absl::Base64Escape({reinterpret_cast<const char*>(event.payload.data()), event.payload.size()});
  });
  return {{"cursor", format_cursor(page.cursor)},
          {"history_id", format_history_id(page.cursor.get_branch_id())},
          {"rolled_back",
           format_range(page.first_sequence - page.missed_count + page.rolled_back_count, page.rolled_back_count)},
          {"missed", format_range(page.first_sequence, page.missed_count)},
          {"events", std::move(events)}};
}

}  // namespace twinrender
