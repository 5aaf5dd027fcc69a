#include "config/toml_reader.h"

#include <fmt/format.h>
#include <fmt/ostream.h>

#include <algorithm>

#include "config/input_file.h"

namespace twinrender {
namespace {

constexpr std::size_t key_part_count_max = 16;

/// Returns the offset after the string that starts at offset, or text.size() if it does not end.
std::size_t skip_string(std::string_view text, std::size_t offset) {
  const char quote = text[offset];
  const std::string_view delimiter = text.substr(offset, text.substr(offset, 3) == std::string(3, quote) ? 3 : 1);
  offset += delimiter.size();
  while (offset < text.size() && !text.substr(offset).starts_with(delimiter)) {
    offset += quote == '"' && text[offset] == '\\' ? 2 : 1;
  }
  // A multi-line string may end in quotes of its own.
  return std::min(delimiter.size() == 1 ? offset + 1 : text.find_first_not_of(quote, offset), text.size());
}

/// The parser recurses once for each part of a dotted key and has no limit, so a long key would overflow the stack.
void check_key_depths(const std::filesystem::path& path, std::string_view text) {
  std::size_t part_count = 1;
  for (std::size_t offset = 0; offset < text.size();) {
    const char character = text[offset];
    if (character == '"' || character == '\'') {
      offset = skip_string(text, offset);
    } else if (character == '#') {
      offset = text.find('\n', offset);
    } else if (character == '.' && ++part_count > key_part_count_max) {
      throw InputError(fmt::format("{}:{}: a dotted key has more than {} parts", path.string(),
                                   1 + std::ranges::count(text.substr(0, offset), '\n'), key_part_count_max));
    } else {
      part_count = character == '=' || character == ',' || character == '\n' ? 1 : part_count;
      ++offset;
    }
  }
}

template <typename Value>
bool is_array_of(const toml::node& node) {
  return node.is_array() && (node.as_array()->empty() || node.is_homogeneous<Value>());
}

template <typename Number>
Number check_range(const TomlReader& reader, std::string_view key, Number value, Number minimum, Number maximum) {
  if (value >= minimum && value <= maximum) {  // False for NaN.
    return value;
  }
  reader.throw_error(key, fmt::format("{} is {}; expected {} to {}", key, value, minimum, maximum));
}

template <typename Value>
std::vector<Value> get_elements(const toml::node& array) {
  std::vector<Value> elements;
  for (const toml::node& element : *array.as_array()) {
    elements.push_back(element.as<Value>()->get());
  }
  return elements;
}

}  // namespace

void TomlReader::read_file(const std::filesystem::path& path, const Callback& read) {
  const std::string text = read_input_file(path, toml_file_size_max);
  check_key_depths(path, text);
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  }
  TomlReader(path, root).read_all_keys(read);
}

const toml::table* TomlReader::find_table(std::string_view key) {
  const auto* node =
      key.empty() ? nullptr : find_node(key, [](const toml::node& value) { return value.is_table(); }, "a table");
  return node != nullptr ? node->as_table() : nullptr;
}

const toml::node* TomlReader::find_value(std::string_view key) const {
  return table_.contains(key) || defaults_ == nullptr ? table_.get(key) : defaults_->get(key);
}

void TomlReader::read_table(std::string_view key, const Callback& read) {
  if (const toml::table* table = find_table(key)) {
    TomlReader(path_, *table).read_all_keys(read);
  }
}

void TomlReader::read_tables(std::string_view key, const Callback& read, std::string_view defaults_key) {
  const toml::table* defaults = find_table(defaults_key);
  if (const auto* node = find_node(key, is_array_of<toml::table>, fmt::format("tables written as [[{}]]", key))) {
    for (const toml::node& element : *node->as_array()) {
      TomlReader(path_, *element.as_table(), defaults).read_all_keys(read);
    }
  }
}

void TomlReader::read_other_table(const toml::table& table, std::string_view origin, const Callback& read,
                                  std::string_view defaults_key) {
  TomlReader(path_, table, find_table(defaults_key), origin).read_all_keys(read);
}

