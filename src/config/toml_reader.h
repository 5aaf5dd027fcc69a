#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace twinrender {

inline constexpr std::uintmax_t toml_file_size_max = 16U << 20U;

/// Reads one TOML table strictly. A wrong type, a value out of range, a missing key, and a key that the callback did
/// not ask for each throw an InputError that names the file, line and cause.
///
/// find_* returns nothing for an absent key; get_* requires the key.
class TomlReader {
 public:
  using Callback = std::function<void(TomlReader&)>;

  /// Parses the file and calls read with its root table.
  static void read_file(const std::filesystem::path& path, const Callback& read);
  /// Calls read with the table [key], if it is present.
  void read_table(std::string_view key, const Callback& read);
  /// Calls read with each table [[key]]. The table [defaults_key], if it is present, supplies the keys that one lacks.
  void read_tables(std::string_view key, const Callback& read, std::string_view defaults_key = {});
  /// The same for one table from outside the file. origin replaces the file and line in the errors of its keys.
  void read_other_table(const toml::table& table, std::string_view origin, const Callback& read,
                        std::string_view defaults_key);

  [[nodiscard]] std::optional<bool> find_boolean(std::string_view key);
  /// The bounds are inclusive.
  [[nodiscard]] std::optional<std::int64_t> find_integer(std::string_view key, std::int64_t minimum,
                                                         std::int64_t maximum);
  /// Accepts an integer too. The bounds are inclusive.
  [[nodiscard]] std::optional<double> find_real(std::string_view key, double minimum, double maximum);
  [[nodiscard]] std::optional<std::string> find_string(std::string_view key);
  [[nodiscard]] std::optional<std::vector<std::string>> find_strings(std::string_view key);
  [[nodiscard]] std::optional<std::vector<std::int64_t>> find_integers(std::string_view key);
  /// Resolves a relative path against the directory of the TOML file.
  [[nodiscard]] std::optional<std::filesystem::path> find_path(std::string_view key);
  /// Returns the enumerator whose value is the string's index in names.
  template <typename Enum>
  [[nodiscard]] std::optional<Enum> find_enum(std::string_view key, std::span<const std::string_view> names) {
    const std::optional<std::size_t> index = find_name_index(key, names);
    return index ? std::optional(static_cast<Enum>(*index)) : std::nullopt;
  }

  [[nodiscard]] std::int64_t get_integer(std::string_view key, std::int64_t minimum, std::int64_t maximum) {
    return require_value(key, find_integer(key, minimum, maximum));
  }
  [[nodiscard]] double get_real(std::string_view key, double minimum, double maximum) {
    return require_value(key, find_real(key, minimum, maximum));
  }
  [[nodiscard]] std::string get_string(std::string_view key) { return require_value(key, find_string(key)); }
  [[nodiscard]] std::filesystem::path get_path(std::string_view key) { return require_value(key, find_path(key)); }
  template <typename Enum>
  [[nodiscard]] Enum get_enum(std::string_view key, std::span<const std::string_view> names) {
    return require_value(key, find_enum<Enum>(key, names));
  }

  /// Throws InputError for the line of key, or for the table's first line if key is absent.
  [[noreturn]] void throw_error(std::string_view key, std::string_view cause) const;

 private:
  TomlReader(const std::filesystem::path& path, const toml::table& table, const toml::table* defaults = nullptr,
             std::string_view origin = {})
      : path_(path), table_(table), defaults_(defaults), origin_(origin) {}

  [[nodiscard]] const toml::table* find_table(std::string_view key);
  [[nodiscard]] const toml::node* find_value(std::string_view key) const;

  template <typename Value>
  Value require_value(std::string_view key, std::optional<Value> value) const {
    if (!value) {
      throw_missing_key(key);
    }
    return std::move(*value);
  }
  [[noreturn]] void throw_missing_key(std::string_view key) const;
  const toml::node* find_node(std::string_view key, bool (*has_expected_type)(const toml::node&),
                              std::string_view type_name);
  std::optional<std::size_t> find_name_index(std::string_view key, std::span<const std::string_view> names);
  void read_all_keys(const Callback& read);

  const std::filesystem::path& path_;
  const toml::table& table_;
  const toml::table* defaults_;
  std::string_view origin_;
  std::vector<std::string> known_keys_;
};

}  // namespace twinrender
