#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

struct csv_parser;  // NOLINT(readability-identifier-naming): libcsv names it.

namespace twinrender {

inline constexpr std::size_t csv_row_size_max = 65'536;

/// Streams the rows of a UTF-8 table with a header row, in constant memory.
///
/// It accepts a byte order mark, any line ending, quoted fields and blank rows. The delimiter is the header's first
/// comma, semicolon or tab. In a table with semicolons, a real number may have a decimal comma. A
/// number such as 1.200 is then refused if both readings are in range, unless all other decimal marks are points.
/// Every error is an InputError that names the file, line and cause.
class CsvReader {
 public:
  /// Reads the header. A file above file_size_max bytes is refused before it is read.
  explicit CsvReader(std::filesystem::path path,
                     std::uintmax_t file_size_max = std::numeric_limits<std::uintmax_t>::max());

  /// Returns the index of a column. name is in lower case, and matches the header in any case.
  [[nodiscard]] std::size_t get_column(std::string_view name) const;
  /// Returns the column with the first of names that the header has.
  [[nodiscard]] std::size_t get_column(std::initializer_list<std::string_view> names) const;
  [[nodiscard]] std::optional<std::size_t> find_column(std::string_view name) const;

  /// For a format that is also published without its header. If the first row has as many fields as names and equals
  /// none of them, it is data, and the columns get these names. Call it before read_row().
  void set_default_header(std::initializer_list<std::string_view> names);

  /// Advances to the next row that is not blank. Returns false at the end of the file.
  bool read_row();

  /// Returns the field byte for byte. The view is valid until the next read_row().
  [[nodiscard]] std::string_view get_text(std::size_t column) const;
  /// The same without surrounding whitespace, for a field that is no arbitrary identifier.
  [[nodiscard]] std::string_view get_trimmed_text(std::size_t column) const;

  /// Number is double, std::int64_t, std::uint64_t or std::uint32_t. The bounds are inclusive.
  template <typename Number>
  [[nodiscard]] Number get_number(std::size_t column, Number minimum = std::numeric_limits<Number>::lowest(),
                                  Number maximum = std::numeric_limits<Number>::max()) const;

  /// Like get_number, but returns nothing for an absent column or a blank field.
  template <typename Number>
  [[nodiscard]] std::optional<Number> find_number(std::optional<std::size_t> column,
                                                  Number minimum = std::numeric_limits<Number>::lowest(),
                                                  Number maximum = std::numeric_limits<Number>::max()) const {
    const bool is_present = column && get_text(*column).find_first_not_of(' ') != std::string_view::npos;
    return is_present ? std::optional(get_number(*column, minimum, maximum)) : std::nullopt;
  }

  [[nodiscard]] std::size_t get_line_number() const { return row_.line_number; }

  /// Throws InputError for the current row.
  [[noreturn]] void throw_error(std::string_view cause) const { throw_error_at(row_.line_number, cause); }
  [[noreturn]] void throw_error_at(std::size_t line_number, std::string_view cause) const;

 private:
  struct Row {
    std::size_t first_field_index = 0;
    std::size_t field_count = 0;
    std::size_t line_number = 1;
  };
  struct ParserDeleter {
    void operator()(csv_parser* parser) const;
  };

  static void handle_field(void* data, std::size_t size, void* reader);
  static void handle_row_end(int terminator, void* reader);
  std::string_view read_chunk();
  void parse_chunk(std::string_view chunk);
  void discard_complete_rows();
  void read_header();
  void record_decimal_mark(std::size_t column, bool is_thousandfold_in_range) const;
  void check_decimal_marks() const;

  std::filesystem::path path_;
  std::ifstream file_;
  std::unique_ptr<csv_parser, ParserDeleter> parser_;
  std::vector<char> chunk_;
  bool is_parsed_to_end_ = false;
  std::size_t bytes_since_row_end_ = 0;
  int previous_terminator_ = 0;

  /// The fields of the current chunk. Field i is text_[field_offsets_[i], field_offsets_[i + 1]).
  std::string text_;
  std::vector<std::size_t> field_offsets_{0};
  std::vector<Row> complete_rows_;
  std::size_t next_row_index_ = 0;
  Row partial_row_;
  Row row_;

  std::vector<std::string> column_names_;
  std::size_t header_line_number_ = 1;

  /// Of the real numbers read so far from a table with semicolons.
  struct DecimalMarks {
    bool has_comma = false;
    bool has_unambiguous_point = false;
    std::size_t ambiguous_line_number = 0;
    std::string ambiguous_field;  ///< Describes the first number whose point may separate thousands.
  };
  mutable DecimalMarks decimal_marks_;
};

}  // namespace twinrender
