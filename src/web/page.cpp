#include "web/page.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <openssl/sha.h>

#include <nlohmann/json.hpp>

namespace twinrender {
namespace {

const std::string& get_asset(const std::string& name) {
  static const std::map<std::string, std::string> assets{
#include "web_assets.inc"
  };
  return assets.at(name);
}

std::string compute_sha256_base64(const std::string& text) {
  std::string digest(SHA256_DIGEST_LENGTH, 0);
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return absl::Base64Escape(digest);
}

/// Without a literal '<', no string can end the script element that holds it.
std::string format_inline_json(const nlohmann::ordered_json& data) {
  return absl::StrReplaceAll(data.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), {{"<", "\\u003c"}});
}

}  // namespace

std::string build_page(const std::string& name, const nlohmann::ordered_json& data) {
  const std::string script = absl::StrCat(get_asset("elements.js"), get_asset("map.js"), get_asset("charts.js"),
                                          name == "dashboard" ? get_asset("timeline.js") : "", get_asset(name + ".js"));
  // One pass, so that a placeholder within data is not replaced.
  return absl::StrReplaceAll(get_asset("page.html"), {{"{{name}}", name},
                                                      {"{{style}}", get_asset("style.css")},
                                                      {"{{body}}", get_asset(name + ".html")},
                                                      {"{{data}}", format_inline_json(data)},
                                                      {"{{script}}", script},
                                                      {"{{script_hash}}", compute_sha256_base64(script)}});
}

}  // namespace twinrender
