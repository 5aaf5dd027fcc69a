#include "dashboard/dashboard_requests.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "protocol/errors.h"

namespace twinrender {

Tick parse_known_pair_tick(std::string_view text) {
  api::Tick tick = 0;
  std::from_chars(text.begin(), text.end(), tick);
  return tick;
}

double parse_tap_position(const std::string& body) {
  const auto x = nlohmann::json::parse(body).at("x").get<double>();
  if (x < 0 || x > 1) {
    throw InputError(fmt::format("x={} is not in the range 0 to 1", x));
  }
  return x;
}

}  // namespace twinrender
