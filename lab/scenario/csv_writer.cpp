#include "scenario/csv_writer.h"

#include <csv.h>

#include <algorithm>

#include "protocol/errors.h"

namespace twinrender {

CsvWriter::CsvWriter(std::filesystem::path path, std::string_view header)
    : path_(std::move(path)), file_(path_, std::ios::binary) {
  if (!file_) {
    throw InputError(
        fmt::format("{}: cannot create the file: {}", path_.string(), std::generic_category().message(errno)));
  }
  file_ << header << '\n';
}

void CsvWriter::flush() {
  file_.flush();
  check_file();
}

void CsvWriter::append_text(std::string_view text) {
  const auto needs_quotes = [](char byte) { return byte == ',' || byte == '"' || byte == '\n' || byte == '\r'; };
  // Quotes are the only way to mark text that resembles a spreadsheet formula without changing its bytes.
  const auto starts_formula = [](char byte) { return byte == '=' || byte == '+' || byte == '-' || byte == '@'; };
  if (std::ranges::none_of(text, needs_quotes) && (text.empty() || !starts_formula(text.front()))) {
    row_.append(text);
    return;
  }
  const std::size_t offset = row_.size();
  const std::size_t quoted_size = csv_write(nullptr, 0, text.data(), text.size());
  row_.resize(offset + quoted_size);
  csv_write(row_.data() + offset, quoted_size, text.data(), text.size());
}

void CsvWriter::check_file() const {
  if (!file_) {
    throw std::system_error(errno, std::generic_category(), fmt::format("{}: cannot write the file", path_.string()));
  }
}

}  // namespace twinrender
