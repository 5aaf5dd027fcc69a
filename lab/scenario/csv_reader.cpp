#include "scenario/csv_reader.h"

#include <absl/strings/ascii.h>
#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "config/input_file.h"

namespace twinrender {
namespace {

constexpr std::size_t chunk_size = 16'384;
constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
constexpr std::array<std::pair<std::string_view, std::string_view>, 4> compressed_formats{
    {{"\x1F\x8B", "gzip"}, {"PK\x03\x04", "zip"}, {"\xFD\x37zXZ", "xz"}, {"\x28\xB5\x2F\xFD", "zstd"}}};

std::string_view trim_spaces(std::string_view text) {
  const absl::string_view trimmed = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {trimmed.data(), trimmed.size()};
}

template <typename Number>
bool parse_number(std::string_view text, Number& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc{} && end == text.end();
}

}  // namespace

void CsvReader::ParserDeleter::operator()(csv_parser* parser) const {
  csv_free(parser);
  delete parser;
}

CsvReader::CsvReader(std::filesystem::path path, std::uintmax_t file_size_max)
    : path_(std::move(path)),
      file_(open_input_file(path_, file_size_max)),
      parser_(new csv_parser),
      chunk_(chunk_size) {
  csv_init(parser_.get(), CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  // Spaces belong to the field (RFC 4180), so that identifiers stay exact.
  csv_set_space_func(parser_.get(), [](unsigned char) { return 0; });
  read_header();
}

void CsvReader::read_header() {
  std::string_view chunk = read_chunk();
  if (chunk.starts_with("\xFF\xFE") || chunk.starts_with("\xFE\xFF")) {
    throw_error("the file is UTF-16; save it as UTF-8");
  }
  for (const auto& [magic_number, format_name] : compressed_formats) {
    if (chunk.starts_with(magic_number)) {
      throw_error(fmt::format("the file is compressed with {}; decompress it, or export it as CSV", format_name));
    }
  }
  if (chunk.starts_with(byte_order_mark)) {
    chunk.remove_prefix(byte_order_mark.size());
  }
  if (const std::size_t offset = chunk.find_first_of(",;\t"); offset != std::string_view::npos) {
    csv_set_delim(parser_.get(), chunk[offset]);
  }
  parse_chunk(chunk);
  if (!read_row()) {
    throw_error("the file has no header row");
  }
  header_line_number_ = row_.line_number;
  for (std::size_t column = 0; column < row_.field_count; ++column) {
    std::string name(get_trimmed_text(column));
    absl::AsciiStrToLower(&name);
    column_names_.push_back(std::move(name));
  }
}

std::optional<std::size_t> CsvReader::find_column(std::string_view name) const {
  if (std::ranges::count(column_names_, name) > 1) {
    throw_error_at(header_line_number_, fmt::format("the header has column {:?} more than once", name));
  }
  const auto match = std::ranges::find(column_names_, name);
  return match == column_names_.end() ? std::nullopt : std::optional<std::size_t>(match - column_names_.begin());
}

std::size_t CsvReader::get_column(std::string_view name) const {
  return get_column({name});
}

std::size_t CsvReader::get_column(std::initializer_list<std::string_view> names) const {
  for (const std::string_view name : names) {
    if (const std::optional<std::size_t> column = find_column(name)) {
      return *column;
    }
  }
  throw_error_at(header_line_number_, fmt::format("missing column {:?}; the header row has {:?}",
                                                  fmt::join(names, " or "), fmt::join(column_names_, ", ")));
}

void CsvReader::set_default_header(std::initializer_list<std::string_view> names) {
  if (names.size() == column_names_.size() && std::ranges::find_first_of(names, column_names_) == names.end()) {
    column_names_.assign(names.begin(), names.end());
    --next_row_index_;
  }
}

bool CsvReader::read_row() {
  while (next_row_index_ == complete_rows_.size()) {
    if (is_parsed_to_end_) {
      check_decimal_marks();
      return false;
    }
    discard_complete_rows();
    parse_chunk(read_chunk());
  }
  row_ = complete_rows_[next_row_index_++];
  const std::size_t row_size =
      field_offsets_[row_.first_field_index + row_.field_count] - field_offsets_[row_.first_field_index];
  if (row_size > csv_row_size_max) {
    throw_error(fmt::format("the row exceeds {} bytes", csv_row_size_max));
  }
  if (!column_names_.empty() && row_.field_count != column_names_.size()) {
    throw_error(fmt::format("the row has {} fields, but the header has {}{}", row_.field_count, column_names_.size(),
                            row_.field_count > column_names_.size()
                                ? "; use decimal points, and quote text that contains the delimiter"
                                : ""));
  }
  return true;
}

std::string_view CsvReader::get_text(std::size_t column) const {
  const std::size_t index = row_.first_field_index + column;
  return {text_.data() + field_offsets_[index], field_offsets_[index + 1] - field_offsets_[index]};
}

std::string_view CsvReader::get_trimmed_text(std::size_t column) const {
  return trim_spaces(get_text(column));
}

template <typename Number>
Number CsvReader::get_number(std::size_t column, Number minimum, Number maximum) const {
  constexpr bool is_real = std::is_floating_point_v<Number>;
  Number value{};
  if (!parse_number(get_text(column), value)) {
    std::string text(get_trimmed_text(column));
    if (is_real && csv_get_delim(parser_.get()) == ';') {
      std::ranges::replace(text, ',', '.');
    }
    // pandas writes an integer column that has an empty cell as 2.0. More zeros may be a thousands group.
    if (!is_real && text.ends_with(".0")) {
      text.resize(text.size() - 2);
    }
    if (!parse_number(text, value)) {
      throw_error(fmt::format("{} is {:?}; expected {}", column_names_[column], get_text(column),
                              is_real ? "a number with a decimal point, such as 12.5"
                                      : fmt::format("an integer from {} to {}", minimum, maximum)));
    }
  }
  if (is_real && csv_get_delim(parser_.get()) == ';') {
    record_decimal_mark(column, value * 1000 >= minimum && value * 1000 <= maximum);
  }
  if (value >= minimum && value <= maximum) {  // False for NaN.
    return value;
  }
  throw_error(fmt::format("{} is {}; expected {} to {}", column_names_[column], value, minimum, maximum));
}

template double CsvReader::get_number(std::size_t, double, double) const;
template std::int64_t CsvReader::get_number(std::size_t, std::int64_t, std::int64_t) const;
template std::uint64_t CsvReader::get_number(std::size_t, std::uint64_t, std::uint64_t) const;
template std::uint32_t CsvReader::get_number(std::size_t, std::uint32_t, std::uint32_t) const;

void CsvReader::record_decimal_mark(std::size_t column, bool is_thousandfold_in_range) const {
  std::string_view text = get_trimmed_text(column);
  text.remove_prefix(text.starts_with('-') ? 1 : 0);
  const std::size_t mark_index = text.find_first_of(".,");
  if (mark_index == std::string_view::npos) {
    return;
  }
  if (text[mark_index] == ',') {
    decimal_marks_.has_comma = true;
  } else if (mark_index == 0 || mark_index > 3 || text.size() != mark_index + 4 || text.starts_with('0') ||
             !is_thousandfold_in_range) {
    decimal_marks_.has_unambiguous_point = true;
  } else if (decimal_marks_.ambiguous_field.empty()) {
    decimal_marks_.ambiguous_line_number = row_.line_number;
    decimal_marks_.ambiguous_field = fmt::format("{} is {:?}", column_names_[column], get_text(column));
  }
}

void CsvReader::check_decimal_marks() const {
  if (!decimal_marks_.ambiguous_field.empty() && (decimal_marks_.has_comma || !decimal_marks_.has_unambiguous_point)) {
    throw_error_at(decimal_marks_.ambiguous_line_number,
                   decimal_marks_.ambiguous_field +
                       ", whose point may separate thousands; remove the point, or write a decimal comma");
  }
}

void CsvReader::throw_error_at(std::size_t line_number, std::string_view cause) const {
  throw InputError(fmt::format("{}:{}: {}", path_.string(), line_number, cause));
}

void CsvReader::handle_field(void* data, std::size_t size, void* reader) {
  auto& self = *static_cast<CsvReader*>(reader);
  self.text_.append(static_cast<const char*>(data), size);
  self.field_offsets_.push_back(self.text_.size());
  ++self.partial_row_.field_count;
}

void CsvReader::handle_row_end(int terminator, void* reader) {
  auto& self = *static_cast<CsvReader*>(reader);
  const Row row = self.partial_row_;
  const std::string_view text = std::string_view(self.text_).substr(self.field_offsets_[row.first_field_index]);
  if (!trim_spaces(text).empty()) {
    self.complete_rows_.push_back(row);
  }
  // libcsv reports CR and LF separately.
  const bool completes_crlf = row.field_count == 0 && terminator == '\n' && self.previous_terminator_ == '\r';
  const std::size_t line_count = completes_crlf ? 0 : 1 + std::ranges::count(text, '\n');
  self.partial_row_ = {row.first_field_index + row.field_count, 0, row.line_number + line_count};
  self.previous_terminator_ = terminator;
  self.bytes_since_row_end_ = 0;
}

std::string_view CsvReader::read_chunk() {
  file_.read(chunk_.data(), chunk_size);
  if (file_.bad()) {
    throw_error_at(partial_row_.line_number, "cannot read the file");
  }
  return {chunk_.data(), static_cast<std::size_t>(file_.gcount())};
}

void CsvReader::parse_chunk(std::string_view chunk) {
  if (bytes_since_row_end_ > csv_row_size_max) {
    throw_error_at(partial_row_.line_number,
                   fmt::format("the row exceeds {} bytes, or a closing quote is missing", csv_row_size_max));
  }
  bytes_since_row_end_ += chunk.size();
  if (csv_parse(parser_.get(), chunk.data(), chunk.size(), handle_field, handle_row_end, this) != chunk.size()) {
    throw_error_at(partial_row_.line_number, "unexpected quote; quote the whole field, and double each quote in it");
  }
  is_parsed_to_end_ = file_.eof();
  if (is_parsed_to_end_ && csv_fini(parser_.get(), handle_field, handle_row_end, this) != 0) {
    throw_error_at(partial_row_.line_number, "a closing quote is missing");
  }
}

void CsvReader::discard_complete_rows() {
  const std::size_t discarded_size = field_offsets_[partial_row_.first_field_index];
  text_.erase(0, discarded_size);
  field_offsets_.erase(field_offsets_.begin(), field_offsets_.begin() + partial_row_.first_field_index);
  for (std::size_t& offset : field_offsets_) {
    offset -= discarded_size;
  }
  partial_row_.first_field_index = 0;
  complete_rows_.clear();
  next_row_index_ = 0;
}

}  // namespace twinrender
