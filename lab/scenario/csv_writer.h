#pragma once

#include <fmt/compile.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <optional>
#include <string_view>

namespace twinrender {

/// Writes an RFC 4180 table. CsvReader reads each text field back byte for byte, and each number exactly.
/// Throws InputError if the file cannot be created, and std::system_error if a write fails.
class CsvWriter {
 public:
  /// Replaces the file. header is the column names, joined by commas.
  CsvWriter(std::filesystem::path path, std::string_view header);

  /// A field is text, a number, or a std::optional of either, which is empty if absent.
  template <typename... Fields>
  void write_row(const Fields&... fields) {
    row_.clear();
    ((append_field(fields), row_.push_back(',')), ...);
    row_[row_.size() - 1] = '\n';
    file_.write(row_.data(), static_cast<std::streamsize>(row_.size()));
    check_file();
  }

  /// Hands the buffered rows to the operating system. The destructor does too, but cannot report a failure.
  void flush();

 private:
  template <typename Field>
  void append_field(const Field& field) {
    if constexpr (std::numeric_limits<std::decay_t<Field>>::is_specialized) {
      fmt::format_to(fmt::appender(row_), FMT_COMPILE("{}"), field);
    } else if constexpr (std::is_convertible_v<Field, std::string_view>) {
      append_text(field);
    } else if (field) {
      append_field(*field);
    }
  }
  void append_text(std::string_view text);
  void check_file() const;

  std::filesystem::path path_;
  std::ofstream file_;
  fmt::memory_buffer row_;
};

}  // namespace twinrender
