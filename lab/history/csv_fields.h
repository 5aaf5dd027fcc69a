// Reads the field types of the history tables. Every function throws InputError with the file, line and cause.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "scenario/csv_reader.h"

namespace twinrender {

/// Keeps sums and differences of times from overflowing. It is about three years.
inline constexpr std::int64_t history_time_us_max = 100'000'000'000'000;

template <typename... Names>
[[nodiscard]] std::array<std::size_t, sizeof...(Names)> get_columns(const CsvReader& reader, const Names&... names) {
  return {reader.get_column(names)...};
}

[[nodiscard]] inline std::int64_t get_time_us(const CsvReader& reader, std::size_t column) {
  return reader.get_number(column, -history_time_us_max, history_time_us_max);
}

[[nodiscard]] inline std::optional<std::int64_t> find_time_us(const CsvReader& reader,
                                                              std::optional<std::size_t> column) {
  return reader.find_number(column, -history_time_us_max, history_time_us_max);
}

template <typename Enum, std::size_t count>
[[nodiscard]] Enum get_enum(const CsvReader& reader, std::size_t column,
                            const std::array<std::string_view, count>& names) {
  const auto name = std::ranges::find(names, reader.get_trimmed_text(column));
  if (name == names.end()) {
    reader.throw_error(fmt::format("\"{}\" is not one of {}", reader.get_text(column), fmt::join(names, ", ")));
  }
  return static_cast<Enum>(name - names.begin());
}

}  // namespace twinrender
