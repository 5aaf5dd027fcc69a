// CLI11 converts integers with base 0, so it reads "010" as 8. It also wraps "-1" and clamps on overflow.
#pragma once

#include "cli/commands.h"

namespace twinrender {

/// For Option::transform(). Accepts only a decimal 64-bit integer, and removes its leading zeros. An integer option
/// without a variable needs it, since require_decimal_integers() cannot see its type.
[[nodiscard]] CLI::Validator make_decimal_transform(bool is_signed = false);

/// Adds that transform to every option of app and its subcommands that is bound to an integer variable.
void require_decimal_integers(CLI::App& app);

}  // namespace twinrender
