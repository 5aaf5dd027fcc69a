#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace twinrender {

/// Returns one self-contained document of web/NAME.html, web/NAME.js and the shared assets. The script reads data from
/// the element "data". The document's policy allows no other script, and requests only to its own origin.
[[nodiscard]] std::string build_page(const std::string& name, const nlohmann::ordered_json& data);

}  // namespace twinrender
