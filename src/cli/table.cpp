#include "cli/table.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

namespace twinrender {

std::string escape_cell(const std::string& text) {
  return std::ranges::any_of(text, absl::ascii_iscntrl) ? fmt::format("{:?}", text) : text;
}

void print_table(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t index = 0; index + 1 < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  for (const Row& row : rows) {
    for (std::size_t index = 0; index + 1 < row.size(); ++index) {
      fmt::print("{:{}}  ", row[index], widths[index]);
    }
    fmt::print("{}\n", row.back());
  }
}

}  // namespace twinrender