std::optional<bool> TomlReader::find_boolean(std::string_view key) {
  const auto* node = find_node(key, [](const toml::node& value) { return value.is_boolean(); }, "true or false");
  return node ? node->value<bool>() : std::nullopt;
}

std::optional<std::int64_t> TomlReader::find_integer(std::string_view key, std::int64_t minimum, std::int64_t maximum) {
  const auto* node = find_node(key, [](const toml::node& value) { return value.is_integer(); }, "an integer");
  return node ? std::optional(check_range(*this, key, node->as_integer()->get(), minimum, maximum)) : std::nullopt;
}

std::optional<double> TomlReader::find_real(std::string_view key, double minimum, double maximum) {
  const auto* node = find_node(key, [](const toml::node& value) { return value.is_number(); }, "a number");
  if (!node) {
    return std::nullopt;
  }
  const double value =
      node->is_integer() ? static_cast<double>(node->as_integer()->get()) : node->as_floating_point()->get();
  return check_range(*this, key, value, minimum, maximum);
}

std::optional<std::string> TomlReader::find_string(std::string_view key) {
  const auto* node = find_node(key, [](const toml::node& value) { return value.is_string(); }, "a string");
  return node ? node->value<std::string>() : std::nullopt;
}

std::optional<std::vector<std::string>> TomlReader::find_strings(std::string_view key) {
  const auto* node = find_node(key, is_array_of<std::string>, "an array of strings");
  return node ? std::optional(get_elements<std::string>(*node)) : std::nullopt;
}

std::optional<std::vector<std::int64_t>> TomlReader::find_integers(std::string_view key) {
  const auto* node = find_node(key, is_array_of<std::int64_t>, "an array of integers");
  return node ? std::optional(get_elements<std::int64_t>(*node)) : std::nullopt;
}

std::optional<std::filesystem::path> TomlReader::find_path(std::string_view key) {
  const std::optional<std::string> text = find_string(key);
  if (text && text->empty()) {
    throw_error(key, fmt::format("{} is empty; expected a path", key));
  }
  return text ? std::optional(path_.parent_path() / *text) : std::nullopt;
}

std::optional<std::size_t> TomlReader::find_name_index(std::string_view key, std::span<const std::string_view> names) {
  const std::optional<std::string> name = find_string(key);
  if (!name) {
    return std::nullopt;
  }
  const auto match = std::ranges::find(names, *name);
  if (match == names.end()) {
    throw_error(key, fmt::format("{} is {:?}; expected one of {}", key, *name, fmt::join(names, ", ")));
  }
  return match - names.begin();
}

void TomlReader::throw_error(std::string_view key, std::string_view cause) const {
  const toml::node* node = find_value(key);
  if (!origin_.empty() && (node == nullptr || table_.contains(key))) {
    throw InputError(fmt::format("{}: {}", origin_, cause));
  }
  throw InputError(fmt::format("{}:{}: {}", path_.string(), (node ? *node : table_).source().begin.line, cause));
}

void TomlReader::throw_missing_key(std::string_view key) const {
  throw_error(key, fmt::format("missing key {}", key));
}

const toml::node* TomlReader::find_node(std::string_view key, bool (*has_expected_type)(const toml::node&),
                                        std::string_view type_name) {
  if (std::ranges::find(known_keys_, key) == known_keys_.end()) {
    known_keys_.emplace_back(key);
  }
  const toml::node* node = find_value(key);
  if (node && !has_expected_type(*node)) {
    throw_error(key, fmt::format("{} has type {}; expected {}", key, fmt::streamed(node->type()), type_name));
  }
  return node;
}

void TomlReader::read_all_keys(const Callback& read) {
  read(*this);
  const toml::table empty_table;
  for (const toml::table* table : {&table_, defaults_ != nullptr ? defaults_ : &empty_table}) {
    for (const auto& [key, node] : *table) {
      if (std::ranges::find(known_keys_, key.str()) == known_keys_.end()) {
        throw_error(key, fmt::format("unknown key {:?}; expected one of {}", key.str(), fmt::join(known_keys_, ", ")));
      }
    }
  }
}

}  // namespace twinrender
