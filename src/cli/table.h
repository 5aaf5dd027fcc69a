#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

namespace twinrender {

using Row = std::vector<std::string>;

/// A control character in a site's id would break the row or command the terminal.
[[nodiscard]] std::string escape_cell(const std::string& text);

[[nodiscard]] Row make_row(const auto&... cells) {
  return {escape_cell(fmt::format("{}", cells))...};
}

/// The first row is the header. The last cell of a row does not widen its column.
void print_table(const std::vector<Row>& rows);

}  // namespace twinrender
