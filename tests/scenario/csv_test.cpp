#include "input_files_fixture.h"
#include "scenario/csv_reader.h"
#include "scenario/csv_writer.h"

namespace twinrender {
namespace {

using Rows = std::vector<std::pair<std::string, double>>;

class CsvTest : public InputFilesTest {
 protected:
  static Rows read_rows(const std::filesystem::path& path) {
    CsvReader reader(path);
    const std::size_t id_column = reader.get_column("id");
    const std::size_t value_column = reader.get_column("value");
    Rows rows;
    while (reader.read_row()) {
      rows.emplace_back(reader.get_text(id_column), reader.get_number(value_column, -1e6, 1e6));
    }
    return rows;
  }
};

TEST_F(CsvTest, spreadsheet_forms_give_the_same_rows) {
  for (const std::string_view content : {
           "id,value\na,1.5\nb,-2\n",
           "\xEF\xBB\xBFid,value\r\na,1.5\r\nb,-2",
           "id,value\ra,1.5\rb,-2\r",
           "Value; ID ;note\n1,5;a;x,y\n -2 ;b;\n",
           "id\tvalue\na\t1.5\nb\t-2e0\n",
           "\n,\n\"id\",\"value\"\n\"a\",\"1.5\"\n\n , \nb,-2\n,\n",
       }) {
    EXPECT_EQ(read_rows(write_file("table.csv", content)), (Rows{{"a", 1.5}, {"b", -2}})) << content;
  }
}

TEST_F(CsvTest, errors_name_the_line_and_cause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "1: the file has no header row"},
      {"\xFF\xFEi", "1: the file is UTF-16"},
      {"\x1F\x8B\x08 a\"b", "1: the file is compressed with gzip"},
      {"PK\x03\x04", "1: the file is compressed with zip"},
      {"\nid,amount\n", "2: missing column \"value\""},
      {"id,value,ID\n", "1: the header has column \"id\" more than once"},
      {"id,value\r\n\r\na,1,5\r\n", "3: the row has 3 fields, but the header has 2; use decimal points"},
      {"id,value\na\n", "2: the row has 1 fields"},
      {"id,value\n\"a\nb\",1\nc,\"1,5\"\n", "4: value is \"1,5\"; expected a number with a decimal point"},
      {"id;value\na;1.000,5\n", "2: value is \"1.000,5\""},
      {"id,value\na,\n", "2: value is \"\""},
      {"id,value\na,nan\n", "2: value is nan; expected -1000000 to 1000000"},
      {"id,value\na,2e6\n", "2: value is 2000000; expected"},
      {"id,value\na\"b,1\n", "2: unexpected quote"},
      {"id,value\na,1\n\"b,2\n", "3: a closing quote is missing"},
      {"id,value\n" + std::string(csv_row_size_max, 'a') + ",1\n", "2: the row exceeds 65536 bytes"},
      {"id,value\n\"" + std::string(4 * csv_row_size_max, '\n'), "2: the row exceeds 65536 bytes"},
  };
  for (const auto& [content, message] : cases) {
    const std::filesystem::path path = write_file("table.csv", content);
    EXPECT_THAT([&] { read_rows(path); }, throws_input_error("table.csv:" + message));
  }
}

TEST_F(CsvTest, refuses_a_missing_or_oversized_file) {
  EXPECT_THAT([&] { read_rows(get_path("absent.csv")); }, throws_input_error("absent.csv: cannot read the file"));
  EXPECT_THAT([&] { CsvReader(write_file("table.csv", "id,value\n"), 8); },
              throws_input_error("the file has 9 bytes; the limit is 8"));
}

TEST_F(CsvTest, written_rows_are_read_back_exactly_across_chunks) {
  const std::vector<std::string> ids{" spaces ", "a,b", "a;b", "\"quoted\"", "two\r\nlines", "=1+1", "007", "Zürich"};
  Rows rows;
  CsvWriter writer(get_path("table.csv"), "id,value");
  for (std::size_t index = 0; index < 20'000; ++index) {
    rows.emplace_back(ids[index % ids.size()], index / 7.0);
    writer.write_row(rows.back().first, rows.back().second);
  }
  writer.flush();
  EXPECT_EQ(read_rows(get_path("table.csv")), rows);
}

TEST_F(CsvTest, absent_values_are_empty_fields) {
  CsvWriter writer(get_path("table.csv"), "present,absent");
  writer.write_row(std::optional(std::numeric_limits<std::uint64_t>::max()), std::optional<int>());
  writer.flush();
  CsvReader reader(get_path("table.csv"));
  ASSERT_TRUE(reader.read_row());
  EXPECT_EQ(reader.find_number<std::uint64_t>(0), std::numeric_limits<std::uint64_t>::max());
  EXPECT_EQ(reader.find_number<std::uint64_t>(1), std::nullopt);
  EXPECT_THAT([&] { std::ignore = reader.get_number<std::uint32_t>(0); }, throws_input_error("expected an integer"));
}

TEST_F(CsvTest, writer_reports_an_unusable_path) {
  EXPECT_THAT([&] { CsvWriter(get_path("absent/table.csv"), "id"); }, throws_input_error("cannot create the file"));
}

}  // namespace
}  // namespace twinrender
