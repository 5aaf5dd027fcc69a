#include "cli/decimal_options.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

namespace twinrender {
namespace {

/// Returns the error, or an empty text.
template <typename Integer>
std::string normalize_decimal(std::string& text) {
  Integer value = 0;
  if (!absl::SimpleAtoi(text, &value)) {
    return fmt::format("{:?} is not a {}decimal integer of at most 64 bits", text,
                       std::is_signed_v<Integer> ? "" : "nonnegative ");
  }
  text = std::to_string(value);
  return "";
}

}  // namespace

CLI::Validator make_decimal_transform(bool is_signed) {
  return {is_signed ? normalize_decimal<std::int64_t> : normalize_decimal<std::uint64_t>, ""};
}

void require_decimal_integers(CLI::App& app) {
  for (std::vector<CLI::App*> commands{&app}; !commands.empty();) {
    CLI::App* command = commands.back();
    commands.pop_back();
    for (CLI::Option* option : command->get_options()) {
      if (const std::string type = option->get_type_name(); type.starts_with("INT") || type.starts_with("UINT")) {
        option->transform(make_decimal_transform(type.starts_with("INT")));
      }
    }
    std::ranges::copy(command->get_subcommands(nullptr), std::back_inserter(commands));
  }
}

}  // namespace twinrender
