#pragma once

#include <fmt/core.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace twinrender {

/// docs/definitions.md states what each one checks.
enum class Promise : std::uint8_t { history, inputs, frames, order, capacity, recovery, gate, freeze };
inline constexpr std::array<std::string_view, 8> promise_names{"history",  "inputs",   "frames", "order",
                                                               "capacity", "recovery", "gate",   "freeze"};

/// Counts the violations of each promise, and keeps the first example_count_max messages.
class Violations {
 public:
  static constexpr std::size_t example_count_max = 3;

  struct Entry {
    std::uint64_t count = 0;
    std::vector<std::string> examples;

    static void visit_fields(auto& self, auto& visit) { visit(self.count, self.examples); }
  };

  template <typename... Arguments>
  [[gnu::cold]] void add(Promise promise, fmt::format_string<const Arguments&...> format,
                         const Arguments&... arguments) {
    Entry& entry = entries_[static_cast<std::size_t>(promise)];
    ++entry.count;
    if (entry.examples.size() < example_count_max) {
      entry.examples.push_back(fmt::format(format, arguments...));
    }
  }
  void merge(const Violations& other);

  [[nodiscard]] const Entry& get_entry(Promise promise) const { return entries_[static_cast<std::size_t>(promise)]; }
  /// Returns the promises with at least one violation.
  [[nodiscard]] std::vector<Promise> get_violated_promises() const;
  [[nodiscard]] bool is_empty() const { return get_violated_promises().empty(); }

  static void visit_fields(auto& self, auto& visit) { visit(self.entries_); }

 private:
  std::array<Entry, promise_names.size()> entries_;
};

}  // namespace twinrender
